package dev.tidemark.channel.uplink;

import dev.tidemark.protocol.home.CommitPosition;
import dev.tidemark.transport.Request;

/** Asks the leader for its commit position. The answer is linearizable: a deposed leader does not give one. */
public record CommitProbe() implements Request<CommitPosition> {
    @Override
    public Class<CommitPosition> getResponseType() {
        return CommitPosition.class;
    }
}
