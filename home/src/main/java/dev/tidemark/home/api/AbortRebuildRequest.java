package dev.tidemark.home.api;

import dev.tidemark.transport.Request;

/** Aborts the running rebuild; status 409 once a region has switched. Not idempotent. */
public record AbortRebuildRequest(String indexName) implements Request<CatalogResponse> {
    @Override
    public Class<CatalogResponse> getResponseType() {
        return CatalogResponse.class;
    }
}
