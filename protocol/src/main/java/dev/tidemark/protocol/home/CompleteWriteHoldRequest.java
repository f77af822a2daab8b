package dev.tidemark.protocol.home;

/** Ends a write hold for which no index needs an export, if the regions' reports confirm {@code coverage}. */
public record CompleteWriteHoldRequest(ExportCoverage coverage) implements CatalogChange {}
