package dev.tidemark.channel.stream;

import java.time.Duration;

/**
 * Limits one subscription's bytes in flight so that a replay keeps about {@link #TARGET_DELAY_NANOS} of queue on the
 * link, and heartbeats and probes still get through. It changes only in a round trip in which it was the limit, so a
 * live stream that fits the link is never throttled. Not thread-safe.
 */
final class CongestionWindow {
    private static final long TARGET_DELAY_NANOS = Duration.ofMillis(100).toNanos();
    private static final long SAMPLE_START_NANOS = Duration.ofMillis(10).toNanos();
    private static final long SAMPLE_END_NANOS = Duration.ofMillis(60).toNanos();
    private static final long INITIAL_BYTES = 4 << 20;
    private static final long MIN_BYTES = 128 << 10;
    private static final long MAX_BYTES = 64 << 20;

    private final RunningMinimum baseRoundTrip = new RunningMinimum();
    private long windowBytes = INITIAL_BYTES;
    private long roundStartNanos;
    private long roundMinimumNanos = Long.MAX_VALUE;
    private boolean limited;

    CongestionWindow(long nowNanos) {
        roundStartNanos = nowNanos;
    }

    boolean tryAdmit(long inFlightBytes) {
        limited |= inFlightBytes >= windowBytes;
        return inFlightBytes < windowBytes;
    }

    void recordRoundTrip(long sentNanos, long nowNanos) {
        long baseNanos = baseRoundTrip.addSample(nowNanos - sentNanos, nowNanos);
        // Only a message sent after the last change, and after the burst that this released, shows its effect.
        if (sentNanos - roundStartNanos < SAMPLE_START_NANOS) {
            return;
        }
        roundMinimumNanos = Math.min(roundMinimumNanos, nowNanos - sentNanos);
        if (sentNanos - roundStartNanos < SAMPLE_END_NANOS) {
            return;
        }
        if (limited) {
            double factor = (double) (baseNanos + TARGET_DELAY_NANOS) / Math.max(1, roundMinimumNanos);
            windowBytes = Math.clamp((long) (windowBytes * Math.clamp(factor, 0.5, 2)), MIN_BYTES, MAX_BYTES);
        }
        roundStartNanos = nowNanos;
        roundMinimumNanos = Long.MAX_VALUE;
        limited = false;
    }
}
