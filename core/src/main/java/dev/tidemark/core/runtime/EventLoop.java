package dev.tidemark.core.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * A serial executor with a monotonic clock. Protocol classes keep their state on one event loop and own no threads,
 * so that a simulation can substitute the loop. All methods are thread-safe.
 */
public interface EventLoop extends Executor {
    /** A scheduled task. */
    interface Timer {
        void cancel();
    }

    /** Returns whether the caller is a task of this loop. */
    boolean inEventLoop();

    /** Throws unless the caller is a task of this loop. A class that is confined to it calls this at its entry points. */
    default void checkInEventLoop() {
        if (!inEventLoop()) {
            throw new IllegalStateException(
                    "thread [" + Thread.currentThread().getName() + "] uses state that is confined to an event loop");
        }
    }

    /** Returns monotonic time, comparable only within one process. */
    long getNanoTime();

    /**
     * Returns a failure-detection timeout multiplied by the setting {@code timer_scale}, as periodic intervals are.
     * The clock and one-time delays are never scaled.
     */
    default long scaleTimeout(long timeoutNanos) {
        return timeoutNanos;
    }

    Timer schedule(Duration delay, Runnable task);

    /** Returns a future that completes on this loop after {@code delay}. */
    default CompletableFuture<Void> createDelay(Duration delay) {
        CompletableFuture<Void> elapsed = new CompletableFuture<>();
        schedule(delay, () -> elapsed.complete(null));
        return elapsed;
    }

    /**
     * Runs {@code task} repeatedly, about once per scaled {@code interval}, with at least half of it before each run.
     */
    Timer schedulePeriodically(Duration interval, Runnable task);
}
