package dev.tidemark.home.consensus.ratis;

import dev.tidemark.home.consensus.RaftTimeouts;
import java.time.Duration;

/**
 * Decides whether a leader may send further entries to one follower. After a rejection it awaits every outstanding
 * reply, and then sends one entry at a time until the follower accepts one. Ratis instead rewinds at each rejection and
 * keeps its pipeline full. The follower rejects the resent entries because it has committed them, and that repeats for
 * as long as there is a backlog (journal/log-catch-up.md). Thread-safe.
 */
final class AppendWindow {
    /** A broken connection loses its replies. */
    private static final Duration REPLY_TIMEOUT = Duration.ofMillis(500);

    private final RaftTimeouts timeouts;
    private boolean probing = true;
    private long sentCallId = -1;
    private long answeredCallId = -1;

    /** Every later request is a probe. A slow follower accepts one only after further ones have been sent. */
    private long lastPipelinedCallId = -1;

    private long lastActivityNanos;
    private boolean answeredSincePoll;

    AppendWindow(RaftTimeouts timeouts) {
        this.timeouts = timeouts;
    }

    synchronized boolean isProbing() {
        return probing;
    }

    synchronized boolean isFull(long nowNanos) {
        return probing
                && answeredCallId < sentCallId
                && nowNanos - lastActivityNanos
                        < timeouts.extendTimeout(REPLY_TIMEOUT).toNanos();
    }

    /** Returns whether a request with entries has been answered since the last call. */
    synchronized boolean pollAnswered() {
        boolean answered = answeredSincePoll;
        answeredSincePoll = false;
        return answered;
    }

    synchronized void startProbing() {
        probing = true;
        lastPipelinedCallId = sentCallId;
    }

    /** Records a request that has entries. */
    synchronized void recordRequest(long callId, long nowNanos) {
        sentCallId = callId;
        lastActivityNanos = nowNanos;
    }

    /** Records the reply to a request that had entries. */
    synchronized void recordReply(long callId, boolean accepted, long nowNanos) {
        answeredSincePoll = true;
        answeredCallId = Math.max(answeredCallId, callId);
        lastActivityNanos = nowNanos;
        probing &= !(accepted && callId > lastPipelinedCallId);
    }
}
