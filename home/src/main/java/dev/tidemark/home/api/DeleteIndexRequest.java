package dev.tidemark.home.api;

import dev.tidemark.transport.Request;

/** Deletes an index and all of its documents. Not idempotent. */
public record DeleteIndexRequest(String indexName) implements Request<CatalogResponse> {
    @Override
    public Class<CatalogResponse> getResponseType() {
        return CatalogResponse.class;
    }
}
