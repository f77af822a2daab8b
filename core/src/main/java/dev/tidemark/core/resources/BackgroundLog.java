package dev.tidemark.core.resources;

import java.time.Duration;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the CPU time of background work while there is such work. Thread-safe. */
final class BackgroundLog {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundLog.class);
    private static final long INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

    private final DoubleSupplier delayedSeconds;

    // Guarded by this.
    private long startNanos;
    private long usedNanos;
    private double startDelayedSeconds;

    /** {@code delayedSeconds} returns the total time for which searches have been delayed. */
    BackgroundLog(DoubleSupplier delayedSeconds, long nowNanos) {
        this.delayedSeconds = delayedSeconds;
        startNanos = nowNanos;
    }

    synchronized void recordCpuTime(long nowNanos, long cpuNanos) {
        long elapsedNanos = nowNanos - startNanos;
        usedNanos += cpuNanos;
        if (elapsedNanos < INTERVAL_NANOS) {
            return;
        }
        double endDelayedSeconds = delayedSeconds.getAsDouble();
        // A longer interval began before this work did.
        if (elapsedNanos < 2 * INTERVAL_NANOS) {
            LOG.info(
                    "Background work has used {}% of a core, and queued searches have held it to its minimum share for {}% of the time",
                    100 * usedNanos / elapsedNanos,
                    Math.round(1e11 * (endDelayedSeconds - startDelayedSeconds) / (double) elapsedNanos));
        }
        startNanos = nowNanos;
        usedNanos = 0;
        startDelayedSeconds = endDelayedSeconds;
    }
}
