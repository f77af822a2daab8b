package dev.tidemark.protocol.home;

import dev.tidemark.transport.Request;

/** Reads the leader's view of every region. Idempotent. */
public record GetReplicationRequest() implements Request<ReplicationStatus> {
    @Override
    public Class<ReplicationStatus> getResponseType() {
        return ReplicationStatus.class;
    }
}
