package dev.tidemark.protocol.home;

/** Ends the write hold of a restored home, whichever exports are loaded. */
public record ReleaseWriteHoldRequest() implements CatalogChange {}
