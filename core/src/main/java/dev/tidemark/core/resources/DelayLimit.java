package dev.tidemark.core.resources;

import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;

/**
 * The rule by which a queue of a node sheds requests. A burst or a pause sheds nothing, because the queue must have been
 * slow for {@link #OVERLOAD_DURATION}. Neither do a few slow requests, because it must have a backlog. Then it keeps
 * the wait at {@link #MAX_DELAY}, and sheds the requests that have waited a quarter longer, until it has been fast for half of
 * that duration. See journal/node-resources.md. Not thread-safe.
 */
final class DelayLimit {
    static final Duration MAX_DELAY = Duration.ofMillis(50);
    static final Duration OVERLOAD_DURATION = Duration.ofSeconds(1);

    /** More queued requests than this for each one that can run are a backlog. */
    static final int BACKLOG_FACTOR = 8;

    private final long maxDelayNanos;
    private final long overloadNanos;
    private long lastShortDelayNanos;
    private long overloadEndNanos;

    DelayLimit(EventLoop loop) {
        maxDelayNanos = loop.scaleTimeout(MAX_DELAY.toNanos());
        overloadNanos = loop.scaleTimeout(OVERLOAD_DURATION.toNanos());
        lastShortDelayNanos = loop.getNanoTime();
        overloadEndNanos = lastShortDelayNanos;
    }

    /** Records the time for which the oldest request has waited, which is 0 before one enters an empty queue. */
    void recordDelay(long nowNanos, long delayNanos) {
        if (delayNanos < maxDelayNanos / 2) {
            lastShortDelayNanos = nowNanos;
        } else if (isOverloaded(nowNanos) || nowNanos - lastShortDelayNanos >= overloadNanos) {
            overloadEndNanos = nowNanos + overloadNanos / 2;
        }
    }

    boolean isOverloaded(long nowNanos) {
        return nowNanos - overloadEndNanos < 0;
    }

    boolean isLate(long delayNanos) {
        return delayNanos >= maxDelayNanos + maxDelayNanos / 4;
    }

    long getMaxDelayNanos() {
        return maxDelayNanos;
    }
}
