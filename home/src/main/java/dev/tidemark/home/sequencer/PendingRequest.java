package dev.tidemark.home.sequencer;

import dev.tidemark.home.api.WriteOperation;
import dev.tidemark.home.api.WriteResponse;
import dev.tidemark.home.api.WriteResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A write request between its arrival and its response. Confined to the event loop, except for its operations. */
final class PendingRequest {
    private static final int OPERATION_OVERHEAD_BYTES = 256;

    /** The operation at {@code index} of {@code request}. */
    record Item(PendingRequest request, int index) {
        WriteOperation getOperation() {
            return request.operations.get(index);
        }
    }

    private final List<WriteOperation> operations;
    private final long arrivalNanos;
    private final WriteResult[] results;
    private final CompletableFuture<WriteResponse> response = new CompletableFuture<>();
    private final long byteCount;
    private int takenCount;
    private int resultCount;
    private long firstSeqNo = Long.MAX_VALUE;

    PendingRequest(List<WriteOperation> operations, long arrivalNanos) {
        this.operations = operations;
        this.arrivalNanos = arrivalNanos;
        results = new WriteResult[operations.size()];
        long totalBytes = OPERATION_OVERHEAD_BYTES;
        for (WriteOperation operation : operations) {
            totalBytes += OPERATION_OVERHEAD_BYTES + operation.id().length() + operation.body().length;
        }
        byteCount = totalBytes;
    }

    long getArrivalNanos() {
        return arrivalNanos;
    }

    long getByteCount() {
        return byteCount;
    }

    CompletableFuture<WriteResponse> getResponse() {
        return response;
    }

    /** Returns the position of the request's first record, or {@link Long#MAX_VALUE} if it has none. */
    long getFirstSeqNo() {
        return firstSeqNo;
    }

    int getUntakenCount() {
        return operations.size() - takenCount;
    }

    Item takeItem() {
        return new Item(this, takenCount++);
    }

    void noteRecord(long seqNo) {
        firstSeqNo = Math.min(firstSeqNo, seqNo);
    }

    /** Sets the result of the operation at {@code index}, and returns whether every operation now has one. */
    boolean setResult(int index, WriteResult result) {
        results[index] = result;
        return ++resultCount == results.length;
    }

    void sendResponse(long epochId) {
        response.complete(new WriteResponse(List.of(results), epochId));
    }
}
