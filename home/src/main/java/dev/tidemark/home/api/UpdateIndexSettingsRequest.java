package dev.tidemark.home.api;

import dev.tidemark.transport.Request;

/** Changes settings that need no rebuild, in every generation of an index. The sender validates them. Idempotent. */
public record UpdateIndexSettingsRequest(String indexName, String changesJson) implements Request<CatalogResponse> {
    @Override
    public Class<CatalogResponse> getResponseType() {
        return CatalogResponse.class;
    }
}
