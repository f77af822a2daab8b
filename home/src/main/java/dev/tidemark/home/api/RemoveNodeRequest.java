package dev.tidemark.home.api;

import dev.tidemark.transport.Request;

/** Removes a drained node. */
public record RemoveNodeRequest(String node) implements Request<CatalogResponse> {
    @Override
    public Class<CatalogResponse> getResponseType() {
        return CatalogResponse.class;
    }
}
