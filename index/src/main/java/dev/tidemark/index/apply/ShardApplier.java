package dev.tidemark.index.apply;

import dev.tidemark.channel.ChannelClient;
import dev.tidemark.channel.Checkpoint;
import dev.tidemark.channel.ShardFilter;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.CatalogRecord;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.Tick;
import dev.tidemark.index.backfill.Backfill;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.BackfillProgress;
import dev.tidemark.index.store.RecordSink;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies one subscription to one writer, from a start position to the first gap, and opens snapshots at ticks. One
 * step runs on the live executor at a time, so a snapshot never includes a record past its tick. Confined to the event
 * loop.
 */
public final class ShardApplier {
    /** At ticks of this level, one in 16, even an idle shard asks its writer for a snapshot, which starts a due flush. */
    private static final int IDLE_REFRESH_LEVEL = 4;

    /** Exceeds the size of a batch that has only a tick. */
    private static final int MAX_TICK_BYTES = 32;

    /** The replica that owns the applier. */
    public interface Owner {
        /** Returns the tick that must not be skipped. */
        long getPointSeqNo();

        /** Takes over a snapshot: an exact one, or one that {@link #requestProgressSnapshot} asked for. */
        void onSnapshot(HeldTick held);

        /** Every record before the gap has been applied. The applier does nothing more. */
        void onGap(Checkpoint checkpoint);
    }

    /** What all appliers of a node share. */
    public record Environment(ChannelClient channel, Executor executor, IndexMetrics metrics, LongSupplier nanoClock) {}

    private final Environment environment;
    private final TaskScope scope;
    private final ShardWriter writer;
    private final Owner owner;
    private final long indexId;
    private final BatchQueue queue;
    private final ChannelClient.Subscription subscription;

    /** Null once the writer is exact. */
    private @Nullable Backfill backfill;

    /** Set while the writer consists of partitions, and has not passed the newest one. */
    private @Nullable BackfillProgress partitionProgress;

    /** The newest exact snapshot, if no record has been applied since. This applier holds no reference to it. */
    private @Nullable Snapshot currentSnapshot;

    private @Nullable Checkpoint gap;
    private @Nullable Tick appliedTick;
    private long appliedSeqNo;

    /** The last record that a step has passed to the writer. The step's thread writes it. */
    private volatile long lastRecordSeqNo;

    private long dispatchedSeqNo;
    private long exactFromSeqNo;
    private History history;
    private long definitionSeqNo;
    /** When the oldest tick that no step has taken arrived. */
    private @Nullable Long tickArrivalNanos;

    private boolean stepRunning;
    private boolean paused;
    private boolean progressSnapshotRequested;

    /**
     * Subscribes after {@code start}.
     *
     * @param scope for this applier and {@code backfill} alone
     * @param backfill continues {@code start.backfill()}, or is null if that is null or has partitions
     */
    public ShardApplier(
            Environment environment,
            TaskScope scope,
            ShardFilter filter,
            ShardWriter writer,
            StreamPosition start,
            @Nullable Backfill backfill,
            Owner owner) {
        this.environment = environment;
        this.scope = scope;
        this.writer = writer;
        this.backfill = backfill;
        this.owner = owner;
        queue = new BatchQueue(start.seqNo());
        appliedSeqNo = start.seqNo();
        dispatchedSeqNo = start.seqNo();
        appliedTick = start.tick();
        exactFromSeqNo = start.exactFromSeqNo();
        history = start.history();
        definitionSeqNo = start.definitionSeqNo();
        indexId = filter.indexId();
        subscription = environment.channel().subscribe(appliedSeqNo, history, filter, new StreamListener());
        if (backfill != null) {
            backfill.start(appliedSeqNo, history, this::runNextStep);
        } else if (start.backfill() != null) {
            partitionProgress = start.backfill();
            scope.scheduleTask(Duration.ZERO, this::runNextStep);
        }
    }

    /** Returns the position through the last completed step. The writer may hold later records. */
    public StreamPosition getPosition() {
        return new StreamPosition(
                appliedSeqNo, appliedTick, history, exactFromSeqNo, getBackfillProgress(), definitionSeqNo);
    }

    private @Nullable BackfillProgress getBackfillProgress() {
        return backfill == null ? partitionProgress : backfill.getProgress();
    }

    /** Returns the position that includes the running step's records, since a step of a slow replica takes seconds. */
    public long getProgressSeqNo() {
        return Math.max(appliedSeqNo, lastRecordSeqNo);
    }

    /** Returns the position after which the writer holds no record. */
    public long getDispatchedSeqNo() {
        return dispatchedSeqNo;
    }

    /** While {@code paused}, no further batch is applied, and the stream stops when its credit is used up. */
    public void setPaused(boolean paused) {
        boolean resumes = this.paused && !paused;
        this.paused = paused;
        if (resumes) {
            runNextStep();
        }
    }

    public boolean isPaused() {
        return paused;
    }

    public boolean isAtGap() {
        return subscription.isAtGap();
    }

    public @Nullable Backfill getBackfill() {
        return backfill;
    }

    /** Asks for a snapshot of the unfinished backfill at the next tick. */
    public void requestProgressSnapshot() {
        progressSnapshotRequested = true;
        runNextStep();
    }

    /** Opens the current tick again if a merge has ended. An idle home sends no further tick that would free its inputs. */
    public void maybeReopenTick() {
        if (!stepRunning && gap == null && backfill == null && appliedTick != null && writer.hasReplacedSegments()) {
            currentSnapshot = null;
            runStep(List.of(), appliedSeqNo, appliedTick);
        }
    }

    /** Ends the subscription, and passes the position to {@code onStopped} once no task uses the writer. */
    public void stop(Consumer<StreamPosition> onStopped) {
        subscription.close();
        scope.close(() -> onStopped.accept(getPosition()));
    }

    private void runNextStep() {
        if (stepRunning || paused || !scope.isOpen()) {
            return;
        }
        List<Batch> batches = queue.takeStep(owner.getPointSeqNo());
        if (!batches.isEmpty()) {
            runStep(batches, batches.getLast().lastSeqNo(), batches.getLast().tick());
        } else if (appliedTick != null && (backfill != null ? isSnapshotDue() : hasPassedPartitions())) {
            // An idle home sends no further tick, so the backfill's result is opened at the current one.
            runStep(batches, appliedSeqNo, appliedTick);
        } else if (gap != null) {
            owner.onGap(gap);
        }
    }

    private boolean hasPassedPartitions() {
        return partitionProgress != null && appliedSeqNo >= partitionProgress.highestMark();
    }

    private boolean isSnapshotDue() {
        return backfill == null || backfill.getProgress().isComplete() || progressSnapshotRequested;
    }

    private void runStep(List<Batch> batches, long endSeqNo, @Nullable Tick endTick) {
        stepRunning = true;
        dispatchedSeqNo = endSeqNo;
        Long arrivalNanos = tickArrivalNanos;
        tickArrivalNanos = null;
        if (endTick != null && tryReuseSnapshot(batches, endSeqNo, endTick)) {
            return;
        }
        currentSnapshot = null;
        Predicate<DocumentRecord> filter = createRecordFilter();
        RecordSink sink = backfill == null
                ? record -> writer.applyRecord(record, ShardWriter.Mode.LIVE)
                : backfill.beginLiveStep(endSeqNo);
        RecordSink trackingSink = record -> {
            sink.applyRecord(record);
            lastRecordSeqNo = record.seqNo();
        };
        TaskScope.Action applyBatches = () ->
                environment.metrics().appliedRecords().increment(ApplyStep.applyBatches(batches, filter, trackingSink));
        if (endTick == null || !isSnapshotDue()) {
            scope.submitAction(environment.executor(), applyBatches, () -> {
                finishStep(batches, endSeqNo, endTick);
                runNextStep();
            });
            return;
        }
        // Read before the snapshot opens, so that the snapshot holds every chunk before the stored cursor.
        BackfillProgress progress = getBackfillProgress();
        progressSnapshotRequested = false;
        scope.submitTask(
                environment.executor(),
                () -> {
                    applyBatches.run();
                    return writer.openSnapshot();
                },
                snapshot -> {
                    finishStep(batches, endSeqNo, endTick);
                    publishSnapshot(endTick, progress, snapshot);
                    if (arrivalNanos != null && progress == null) {
                        long delayNanos = environment.nanoClock().getAsLong() - arrivalNanos;
                        environment.metrics().tickDelay().record(delayNanos, TimeUnit.NANOSECONDS);
                    }
                    runNextStep();
                });
    }

    private Predicate<DocumentRecord> createRecordFilter() {
        long afterSeqNo = appliedSeqNo;
        Predicate<DocumentRecord> isNew = record -> record.seqNo() > afterSeqNo;
        return partitionProgress == null ? isNew : isNew.and(new PartitionFilter(partitionProgress.rangeMarks()));
    }

    /** Completes a step without documents on the event loop, and returns whether it was one. */
    private boolean tryReuseSnapshot(List<Batch> batches, long endSeqNo, Tick endTick) {
        Snapshot snapshot = currentSnapshot;
        if (snapshot == null
                || endTick.getLevel() >= IDLE_REFRESH_LEVEL
                || !batches.stream().allMatch(ShardApplier::hasOnlyTick)
                || !snapshot.tryAcquire()) {
            return false;
        }
        finishStep(batches, endSeqNo, endTick);
        publishSnapshot(endTick, null, snapshot);
        runNextStep();
        return true;
    }

    private static boolean hasOnlyTick(Batch batch) {
        return batch.payload().length <= MAX_TICK_BYTES
                && batch.decodeRecords().stream().allMatch(Tick.class::isInstance);
    }

    private void finishStep(List<Batch> batches, long endSeqNo, @Nullable Tick endTick) {
        stepRunning = false;
        appliedSeqNo = endSeqNo;
        appliedTick = endTick;
        for (Batch batch : batches) {
            if (batch.hasCatalog() && batch.decodeRecords().getFirst() instanceof CatalogRecord record) {
                history = record.catalog().history();
                definitionSeqNo = Math.max(definitionSeqNo, record.catalog().getDefinitionSeqNo(indexId));
            }
            subscription.releaseCredit(batch);
        }
        if (backfill != null) {
            backfill.finishLiveStep(appliedSeqNo, history);
        }
    }

    private void publishSnapshot(Tick tick, @Nullable BackfillProgress progress, Snapshot snapshot) {
        if (progress != null && progress.conflictsWith(history, tick.seqNo())) {
            scope.releaseResource(environment.executor(), snapshot);
            scope.reportFailure(new IllegalStateException("a partition belongs to another history than the stream"));
            return;
        }
        boolean completesBackfill = progress != null && progress.isComplete() && tick.seqNo() >= progress.highestMark();
        if (completesBackfill) {
            backfill = null;
            partitionProgress = null;
            exactFromSeqNo = tick.seqNo();
        }
        currentSnapshot = getBackfillProgress() == null ? snapshot : null;
        ShardState state = new ShardState(
                tick,
                history,
                exactFromSeqNo,
                completesBackfill ? null : progress,
                writer.getUnindexedDocumentError(),
                definitionSeqNo);
        owner.onSnapshot(new HeldTick(state, snapshot));
    }

    private final class StreamListener implements ChannelClient.Listener {
        @Override
        public void onBatch(Batch batch) {
            if (gap == null && scope.isOpen()) {
                if (batch.tick() != null && tickArrivalNanos == null) {
                    tickArrivalNanos = environment.nanoClock().getAsLong();
                }
                queue.addBatch(batch);
                runNextStep();
            }
        }

        @Override
        public void onGap(Checkpoint checkpoint) {
            if (gap == null) {
                gap = checkpoint;
                runNextStep();
            }
        }
    }
}
