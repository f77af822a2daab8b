package dev.tidemark.home.sequencer;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.settings.HomeSettings;
import dev.tidemark.home.flow.FlowControl;
import dev.tidemark.home.sequencer.AdmissionQueues.Share;
import dev.tidemark.home.sequencer.PendingRequest.Item;
import dev.tidemark.home.sequencer.SlicePipeline.Slice;
import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentReader;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.home.write.Resolution;
import dev.tidemark.home.write.WriteSchema;
import dev.tidemark.protocol.home.WriteDelivery;
import dev.tidemark.protocol.home.WriteLease;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WritePriority;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.home.WriteShape;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Puts the writes of one term in order.
 *
 * <p>The serial step takes the speculative resolutions of the {@link SlicePipeline} in order, resolves again only a write whose
 * document has changed since, and proposes the records. A request is answered when an entry that follows all of its
 * operations is committed, whether or not it emitted a record. Confined to the term's event loop.
 */
public final class Sequencer {
    private static final Duration STORE_RETRY_DELAY = Duration.ofMillis(100);

    /** The requests with deferred checks share their threads in turns of this length. */
    private static final Duration DEFERRED_CHECK_QUANTUM = Duration.ofMillis(100);

    /** A request that takes this long to sequence counts as queued, also if flow control has not delayed it. */
    private static final Duration MIN_QUEUED_DURATION = Duration.ofMillis(50);

    private static final WriteResult EXPIRED_RESULT = WriteResult.ofFailure(
            ApiException.rejected("the write was not admitted within its [timeout]; retry with backoff")
                    .toError());

    private static final WriteResult CANCELLED_RESULT = WriteResult.ofFailure(
            ApiException.rejected("the write was cancelled, because its connection is closed or its API key is revoked")
                    .toError());

    private static final WriteResult OVERSIZED_RESULT = WriteResult.ofFailure(
            ApiException.illegalArgument("the document and the errors of the items before it have more than "
                            + Proposer.MAX_RECORD_BYTES + " bytes; send it in another request")
                    .toError());

    private static final WriteResult MISSING_SOURCE_RESULT = WriteResult.ofFailure(
            ApiException.rejected("the document store does not show the document's source yet; retry with backoff")
                    .toError());

    private final LeaderTerm term;
    private final Proposer proposer;
    private final FlowControl flowControl;
    private final Duration queueTimeout;
    private final WriteResult timeoutResult;
    private final Timer sequenceLatency;
    private final Timer totalLatency;
    private final DocumentReservations reservations = new DocumentReservations();
    private final LeaseCoordinator leases;
    private final SuspendedRequests suspendedRequests;
    private final WrittenPathRecorder pathRecorder;
    private final Map<UUID, PendingRequest> unansweredById = new LinkedHashMap<>();
    private final AdmissionQueues queues;
    private final SlicePipeline pipeline;

    /** The {@code store} must show every record of an earlier term. */
    public Sequencer(LeaderTerm term, Proposer proposer, DocumentReader store, FlowControl flowControl) {
        this.term = term;
        this.proposer = proposer;
        this.flowControl = flowControl;
        sequenceLatency = term.createStageTimer("sequence");
        totalLatency = term.createStageTimer("total");
        queueTimeout = term.settings().get(HomeSettings.QUEUE_TIMEOUT);
        timeoutResult = WriteResult.ofFailure(ApiException.rejected("the write was not admitted within "
                        + queueTimeout.toMillis() + " ms (setting [write.queue_timeout]); retry with backoff")
                .toError());
        queues = new AdmissionQueues(flowControl, queueTimeout, timeoutResult, this::completeItem);
        leases = new LeaseCoordinator(term);
        suspendedRequests = new SuspendedRequests(term.loop(), queueTimeout, this::resumeRequest);
        pathRecorder = new WrittenPathRecorder(proposer, term.loop());
        pipeline = new SlicePipeline(term, proposer, store, flowControl, queues, this::sequenceWrite);
    }

    /**
     * Executes the operations after those that have {@code committedResults}. Throws an {@link ApiException} of status 429
     * only if there are no such results.
     */
    CompletableFuture<List<WriteResult>> executeWrites(
            WriteRequest writeRequest, WriteDelivery delivery, List<WriteResult> committedResults) {
        PendingRequest request = new PendingRequest(
                writeRequest,
                delivery,
                committedResults,
                queues.getFlow(WriteShape.ofOperations(writeRequest.operations())),
                term.loop().getNanoTime());
        if (committedResults.isEmpty()) {
            checkWriteHold(writeRequest);
            queues.checkCapacity(request);
        }
        queues.recordArrival(request);
        unansweredById.put(request.getId(), request);
        if (request.getUntakenCount() == 0) {
            respondAfterCommit(request);
        } else {
            getQueue(request).addRequest(request);
            pipeline.fillSlices();
        }
        return request.getResponse();
    }

    /** Gives 429 to the operations of that request which have not been sequenced. Its client may be repeating them elsewhere. */
    void cancelRequest(UUID requestId) {
        PendingRequest request = unansweredById.get(requestId);
        if (request != null) {
            request.markCancelled();
            suspendedRequests.scheduleCheck();
        }
    }

    void renewLeases(WriteLease.Renewal renewal) {
        for (long requestNumber : renewal.requestNumbers()) {
            PendingRequest request = unansweredById.get(new UUID(renewal.senderId(), requestNumber));
            if (request != null) {
                request.setLease(renewal.lease());
                suspendedRequests.scheduleCheck();
            }
        }
    }

    /** See {@link RenewalDemands#awaitDemand}. */
    CompletableFuture<List<Long>> awaitRenewalDemand(long senderId) {
        return leases.awaitDemand(senderId);
    }

    /** Runs only on arrival: a hold does not apply to the requests that are in flight when it begins. */
    private void checkWriteHold(WriteRequest request) {
        if (proposer.getCatalog().writeHold() != null
                && !request.operations().stream().allMatch(WriteOperation::isFromLoad)) {
            throw WriteHold.createRefusal();
        }
    }

    /** Returns a counter that rises while requests of {@code priority} wait for capacity. */
    long getDelayCount(WritePriority priority) {
        return queues.getQueue(priority).getDelayCount();
    }

    /** Returns the size of the requests that have not been answered. Thread-safe. */
    public long getPendingBytes() {
        return queues.getPendingBytes();
    }

    /** Fails every unanswered request: as not executed if none of its records reached the log, else as unknown. */
    public void stopSequencing() {
        leases.stopDemands();
        suspendedRequests.discardRequests();
        for (PendingRequest request : unansweredById.values()) {
            request.getResponse().completeExceptionally(proposer.createLeadershipFailure(request.getFirstSeqNo()));
        }
    }

    private void sequenceWrite(Slice slice, WritePreparer.PreparedWrites prepared) {
        WritePreparer.ResolvedWrite write = prepared.resolveNextWrite();
        Item item = slice.items.removeFirst();
        // Nothing else is sequenced between these checks and the record, even if the process pauses there.
        long nowNanos = term.loop().getNanoTime();
        WriteResult refusal = findRefusal(item, nowNanos);
        if (refusal != null) {
            completeItem(item, refusal);
        } else if (!maybeAwaitDocument(item, write, nowNanos)) {
            executeResolution(slice, item, write);
        }
    }

    private static @Nullable WriteResult findRefusal(Item item, long nowNanos) {
        PendingRequest request = item.request();
        WriteResult earlierRefusal = request.findEarlierRefusal(item.index());
        if (earlierRefusal != null) {
            return earlierRefusal;
        }
        if (request.isCancelled()) {
            return CANCELLED_RESULT;
        }
        return request.isExpired(nowNanos) ? EXPIRED_RESULT : null;
    }

    /** Returns whether {@code item} has been deferred, for the reservation of another request or for a renewal of its lease. */
    private boolean maybeAwaitDocument(Item item, WritePreparer.ResolvedWrite write, long nowNanos) {
        PendingRequest request = item.request();
        DocumentKey key = write.key();
        // The name of the operation's index is resolved at each attempt, and an alias may have moved.
        if (reservations.ownsOtherDocument(key, request)) {
            releaseDocument(item);
        }
        if (key == null) {
            return false;
        }
        if (reservations.isReservedByOther(key, request)) {
            deferUntil(item, _ -> () -> !reservations.isReservedByOther(key, request));
            return true;
        }
        if (leases.isReservedByOther(key, request, nowNanos)) {
            deferUntil(item, _ -> leases.startReservationWait(key, request));
            return true;
        }
        LeaseRules.Requirement requirement = write.resolution() instanceof Resolution.Changed
                ? leases.findUnmetRequirement(item, key, write.onlyIncrements(), write.state(), nowNanos)
                : null;
        if (requirement == null) {
            return false;
        }
        deferUntil(
                item, operations -> leases.startRenewalWait(item, operations, requirement, pipeline.refreshSchema()));
        return true;
    }

    private void executeResolution(Slice slice, Item item, WritePreparer.ResolvedWrite write) {
        PendingRequest request = item.request();
        DocumentKey key = write.key();
        switch (write.resolution()) {
            case Resolution.Unchanged(WriteResult result) -> {
                if (key != null && result.outcome() == WriteResult.Outcome.NOOP) {
                    leases.recordNoOp(key, request);
                }
                getQueue(request).updateExpectedRecordBytes(item, write.mergedBytes());
                completeItem(item, result);
            }
            // No record precedes the second attempt, so it fails only on a ShadowLeader, whose store follows another
            // log.
            case Resolution.SourceRequired _
            when item.equals(slice.repeatedItem) -> completeItem(item, MISSING_SOURCE_RESULT);
            case Resolution.SourceRequired _ -> {
                slice.repeatedItem = item;
                slice.items.addFirst(item);
                pipeline.prepareSlice(slice);
            }
            case Resolution.Deferred _ -> {
                // Another write has outdated the first check, and a counter would outdate every further one.
                if (request.recordDeferral(item.index()) && key != null) {
                    reservations.reserveDocument(key, item);
                }
                deferWrite(item, operations -> runDeferredChecks(request, operations));
            }
            case Resolution.StoreFailed _ ->
                suspendRequest(item, _ -> term.loop().schedule(STORE_RETRY_DELAY, () -> resumeRequest(request)));
            case Resolution.Changed change
            when change.cost().excessStepCount() > 0 && !flowControl.admitsExcessSteps() ->
                deferUntil(item, _ -> flowControl::admitsExcessSteps);
            case Resolution.Changed change
            when !pathRecorder.tryRecordPaths(change, pipeline::streamChangesWithNewPaths) ->
                deferUntil(item, _ -> pathRecorder.createRetryCondition());
            case Resolution.Changed change -> proposeChange(slice.share, item, change, write);
        }
    }

    private void proposeChange(Share share, Item item, Resolution.Changed change, WritePreparer.ResolvedWrite write) {
        PendingRequest request = item.request();
        proposer.prepareWrite(change.key().indexId(), item.getOperation().restoresLostWrite());
        DocumentRecord record = change.createRecord(proposer.getNextSeqNo());
        DocumentState state = change.createState(record.seqNo());
        int recordBytes = record.id().length() + record.computeBodyBytes();
        if (recordBytes + request.computeReceiptBytes(item.index()) > Proposer.MAX_RECORD_BYTES) {
            completeItem(item, OVERSIZED_RESULT);
            return;
        }
        double cost = change.attributes() == null
                ? FlowControl.computeCost(change.cost().weightedBytes())
                : FlowControl.computeAttributeUpdateCost(recordBytes);
        request.getFlow().recordCost(cost);
        flowControl.chargeCost(cost, share.getPriority());
        queues.chargeShare(share, cost);
        flowControl.chargeExcessSteps(record.seqNo(), change.cost().excessStepCount());
        pipeline.getRecentWrites().addState(change.key(), state);
        leases.recordWrite(record.seqNo(), request, write.state());
        WriteResult result = new WriteResult(change.outcome(), record.version(), record.seqNo(), null);
        request.addToReceipt(item.index(), result, proposer);
        proposer.markDeltaExpansion(change.attributes());
        proposer.proposeDocument(record, recordBytes, cost);
        // An attribute update has a small record, but resolving it may copy the source.
        int copiedBytes = Math.max(write.mergedBytes(), state.getSourceLength());
        getQueue(request).updateExpectedRecordBytes(item, Math.max(change.cost().weightedBytes(), copiedBytes));
        completeItem(item, result);
    }

    /** Defers {@code item} until the condition holds that {@code waitStarter} returns for the request's remaining operations. */
    private void deferUntil(Item item, Function<List<WriteOperation>, BooleanSupplier> waitStarter) {
        releaseDocument(item);
        deferWrite(item, operations -> suspendedRequests.addRequest(item.request(), waitStarter.apply(operations)));
    }

    /** The other writes of a coalesced request must not wait for {@code item}, so it returns to its sender. */
    private void deferWrite(Item item, Consumer<List<WriteOperation>> resumer) {
        if (item.request().isCoalesced() && !item.request().hasTimedOut()) {
            getQueue(item.request()).requeueItemsAfter(item, 0);
            completeItem(item, WriteResult.SEPARATE_REQUEST_REQUIRED);
        } else {
            suspendRequest(item, resumer);
        }
    }

    /** Takes the request of {@code item} out of the queue and the slices, and passes its remaining operations to {@code resumer}. */
    private void suspendRequest(Item item, Consumer<List<WriteOperation>> resumer) {
        PendingRequest request = item.request();
        if (request.hasTimedOut()) {
            completeItem(item, timeoutResult);
            return;
        }
        getQueue(request).removeRequest(request);
        resumer.accept(request.withdrawItemsFrom(item));
    }

    private void resumeRequest(PendingRequest request) {
        leases.endWait(request);
        boolean lowPriority = request.getPriority() == WritePriority.LOW;
        if ((lowPriority && reservations.isOwner(request)) || leases.hasReservation(request)) {
            // Normal writes may wait for the reserved document, so its operation must not wait in a long queue.
            Item item = request.takeItem();
            if (request.isOverdue(term.loop().getNanoTime(), queueTimeout)) {
                completeItem(item, timeoutResult);
            } else {
                pipeline.addSlice(
                        new Slice(lowPriority ? Share.GUARANTEED : Share.NORMAL, new ArrayDeque<>(List.of(item))));
            }
        }
        if (request.getUntakenCount() > 0) {
            getQueue(request).addRequest(request);
        }
        pipeline.sequenceSlices();
    }

    private void runDeferredChecks(PendingRequest request, List<WriteOperation> operations) {
        WriteSchema checkedSchema = pipeline.refreshSchema();
        term.deferredCheckWorkers().execute(() -> {
            long startNanos = term.loop().getNanoTime();
            if (!request.isOverdue(startNanos, queueTimeout)) {
                request.setSourceChecks(pipeline.getPreparer()
                        .runDeferredChecks(
                                operations,
                                checkedSchema,
                                () -> term.loop().getNanoTime() - startNanos < DEFERRED_CHECK_QUANTUM.toNanos()));
            }
            term.loop().execute(() -> resumeRequest(request));
        });
    }

    private void releaseDocument(Item item) {
        if (reservations.releaseDocument(item)) {
            suspendedRequests.scheduleCheck();
        }
    }

    private void completeItem(Item item, WriteResult result) {
        releaseDocument(item);
        if (item.request().setResult(item.index(), result)) {
            respondAfterCommit(item.request());
        }
    }

    private void respondAfterCommit(PendingRequest request) {
        if (leases.finishRequest(request)) {
            suspendedRequests.scheduleCheck();
        }
        recordLatency(sequenceLatency, request);
        // A wait for a lease shows no lack of capacity, and must not make a gateway lower the writer's priority.
        if (term.loop().getNanoTime() - request.getArrivalNanos() - request.getLeaseWaitNanos()
                > MIN_QUEUED_DURATION.toNanos()) {
            getQueue(request).recordDelay();
        }
        if (request.isTickRequested()) {
            proposer.requestTick();
        }
        CompletableFuture<@Nullable Void> saved =
                term.log().isFailoverDelayed() ? proposer.awaitTickOnFollowers() : proposer.awaitCommit();
        saved.thenRun(() -> {
            recordLatency(totalLatency, request);
            unansweredById.remove(request.getId(), request);
            queues.addPendingBytes(request.getPriority(), -request.getByteCount());
            request.sendResponse();
        });
    }

    private void recordLatency(Timer timer, PendingRequest request) {
        timer.record(term.loop().getNanoTime() - request.getArrivalNanos(), TimeUnit.NANOSECONDS);
    }

    private RequestQueue getQueue(PendingRequest request) {
        return queues.getQueue(request.getPriority());
    }
}
