package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.runtime.EventLoop;
import io.micrometer.core.instrument.Counter;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** What all attempts and items of one client request share. Thread-safe. */
final class ReadTask {
    private final long id = ThreadLocalRandom.current().nextLong();
    private final long nowMillis = System.currentTimeMillis();
    private final EventLoop clock;
    private final Counter repeatCounter;
    private final long startNanos;
    private volatile boolean cancelled;

    ReadTask(EventLoop clock, Counter repeatCounter) {
        this.repeatCounter = repeatCounter;
        this.clock = clock;
        startNanos = clock.getNanoTime();
    }

    long getId() {
        return id;
    }

    /** Returns the value of {@code now} in the request's date math. */
    long getNowMillis() {
        return nowMillis;
    }

    long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(clock.getNanoTime() - startNanos);
    }

    /** Counts a search that is repeated exhaustively. */
    void countRepeat() {
        repeatCounter.increment();
    }

    void cancel() {
        cancelled = true;
    }

    void throwIfCancelled() {
        if (cancelled) {
            throw new ApiException(400, "task_cancelled_exception", "the search was cancelled");
        }
    }
}
