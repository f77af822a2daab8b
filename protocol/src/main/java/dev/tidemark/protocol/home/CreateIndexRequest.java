package dev.tidemark.protocol.home;

/** Creates an index from the JSON {@code body} of {@code PUT /{index}}, which may be empty. */
public record CreateIndexRequest(String indexName, byte[] body) implements CatalogChange {}
