package dev.tidemark.home.api;

import dev.tidemark.transport.Request;

/** Creates an index from the JSON {@code body} of {@code PUT /{index}}, which may be empty. Not idempotent. */
public record CreateIndexRequest(String indexName, byte[] body) implements Request<CatalogResponse> {
    @Override
    public Class<CatalogResponse> getResponseType() {
        return CatalogResponse.class;
    }
}
