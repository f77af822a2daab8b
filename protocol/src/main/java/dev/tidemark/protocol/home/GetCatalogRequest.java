package dev.tidemark.protocol.home;

import dev.tidemark.transport.Request;

/** Reads the current catalog linearizably: its indexes and its run-time settings. Idempotent. */
public record GetCatalogRequest() implements Request<CatalogResponse> {
    @Override
    public Class<CatalogResponse> getResponseType() {
        return CatalogResponse.class;
    }
}
