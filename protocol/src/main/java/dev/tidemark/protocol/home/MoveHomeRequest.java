package dev.tidemark.protocol.home;

/** Makes {@code region} the home region. The leadership, and a log that is in one region, then follow. */
public record MoveHomeRequest(String region) implements CatalogChange {}
