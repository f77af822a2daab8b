package dev.tidemark.home.api;

import dev.tidemark.transport.Request;

/** Makes every region replace its state with home's. Fails with status 409 unless a region has another history. */
public record ReseedRequest() implements Request<CatalogResponse> {
    @Override
    public Class<CatalogResponse> getResponseType() {
        return CatalogResponse.class;
    }
}
