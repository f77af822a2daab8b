package dev.tidemark.home.api;

import dev.tidemark.transport.Request;
import org.jspecify.annotations.Nullable;

/** Lets {@code region}, or every region if it is null, switch to the new generation once it is ready. Idempotent. */
public record AllowCutoverRequest(
        String indexName, @Nullable String region) implements Request<CatalogResponse> {
    @Override
    public Class<CatalogResponse> getResponseType() {
        return CatalogResponse.class;
    }
}
