package dev.tidemark.protocol.home;

/** Deletes an index. Home keeps its documents for {@code index.deleted_retention}. */
public record DeleteIndexRequest(String indexName) implements CatalogChange.OfIndex {}
