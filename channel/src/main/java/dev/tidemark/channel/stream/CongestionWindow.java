package dev.tidemark.channel.stream;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Limits one subscription's bytes in flight so that a replay keeps about {@link #TARGET_DELAY_NANOS} of queue on the
 * link, and heartbeats and probes still get through. It changes only in a round trip in which it was the limit, and
 * always admits more than the log's own rate, so a queue that other traffic causes cannot starve the stream. Not
 * thread-safe.
 */
final class CongestionWindow {
    private static final long TARGET_DELAY_NANOS = Duration.ofMillis(100).toNanos();
    private static final long SAMPLE_START_NANOS = Duration.ofMillis(10).toNanos();
    private static final long SAMPLE_END_NANOS = Duration.ofMillis(60).toNanos();
    private static final long INITIAL_BYTES = 4 << 20;
    private static final long MIN_BYTES = 128 << 10;
    private static final long MAX_BYTES = 64 << 20;
    private static final double MIN_RATE_FACTOR = 1.25;
    private static final double MAX_ROUND_TRIP_SECONDS = 1;

    private final LongSupplier logBytesPerSecond;
    private long baseNanos = Long.MAX_VALUE;
    private long windowBytes = INITIAL_BYTES;
    private long roundStartNanos;
    private long roundMinimumNanos = Long.MAX_VALUE;
    private boolean limited;

    CongestionWindow(LongSupplier logBytesPerSecond, long nowNanos) {
        this.logBytesPerSecond = logBytesPerSecond;
        roundStartNanos = nowNanos;
    }

    long getBaseRoundTripNanos() {
        return baseNanos;
    }

    boolean tryAdmit(long inFlightBytes) {
        limited |= inFlightBytes >= windowBytes;
        return inFlightBytes < windowBytes;
    }

    void recordRoundTrip(long sentNanos, long nowNanos) {
        baseNanos = Math.min(baseNanos, nowNanos - sentNanos);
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
            double roundTripSeconds = Math.min(roundMinimumNanos / 1e9, MAX_ROUND_TRIP_SECONDS);
            double floorBytes = MIN_RATE_FACTOR * logBytesPerSecond.getAsLong() * roundTripSeconds;
            windowBytes = Math.clamp(
                    (long) Math.max(floorBytes, windowBytes * Math.clamp(factor, 0.5, 2)), MIN_BYTES, MAX_BYTES);
        }
        roundStartNanos = nowNanos;
        roundMinimumNanos = Long.MAX_VALUE;
        limited = false;
    }
}
