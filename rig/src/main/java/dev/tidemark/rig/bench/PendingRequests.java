package dev.tidemark.rig.bench;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Tracks response handlers, so that none is still running, and none has failed unnoticed, when results are read. */
final class PendingRequests {
    private final AtomicLong pendingCount = new AtomicLong();
    private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

    void trackRequest(CompletableFuture<?> handled) {
        pendingCount.incrementAndGet();
        handled.whenComplete((_, failure) -> {
            firstFailure.compareAndSet(null, failure);
            pendingCount.decrementAndGet();
        });
    }

    /** Waits for the handlers; request timeouts bound the wait. */
    void awaitAll() throws IOException, InterruptedException {
        while (pendingCount.get() > 0) {
            Thread.sleep(5);
        }
        Throwable failure = firstFailure.get();
        if (failure != null) {
            throw new IOException("a response could not be processed: " + failure, failure);
        }
    }
}
