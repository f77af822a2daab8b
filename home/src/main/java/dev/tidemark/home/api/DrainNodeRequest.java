package dev.tidemark.home.api;

import dev.tidemark.transport.Request;

/** Begins the drain of a node, or cancels it if not {@code draining}. Idempotent. */
public record DrainNodeRequest(String node, boolean draining) implements Request<CatalogResponse> {
    @Override
    public Class<CatalogResponse> getResponseType() {
        return CatalogResponse.class;
    }
}
