package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.gateway.http.Access;
import dev.tidemark.index.search.SourceFilter;
import io.micrometer.core.instrument.Counter;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** What all attempts and items of one client request share. Thread-safe. */
final class ReadTask {
    private final long id = ThreadLocalRandom.current().nextLong();
    private volatile long nowMillis = System.currentTimeMillis();
    private final EventLoop clock;
    private final Counter repeatCounter;
    private final Executor workers;
    private final LongConsumer memoryReserver;
    private final Supplier<Access> roleSupplier;
    private final long startNanos;
    private volatile boolean cancelled;
    private volatile boolean laterRoundFailed;

    ReadTask(
            EventLoop clock,
            Counter repeatCounter,
            Executor workers,
            LongConsumer memoryReserver,
            Supplier<Access> roleSupplier) {
        this.roleSupplier = roleSupplier;
        this.workers = workers;
        this.memoryReserver = memoryReserver;
        this.repeatCounter = repeatCounter;
        this.clock = clock;
        startNanos = clock.getNanoTime();
    }

    /** Returns the executor for work that is too long for the transport's threads. */
    Executor getWorkers() {
        return workers;
    }

    /** Counts heap that the request is about to use against the gateway's budget, or throws status 413 or 429. */
    void reserveMemory(long byteCount) {
        memoryReserver.accept(byteCount);
    }

    /** Throws status 403 if {@code filter} returns fields that the mapping hides from the request's role. */
    void checkSourceAccess(SourceFilter filter) {
        if (filter.ignoresMapping() && roleSupplier.get() != Access.ADMIN) {
            throw new ApiException(
                    403, "security_exception", "[_source.ignore_mapping] needs an API key with the role [admin]");
        }
    }

    long getId() {
        return id;
    }

    /** Returns the value of {@code now} in the request's date math. */
    long getNowMillis() {
        return nowMillis;
    }

    /** Continues an earlier request, whose scores and matches can depend on its {@code nowMillis}. */
    void setNowMillis(long nowMillis) {
        this.nowMillis = nowMillis;
    }

    long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(clock.getNanoTime() - startNanos);
    }

    /** Counts a search that is repeated exhaustively. */
    void countRepeat() {
        repeatCounter.increment();
    }

    void recordLaterRoundFailure() {
        laterRoundFailed = true;
    }

    /** If true, a further attempt is exhaustive at once: its later round might find the tick released again. */
    boolean hasLaterRoundFailed() {
        return laterRoundFailed;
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
