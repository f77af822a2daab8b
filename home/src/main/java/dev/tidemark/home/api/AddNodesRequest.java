package dev.tidemark.home.api;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.transport.Request;
import java.util.List;

/** Adds nodes, and with them any region that they name. Idempotent. */
public record AddNodesRequest(List<NodeSpec> nodes) implements Request<CatalogResponse> {
    @Override
    public Class<CatalogResponse> getResponseType() {
        return CatalogResponse.class;
    }
}
