package dev.tidemark.gateway.write;

import dev.tidemark.core.ApiError;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.resources.HeapPressure;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.GatewaySettings;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Sends the items of one bulk to home in bounded sub-batches, one at a time, so that they execute in order. */
final class BulkExecution {
    private static final int MAX_SUB_BATCH_BYTES = 2 * 1024 * 1024;
    private static final int MAX_SUB_BATCH_ITEMS = 2_000;

    /** Formatting this many results costs less than waking a worker. */
    private static final int MAX_INLINE_ITEMS = 256;

    private static final WriteResult NOT_SENT = WriteResult.ofFailure(ApiException.rejected(
                    "the item was not executed, because home did not accept or confirm an earlier item of the bulk")
            .toError());

    private static final String OMITTED_REASON =
            "the reason is omitted: the gateway is at [" + GatewaySettings.MEMORY_RATIO.key() + "]";

    private final RestRequest request;
    private final List<WriteItem> items;
    private final WriteForwarder forwarder;
    private final Executor workers;
    private final EventLoop loop;
    private final Access role;
    private final List<WriteResult> results;

    /** The highest position of any result so far. */
    private History.Position lastPosition = History.Position.NONE;

    /** Those of the next sub-batch. */
    private WriteOptions options;

    /** The result of each remaining item, once the bulk has stopped. */
    private @Nullable WriteResult unsentResult;

    BulkExecution(
            RestRequest request,
            List<WriteItem> items,
            WriteForwarder forwarder,
            Executor workers,
            EventLoop loop,
            WriteOptions options) {
        this.loop = loop;
        this.request = request;
        this.role = request.authorizeRequest();
        this.items = items;
        this.forwarder = forwarder;
        this.workers = workers;
        this.options = options;
        this.results = new ArrayList<>(items.size());
    }

    /** Returns one result for each item. */
    CompletableFuture<List<WriteResult>> sendRemainingItems() {
        List<WriteOperation> subBatch = new ArrayList<>();
        long subBatchBytes = 0;
        int end = results.size();
        for (;
                end < items.size() && subBatch.size() < MAX_SUB_BATCH_ITEMS && subBatchBytes < MAX_SUB_BATCH_BYTES;
                end++) {
            WriteItem item = items.get(end);
            if (item.error() == null && unsentResult == null) {
                WriteOperation operation = item.toOperation(request.getBody()).restrictToRole(role);
                subBatch.add(operation);
                subBatchBytes += operation.body().length + operation.id().length();
            }
        }
        int subBatchEnd = end;
        if (subBatch.isEmpty()) {
            addResults(subBatchEnd, List.of());
            return CompletableFuture.completedFuture(results);
        }
        WriteRequest part = new WriteRequest(subBatch, options.forcesRefresh()).withPrecedingPosition(lastPosition);
        return ConnectionCheck.sendUnlessAbandoned(request, workers, () -> forwarder.sendRequest(part, options))
                .thenComposeAsync(
                        subBatchResults -> {
                            addResults(subBatchEnd, reserveErrors(subBatchResults));
                            options = options.startNextPart(loop.getNanoTime());
                            return sendRemainingItems();
                        },
                        subBatchEnd == items.size() && subBatchEnd <= MAX_INLINE_ITEMS ? Runnable::run : workers);
    }

    /** Other items may be saved, so the bulk cannot fail any more. Errors that do not fit keep only their status and type. */
    private List<WriteResult> reserveErrors(List<WriteResult> subBatchResults) {
        try {
            request.reserveMemory(subBatchResults.stream()
                    .mapToLong(result -> BulkMemory.estimateErrorBytes(result.error()))
                    .sum());
            return subBatchResults;
        } catch (ApiException _) {
            Map<ApiError, WriteResult> sharedResults = new HashMap<>();
            return subBatchResults.stream()
                    .map(result -> {
                        ApiError error = result.error();
                        return error == null
                                ? result
                                : sharedResults.computeIfAbsent(
                                        new ApiError(error.status(), error.type(), OMITTED_REASON),
                                        WriteResult::ofFailure);
                    })
                    .toList();
        }
    }

    private void addResults(int subBatchEnd, List<WriteResult> subBatchResults) {
        int next = 0;
        for (WriteItem item : items.subList(results.size(), subBatchEnd)) {
            ApiError error = item.error();
            if (error != null) {
                results.add(WriteResult.ofFailure(error));
            } else {
                results.add(unsentResult != null ? unsentResult : subBatchResults.get(next++));
            }
        }
        History.Position position = WriteResult.findLastPosition(subBatchResults);
        lastPosition = position.seqNo() > lastPosition.seqNo() ? position : lastPosition;
        // A sub-batch with an unknown outcome may still be in transit, and could execute after a later one.
        if (request.isDisconnected() || subBatchResults.stream().anyMatch(result -> result.getHttpStatus() >= 429)) {
            unsentResult = NOT_SENT;
        } else if (subBatchEnd < items.size()) {
            try {
                request.authorizeRequest();
                // The body stays on the heap until the last item, which flow control can delay for a minute.
                HeapPressure.PROCESS.checkFreeHeap(request.getBody().length);
            } catch (ApiException e) {
                unsentResult = WriteResult.ofFailure(e.toError());
            }
        }
    }
}
