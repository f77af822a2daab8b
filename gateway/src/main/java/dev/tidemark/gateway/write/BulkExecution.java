package dev.tidemark.gateway.write;

import dev.tidemark.core.ApiError;
import dev.tidemark.core.ApiException;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.home.api.WriteOperation;
import dev.tidemark.home.api.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Sends the items of one bulk to home in bounded pieces, one piece at a time, so that they execute in order. */
final class BulkExecution {
    private static final int MAX_PIECE_BYTES = 2 * 1024 * 1024;
    private static final int MAX_PIECE_ITEMS = 2_000;

    /** Formatting this many results costs less than waking a worker. */
    private static final int MAX_INLINE_ITEMS = 256;

    private static final WriteResult NOT_SENT = WriteResult.ofFailure(ApiException.rejected(
                    "the item was not executed, because home did not accept or confirm an earlier item of the bulk")
            .toError());

    private final RestRequest request;
    private final List<WriteItem> items;
    private final WriteForwarder forwarder;
    private final Executor workers;
    private final WriteOptions options;
    private final List<WriteResult> results;
    private boolean stopped;

    BulkExecution(
            RestRequest request,
            List<WriteItem> items,
            WriteForwarder forwarder,
            Executor workers,
            WriteOptions options) {
        this.request = request;
        this.items = items;
        this.forwarder = forwarder;
        this.workers = workers;
        this.options = options;
        this.results = new ArrayList<>(items.size());
    }

    /** Returns one result for each item. */
    CompletableFuture<List<WriteResult>> sendRemainingItems() {
        List<WriteOperation> piece = new ArrayList<>();
        long pieceBytes = 0;
        int end = results.size();
        for (; end < items.size() && piece.size() < MAX_PIECE_ITEMS && pieceBytes < MAX_PIECE_BYTES; end++) {
            WriteItem item = items.get(end);
            if (item.error() == null && !stopped) {
                WriteOperation operation = item.toOperation(request.getBody());
                piece.add(operation);
                pieceBytes += operation.body().length + operation.id().length();
            }
        }
        int pieceEnd = end;
        if (piece.isEmpty()) {
            addResults(pieceEnd, List.of());
            return CompletableFuture.completedFuture(results);
        }
        return forwarder
                .sendOperations(piece, options)
                .thenComposeAsync(
                        pieceResults -> {
                            addResults(pieceEnd, pieceResults);
                            return sendRemainingItems();
                        },
                        pieceEnd == items.size() && pieceEnd <= MAX_INLINE_ITEMS ? Runnable::run : workers);
    }

    private void addResults(int pieceEnd, List<WriteResult> pieceResults) {
        int next = 0;
        for (WriteItem item : items.subList(results.size(), pieceEnd)) {
            ApiError error = item.error();
            if (error != null) {
                results.add(WriteResult.ofFailure(error));
            } else {
                results.add(pieceResults.isEmpty() ? NOT_SENT : pieceResults.get(next++));
            }
        }
        // A piece with an unknown outcome may still be on its way, and a later piece could overtake it.
        stopped = request.isDisconnected() || pieceResults.stream().anyMatch(result -> result.getHttpStatus() >= 429);
    }
}
