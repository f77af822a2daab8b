package dev.tidemark.home.api;

/** Deletes an index and all of its documents. */
public record DeleteIndexRequest(String indexName) implements CatalogChange.OfIndex {}
