package dev.tidemark.channel.stream;

import java.time.Duration;

/** Spaces the log messages about a persistent condition: by a second at first, then by a quarter of its age. Not thread-safe. */
public final class LogBackoff {
    private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(900).toNanos();

    private boolean active;
    private long startNanos;
    private long nextNanos;

    /** Returns whether to log now. A false {@code condition} resets the interval. */
    public boolean shouldLog(boolean condition, long nowNanos) {
        if (!active) {
            startNanos = nowNanos;
            nextNanos = nowNanos;
        }
        active = condition;
        if (!condition || nowNanos - nextNanos < 0) {
            return false;
        }
        nextNanos = nowNanos + Math.max(MIN_INTERVAL_NANOS, (nowNanos - startNanos) / 4);
        return true;
    }
}
