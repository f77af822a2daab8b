package dev.tidemark.home.api;

import dev.tidemark.transport.Request;

/** Removes a region with all its nodes. */
public record RemoveRegionRequest(String region) implements Request<CatalogResponse> {
    @Override
    public Class<CatalogResponse> getResponseType() {
        return CatalogResponse.class;
    }
}
