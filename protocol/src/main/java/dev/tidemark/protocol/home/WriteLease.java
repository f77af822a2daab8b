package dev.tidemark.protocol.home;

import java.time.Duration;
import java.util.List;

/**
 * A sender's statement that the clients of its requests still wait for them, with valid keys. Without a current one, a client may have
 * repeated its writes elsewhere and sent later ones. {@code models/write_resend.pml} checks the rules.
 *
 * @param epochId the leader to which {@code seqNo} and the times refer
 * @param seqNo a position that the sender knew when it made the statement
 * @param startNanos the request reached the sender after this time; in a renewal, the sender made the statement after it. A write that
 *     reached the leader before it has not overtaken the requests.
 * @param deadlineNanos until then, the requests may change documents written after {@code seqNo}, but replacing a write that has
 *     overtaken them needs a later lease
 */
public record WriteLease(long epochId, long seqNo, long startNanos, long deadlineNanos) {
    /** For this long after {@code deadlineNanos}, the requests may still change documents that have had no write after {@code seqNo}. */
    public static final Duration GRACE_PERIOD = Duration.ofSeconds(1);

    /** Returns whether a client had already disconnected. Its request may then have a higher number than one that the client sent later. */
    public boolean hasNoDuration() {
        return deadlineNanos == startNanos;
    }

    /**
     * Replaces the lease of each request whose id consists of {@code senderId} and one of {@code requestNumbers}.
     *
     * @param awaitsDemand whether the leader delays its response until a request of the sender needs a renewal, for at most {@link
     *     #MAX_POLL_DURATION}. A leader of release 0.5.0 responds at once.
     */
    public record Renewal(WriteLease lease, long senderId, List<Long> requestNumbers, boolean awaitsDemand) {
        public static final Duration MAX_POLL_DURATION = Duration.ofSeconds(2);
    }
}
