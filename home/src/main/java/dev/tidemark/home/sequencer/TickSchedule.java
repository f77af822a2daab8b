package dev.tidemark.home.sequencer;

import java.time.Duration;

/** Decides when the next tick is due. Each costs every replica a reader; see journal/tick-interval.md. Not thread-safe. */
final class TickSchedule {
    /** This many records share the fixed cost of a tick well enough, and get one after half of the interval. */
    private static final int EARLY_RECORD_COUNT = 1_000;

    /** Above this rate, half as many get one after a fifth of the interval. Large bulks at a lower rate would gain little from that. */
    private static final int BUSY_WRITES_PER_SECOND = 15_000;

    private static final Duration RATE_AVERAGING_TIME = Duration.ofMillis(250);

    /** Bounds the rate of the ticks that clients request. */
    private static final int MAX_REQUESTED_TICKS_PER_INTERVAL = 10;

    private final long intervalNanos;
    private long lastTickNanos;
    private long writeCountSinceTick;
    private double writesPerSecond;
    private boolean requested;

    TickSchedule(long intervalNanos) {
        this.intervalNanos = intervalNanos;
    }

    void recordWrite() {
        writeCountSinceTick++;
    }

    void requestTick() {
        requested = true;
    }

    void recordTick(long nowNanos) {
        double averagingNanos = RATE_AVERAGING_TIME.toNanos();
        double elapsedNanos = Math.max(1, nowNanos - lastTickNanos);
        double sample = writeCountSinceTick * 1e9 / elapsedNanos;
        writesPerSecond += (sample - writesPerSecond) * Math.min(1, elapsedNanos / averagingNanos);
        lastTickNanos = nowNanos;
        writeCountSinceTick = 0;
        requested = false;
    }

    /** {@code waitingCount} is the distance of the next position from the last tick. */
    long computeDeadlineNanos(long waitingCount) {
        int ticksPerInterval;
        if (requested) {
            ticksPerInterval = MAX_REQUESTED_TICKS_PER_INTERVAL;
        } else if (writesPerSecond > BUSY_WRITES_PER_SECOND && waitingCount > EARLY_RECORD_COUNT / 2) {
            ticksPerInterval = 5;
        } else {
            ticksPerInterval = waitingCount > EARLY_RECORD_COUNT ? 2 : 1;
        }
        return lastTickNanos + intervalNanos / ticksPerInterval;
    }
}
