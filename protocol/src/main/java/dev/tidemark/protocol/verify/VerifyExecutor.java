package dev.tidemark.protocol.verify;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.runtime.ThreadPriority;
import dev.tidemark.core.runtime.Threads;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;

/** Runs a role's verification scans on one thread of bulk priority, behind a bounded queue. Thread-safe. */
public final class VerifyExecutor implements AutoCloseable {
    private static final int MAX_QUEUED_SCAN_COUNT = 32;

    private final ExecutorService thread = Threads.createBoundedPool(
            ThreadPriority.createBulkFactory(Threads.createFactory("verify-scan")), 1, MAX_QUEUED_SCAN_COUNT);

    /** Fails with status 429 if the queue is full. */
    public <T> CompletableFuture<T> submitScan(Callable<T> scan) {
        CompletableFuture<T> result = new CompletableFuture<>();
        try {
            thread.execute(() -> {
                try {
                    result.complete(scan.call());
                } catch (Exception e) {
                    result.completeExceptionally(e);
                }
            });
        } catch (RejectedExecutionException _) {
            result.completeExceptionally(
                    ApiException.rejected(MAX_QUEUED_SCAN_COUNT + " verification scans are queued"));
        }
        return result;
    }

    /** Does not interrupt a running scan, because an interrupt closes the file channels that it uses. */
    @Override
    public void close() {
        thread.shutdown();
    }
}
