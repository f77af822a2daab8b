package dev.tidemark.index.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The timeout and the cancellation flag of one search. Only {@link #cancel} may be called from another thread. */
final class SearchDeadline {
    private final EventLoop clock;
    private final long startNanos;
    private final CompletableFuture<Void> cancellation = new CompletableFuture<>();
    private Duration timeout;
    private @Nullable FetchBudget budget;

    SearchDeadline(EventLoop clock, Duration timeout) {
        this.clock = clock;
        this.startNanos = clock.getNanoTime();
        this.timeout = timeout;
    }

    void lowerTimeout(Duration requestedTimeout) {
        if (requestedTimeout.compareTo(timeout) < 0) {
            timeout = requestedTimeout;
        }
    }

    /** Makes {@link #throwIfExpired} also call {@link FetchBudget#checkFreeHeap}, so that a large read releases its memory. */
    void setBudget(FetchBudget readBudget) {
        budget = readBudget;
    }

    boolean hasElapsed(Duration duration) {
        return clock.getNanoTime() - startNanos >= duration.toNanos();
    }

    void cancel() {
        cancellation.complete(null);
    }

    /** Returns a future that completes with {@code event}, or earlier when {@link #throwIfExpired} begins to throw. */
    CompletableFuture<?> limitWait(CompletableFuture<?> event) {
        CompletableFuture<Object> end = CompletableFuture.anyOf(event, cancellation);
        EventLoop.Timer timer = clock.schedule(
                timeout.minusNanos(clock.getNanoTime() - startNanos).plusMillis(1), () -> end.complete(null));
        return end.whenComplete((_, _) -> timer.cancel());
    }

    void throwIfExpired() {
        if (cancellation.isDone()) {
            throw new ApiException(400, "task_cancelled_exception", "the search was cancelled");
        }
        if (clock.getNanoTime() - startNanos > timeout.toNanos()) {
            throw new ApiException(
                    504,
                    "timeout_exception",
                    "the search exceeded its timeout of " + timeout.toMillis()
                            + " ms, and partial results are not returned");
        }
        if (budget != null) {
            budget.checkFreeHeap();
        }
    }
}
