package dev.tidemark.home.sequencer;

import dev.tidemark.core.runtime.HeapBudget.FixedPool;
import dev.tidemark.home.flow.FlowControl;
import dev.tidemark.home.sequencer.AdmissionQueues.Share;
import dev.tidemark.home.sequencer.PendingRequest.Item;
import dev.tidemark.home.store.DocumentReader;
import dev.tidemark.home.write.Resolution;
import dev.tidemark.home.write.WriteSchema;
import dev.tidemark.protocol.home.WritePriority;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves queued operations to the serial step, at the rate that flow control admits. The queued requests of one priority fill slices
 * round-robin, so that a small request does not wait for a large one. Workers resolve the slices speculatively and in parallel. Confined to
 * the term's event loop.
 */
final class SlicePipeline {
    private static final long MAX_RECENT_BYTES = FixedPool.RECENT_WRITES.getBytes();
    private static final Duration STORE_POLL_INTERVAL = Duration.ofMillis(2);
    private static final double MAX_SLICED_SECONDS = 0.05;

    /** A prepared slice of updates to large documents holds about 2 MB. */
    private static final long HEAP_SLICE_COUNT = FixedPool.PREPARED_WRITES.getBytes() / (2 << 20);

    private static final Duration LOW_PRIORITY_POLL_INTERVAL = Duration.ofMillis(4);

    /** Operations that are prepared together; {@code prepared} is null while a worker has them. */
    static final class Slice {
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

    private final LeaderTerm term;
    private final Proposer proposer;
    private final DocumentReader store;
    private final FlowControl flowControl;
    private final AdmissionQueues queues;
    private final BiConsumer<Slice, WritePreparer.PreparedWrites> serialStep;
    private final RecentWrites recentWrites = new RecentWrites();
    private final WritePreparer preparer;
    private final Deque<Slice> slices = new ArrayDeque<>();
    private WriteSchema schema;
    private long sliceBytes;
    private boolean paused;
    private boolean lowPriorityPollScheduled;

    /** {@code serialStep} consumes the first item of a slice and the first of its prepared writes. */
    SlicePipeline(
            LeaderTerm term,
            Proposer proposer,
            DocumentReader store,
            FlowControl flowControl,
            AdmissionQueues queues,
            BiConsumer<Slice, WritePreparer.PreparedWrites> serialStep) {
        this.term = term;
        this.proposer = proposer;
        this.store = store;
        this.flowControl = flowControl;
        this.queues = queues;
        this.serialStep = serialStep;
        preparer = new WritePreparer(store, recentWrites);
        schema = new WriteSchema(proposer.getCatalog(), term.settings());
    }

    RecentWrites getRecentWrites() {
        return recentWrites;
    }

    WritePreparer getPreparer() {
        return preparer;
    }

    /** Takes queued operations into new slices, as far as the limits allow. */
    void fillSlices() {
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

    void addSlice(Slice slice) {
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

    /** Hands the remaining items of {@code slice} to a worker. */
    void prepareSlice(Slice slice) {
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

    /** Returns the schema of the newest proposed catalog. */
    WriteSchema refreshSchema() {
        if (schema.getCatalogSeqNo() != proposer.getCatalog().seqNo()) {
            schema = new WriteSchema(proposer.getCatalog(), term.settings());
        }
        return schema;
    }

    /** Runs the serial step on the prepared operations, in order, and refills the slices. */
    void sequenceSlices() {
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
                serialStep.accept(slice, prepared);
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

    Stream<Resolution.Changed> streamChangesWithNewPaths() {
        return slices.stream()
                .flatMap(slice -> Stream.ofNullable(slice.prepared))
                .flatMap(WritePreparer.PreparedWrites::streamChangesWithNewPaths);
    }
}
