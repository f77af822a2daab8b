package dev.tidemark.home.api;

import dev.tidemark.transport.Request;

/** Starts a rebuild from the JSON {@code body} of {@code POST /{index}/_rebuild}. The new generation is the index's target generation in the response. Not idempotent. */
public record BeginRebuildRequest(String indexName, byte[] body) implements Request<CatalogResponse> {
    @Override
    public Class<CatalogResponse> getResponseType() {
        return CatalogResponse.class;
    }
}
