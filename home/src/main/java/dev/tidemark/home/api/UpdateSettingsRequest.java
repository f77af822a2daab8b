package dev.tidemark.home.api;

import dev.tidemark.transport.Request;
import java.util.List;
import java.util.Map;

/** Changes {@code Catalog.settings}. The sender validates the keys and values. Idempotent. */
public record UpdateSettingsRequest(Map<String, String> values, List<String> removedKeys)
        implements Request<CatalogResponse> {
    @Override
    public Class<CatalogResponse> getResponseType() {
        return CatalogResponse.class;
    }
}
