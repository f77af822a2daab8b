package dev.tidemark.protocol.home;

/** Deletes an index and all of its documents. */
public record DeleteIndexRequest(String indexName) implements CatalogChange.OfIndex {}
