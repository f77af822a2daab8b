package dev.tidemark.protocol.home;

import dev.tidemark.transport.Request;

/** Reads the progress of the latest rebuild; status 404 if the index has had none. Idempotent. */
public record GetRebuildRequest(String indexName) implements Request<RebuildStatus> {
    @Override
    public Class<RebuildStatus> getResponseType() {
        return RebuildStatus.class;
    }
}
