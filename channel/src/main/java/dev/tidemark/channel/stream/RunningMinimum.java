package dev.tidemark.channel.stream;

import java.time.Duration;

/** The minimum of the last 15 to 30 s of samples, so that it follows clock drift and routes. Not thread-safe. */
public final class RunningMinimum {
    private static final long PERIOD_NANOS = Duration.ofSeconds(15).toNanos();

    private long current = Long.MAX_VALUE;
    private long previous = Long.MAX_VALUE;
    private long periodStartNanos;

    /** Returns the minimum, {@code value} included. */
    public long addSample(long value, long nowNanos) {
        if (current == Long.MAX_VALUE || nowNanos - periodStartNanos > PERIOD_NANOS) {
            previous = current;
            current = value;
            periodStartNanos = nowNanos;
        }
        current = Math.min(current, value);
        return Math.min(current, previous);
    }
}
