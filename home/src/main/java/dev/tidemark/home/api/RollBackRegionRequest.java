package dev.tidemark.home.api;

import dev.tidemark.transport.Request;

/** Returns {@code region} to the generation that it retains; status 503 unless that is current there. Not idempotent. */
public record RollBackRegionRequest(String indexName, String region) implements Request<CatalogResponse> {
    @Override
    public Class<CatalogResponse> getResponseType() {
        return CatalogResponse.class;
    }
}
