package dev.tidemark.protocol.home;

import java.util.List;

/** The leader read {@code timestamp} before this node's clock showed {@code receivedNanos}. */
record ClockSample(LeaderTimestamp timestamp, long receivedNanos) {
    static final WriteRequest TIMESTAMP_REQUEST = new WriteRequest(List.of());

    /** A deadline holds if the leader's monotonic clock is slower than this node's by at most 1/100. */
    private static final int CLOCK_DRIFT_DIVISOR = 100;

    /** Returns a time that the leader's clock passes before this node's passes {@code localDeadlineNanos}. */
    long convertDeadline(long localDeadlineNanos) {
        long validNanos = localDeadlineNanos - receivedNanos;
        return timestamp.nanoTime() + validNanos - Math.abs(validNanos) / CLOCK_DRIFT_DIVISOR;
    }
}
