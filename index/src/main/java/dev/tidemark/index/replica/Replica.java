package dev.tidemark.index.replica;

import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.index.apply.HeldTick;
import dev.tidemark.index.apply.HeldTicks;
import dev.tidemark.index.apply.StreamPosition;
import dev.tidemark.index.backfill.Backfill;
import dev.tidemark.index.partition.PartitionHost;
import dev.tidemark.index.runtime.IndexExecutors;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.DiskPressure;
import dev.tidemark.index.store.ShardStorage;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica, from opening its storage until it is closed or fails: its snapshots, its commits and its recovery. {@link
 * #acquireTick} is thread-safe; the rest is confined to the event loop.
 */
final class Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    /** A point that is not held is reopened once it has not moved for this long. */
    private static final Duration POINT_REPLAY_DELAY = Duration.ofMillis(500);

    /** A point that a peer serves is reopened later, because an overloaded region can least afford the replay. */
    private static final Duration REDUNDANT_POINT_REPLAY_DELAY = Duration.ofSeconds(5);

    /** The node that runs the replica. */
    interface Host {
        RegionSnapshot getRegion();

        PointHistory getPointHistory();

        PartitionHost getPartitionHost();

        void publishStatus(ReplicaStatus status);

        void failReplica(Replica replica, Throwable cause);

        /** Closes an intact replica, and opens its files again at once. */
        void reopenReplica(Replica replica);
    }

    private final Host host;
    private final ShardId shard;
    private final ShardLayouts layouts;
    private final long openingId;
    private final EventLoop loop;
    private final long openedNanos;
    private final Executor diskExecutor;
    private final TaskScope scope;
    private final ShardStorage storage;
    private final HeldTicks heldTicks;
    private final CommitManager commitManager;
    private final ApplierFactory factory;
    private final ShardRecovery recovery;

    /** The first exact ticks of the backfills whose commits are being written. No later tick is reported yet. */
    private final NavigableSet<Long> uncommittedExactSeqNos = new TreeSet<>();

    private @Nullable PointReplay pointReplay;
    private boolean replayedPointMissing;
    private int openingSnapshotCount;
    private boolean loaded;
    private boolean caughtUp;

    Replica(NodeServices services, Host host, ShardId shard, Generation generation) {
        this.host = host;
        this.shard = shard;

        openingId = services.context().random().nextLong();
        loop = services.context().loop();
        openedNanos = loop.getNanoTime();
        IndexExecutors executors = services.getExecutors(shard);
        diskExecutor = executors.disk();
        scope = new TaskScope(services.context().loop(), cause -> host.failReplica(this, cause));
        storage = services.storage()
                .openShard(
                        shard,
                        generation.layout(),
                        cause -> services.context().loop().execute(() -> scope.reportFailure(cause)));
        layouts = new ShardLayouts(shard, storage);
        layouts.observeView(host.getRegion().getView());
        heldTicks = new HeldTicks(held -> scope.releaseResource(executors.live(), held));
        commitManager = new CommitManager(services, scope, storage, diskExecutor);
        factory = new ApplierFactory(
                services,
                host.getPartitionHost(),
                scope,
                shard,
                generation,
                layouts,
                () -> host.getRegion().getView());
        recovery = new ShardRecovery(
                factory, storage, commitManager, host::getRegion, this::addSnapshot, this::addBackfillResult);
        scope.submitTask(diskExecutor, storage::loadCommits, this::openCommits);
    }

    ShardId getShard() {
        return shard;
    }

    long getOpeningId() {
        return openingId;
    }

    ShardLayouts getLayouts() {
        return layouts;
    }

    ShardStorage getStorage() {
        return storage;
    }

    CommitManager getCommitManager() {
        return commitManager;
    }

    /** Returns whether no cutover and no read point can depend on this replica. */
    boolean hasNeverBeenExact() {
        return recovery.isRestoring()
                && uncommittedExactSeqNos.isEmpty()
                && commitManager.findExactCommit(Long.MAX_VALUE).isEmpty();
    }

    String describePhase() {
        return recovery.describePhase();
    }

    /** Returns whether it has reached the read point since it was opened. */
    boolean hasCaughtUp() {
        return caughtUp;
    }

    boolean hasReachedSeqNo(long seqNo) {
        return heldTicks
                .findNewest(Long.MAX_VALUE)
                .filter(held -> held.getSeqNo() >= seqNo)
                .isPresent();
    }

    boolean isRestoring() {
        return recovery.isRestoring();
    }

    boolean isCopying() {
        return recovery.isCopying();
    }

    boolean isBackfilling() {
        return recovery.findBackfill().isPresent();
    }

    /** Returns whether deleting the replica would lose indexing work. */
    boolean isBuilding() {
        return isBackfilling() || recovery.isCollecting();
    }

    boolean holdsTick(long seqNo) {
        return heldTicks.containsTick(seqNo) && seqNo < getUnreportedSeqNo();
    }

    List<Tick> listReportedTicks() {
        return heldTicks.listTicks(getUnreportedSeqNo(), layouts::hasLayout);
    }

    Optional<HeldTick> acquireTick(long seqNo) {
        return heldTicks.acquireTick(seqNo);
    }

    /** Returns the newest snapshot, without adding a reference. */
    Optional<HeldTick> findNewestTick() {
        return heldTicks.findNewest(Long.MAX_VALUE);
    }

    Optional<HeldTick> acquireNewestTick(long minimumSeqNo) {
        return heldTicks
                .findNewest(Long.MAX_VALUE)
                .filter(held -> held.getSeqNo() >= minimumSeqNo)
                .map(HeldTick::acquireReference);
    }

    /** Acts on a new view of the region, and on the time that has passed. */
    void reconcileState(RestoreBudget budget) {
        RegionSnapshot region = host.getRegion();
        if (recovery.findPosition()
                .filter(position -> region.conflictsWith(shard, position))
                .isPresent()) {
            scope.reportFailure(new IllegalStateException("its history conflicts with the region's"));
            return;
        }
        if (loaded) {
            long pointSeqNo = region.getPointSeqNo();
            heldTicks.pruneTicks(host.getPointHistory().getRecentSeqNo(), pointSeqNo);
            commitManager.pruneCommits(pointSeqNo, budget.getDiskPressure() != DiskPressure.CRITICAL);
            // A replica that is being restored pins the old point at once: it must serve it even after a restart.
            commitManager.maybeCommitPoint(
                    heldTicks, Math.min(pointSeqNo, getUnreportedSeqNo() - 1), recovery.isRestoring());
            commitManager.maybeScrub(false);
            recovery.revisePlan(budget, host.getPointHistory().isUnchangedFor(POINT_REPLAY_DELAY));
            maybeReplayPoint(region);
            if (!caughtUp && hasReachedSeqNo(pointSeqNo)) {
                caughtUp = true;
                LOG.info(
                        "Shard {} has reached the read point, {} ms after it was opened",
                        shard,
                        Duration.ofNanos(loop.getNanoTime() - openedNanos).toMillis());
            }
        }
        publishStatus();
    }

    /** Releases everything in memory, and runs {@code onClosed} once nothing uses the files. */
    void close(Runnable onClosed) {
        heldTicks.releaseAll();
        scope.close(() -> diskExecutor.execute(() -> {
            storage.close();
            factory.services().context().loop().execute(onClosed);
        }));
        recovery.stop();
        if (pointReplay != null) {
            pointReplay.stop();
        }
    }

    private void openCommits(List<Commit> commits) {
        RegionSnapshot region = host.getRegion();
        if (commits.stream().anyMatch(commit -> region.conflictsWith(shard, commit.state()))) {
            LOG.error("Shard {} discards its commits: their history conflicts with the region's", shard);
            commits.forEach(commitManager::addCommit);
            commitManager.retireCommits(_ -> true);
        } else {
            commits.forEach(this::addOrSkipCommit);
        }
        loaded = true;
        recovery.start();
        for (Commit commit : commitManager.listCommits()) {
            if (commit.state().isExact()) {
                openingSnapshotCount++;
                commitManager.submitTask(() -> new HeldTick(commit.state(), storage.openSnapshot(commit)), held -> {
                    openingSnapshotCount--;
                    addSnapshot(held);
                });
            }
        }
    }

    /** A commit cannot be opened without its definition, but earlier ones serve the point. Its files stay, because the point may reach it. */
    private void addOrSkipCommit(Commit commit) {
        long definitionSeqNo = commit.state().definitionSeqNo();
        if (!layouts.hasSkipped(definitionSeqNo)) {
            commitManager.addCommit(commit);
            return;
        }
        LOG.info(
                "Shard {} skips its commit at seqNo {}, whose definition no current catalog has",
                shard,
                commit.getSeqNo());
        recovery.disableRestore();
        layouts.awaitNextLayout(() -> loop.execute(() -> host.reopenReplica(this)));
    }

    private void addBackfillResult(HeldTick held) {
        long seqNo = held.getSeqNo();
        uncommittedExactSeqNos.add(seqNo);
        commitManager.commitBackfillResult(held.acquireReference(), () -> {
            LOG.info("Shard {} has finished its backfill at seqNo {}", shard, seqNo);
            uncommittedExactSeqNos.remove(seqNo);
            publishStatus();
        });
        addSnapshot(held);
    }

    private void addSnapshot(HeldTick held) {
        heldTicks.addTick(held);
        heldTicks.pruneTicks(
                host.getPointHistory().getRecentSeqNo(), host.getRegion().getPointSeqNo());
        publishStatus();
    }

    private void maybeReplayPoint(RegionSnapshot region) {
        long pointSeqNo = region.getPointSeqNo();
        if (pointReplay != null && pointReplay.isObsolete(region.getView())) {
            replayedPointMissing = !heldTicks.containsTick(pointReplay.getPointSeqNo());
            pointReplay.stop();
            pointReplay = null;
        }
        replayedPointMissing &= !heldTicks.containsTick(pointSeqNo);
        StreamPosition position = recovery.findPosition().orElse(null);
        // After a re-seed, no subscription, copy or backfill takes the recovery to the old point (I5).
        boolean recoveryEnded = recovery.isRestoring() && region.getView().isPointSuperseded();
        if (pointReplay != null
                || position == null
                || (position.seqNo() <= pointSeqNo && !recoveryEnded)
                || heldTicks.containsTick(pointSeqNo)
                || !host.getPointHistory().isUnchangedFor(POINT_REPLAY_DELAY)
                || !region.isReadAtPoint(shard)) {
            return;
        }
        // A point that moves before it is reopened makes the replay useless, and its cost delays whatever is behind.
        if ((replayedPointMissing || region.isPointHeldByPeer(shard))
                && !host.getPointHistory().isUnchangedFor(REDUNDANT_POINT_REPLAY_DELAY)) {
            return;
        }
        Commit base = commitManager.findExactCommit(pointSeqNo).orElse(null);
        if (base != null ? base.getSeqNo() < pointSeqNo : shard.generation() == 1) {
            pointReplay = new PointReplay(factory, commitManager, storage, heldTicks, base, pointSeqNo);
        }
    }

    private long getUnreportedSeqNo() {
        return uncommittedExactSeqNos.isEmpty() ? Long.MAX_VALUE : uncommittedExactSeqNos.first();
    }

    private long getMinRetainedSeqNo() {
        long minRetainedSeqNo = recovery.getMinRetainedSeqNo();
        long pointSeqNo = host.getRegion().getPointSeqNo();
        // Until the point is committed, a restart needs the log up to it, also if the recovery has moved past a gap.
        return commitManager
                .findExactCommit(pointSeqNo)
                .map(Commit::getSeqNo)
                .filter(seqNo -> seqNo < pointSeqNo && heldTicks.containsTick(pointSeqNo))
                .map(seqNo -> Math.min(seqNo, minRetainedSeqNo))
                .orElse(minRetainedSeqNo);
    }

    private ReplicaStatus.Phase getPhase(boolean holdsTicks) {
        // To the relays, a backfill without ticks is a replica that has lost the point.
        if (!holdsTicks && (!loaded || openingSnapshotCount > 0)) {
            return ReplicaStatus.Phase.OPENING;
        }
        // The point waits for a shard's only following replica, which at a gap would stall every other index.
        boolean stalledBeforePoint = recovery.isAtGap()
                && recovery.findPosition().orElseThrow().seqNo()
                        < host.getRegion().getPointSeqNo();
        if (recovery.isRestoring() || !uncommittedExactSeqNos.isEmpty() || stalledBeforePoint) {
            return recovery.getBackfillPhase();
        }
        return ReplicaStatus.Phase.STREAMING;
    }

    private void publishStatus() {
        if (!scope.isOpen()) {
            return;
        }
        long lackingBytes = recovery.getLackingBytes();
        if (lackingBytes > 0) {
            host.publishStatus(ReplicaStatus.createOutOfSpace(
                    shard, host.getRegion().getNode().name(), lackingBytes));
            return;
        }
        List<Tick> ticks = listReportedTicks();
        Optional<HeldTick> newest = heldTicks.findNewest(Long.MAX_VALUE);
        long documentsDone = recovery.isRestoring()
                ? recovery.getDocumentsDone()
                : newest.map(held -> held.snapshot().getDocumentCount()).orElse(0);
        String unindexedDocumentError =
                newest.map(held -> held.state().unindexedDocumentError()).orElse(recovery.getUnindexedDocumentError());
        host.publishStatus(new ReplicaStatus(
                shard,
                getPhase(!ticks.isEmpty()),
                ticks,
                recovery.getProgressSeqNo(),
                getMinRetainedSeqNo(),
                heldTicks
                        .findNewest(getUnreportedSeqNo() - 1)
                        .map(held -> held.state().exactFromSeqNo())
                        .orElse(0L),
                documentsDone,
                recovery.findBackfill().map(Backfill::estimateDocumentsTotal).orElse(documentsDone),
                unindexedDocumentError,
                heldTicks.findLastEpoch(ticks)));
    }
}
