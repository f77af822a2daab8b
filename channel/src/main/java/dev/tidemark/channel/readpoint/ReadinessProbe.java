package dev.tidemark.channel.readpoint;

import dev.tidemark.transport.Request;

/**
 * Asks a log node or a relay whether it has recovered since it started.
 *
 * @param requiredSeqNo what the sending voter had received a short time ago, which a leaf relay must have synced
 */
public record ReadinessProbe(long requiredSeqNo) implements Request<ReadinessProbe.Readiness> {
    public ReadinessProbe() {
        this(0);
    }

    /**
     * The answer to a {@link ReadinessProbe}.
     *
     * @param diskFailed whether the role's disk fails, hangs or is full
     * @param copiesRetainedLog whether a log node still copies its peers' earlier segments; likewise. A relay tells that to its peers.
     */
    public record Readiness(boolean recovered, boolean diskFailed, boolean copiesRetainedLog) {
        public Readiness(boolean recovered, boolean diskFailed) {
            this(recovered, diskFailed, false);
        }
    }

    @Override
    public Class<Readiness> getResponseType() {
        return Readiness.class;
    }
}
