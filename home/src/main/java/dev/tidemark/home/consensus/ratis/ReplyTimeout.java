package dev.tidemark.home.consensus.ratis;

import java.time.Duration;

/**
 * For how long the connections to one member may deliver no reply. On a slow link one entry can take longer than any fixed
 * timeout, and each reset would send it again. Not thread-safe.
 */
final class ReplyTimeout {
    /** Covers two probes of {@link VoteConnections}. */
    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(5);

    private static final int MAX_FACTOR = 64;

    private int factor = 1;
    private long resetNanos;
    private long resetCommitIndex = -1;
    private boolean answeredSinceReset;

    Duration getTimeout() {
        return MIN_TIMEOUT.multipliedBy(factor);
    }

    /** Records a leader's view of the member. {@code responseNanos} includes the replies to heartbeats. */
    void observeFollower(long matchIndex, long responseNanos) {
        boolean caughtUp = matchIndex >= resetCommitIndex;
        answeredSinceReset = !caughtUp && responseNanos - resetNanos > 0;
        if (caughtUp) {
            factor = 1;
        }
    }

    /** Doubles the timeout if the previous reset gave working connections, on which the member did not catch up. */
    void recordReset(long commitIndex, long nowNanos) {
        factor = answeredSinceReset ? Math.min(2 * factor, MAX_FACTOR) : 1;
        answeredSinceReset = false;
        resetCommitIndex = commitIndex;
        resetNanos = nowNanos;
    }
}
