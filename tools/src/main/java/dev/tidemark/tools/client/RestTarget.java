package dev.tidemark.tools.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;

/**
 * Equivalent gateways, of which a request goes to the one with the fewest outstanding requests; ties rotate. A request
 * that could not be sent to one gateway goes to the next; one that may have arrived is never resent, except by {@link
 * #executeWithRetries}. Thread-safe.
 */
public final class RestTarget {
    private static final long MAX_BACKOFF_MILLIS = 500;

    /** A failed request counts as outstanding for a second, or a gateway that refuses connections would attract all requests. */
    private static final Executor FAILURE_EXPIRY =
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run);

    /** Consecutive pools belong to different gateways. */
    private final List<ConnectionPool> pools;

    private final int gatewayCount;
    private final AtomicIntegerArray outstandingCounts;
    private final AtomicInteger nextPoolIndex = new AtomicInteger();

    RestTarget(List<ConnectionPool> pools, int gatewayCount) {
        this.pools = List.copyOf(pools);
        this.gatewayCount = gatewayCount;
        this.outstandingCounts = new AtomicIntegerArray(gatewayCount);
    }

    /** Completes with a response of any status, or fails with {@link RequestFailedException}, never wrapped. */
    public CompletableFuture<RestResponse> send(RestRequest request) {
        return send(request, System.nanoTime());
    }

    /** As {@link #send(RestRequest)}, with timeouts that count from the {@link System#nanoTime} {@code startNanos}. */
    public CompletableFuture<RestResponse> send(RestRequest request, long startNanos) {
        CompletableFuture<RestResponse> result = new CompletableFuture<>();
        long deadlineNanos = startNanos + request.timeout().toNanos();
        sendAttempt(request, new BitSet(), deadlineNanos, result);
        return result;
    }

    /** Returns the best of {@code gatewayCount} consecutive pools, less those of the gateways in {@code failedGateways}. */
    private int selectPoolIndex(BitSet failedGateways) {
        int firstIndex = Math.floorMod(nextPoolIndex.getAndIncrement(), pools.size());
        int bestIndex = firstIndex;
        int lowestCount = Integer.MAX_VALUE;
        for (int poolIndex = firstIndex; poolIndex < firstIndex + gatewayCount; poolIndex++) {
            int count = outstandingCounts.get(poolIndex % gatewayCount);
            if (count < lowestCount && !failedGateways.get(poolIndex % gatewayCount)) {
                lowestCount = count;
                bestIndex = poolIndex;
            }
        }
        return bestIndex % pools.size();
    }

    private void sendAttempt(
            RestRequest request, BitSet failedGateways, long deadlineNanos, CompletableFuture<RestResponse> result) {
        int poolIndex = selectPoolIndex(failedGateways);
        int gatewayIndex = poolIndex % gatewayCount;
        outstandingCounts.incrementAndGet(gatewayIndex);
        pools.get(poolIndex)
                .submit(
                        request,
                        deadlineNanos,
                        response -> {
                            outstandingCounts.decrementAndGet(gatewayIndex);
                            result.complete(response);
                        },
                        failure -> {
                            FAILURE_EXPIRY.execute(() -> outstandingCounts.decrementAndGet(gatewayIndex));
                            failedGateways.set(gatewayIndex);
                            if (failure.isOutcomeUnknown()
                                    || failedGateways.cardinality() == gatewayCount
                                    || System.nanoTime() - deadlineNanos >= 0) {
                                result.completeExceptionally(failure);
                            } else {
                                sendAttempt(request, failedGateways, deadlineNanos, result);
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

    /** Also passes the first failure to {@code log}, so that a wrong URL shows at once. */
    public RestResponse executeWithRetries(RestRequest request, Duration retryTimeout, Consumer<String> log)
            throws IOException {
        String failure;
        try {
            RestResponse response = execute(request);
            if (!isRetryable(response.status())) {
                return response;
            }
            failure = response.describe();
        } catch (RequestFailedException e) {
            failure = e.getMessage();
        }
        log.accept(failure + "; retrying for " + retryTimeout.toSeconds() + " s");
        return executeWithRetries(request, retryTimeout);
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
