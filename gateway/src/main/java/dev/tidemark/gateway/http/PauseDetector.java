package dev.tidemark.gateway.http;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;

/** Detects the pauses of one I/O thread, during which requests wait in their sockets. Confined to that thread. */
final class PauseDetector {
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The time within which the thread accepts and reads the connections that have waited for a pause. */
    private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long sampleNanos = System.nanoTime();
    private long pauseStartNanos = sampleNanos;
    private long backlogEndNanos = sampleNanos;

    PauseDetector(EventExecutor ioThread) {
        var _ = ioThread.scheduleWithFixedDelay(this::takeSample, 0, SAMPLE_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
    }

    /** Returns the earliest time at which a request that is read now may have reached its socket. */
    long readEarliestArrivalNanos() {
        return hasBacklog() ? pauseStartNanos : sampleNanos;
    }

    /** Returns the longest time for which a request that is read now may have waited in its socket. */
    long readMaxDelayNanos() {
        long earliestArrivalNanos = readEarliestArrivalNanos();
        return sampleNanos - earliestArrivalNanos;
    }

    /** Returns whether a request that is read now may have waited for a pause. */
    boolean hasBacklog() {
        takeSample();
        return sampleNanos - backlogEndNanos < 0;
    }

    private void takeSample() {
        long nowNanos = System.nanoTime();
        if (nowNanos - sampleNanos >= MIN_PAUSE_NANOS) {
            pauseStartNanos = sampleNanos - backlogEndNanos < 0 ? pauseStartNanos : sampleNanos;
            backlogEndNanos = nowNanos + BACKLOG_NANOS;
        }
        sampleNanos = nowNanos;
    }
}
