package dev.tidemark.home.sequencer;

import dev.tidemark.core.catalog.IndexCondition;
import dev.tidemark.home.write.SourceChecks;
import dev.tidemark.protocol.home.WriteDelivery;
import dev.tidemark.protocol.home.WriteLease;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WritePriority;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A write request between its arrival and its response. Confined to the event loop, except for its operations and their checks. */
final class PendingRequest {
    private static final int OPERATION_OVERHEAD_BYTES = 256;

    /** The operation at {@code index} of {@code request}. */
    record Item(PendingRequest request, int index, int withdrawalCount) {
        /** Returns whether the operation has returned to the request, which hands it out again as another item. */
        boolean isWithdrawn() {
            return withdrawalCount != request.withdrawalCount;
        }

        int getExpectedRecordBytes() {
            return Math.max(getOperation().body().length, request.expectedRecordBytes);
        }

        WriteOperation getOperation() {
            return request.operations.get(index);
        }
    }

    private final List<WriteOperation> operations;
    private final boolean tickRequested;
    private final boolean coalesced;
    private final WritePriority priority;
    private final FlowHistory flow;
    private final WriteDelivery delivery;
    private final @Nullable IndexCondition indexCondition;
    private final long arrivalNanos;
    private final long startNanos;
    private final WriteResult[] results;
    private final CompletableFuture<List<WriteResult>> response = new CompletableFuture<>();
    private final long byteCount;
    private volatile SourceChecks sourceChecks = SourceChecks.NONE_RECORDED;
    private @Nullable WriteLease lease;
    private long confirmedNanos = WriteTimeline.NO_ARRIVAL;
    private boolean waitedForRenewal;
    private @Nullable Long leaseWaitStartNanos;
    private long leaseWaitNanos;
    private boolean timedOut;
    private boolean cancelled;
    private int takenCount;
    private int withdrawalCount;
    private int lastDeferredIndex = -1;
    private int expectedRecordBytes;
    private int resultCount;
    private int receiptResultCount;
    private int firstRefusedIndex = Integer.MAX_VALUE;
    private long firstSeqNo = Long.MAX_VALUE;

    /** Starts after the first operations, whose {@code committedResults} come from an earlier attempt. */
    PendingRequest(
            WriteRequest request,
            WriteDelivery delivery,
            List<WriteResult> committedResults,
            FlowHistory flow,
            long arrivalNanos) {
        this.flow = flow;
        this.delivery = delivery;
        lease = request.lease();
        startNanos = lease == null ? arrivalNanos : lease.startNanos();
        operations = request.operations();
        tickRequested = request.tickRequested();
        priority = request.getPriority();
        coalesced = request.coalesced();
        indexCondition = request.indexCondition();
        this.arrivalNanos = arrivalNanos;
        results = committedResults.toArray(new WriteResult[operations.size()]);
        takenCount = committedResults.size();
        resultCount = takenCount;
        receiptResultCount = takenCount;
        long totalBytes = OPERATION_OVERHEAD_BYTES;
        for (WriteOperation operation : operations) {
            totalBytes += OPERATION_OVERHEAD_BYTES + operation.id().length() + operation.body().length;
        }
        byteCount = totalBytes;
    }

    boolean isTickRequested() {
        return tickRequested;
    }

    WritePriority getPriority() {
        return priority;
    }

    FlowHistory getFlow() {
        return flow;
    }

    boolean isCoalesced() {
        return coalesced;
    }

    @Nullable
    IndexCondition findIndexCondition() {
        return indexCondition;
    }

    long getArrivalNanos() {
        return arrivalNanos;
    }

    /** Returns what remained of its {@code timeout} on arrival. */
    long getTimeoutNanos() {
        return delivery.attempt().deadlineNanos() - arrivalNanos;
    }

    long getByteCount() {
        return byteCount;
    }

    CompletableFuture<List<WriteResult>> getResponse() {
        return response;
    }

    /** Returns the position of the request's first record, or {@link Long#MAX_VALUE} if it has none. */
    long getFirstSeqNo() {
        return firstSeqNo;
    }

    int getUntakenCount() {
        return operations.size() - takenCount;
    }

    /** Returns whether the request has had a quantum, in this attempt or an earlier one. */
    boolean hasStarted() {
        return takenCount > 0 || withdrawalCount > 0;
    }

    Item takeItem() {
        return new Item(this, takenCount++, withdrawalCount);
    }

    /** Withdraws every item after {@code sequenced}, and expects each of them to emit {@code recordBytes}. */
    void withdrawItemsAfter(Item sequenced, int recordBytes) {
        takenCount = sequenced.index() + 1;
        withdrawalCount++;
        expectedRecordBytes = recordBytes;
    }

    /** Withdraws {@code item} and every later one, and returns their operations. */
    List<WriteOperation> withdrawItemsFrom(Item item) {
        takenCount = item.index();
        withdrawalCount++;
        return operations.subList(takenCount, operations.size());
    }

    /** Returns whether the operation at {@code index} was deferred before. */
    boolean recordDeferral(int index) {
        boolean repeated = lastDeferredIndex == index;
        lastDeferredIndex = index;
        return repeated;
    }

    SourceChecks getSourceChecks() {
        return sourceChecks;
    }

    void setSourceChecks(SourceChecks checks) {
        sourceChecks = checks;
    }

    /** Returns the bytes that the failures before the operation at {@code index} would add to the entry of its record. */
    long computeReceiptBytes(int index) {
        long receiptBytes = 0;
        for (int i = receiptResultCount; i < index; i++) {
            receiptBytes += WriteReceipt.countErrorBytes(results[i]);
        }
        return receiptBytes;
    }

    /** Returns whether some operations already have a timeout as their result, so that none may be withdrawn. */
    boolean hasTimedOut() {
        return timedOut;
    }

    void markTimedOut() {
        timedOut = true;
    }

    UUID getId() {
        return delivery.requestId();
    }

    @Nullable
    WriteLease findLease() {
        return lease;
    }

    void setLease(WriteLease renewed) {
        lease = renewed;
        confirmedNanos = Math.max(confirmedNanos, renewed.startNanos());
    }

    /** Returns a time after which the request reached its gateway, unless that gateway was paused. */
    long getStartNanos() {
        return startNanos;
    }

    /** Returns a time after which a renewal found the request's clients connected, or {@link WriteTimeline#NO_ARRIVAL}. */
    long getConfirmedNanos() {
        return confirmedNanos;
    }

    /** Returns whether the request has waited for a renewal before. */
    boolean recordRenewalWait() {
        boolean repeated = waitedForRenewal;
        waitedForRenewal = true;
        return repeated;
    }

    /** Returns how long the request has waited for renewals and for the {@link LeaseReservations} of others. */
    long getLeaseWaitNanos() {
        return leaseWaitNanos;
    }

    void startLeaseWait(long nowNanos) {
        leaseWaitStartNanos = nowNanos;
    }

    void endLeaseWait(long nowNanos) {
        if (leaseWaitStartNanos != null) {
            leaseWaitNanos += nowNanos - leaseWaitStartNanos;
            leaseWaitStartNanos = null;
        }
    }

    boolean hasResult(int index) {
        return results[index] != null;
    }

    /** Returns whether an operation before {@code index} has the record at {@code seqNo}. */
    boolean hasEarlierRecord(int index, long seqNo) {
        for (int i = index - 1; i >= 0; i--) {
            if (results[i].hasRecord() && results[i].seqNo() <= seqNo) {
                return results[i].seqNo() == seqNo;
            }
        }
        return false;
    }

    boolean isCancelled() {
        return cancelled;
    }

    void markCancelled() {
        cancelled = true;
    }

    boolean isExpired(long nanoTime) {
        return delivery.attempt().isExpired(nanoTime);
    }

    boolean isOverdue(long nanoTime, Duration queueTimeout) {
        return isExpired(nanoTime) || nanoTime - arrivalNanos > queueTimeout.toNanos();
    }

    /**
     * Adds {@code result}, whose record is proposed next, to the request's receipt. The results without a record before it
     * are added too, because another leader could not compute them again once the record exists.
     */
    void addToReceipt(int index, WriteResult result, Proposer proposer) {
        firstSeqNo = Math.min(firstSeqNo, result.seqNo());
        results[index] = result;
        for (; receiptResultCount <= index; receiptResultCount++) {
            proposer.addReceiptResult(delivery.requestId(), receiptResultCount, results[receiptResultCount]);
        }
    }

    /** Sets the result of the operation at {@code index}, and returns whether every operation now has one. */
    boolean setResult(int index, WriteResult result) {
        results[index] = result;
        if (!coalesced && result.getHttpStatus() == 429) {
            firstRefusedIndex = Math.min(firstRefusedIndex, index);
        }
        return ++resultCount == results.length;
    }

    /** Returns the 429 of an operation of the same client before {@code index}, or null. Its retry must not follow a later operation. */
    @Nullable
    WriteResult findEarlierRefusal(int index) {
        return firstRefusedIndex < index ? results[firstRefusedIndex] : null;
    }

    void sendResponse() {
        response.complete(List.of(results));
    }
}
