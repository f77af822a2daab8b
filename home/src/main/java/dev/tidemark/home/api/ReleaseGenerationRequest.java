package dev.tidemark.home.api;

import dev.tidemark.transport.Request;

/** Stops keeping the generation before the latest rebuild in the regions that have switched. */
public record ReleaseGenerationRequest(String indexName) implements Request<CatalogResponse> {
    @Override
    public Class<CatalogResponse> getResponseType() {
        return CatalogResponse.class;
    }
}
