package dev.tidemark.gateway.write;

import dev.tidemark.channel.uplink.HomeClient;
import dev.tidemark.core.ApiError;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.home.api.WriteOperation;
import dev.tidemark.home.api.WriteRequest;
import dev.tidemark.home.api.WriteResponse;
import dev.tidemark.home.api.WriteResult;
import dev.tidemark.transport.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends writes to home, each at most once. Its futures never fail: a failure is the result of each write, with a 4xx
 * status only if that write is certainly not saved. Thread-safe.
 */
final class WriteForwarder {
    /** The first single write is sent at once; those that follow within this interval share the next request. */
    private static final Duration COALESCING_INTERVAL = Duration.ofMillis(1);

    private static final int MAX_COALESCED_BYTES = 256 * 1024;

    private final HomeClient home;
    private final EventLoop loop;
    private final Duration defaultTimeout;
    private volatile long lastEpochId;

    // Confined to the loop. The HTTP request budget bounds both lists.
    private List<WriteOperation> pendingOperations = new ArrayList<>();
    private List<CompletableFuture<WriteResult>> pendingResults = new ArrayList<>();
    private long pendingBytes;
    private boolean intervalOpen;

    WriteForwarder(HomeClient home, EventLoop loop, Duration defaultTimeout) {
        this.home = home;
        this.loop = loop;
        this.defaultTimeout = defaultTimeout;
    }

    CompletableFuture<List<WriteResult>> sendOperations(List<WriteOperation> operations, Duration timeout) {
        return home.callLeader(Lane.REQUEST, new WriteRequest(operations), false, timeout)
                .thenApply(this::acceptResponse)
                .exceptionally(failure ->
                        Collections.nCopies(operations.size(), WriteResult.ofFailure(classifyFailure(failure))));
    }

    /** Returns the epoch of the latest response, which identifies the history of the positions returned so far. */
    long getLastEpochId() {
        return lastEpochId;
    }

    private List<WriteResult> acceptResponse(WriteResponse response) {
        lastEpochId = response.epochId();
        return response.results();
    }

    private static ApiError classifyFailure(Throwable failure) {
        ApiException error = RestResponse.toApiException(failure);
        boolean outsideContract = error.getStatus() == 500 || error.getStatus() == HomeClient.NOT_LEADER_STATUS;
        return outsideContract
                ? ApiException.unavailable("the outcome of the write is unknown: " + error.getReason())
                        .toError()
                : error.toError();
    }

    /** Sends {@code operation} together with other single writes, unless it has a {@code timeout} of its own. */
    CompletableFuture<WriteResult> sendOperation(WriteOperation operation, Duration timeout) {
        if (!timeout.equals(defaultTimeout)) {
            return sendOperations(List.of(operation), timeout).thenApply(List::getFirst);
        }
        CompletableFuture<WriteResult> result = new CompletableFuture<>();
        loop.execute(() -> {
            pendingOperations.add(operation);
            pendingResults.add(result);
            pendingBytes += operation.body().length + operation.id().length();
            if (!intervalOpen) {
                startInterval();
            } else if (pendingBytes >= MAX_COALESCED_BYTES) {
                flushPending();
            }
        });
        return result;
    }

    private void startInterval() {
        intervalOpen = !pendingOperations.isEmpty();
        if (intervalOpen) {
            flushPending();
            loop.schedule(COALESCING_INTERVAL, this::startInterval);
        }
    }

    private void flushPending() {
        List<WriteOperation> operations = pendingOperations;
        List<CompletableFuture<WriteResult>> futures = pendingResults;
        pendingOperations = new ArrayList<>();
        pendingResults = new ArrayList<>();
        pendingBytes = 0;
        sendOperations(operations, defaultTimeout).thenAccept(results -> {
            for (int i = 0; i < futures.size(); i++) {
                futures.get(i).complete(results.get(i));
            }
        });
    }
}
