package dev.tidemark.index.replica;

import dev.tidemark.channel.Checkpoint;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.apply.HeldTick;
import dev.tidemark.index.apply.ShardApplier;
import dev.tidemark.index.apply.StreamPosition;
import dev.tidemark.index.backfill.Backfill;
import dev.tidemark.index.copy.CommitCopy;
import dev.tidemark.index.partition.PartitionCollector;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.BackfillProgress;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.DiskPressure;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one replica's writer current: by the stream while it can, and otherwise by partitions, a backfill or a peer copy. Confined to
 * the event loop.
 *
 * <pre>
 * Opening   -> Streaming   from a commit, from the beginning of generation 1, or with a new backfill
 * Streaming -> Waiting     at a gap, or when a backfill yields to a peer (through Opening, while the applier stops)
 * Waiting   -> Opening     this replica runs the backfill, or continues from the commit that it has prefetched
 * Waiting   -> Collecting  it is empty, and the region builds its generation from partitions
 * Collecting -> Opening    from the assembled commit; or back to Waiting, to copy a peer or to backfill a range without a source
 * Waiting   -> Copying   a peer is exact, or runs the backfill
 * Copying   -> Opening, or back to Waiting after a failure and after each prefetched commit
 * </pre>
 */
final class ShardRecovery implements ShardApplier.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(ShardRecovery.class);
    private static final Duration COPY_RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration PEER_REPLAY_TIMEOUT = Duration.ofSeconds(10);

    /** Covers the restart of a peer, which opens a generation that does not serve up to 60 s after the others. */
    private static final Duration MAX_PREFETCH_PEER_TIMEOUT = Duration.ofSeconds(90);

    private sealed interface Phase {}

    private record Opening() implements Phase {}

    private record Streaming(ShardApplier applier) implements Phase {}

    private record Waiting(long sinceNanos) implements Phase {}

    private record Copying(CommitCopy copy) implements Phase {}

    private record Collecting(PartitionCollector collector) implements Phase {}

    private final ApplierFactory factory;
    private final RoleContext context;
    private final TaskScope scope;
    private final ShardId shard;
    private final ShardStorage storage;
    private final CommitManager commitManager;
    private final PartitionRestore partitionRestore;
    private final Supplier<RegionSnapshot> regionSupplier;
    private final Consumer<HeldTick> onSnapshot;

    /** Receives, in place of {@link #onSnapshot}, the first exact snapshot after a backfill. No commit precedes it. */
    private final Consumer<HeldTick> onBackfillResult;

    private Phase phase = new Opening();

    /** Null before the first one is opened, and once a prefetched commit has superseded it. */
    private @Nullable ShardWriter writer;

    /** Describes the writer, or the commit that is being opened, while no applier runs. */
    private @Nullable StreamPosition idlePosition;

    /** Set from the moment that replay alone no longer suffices until the writer is exact again. */
    private boolean restoring;

    /** A backfill subscribes at or after this position. */
    private long resumeSeqNo;

    /**
     * A copy source must have reached this position. A backfill that stops does not raise it, which would disqualify
     * the peer that the backfill has stopped for. In a generation that does not serve, only a gap sets it.
     */
    private long minimumSourceSeqNo;

    /** The source of the latest copy, with which the newest commit shares the most files. */
    private @Nullable String lastPeerNode;

    private boolean restoreDisabled;
    private long nextCopyNanos;
    private long copyStartNanos;

    /** When the peer of the running copy was last usable. */
    private long peerUsableNanos;

    ShardRecovery(
            ApplierFactory factory,
            ShardStorage storage,
            CommitManager commitManager,
            Supplier<RegionSnapshot> regionSupplier,
            Consumer<HeldTick> onSnapshot,
            Consumer<HeldTick> onBackfillResult) {
        this.factory = factory;
        this.context = factory.services().context();
        this.scope = factory.replicaScope();
        this.shard = factory.shard();
        this.storage = storage;
        this.commitManager = commitManager;
        partitionRestore = new PartitionRestore(factory, storage);
        this.regionSupplier = regionSupplier;
        this.onSnapshot = onSnapshot;
        this.onBackfillResult = onBackfillResult;
        nextCopyNanos = context.loop().getNanoTime();
    }

    /** Continues from the newest commit, if there is one. */
    void start() {
        List<Commit> commits = commitManager.listCommits();
        RegionSnapshot region = regionSupplier.get();
        long beginSeqNo = factory.generation().beginSeqNo();
        resumeSeqNo = Math.max(
                region.getLatestSeqNo(),
                commits.isEmpty() ? 0 : commits.getLast().getSeqNo());
        minimumSourceSeqNo = region.isServed(shard) ? resumeSeqNo : 0;
        if (!commits.isEmpty()) {
            openCommit(commits.getLast());
        } else if (shard.generation() == 1 && !new RecoveryPlanner(region, shard).isCopyFasterThanReplay(beginSeqNo)) {
            openWriter(null, factory.getInitialPosition());
        } else {
            restoring = true;
            enterWaiting();
        }
    }

    /** Starts no further copy or backfill, whose result would need a definition that this node lacks. */
    void disableRestore() {
        restoreDisabled = true;
    }

    /** Revises the plan for a replica that is not exact. With {@code idle}, the read point has stopped moving. */
    void revisePlan(RestoreBudget budget, boolean idle) {
        RegionSnapshot region = regionSupplier.get();
        if (writer != null) {
            writer.setLimitsSteps(region.isRebuildRevocable(shard));
        }
        if (phase instanceof Streaming(ShardApplier applier) && idle) {
            applier.maybeReopenTick();
        }
        boolean lacksSpace = budget.getDiskPressure() != DiskPressure.NONE && !region.isServed(shard);
        boolean paused = lacksSpace || region.isRebuildPaused(shard);
        if (phase instanceof Copying(CommitCopy copy)) {
            copy.setPaused(paused);
            // The copy has its own links to the files that it reuses. A replica without a position has never reported a
            // commit.
            if (lacksSpace && copy.hasStartedTransfer() && idlePosition == null) {
                commitManager.retireCommits(_ -> true);
            }
        }
        if (phase instanceof Streaming(ShardApplier applier)) {
            // A backfill keeps its subscription, because only home has the tombstones of a gap.
            applier.setPaused(lacksSpace && applier.getBackfill() != null);
        }
        if (phase instanceof Collecting(PartitionCollector collector)) {
            if (!partitionRestore.reviseCollection(region, collector, paused, idle, hasCopySource(region))) {
                collector.close();
                enterWaiting();
            }
        } else if (paused) {
            findBackfill().ifPresent(backfill -> backfill.setWindowSize(0));
            // Only a collector keeps the partitions from before a restart.
            if (!lacksSpace && phase instanceof Waiting && canCollectPartitions(region)) {
                tryCollectPartitions();
            }
        } else if (phase instanceof Waiting(long sinceNanos)) {
            planRestore(region, sinceNanos, budget);
        } else if (phase instanceof Copying(CommitCopy copy)) {
            reviseCopy(region, copy);
        } else if (phase instanceof Streaming(ShardApplier applier) && applier.getBackfill() != null) {
            RecoveryPlanner planner = new RecoveryPlanner(region, shard);
            if (!region.isRestoredHere(shard)
                    || !listCopySources(planner).isEmpty()
                    || !planner.isBackfillRunner(getBackfillPriority())) {
                LOG.info("Shard {} stops its backfill, which the region does not need from this replica", shard);
                suspendApplier(applier, 0);
                return;
            }
            applier.getBackfill()
                    .setWindowSize(region.awaitsActiveGeneration(shard) ? 0 : budget.getBackfillWindowSize());
            if (commitManager.isProgressCommitDue()) {
                applier.requestProgressSnapshot();
            }
        }
    }

    /** Returns whether the stream has stopped at a position that only a relay which is down may have. */
    boolean isAtGap() {
        return phase instanceof Streaming(ShardApplier applier) && applier.isAtGap();
    }

    /** Returns whether a copy runs at full speed. */
    boolean isCopying() {
        return phase instanceof Copying(CommitCopy copy) && !copy.isPrefetching();
    }

    boolean isCollecting() {
        return phase instanceof Collecting;
    }

    /** Returns the disk space that the replica lacks for its partitions, or 0. */
    long getLackingBytes() {
        return phase instanceof Collecting(PartitionCollector collector) ? collector.getLackingBytes() : 0;
    }

    boolean isRestoring() {
        return restoring;
    }

    Optional<Backfill> findBackfill() {
        return phase instanceof Streaming(ShardApplier applier)
                ? Optional.ofNullable(applier.getBackfill())
                : Optional.empty();
    }

    Optional<StreamPosition> findPosition() {
        return Optional.ofNullable(
                phase instanceof Streaming(ShardApplier applier) ? applier.getPosition() : idlePosition);
    }

    /** Returns the position that flow control follows, or 0 while there is none. */
    long getProgressSeqNo() {
        return phase instanceof Streaming(ShardApplier applier)
                ? applier.getProgressSeqNo()
                : findPosition().map(StreamPosition::seqNo).orElse(0L);
    }

    long getDocumentsDone() {
        return phase instanceof Collecting(PartitionCollector collector)
                ? collector.getDocumentsDone()
                : findBackfillProgress().map(BackfillProgress::documentsDone).orElse(0L);
    }

    /** Returns the phase to report while the replica does not follow the stream. */
    ReplicaStatus.Phase getBackfillPhase() {
        return restoring
                        && findBackfillProgress()
                                .filter(BackfillProgress::needsTombstones)
                                .isPresent()
                ? ReplicaStatus.Phase.BACKFILLING_GAP
                : ReplicaStatus.Phase.BACKFILLING;
    }

    private long getBackfillPriority() {
        return ReplicaStatus.computeBackfillPriority(getBackfillPhase(), getDocumentsDone());
    }

    private Optional<BackfillProgress> findBackfillProgress() {
        return findPrefetchedCommit()
                .map(commit -> StreamPosition.ofState(commit.state()))
                .or(this::findPosition)
                .map(position -> Objects.requireNonNullElse(position.backfill(), BackfillProgress.COMPLETE));
    }

    /** Returns a phrase for the log, which follows the name of the shard. */
    String describePhase() {
        return switch (phase) {
            case Opening _ -> "opens its writer";
            case Waiting _ -> "waits for a peer or for disk space";
            case Copying(CommitCopy copy) -> copy.describeProgress();
            case Collecting(PartitionCollector collector) -> collector.describeProgress();
            case Streaming(ShardApplier applier) ->
                (applier.getBackfill() == null
                                ? "follows the stream"
                                : "has backfilled " + getDocumentsDone() + " documents")
                        + ", "
                        + Math.max(
                                0,
                                regionSupplier.get().getLatestSeqNo()
                                        - applier.getPosition().seqNo())
                        + " positions behind";
        };
    }

    @Nullable
    String getUnindexedDocumentError() {
        if (phase instanceof Collecting(PartitionCollector collector)) {
            return collector.getRebuildError();
        }
        return writer == null ? null : writer.getUnindexedDocumentError();
    }

    /** Returns the position from which a restart would replay the stream that this recovery follows or will follow. */
    long getMinRetainedSeqNo() {
        long headSeqNo = regionSupplier.get().getLatestSeqNo();
        return switch (phase) {
            case Waiting _ -> headSeqNo;
            case Copying(CommitCopy copy) -> copy.findReplaySeqNo().orElse(headSeqNo);
            case Collecting(PartitionCollector collector) -> collector.findOldestSeqNo(getPointSeqNo());
            case Streaming(ShardApplier applier) when applier.isPaused() -> headSeqNo;
            case Opening _, Streaming _ ->
                findPosition()
                        .map(position -> commitManager.findOldestSeqNo(Math.max(
                                factory.generation().beginSeqNo(),
                                position.backfill() == null
                                        ? position.exactFromSeqNo()
                                        : position.backfill().liveFromSeqNo())))
                        .orElse(0L);
        };
    }

    /** Ends the subscription. The replica's scope is closed, and closing the storage closes the writer. */
    void stop() {
        if (phase instanceof Streaming(ShardApplier applier)) {
            applier.stop(_ -> {});
        } else if (phase instanceof Collecting(PartitionCollector collector)) {
            collector.close();
        }
    }

    @Override
    public long getPointSeqNo() {
        return regionSupplier.get().getPointSeqNo();
    }

    @Override
    public void onSnapshot(HeldTick held) {
        if (!held.state().isExact()) {
            commitManager.commitProgress(held);
        } else if (restoring) {
            restoring = false;
            onBackfillResult.accept(held);
        } else {
            commitManager.observeWriterSnapshot(held.snapshot());
            onSnapshot.accept(held);
        }
    }

    @Override
    public void onGap(Checkpoint checkpoint) {
        if (phase instanceof Streaming(ShardApplier applier)) {
            LOG.info(
                    "Shard {} has a gap from seqNo {} to {}",
                    shard,
                    applier.getPosition().seqNo(),
                    checkpoint.tick().seqNo());
            suspendApplier(applier, checkpoint.tick().seqNo());
        }
    }

    private void suspendApplier(ShardApplier applier, long gapEndSeqNo) {
        restoring = true;
        partitionRestore.recordGap(applier.getPosition().seqNo());
        // A subscription that began before a record in the writer could end exact at a tick before that record.
        resumeSeqNo = Math.max(resumeSeqNo, Math.max(gapEndSeqNo, applier.getDispatchedSeqNo()));
        minimumSourceSeqNo = Math.max(minimumSourceSeqNo, gapEndSeqNo);
        idlePosition = applier.getPosition();
        if (idlePosition.backfill() != null) {
            resumeSeqNo = Math.max(resumeSeqNo, idlePosition.backfill().highestMark());
        }
        phase = new Opening();
        applier.stop(_ -> enterWaiting());
    }

    private void enterWaiting() {
        phase = new Waiting(context.loop().getNanoTime());
    }

    private void planRestore(RegionSnapshot region, long waitingSinceNanos, RestoreBudget budget) {
        if (restoreDisabled || !region.isRestoredHere(shard)) {
            return;
        }
        long now = context.loop().getNanoTime();
        RecoveryPlanner planner = new RecoveryPlanner(region, shard);
        List<String> sources = listCopySources(planner);
        if (partitionRestore.isApplicable(region, !sources.isEmpty()) && tryCollectPartitions()) {
            return;
        }
        if (!sources.isEmpty()) {
            boolean prefetching = region.isBuildingOtherShards(shard);
            if (now - nextCopyNanos >= 0 && (prefetching || budget.tryBeginCopy(shard))) {
                int index = sources.indexOf(lastPeerNode);
                startCopy(sources.get(index >= 0 ? index : context.random().nextInt(sources.size())), prefetching);
            }
            return;
        }
        Commit prefetched = findPrefetchedCommit().orElse(null);
        boolean peerMayReturn = lastPeerNode != null && !region.isLive(lastPeerNode) && !region.isServed(shard);
        // A restarted peer opens a generation that does not serve up to 60 s after the others. Its timeout starts then.
        boolean peerMayHaveCommit = !region.isServed(shard) && getBackfillPriority() == 0 && planner.hasUnopenedPeer();
        if (peerMayHaveCommit) {
            enterWaiting();
        }
        boolean awaitsPeer = peerMayHaveCommit
                || ((planner.hasFollowingPeer() || peerMayReturn)
                        && now - waitingSinceNanos < PEER_REPLAY_TIMEOUT.toNanos());
        boolean runsBackfill =
                region.getLatestSeqNo() >= resumeSeqNo && planner.isBackfillRunner(getBackfillPriority());
        if (!awaitsPeer && prefetched != null && (runsBackfill || isReplayable(prefetched))) {
            LOG.info(
                    "Shard {} continues from the commit at seqNo {} that it has prefetched",
                    shard,
                    prefetched.getSeqNo());
            openCopiedCommit(prefetched);
        } else if (!awaitsPeer && runsBackfill) {
            startBackfill();
        } else if (now - nextCopyNanos >= 0) {
            findPrefetchSource(planner).ifPresent(peer -> startCopy(peer, true));
        }
    }

    private boolean canCollectPartitions(RegionSnapshot region) {
        return !restoreDisabled
                && region.isRestoredHere(shard)
                && partitionRestore.isApplicable(region, hasCopySource(region));
    }

    private boolean hasCopySource(RegionSnapshot region) {
        return !listCopySources(new RecoveryPlanner(region, shard)).isEmpty();
    }

    /** Returns false if the replica has files, from which it continues instead. */
    private boolean tryCollectPartitions() {
        BackfillProgress progress = idlePosition == null ? null : idlePosition.backfill();
        if (progress != null && progress.hasPartitions() && partitionRestore.tryRestart()) {
            releaseWriter();
            idlePosition = null;
            commitManager.retireCommits(commit -> !commit.state().isExact());
        }
        if (writer != null || commitManager.findNewestCommit().isPresent()) {
            return false;
        }
        partitionRestore
                .openCollector(minimumSourceSeqNo, this::openAssembledCommit)
                .ifPresent(collector -> phase = new Collecting(collector));
        return true;
    }

    private void openAssembledCommit(Commit commit) {
        ((Collecting) phase).collector().close();
        LOG.info("Shard {} has assembled its partitions, and replays from seqNo {}", shard, commit.getSeqNo());
        commitManager.addRestoredCommit(commit);
        openCommit(commit);
    }

    private void releaseWriter() {
        if (writer != null) {
            scope.releaseResource(factory.getExecutors().disk(), writer);
            writer = null;
        }
    }

    private Optional<Commit> findPrefetchedCommit() {
        return writer == null ? commitManager.findNewestCommit() : Optional.empty();
    }

    private boolean isReplayable(Commit commit) {
        return commit.state().isExact() && commit.getSeqNo() >= minimumSourceSeqNo;
    }

    private void reviseCopy(RegionSnapshot region, CommitCopy copy) {
        RecoveryPlanner planner = new RecoveryPlanner(region, shard);
        List<String> sources = listCopySources(planner);
        boolean peerExact = sources.contains(copy.getPeerNode());
        boolean peerUsable =
                peerExact || (sources.isEmpty() && findPrefetchSource(planner).equals(Optional.of(copy.getPeerNode())));
        if (peerUsable) {
            peerUsableNanos = context.loop().getNanoTime();
            copyStartNanos = copy.hasStartedTransfer() ? copyStartNanos : peerUsableNanos;
        }
        if (!copy.isPrefetching()) {
            return;
        }
        boolean awaitsPeer = sources.isEmpty() && !region.isServed(shard) && !hasPeerTimedOut();
        if (!region.isRestoredHere(shard) || !(peerUsable || awaitsPeer)) {
            copy.cancelCopy();
        } else if (peerExact && !region.isBuildingOtherShards(shard)) {
            copy.endPrefetch();
        }
    }

    /** The timeout is the duration of the transfer that cancelling the copy would discard. */
    private boolean hasPeerTimedOut() {
        long timeoutNanos = Math.min(peerUsableNanos - copyStartNanos, MAX_PREFETCH_PEER_TIMEOUT.toNanos());
        return context.loop().getNanoTime() - peerUsableNanos >= timeoutNanos;
    }

    private Optional<String> findPrefetchSource(RecoveryPlanner planner) {
        return planner.findBackfillingPeer(getBackfillPriority())
                .filter(peer ->
                        context.endpoint().isResponsive(peer) && !planner.isBackfillRunner(getBackfillPriority()));
    }

    /** A peer that the relays reach may be out of this node's reach. Waiting for it could stall the read point. */
    private List<String> listCopySources(RecoveryPlanner planner) {
        return planner.listCopySources(minimumSourceSeqNo).stream()
                .filter(context.endpoint()::isResponsive)
                .toList();
    }

    private void startBackfill() {
        StreamPosition start = factory.getBackfillPosition(idlePosition);
        LOG.info("Shard {} starts a backfill: {}", shard, start.backfill());
        if (writer == null) {
            openWriter(null, start);
        } else {
            phase = new Streaming(factory.startApplier(writer, start, false, this));
        }
    }

    private void startCopy(String peerNode, boolean prefetching) {
        NodeServices services = factory.services();
        copyStartNanos = context.loop().getNanoTime();
        peerUsableNanos = copyStartNanos;
        CommitCopy.Environment environment = new CommitCopy.Environment(
                context.endpoint(),
                factory.getExecutors().disk(),
                services.metrics(),
                () -> regionSupplier.get().isServed(shard));
        CommitCopy copy = new CommitCopy(environment, scope, shard, storage, peerNode, prefetching, this::finishCopy);
        phase = new Copying(copy);
        lastPeerNode = peerNode;
        Commit base = commitManager.findNewestCommit().orElse(null);
        commitManager.submitTask(() -> CommitCopy.Target.createTarget(storage, base), copy::startCopy);
    }

    private void finishCopy(Optional<Commit> copied) {
        nextCopyNanos = context.loop().getNanoTime() + COPY_RETRY_DELAY.toNanos();
        copied.ifPresent(commitManager::addRestoredCommit);
        if (copied.isPresent()) {
            releaseWriter();
        }
        copied.filter(_ -> isCopying()).ifPresentOrElse(this::openCopiedCommit, this::enterWaiting);
    }

    /** Verifying the commit also reads the files of earlier prefetches into the page cache. */
    private void openCopiedCommit(Commit commit) {
        phase = new Opening();
        idlePosition = StreamPosition.ofState(commit.state());
        commitManager.submitTask(() -> storage.verifyCommit(commit.id()), _ -> {
            if (!commit.state().isExact()) {
                openCommit(commit);
                return;
            }
            commitManager.submitTask(() -> new HeldTick(commit.state(), storage.openSnapshot(commit)), held -> {
                openCommit(commit);
                onSnapshot.accept(held);
            });
        });
    }

    private void openCommit(Commit commit) {
        restoring = !commit.state().isExact();
        openWriter(commit, StreamPosition.ofState(commit.state()));
    }

    private void openWriter(@Nullable Commit base, StreamPosition start) {
        phase = new Opening();
        idlePosition = start;
        commitManager.submitTask(() -> storage.openWriter(base), opened -> {
            writer = opened;
            phase = new Streaming(factory.startApplier(opened, start, base == null, this));
        });
    }
}
