package dev.tidemark.channel.backfill;

import java.time.Duration;

/** The minimum of the last one to two minutes of samples, so that it follows clock drift. Not thread-safe. */
final class RunningMinimum {
    private static final long PERIOD_NANOS = Duration.ofMinutes(1).toNanos();

    private long current = Long.MAX_VALUE;
    private long previous = Long.MAX_VALUE;
    private long periodStartNanos;

    /** Returns the minimum, {@code value} included. */
    long addSample(long value, long nowNanos) {
        if (current == Long.MAX_VALUE || nowNanos - periodStartNanos > PERIOD_NANOS) {
            previous = current;
            current = value;
            periodStartNanos = nowNanos;
        }
        current = Math.min(current, value);
        return Math.min(current, previous);
    }
}
