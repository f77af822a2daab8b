package dev.tidemark.protocol.home;

import dev.tidemark.transport.Request;

/** Returns a position at or after every saved write, and makes the next tick follow soon. Idempotent. */
public record RefreshRequest() implements Request<CommitPosition> {
    @Override
    public Class<CommitPosition> getResponseType() {
        return CommitPosition.class;
    }
}
