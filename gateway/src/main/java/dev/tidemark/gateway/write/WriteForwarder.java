package dev.tidemark.gateway.write;

import dev.tidemark.core.ApiError;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.home.WriteSender;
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
    /**
     * The first single write is sent at once; those that follow within an interval share the next request. An interval
     * lasts one step for each write of the request before it.
     */
    private static final Duration COALESCING_STEP = Duration.ofMillis(1);

    private static final int MAX_COALESCING_STEP_COUNT = 4;
    private static final int MAX_COALESCED_BYTES = 256 * 1024;

    /** Home answers the writes of a request together, and the analysis of a larger document can take seconds. */
    private static final int MAX_COALESCED_BODY_BYTES = 8 * 1024;

    private final WriteSender sender;
    private final EventLoop loop;
    private final Duration defaultTimeout;

    /** Single writes that share one request. The HTTP request budget bounds them. */
    private static final class Group {
        final List<WriteOperation> operations = new ArrayList<>();
        final List<CompletableFuture<WriteResult>> results = new ArrayList<>();
        long byteCount;
    }

    // Guarded by this, which is cheaper than waking the loop for each write.
    private Group pending = new Group();
    private long intervalEndNanos;

    WriteForwarder(WriteSender sender, EventLoop loop, Duration defaultTimeout) {
        this.sender = sender;
        this.loop = loop;
        this.defaultTimeout = defaultTimeout;
        intervalEndNanos = loop.getNanoTime();
    }

    CompletableFuture<List<WriteResult>> sendOperations(List<WriteOperation> operations, WriteOptions options) {
        return sendRequest(new WriteRequest(operations, options.forcesRefresh()), options.timeout());
    }

    CompletableFuture<List<WriteResult>> sendRequest(WriteRequest request, Duration timeout) {
        return sender.sendRequest(request, timeout)
                .exceptionally(failure -> Collections.nCopies(
                        request.operations().size(), WriteResult.ofFailure(classifyFailure(failure))));
    }

    private static ApiError classifyFailure(Throwable failure) {
        ApiException error = RestResponse.toApiException(failure);
        boolean outsideContract = error.getStatus() == 500 || error.getStatus() == HomeClient.NOT_LEADER_STATUS;
        return outsideContract
                ? ApiException.unavailable("the outcome of the write is unknown: " + error.getReason())
                        .toError()
                : error.toError();
    }

    /**
     * Sends {@code operation} together with other single writes, unless it is large, has a timeout of its own or
     * forces a refresh.
     */
    CompletableFuture<WriteResult> sendOperation(WriteOperation operation, WriteOptions options) {
        if (operation.body().length > MAX_COALESCED_BODY_BYTES
                || options.forcesRefresh()
                || !options.timeout().equals(defaultTimeout)) {
            return sendOperations(List.of(operation), options).thenApply(List::getFirst);
        }
        CompletableFuture<WriteResult> result = new CompletableFuture<>();
        Group due = null;
        synchronized (this) {
            Group group = pending;
            group.operations.add(operation);
            group.results.add(result);
            group.byteCount += operation.body().length + operation.id().length();
            long delayNanos = intervalEndNanos - loop.getNanoTime();
            if (delayNanos <= 0 || group.byteCount >= MAX_COALESCED_BYTES) {
                due = takePending();
            } else if (group.operations.size() == 1) {
                loop.schedule(Duration.ofNanos(delayNanos), () -> sendIfPending(group));
            }
        }
        if (due != null) {
            sendGroup(due);
        }
        return result;
    }

    private void sendIfPending(Group group) {
        synchronized (this) {
            if (!group.equals(pending)) {
                return;
            }
            takePending();
        }
        sendGroup(group);
    }

    /** Starts the next interval. */
    private synchronized Group takePending() {
        Group group = pending;
        pending = new Group();
        intervalEndNanos = loop.getNanoTime()
                + COALESCING_STEP.toNanos() * Math.min(group.operations.size(), MAX_COALESCING_STEP_COUNT);
        return group;
    }

    private void sendGroup(Group group) {
        long startNanos = loop.getNanoTime();
        sendRequest(new WriteRequest(group.operations, false, group.operations.size() > 1, null), defaultTimeout)
                .thenAccept(results -> {
                    for (int i = 0; i < results.size(); i++) {
                        CompletableFuture<WriteResult> result = group.results.get(i);
                        if (results.get(i).equals(WriteResult.SEPARATE_REQUEST_REQUIRED)) {
                            Duration remainingTimeout = defaultTimeout.minusNanos(loop.getNanoTime() - startNanos);
                            sendRequest(new WriteRequest(List.of(group.operations.get(i))), remainingTimeout)
                                    .thenAccept(separateResults -> result.complete(separateResults.getFirst()));
                        } else {
                            result.complete(results.get(i));
                        }
                    }
                });
    }
}
