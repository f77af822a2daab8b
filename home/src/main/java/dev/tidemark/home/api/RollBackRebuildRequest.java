package dev.tidemark.home.api;

import dev.tidemark.transport.Request;

/** Returns every region to the generation before the latest rebuild; status 409 once that is deleted. Not idempotent. */
public record RollBackRebuildRequest(String indexName) implements Request<CatalogResponse> {
    @Override
    public Class<CatalogResponse> getResponseType() {
        return CatalogResponse.class;
    }
}
