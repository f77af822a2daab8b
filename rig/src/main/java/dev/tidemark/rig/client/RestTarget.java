package dev.tidemark.rig.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Equivalent gateways, used in round-robin order, except for those at which requests wait for a connection. A request
 * that could not be sent to one gateway goes to the next; one that may have arrived is never resent, except by {@link
 * #executeWithRetries}. Thread-safe.
 */
public final class RestTarget {
    private static final long MAX_BACKOFF_MILLIS = 500;

    /** Consecutive pools belong to different gateways. */
    private final List<ConnectionPool> pools;

    private final int gatewayCount;
    private final AtomicInteger nextPoolIndex = new AtomicInteger();

    RestTarget(List<ConnectionPool> pools, int gatewayCount) {
        this.pools = List.copyOf(pools);
        this.gatewayCount = gatewayCount;
    }

    /** Completes with a response of any status, or fails with {@link RequestFailedException}, never wrapped. */
    public CompletableFuture<RestResponse> send(RestRequest request) {
        CompletableFuture<RestResponse> result = new CompletableFuture<>();
        long deadlineNanos = System.nanoTime() + request.timeout().toNanos();
        sendToPool(request, selectPoolIndex(), gatewayCount, deadlineNanos, result);
        return result;
    }

    private int selectPoolIndex() {
        int poolIndex = nextPoolIndex.getAndIncrement();
        for (int i = 0; i < gatewayCount && getPool(poolIndex).isBacklogged(); i++) {
            poolIndex = nextPoolIndex.getAndIncrement();
        }
        return poolIndex;
    }

    private ConnectionPool getPool(int poolIndex) {
        return pools.get(Math.floorMod(poolIndex, pools.size()));
    }

    private void sendToPool(
            RestRequest request,
            int poolIndex,
            int attemptCount,
            long deadlineNanos,
            CompletableFuture<RestResponse> result) {
        getPool(poolIndex).submit(request, deadlineNanos, result::complete, failure -> {
            if (failure.isOutcomeUnknown() || attemptCount == 1 || System.nanoTime() - deadlineNanos >= 0) {
                result.completeExceptionally(failure);
            } else {
                sendToPool(request, poolIndex + 1, attemptCount - 1, deadlineNanos, result);
            }
        });
    }

    /** Blocks until a response of any status arrives. Must not be called on an I/O thread. */
    public RestResponse execute(RestRequest request) throws IOException {
        try {
            return send(request).get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        } catch (InterruptedException e) {
            throw createInterruptedException();
        }
    }

    /**
     * Executes an idempotent request, and repeats it after a connection failure, a 412, a 429 or a 502 to 504. Once
     * {@code retryTimeout} has passed, it returns the last response or throws the last failure.
     */
    public RestResponse executeWithRetries(RestRequest request, Duration retryTimeout) throws IOException {
        long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
        for (int attempt = 0; ; attempt++) {
            try {
                RestResponse response = execute(request);
                if (!isRetryable(response.status()) || System.nanoTime() - deadlineNanos >= 0) {
                    return response;
                }
            } catch (RequestFailedException e) {
                if (System.nanoTime() - deadlineNanos >= 0) {
                    throw e;
                }
            }
            sleepBeforeRetry(attempt);
        }
    }

    public static boolean isRetryable(int status) {
        return status == 412 || status == 429 || (status >= 502 && status <= 504);
    }

    /** Sleeps for an exponential backoff; {@code attempt} starts at 0. */
    public static void sleepBeforeRetry(int attempt) throws InterruptedIOException {
        try {
            Thread.sleep(Math.min(MAX_BACKOFF_MILLIS, 20L << Math.min(attempt, 10)));
        } catch (InterruptedException e) {
            throw createInterruptedException();
        }
    }

    private static InterruptedIOException createInterruptedException() {
        Thread.currentThread().interrupt();
        return new InterruptedIOException("interrupted while waiting for an HTTP response");
    }
}
