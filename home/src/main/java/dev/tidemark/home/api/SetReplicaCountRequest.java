package dev.tidemark.home.api;

import dev.tidemark.transport.Request;

/** Sets {@code number_of_replicas} in every generation of an index. The sender validates the count. Idempotent. */
public record SetReplicaCountRequest(String indexName, int replicaCount) implements Request<CatalogResponse> {
    @Override
    public Class<CatalogResponse> getResponseType() {
        return CatalogResponse.class;
    }
}
