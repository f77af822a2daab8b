package dev.tidemark.home.sequencer;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.runtime.HeapBudget.FixedPool;
import dev.tidemark.core.settings.HomeSettings;
import dev.tidemark.home.flow.FlowControl;
import dev.tidemark.home.sequencer.AdmissionQueues.Share;
import dev.tidemark.home.sequencer.PendingRequest.Item;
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
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts the writes of one term in order.
 *
 * <p>The queued requests of one priority fill slices round-robin, so that a small request does not wait for a large one. Workers resolve
 * the slices speculatively and in parallel. The serial step takes them in order, resolves again only a write whose
 * document has changed since, and proposes the records. A request is answered when an entry that follows all of its
 * operations is committed, whether or not it emitted a record. Confined to the term's event loop.
 */
public final class Sequencer {
    private static final long MAX_RECENT_BYTES = FixedPool.RECENT_WRITES.getBytes();
    private static final Duration STORE_POLL_INTERVAL = Duration.ofMillis(2);
    private static final Duration STORE_RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration SUSPENSION_POLL_INTERVAL = Duration.ofMillis(20);

    /** The requests with deferred checks share their threads in turns of this length. */
    private static final Duration DEFERRED_CHECK_QUANTUM = Duration.ofMillis(100);

    private static final double MAX_SLICED_SECONDS = 0.05;

    /** A prepared slice of updates to large documents holds about 2 MB. */
    private static final long HEAP_SLICE_COUNT = FixedPool.PREPARED_WRITES.getBytes() / (2 << 20);

    private static final Duration LOW_PRIORITY_POLL_INTERVAL = Duration.ofMillis(4);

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

    /** Operations that are prepared together; {@code prepared} is null while a worker has them. */
    private static final class Slice {
        final Deque<Item> items;
        final long expectedBytes;
        final Share share;

        /** Charged to the share until the slice ends, when each record has been charged its own cost. */
        final double expectedCost;

        WritePreparer.@Nullable PreparedWrites prepared;

        /** The store's position when the slice was submitted; the worker's lookups see at least this. */
        long readableSeqNo;

        /** The last item that was prepared again for its source. */
        @Nullable
        Item repeatedItem;

        Slice(Share share, Deque<Item> items) {
            this.share = share;
            expectedCost = items.stream()
                    .mapToDouble(item -> item.request().getFlow().getMeanCost()
                            * FlowControl.computeCost(item.getExpectedRecordBytes()))
                    .sum();
            this.items = items;
            expectedBytes =
                    items.stream().mapToLong(Item::getExpectedRecordBytes).sum();
        }
    }

    private record LeaseWait(long startNanos, BooleanSupplier condition) {}

    private final LeaderTerm term;
    private final Proposer proposer;
    private final DocumentReader store;
    private final FlowControl flowControl;
    private final Duration queueTimeout;
    private final WriteResult timeoutResult;
    private final Timer sequenceLatency;
    private final Timer totalLatency;
    private final RecentWrites recentWrites = new RecentWrites();
    private final WriteTimeline timeline = new WriteTimeline();
    private final DocumentReservations reservations = new DocumentReservations();
    private final LeaseReservations leaseReservations = new LeaseReservations();
    private final Map<PendingRequest, LeaseWait> leaseWaiters = new LinkedHashMap<>();
    private final LeaseRules leaseRules;
    private final WrittenPathRecorder pathRecorder;
    private final WritePreparer preparer;
    private final Set<PendingRequest> unanswered = new LinkedHashSet<>();
    private final AdmissionQueues queues;
    private final Deque<Slice> slices = new ArrayDeque<>();
    private WriteSchema schema;
    private long sliceBytes;
    private boolean paused;
    private boolean lowPriorityPollScheduled;
    private boolean leasePollScheduled;

    /** The {@code store} must show every record of an earlier term. */
    public Sequencer(LeaderTerm term, Proposer proposer, DocumentReader store, FlowControl flowControl) {
        this.term = term;
        this.proposer = proposer;
        this.store = store;
        this.flowControl = flowControl;
        sequenceLatency = term.createStageTimer("sequence");
        totalLatency = term.createStageTimer("total");
        queueTimeout = term.settings().get(HomeSettings.QUEUE_TIMEOUT);
        timeoutResult = WriteResult.ofFailure(ApiException.rejected("the write was not admitted within "
                        + queueTimeout.toMillis() + " ms (setting [write.queue_timeout]); retry with backoff")
                .toError());
        queues = new AdmissionQueues(flowControl, queueTimeout, timeoutResult, this::completeItem);
        leaseRules = new LeaseRules(
                term.loop().scaleTimeout(WriteLease.GRACE_PERIOD.toNanos()), timeline, leaseReservations);
        pathRecorder = new WrittenPathRecorder(proposer, term.loop());
        preparer = new WritePreparer(store, recentWrites);
        schema = new WriteSchema(proposer.getCatalog(), term.settings());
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
        unanswered.add(request);
        if (request.getUntakenCount() == 0) {
            respondAfterCommit(request);
        } else {
            getQueue(request).addRequest(request);
            fillSlices();
        }
        return request.getResponse();
    }

    /** Gives 429 to the operations of that request which have not been sequenced. Its client may be repeating them elsewhere. */
    void cancelRequest(UUID requestId) {
        unanswered.stream().filter(request -> request.getId().equals(requestId)).forEach(PendingRequest::markCancelled);
    }

    void renewLeases(WriteLease.Renewal renewal) {
        Set<Long> requestNumbers = Set.copyOf(renewal.requestNumbers());
        for (PendingRequest request : unanswered) {
            if (request.getId().getMostSignificantBits() == renewal.senderId()
                    && requestNumbers.contains(request.getId().getLeastSignificantBits())) {
                request.setLease(renewal.lease());
            }
        }
        resumeLeaseWaiters();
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
        for (PendingRequest request : unanswered) {
            request.getResponse().completeExceptionally(proposer.createLeadershipFailure(request.getFirstSeqNo()));
        }
    }

    private void fillSlices() {
        long maxSliceCount = computeMaxSliceCount();
        while (slices.size() < maxSliceCount && sliceBytes < 2L * term.workerCount() * RequestQueue.MAX_QUANTUM_BYTES) {
            Share share = queues.selectShare();
            if (share == null) {
                scheduleLowPriorityPoll();
                return;
            }
            Deque<Item> items = queues.getQueue(share.getPriority())
                    .takeSlice(term.loop().getNanoTime(), slices.size() < term.workerCount());
            if (!items.isEmpty()) {
                addSlice(new Slice(share, items));
            }
        }
    }

    private void addSlice(Slice slice) {
        slices.addLast(slice);
        sliceBytes += slice.expectedBytes;
        queues.chargeShare(slice.share, slice.expectedCost);
        prepareSlice(slice);
    }

    private void scheduleLowPriorityPoll() {
        if (!lowPriorityPollScheduled && !queues.getQueue(WritePriority.LOW).isEmpty()) {
            lowPriorityPollScheduled = true;
            term.loop().schedule(LOW_PRIORITY_POLL_INTERVAL, () -> {
                lowPriorityPollScheduled = false;
                sequenceSlices();
            });
        }
    }

    /**
     * Slices end in order, so the workers idle behind one that is descheduled unless many more are in flight. But a new
     * request waits for all of them, so under flow control they are few.
     */
    private long computeMaxSliceCount() {
        double admittedSliceCount =
                flowControl.getExpectedRate() * MAX_SLICED_SECONDS / RequestQueue.MAX_QUANTUM_OPERATION_COUNT;
        return Math.clamp(
                Math.min((long) admittedSliceCount, HEAP_SLICE_COUNT),
                2L * term.workerCount(),
                8L * term.workerCount());
    }

    private void prepareSlice(Slice slice) {
        slice.items.removeIf(Item::isWithdrawn);
        List<Item> items = List.copyOf(slice.items);
        WriteSchema sliceSchema = refreshSchema();
        slice.prepared = null;
        slice.readableSeqNo = store.getReadableSeqNo();
        term.workers().execute(() -> {
            WritePreparer.PreparedWrites prepared = preparer.prepareWrites(items, sliceSchema);
            term.loop().execute(() -> {
                slice.prepared = prepared;
                sequenceSlices();
            });
        });
    }

    private WriteSchema refreshSchema() {
        if (schema.getCatalogSeqNo() != proposer.getCatalog().seqNo()) {
            schema = new WriteSchema(proposer.getCatalog(), term.settings());
        }
        return schema;
    }

    private void sequenceSlices() {
        if (proposer.isStopped()) {
            return;
        }
        while (!paused && !slices.isEmpty()) {
            Slice slice = slices.getFirst();
            WritePreparer.PreparedWrites prepared = slice.prepared;
            if (slice.items.isEmpty()) {
                sliceBytes -= slices.removeFirst().expectedBytes;
                queues.chargeShare(slice.share, -slice.expectedCost);
                recentWrites.evictWrites(findEvictableSeqNo());
            } else if (prepared == null) {
                break;
            } else if (slice.items.getFirst().isWithdrawn()) {
                slice.items.removeFirst();
                prepared.skipNextWrite();
            } else if (!prepared.hasUsableWrite(refreshSchema())) {
                prepareSlice(slice);
            } else if (admitWrite()) {
                sequenceWrite(slice, prepared);
            }
        }
        fillSlices();
    }

    /** Returns the position through which eviction invalidates no slice. */
    private long findEvictableSeqNo() {
        long seqNo = store.getReadableSeqNo();
        for (Slice slice : slices) {
            seqNo = Math.min(seqNo, slice.readableSeqNo);
        }
        return seqNo;
    }

    /** Returns whether one more record may be emitted; if not, pauses the serial step for a while. */
    private boolean admitWrite() {
        Duration delay = flowControl.getAdmissionDelay();
        if (recentWrites.getByteCount() > MAX_RECENT_BYTES) {
            // This bounds the uncommitted entries too. The eviction may invalidate slices, which are prepared again.
            recentWrites.evictWrites(store.getReadableSeqNo());
            delay = STORE_POLL_INTERVAL;
        }
        if (!delay.isZero()) {
            paused = true;
            slices.forEach(slice -> queues.getQueue(slice.share.getPriority()).recordDelay());
            term.loop().schedule(delay, () -> {
                paused = false;
                sequenceSlices();
            });
        }
        return !paused;
    }

    private void sequenceWrite(Slice slice, WritePreparer.PreparedWrites prepared) {
        DocumentKey key = prepared.findNextKey();
        int mergedBytes = prepared.countNextMergedBytes();
        boolean onlyIncrements = prepared.isNextIncrement();
        Resolution resolution = prepared.resolveNextWrite();
        Item item = slice.items.removeFirst();
        Share share = slice.share;
        WriteResult earlierRefusal = item.request().findEarlierRefusal(item.index());
        if (earlierRefusal != null) {
            completeItem(item, earlierRefusal);
            return;
        }
        if (item.request().isCancelled()) {
            completeItem(item, CANCELLED_RESULT);
            return;
        }
        // Nothing else is sequenced between this check and the record, even if the process pauses there.
        long nowNanos = term.loop().getNanoTime();
        if (item.request().isExpired(nowNanos)) {
            completeItem(item, EXPIRED_RESULT);
            return;
        }
        DocumentState current = prepared.getLastResolvedState();
        // The name of the operation's index is resolved at each attempt, and an alias may have moved.
        if (reservations.ownsOtherDocument(key, item.request())) {
            releaseDocument(item);
        }
        if (key != null && reservations.isReservedByOther(key, item.request())) {
            deferExpensiveWrite(item, _ -> {
                reservations.addWaiter(key, item.request());
                resumeWaiterWhenOverdue(key, item.request());
            });
            return;
        }
        if (key != null && leaseReservations.blocksWrite(key, item.request(), nowNanos)) {
            releaseDocument(item);
            deferExpensiveWrite(
                    item,
                    _ -> addLeaseWaiter(
                            item.request(),
                            () -> !leaseReservations.blocksWrite(
                                    key, item.request(), term.loop().getNanoTime())));
            return;
        }
        if (resolution instanceof Resolution.Changed change) {
            LeaseRules.Requirement requirement =
                    leaseRules.computeRequirement(item, change.key(), onlyIncrements, current);
            if (!requirement.isMetBy(item.request(), nowNanos)) {
                releaseDocument(item);
                deferExpensiveWrite(item, operations -> awaitRenewal(item, operations, requirement));
                return;
            }
        }
        switch (resolution) {
            case Resolution.Unchanged(WriteResult result) -> {
                if (key != null && result.outcome() == WriteResult.Outcome.NOOP) {
                    timeline.recordNoOp(key, item.request());
                }
                getQueue(item.request()).updateExpectedRecordBytes(item, mergedBytes);
                completeItem(item, result);
            }
            // No record precedes the second attempt, so it fails only on a ShadowLeader, whose store follows another
            // log.
            case Resolution.SourceRequired _
            when item.equals(slice.repeatedItem) -> completeItem(item, MISSING_SOURCE_RESULT);
            case Resolution.SourceRequired _ -> {
                slice.repeatedItem = item;
                slice.items.addFirst(item);
                prepareSlice(slice);
            }
            case Resolution.Deferred _ -> {
                // Another write has outdated the first check, and a counter would outdate every further one.
                if (item.request().recordDeferral(item.index()) && key != null) {
                    reservations.reserveDocument(key, item);
                }
                deferExpensiveWrite(item, operations -> runDeferredChecks(item.request(), operations));
            }
            case Resolution.StoreFailed _ ->
                suspendRequest(item, _ -> term.loop().schedule(STORE_RETRY_DELAY, () -> resumeRequest(item.request())));
            case Resolution.Changed change
            when change.cost().excessStepCount() > 0 && !flowControl.admitsExcessSteps() -> {
                releaseDocument(item);
                deferExpensiveWrite(item, _ -> resumeWhen(item.request(), flowControl::admitsExcessSteps));
            }
            case Resolution.Changed change
            when !pathRecorder.tryRecordPaths(change, this::streamChangesWithNewPaths) -> {
                releaseDocument(item);
                deferExpensiveWrite(item, _ -> resumeWhen(item.request(), pathRecorder.createRetryCondition()));
            }
            case Resolution.Changed change -> {
                proposer.prepareWrite(
                        change.key().indexId(), item.getOperation().restoresLostWrite());
                DocumentRecord record = change.createRecord(proposer.getNextSeqNo());
                DocumentState state = change.createState(record.seqNo());
                int recordBytes = record.id().length() + record.computeBodyBytes();
                if (recordBytes + item.request().computeReceiptBytes(item.index()) > Proposer.MAX_RECORD_BYTES) {
                    completeItem(item, OVERSIZED_RESULT);
                    return;
                }
                double cost = change.attributes() == null
                        ? FlowControl.computeCost(change.cost().weightedBytes())
                        : FlowControl.computeAttributeUpdateCost(recordBytes);
                item.request().getFlow().recordCost(cost);
                flowControl.chargeCost(cost, share.getPriority());
                queues.chargeShare(share, cost);
                flowControl.chargeExcessSteps(record.seqNo(), change.cost().excessStepCount());
                recentWrites.addState(change.key(), state);
                timeline.recordWrite(record.seqNo(), item.request(), current);
                WriteResult result = new WriteResult(change.outcome(), record.version(), record.seqNo(), null);
                item.request().addToReceipt(item.index(), result, proposer);
                proposer.markDeltaExpansion(change.attributes());
                proposer.proposeDocument(record, recordBytes, cost);
                // An attribute update has a small record, but resolving it may copy the source.
                int copiedBytes = Math.max(mergedBytes, state.getSourceLength());
                getQueue(item.request())
                        .updateExpectedRecordBytes(item, Math.max(change.cost().weightedBytes(), copiedBytes));
                completeItem(item, result);
            }
        }
    }

    /** The first wait reserves nothing, so a gateway that renews no lease delays no other request. */
    private void awaitRenewal(Item item, List<WriteOperation> operations, LeaseRules.Requirement requirement) {
        PendingRequest request = item.request();
        long nowNanos = term.loop().getNanoTime();
        boolean reserves = request.recordLeaseWait() && requirement.awaitedNanos() > request.getConfirmedNanos();
        if (reserves) {
            leaseReservations.reserveDocuments(item, operations, refreshSchema(), nowNanos);
        }
        // A renewal from after the reservation suffices for all of the operations.
        LeaseRules.Requirement awaited =
                reserves ? new LeaseRules.Requirement(requirement.maxOverdueNanos(), nowNanos) : requirement;
        addLeaseWaiter(request, () -> awaited.isMetBy(request, term.loop().getNanoTime()));
    }

    /** Resumes {@code request} once {@code condition} on a renewal or a reservation holds, or it is cancelled or has timed out. */
    private void addLeaseWaiter(PendingRequest request, BooleanSupplier condition) {
        leaseWaiters.put(request, new LeaseWait(term.loop().getNanoTime(), condition));
        scheduleLeasePoll();
    }

    private void scheduleLeasePoll() {
        if (!leasePollScheduled && !leaseWaiters.isEmpty() && !proposer.isStopped()) {
            leasePollScheduled = true;
            term.loop().schedule(SUSPENSION_POLL_INTERVAL, () -> {
                leasePollScheduled = false;
                resumeLeaseWaiters();
                scheduleLeasePoll();
            });
        }
    }

    /** Resumes them in the order of their arrival, so that fewer overtake each other. Must not run within the serial step. */
    private void resumeLeaseWaiters() {
        long nowNanos = term.loop().getNanoTime();
        List<PendingRequest> requests = leaseWaiters.entrySet().stream()
                .filter(entry -> entry.getValue().condition().getAsBoolean()
                        || entry.getKey().isCancelled()
                        || isOverdue(entry.getKey(), nowNanos))
                .map(Map.Entry::getKey)
                .sorted(Comparator.comparingLong(PendingRequest::getArrivalNanos))
                .toList();
        for (PendingRequest request : requests) {
            request.addLeaseWaitNanos(nowNanos
                    - Objects.requireNonNull(leaseWaiters.remove(request)).startNanos());
            resumeRequest(request);
        }
    }

    private Stream<Resolution.Changed> streamChangesWithNewPaths() {
        return slices.stream()
                .flatMap(slice -> Stream.ofNullable(slice.prepared))
                .flatMap(WritePreparer.PreparedWrites::streamChangesWithNewPaths);
    }

    /** The other writes of a coalesced request must not wait for {@code item}, so it returns to its sender. */
    private void deferExpensiveWrite(Item item, Consumer<List<WriteOperation>> resumer) {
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
        boolean lowPriority = request.getPriority() == WritePriority.LOW;
        if ((lowPriority && reservations.isOwner(request)) || leaseReservations.isOwner(request)) {
            // Normal writes may wait for the reserved document, so its operation must not wait in a long queue.
            Item item = request.takeItem();
            if (isOverdue(request, term.loop().getNanoTime())) {
                completeItem(item, timeoutResult);
            } else {
                addSlice(new Slice(lowPriority ? Share.GUARANTEED : Share.NORMAL, new ArrayDeque<>(List.of(item))));
            }
        }
        if (request.getUntakenCount() > 0) {
            getQueue(request).addRequest(request);
        }
        sequenceSlices();
    }

    /** The owner's check may wait behind others for longer than the timeout of {@code waiter}. */
    private void resumeWaiterWhenOverdue(DocumentKey key, PendingRequest waiter) {
        term.loop().schedule(SUSPENSION_POLL_INTERVAL, () -> {
            if (!reservations.isWaiting(key, waiter)) {
                return;
            }
            if (waiter.isCancelled() || isOverdue(waiter, term.loop().getNanoTime())) {
                reservations.removeWaiter(key, waiter);
                resumeRequest(waiter);
            } else {
                resumeWaiterWhenOverdue(key, waiter);
            }
        });
    }

    /** Resumes {@code request} once {@code condition} holds, or it is cancelled or has timed out. */
    private void resumeWhen(PendingRequest request, BooleanSupplier condition) {
        term.loop().schedule(SUSPENSION_POLL_INTERVAL, () -> {
            if (condition.getAsBoolean()
                    || request.isCancelled()
                    || isOverdue(request, term.loop().getNanoTime())) {
                resumeRequest(request);
            } else {
                resumeWhen(request, condition);
            }
        });
    }

    private boolean isOverdue(PendingRequest request, long nanoTime) {
        return request.isExpired(nanoTime) || nanoTime - request.getArrivalNanos() > queueTimeout.toNanos();
    }

    private void runDeferredChecks(PendingRequest request, List<WriteOperation> operations) {
        WriteSchema checkedSchema = refreshSchema();
        term.deferredCheckWorkers().execute(() -> {
            long startNanos = term.loop().getNanoTime();
            if (!isOverdue(request, startNanos)) {
                request.setSourceChecks(preparer.runDeferredChecks(
                        operations,
                        checkedSchema,
                        () -> term.loop().getNanoTime() - startNanos < DEFERRED_CHECK_QUANTUM.toNanos()));
            }
            term.loop().execute(() -> resumeRequest(request));
        });
    }

    private void releaseDocument(Item item) {
        for (PendingRequest waiter : reservations.releaseDocument(item)) {
            term.loop().execute(() -> resumeRequest(waiter));
        }
    }

    private void completeItem(Item item, WriteResult result) {
        releaseDocument(item);
        if (item.request().setResult(item.index(), result)) {
            respondAfterCommit(item.request());
        }
    }

    private void respondAfterCommit(PendingRequest request) {
        if (leaseReservations.releaseDocuments(request)) {
            term.loop().execute(this::resumeLeaseWaiters);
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
            unanswered.remove(request);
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
