package dev.tidemark.home.consensus;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Measures for how long pending work has made no progress. A pause of this process does not count. Not thread-safe. */
public final class StallTimer {
    /** A longer time between two polls counts as this much. */
    private static final long MAX_POLL_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

    private @Nullable Object lastProgress;
    private long lastPollNanos;
    private long stalledNanos;

    /**
     * Returns whether {@code progress} has had the same value for {@code timeout}.
     *
     * @param progress null if no work is pending
     */
    public boolean pollStalled(@Nullable Object progress, Duration timeout, long nowNanos) {
        stalledNanos = progress != null && progress.equals(lastProgress)
                ? stalledNanos + Math.min(nowNanos - lastPollNanos, MAX_POLL_INTERVAL_NANOS)
                : 0;
        lastProgress = progress;
        lastPollNanos = nowNanos;
        return stalledNanos >= timeout.toNanos();
    }
}
