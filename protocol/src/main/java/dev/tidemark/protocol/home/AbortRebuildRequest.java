package dev.tidemark.protocol.home;

/** Aborts the running rebuild; status 409 once a region has switched. */
public record AbortRebuildRequest(String indexName) implements CatalogChange.OfRebuild {}
