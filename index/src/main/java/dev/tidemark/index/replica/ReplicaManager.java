package dev.tidemark.index.replica;

import dev.tidemark.channel.readpoint.RegionLink;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.IndexSettings;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.index.apply.HeldTick;
import dev.tidemark.index.partition.PartitionHost;
import dev.tidemark.index.replica.ReplicaSlot.Discarded;
import dev.tidemark.index.replica.ReplicaSlot.Evicted;
import dev.tidemark.index.replica.ReplicaSlot.Obsolete;
import dev.tidemark.index.replica.ReplicaSlot.Retained;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.MissingContentException;
import dev.tidemark.mapping.StepLimitException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the replicas that the catalog places on one index node, reopens those that fail, and deletes those that the
 * region no longer needs. Its public methods are thread-safe; its state is confined to the event loop.
 */
public final class ReplicaManager {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaManager.class);
    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(100);
    private static final Duration CLOSE_DELAY = Duration.ofSeconds(1);
    private static final Duration DELETION_RETRY_DELAY = Duration.ofSeconds(17);

    /** Bounds the delay of a rebuild by a serving replica that does not catch up. */
    private static final Duration MAX_REBUILD_DEFERRAL = Duration.ofSeconds(60);

    /** Home may cut over on a report that is 2 s old, and its catalog may take 3 s to arrive. */
    private static final Duration EVICTION_DELAY = Duration.ofSeconds(5);

    private static final Duration PROGRESS_LOG_INTERVAL = Duration.ofSeconds(30);

    /** A reference to a replica's snapshot at one tick. */
    public record AcquiredTick(Layout layout, HeldTick held) {}

    private final NodeServices services;
    private final EventLoop loop;
    private final TaskScope scope;
    private final RegionLink link;
    private final PointHistory pointHistory;
    private final RetainedReaders retainedReaders;
    private final Replica.Host host = new ReplicaHost();
    private final int backfillWindowSize;
    private final Map<ShardId, ReplicaSlot> slots = new TreeMap<>(Comparator.comparingLong(ShardId::indexId)
            .thenComparingInt(ShardId::generation)
            .thenComparingInt(ShardId::shardNumber));
    private final Map<ShardId, Replica> openReplicas = new ConcurrentHashMap<>();
    private final DiskPressurePolicy diskPolicy;
    private final PartitionHost partitionHost;

    private volatile @Nullable RegionSnapshot region;

    /** The oldest point in use when the view's reports arrived. They age between polls, while the point moves. */
    private long reportsPointSeqNo;

    /**
     * Starts the manager, which opens nothing before its first view.
     *
     * @param storedShards the shards that have files in the node's storage
     * @param linkFactory starts a link that passes each view, on the event loop, to the given listener
     */
    public ReplicaManager(
            NodeServices services,
            List<ShardId> storedShards,
            Function<Consumer<RegionLink.View>, RegionLink> linkFactory) {
        this.services = services;
        loop = services.context().loop();
        scope = new TaskScope(loop, cause -> LOG.error("Cannot delete the files of a replica", cause));
        diskPolicy = new DiskPressurePolicy(services, this::findReplica);
        pointHistory = new PointHistory(loop);
        retainedReaders = new RetainedReaders((shard, held) ->
                scope.releaseResource(services.getExecutors(shard).live(), held));
        backfillWindowSize = services.context().settings().get(IndexSettings.BACKFILL_WINDOW_CHUNKS);
        storedShards.forEach(shard -> slots.put(shard, new ReplicaSlot(loop.getNanoTime())));
        partitionHost = new PartitionHost(
                services.context(),
                services.storage(),
                services.metrics(),
                new NodeRebuildView(this, services.storage(), pointHistory));
        new PeerRequestHandler(services, this, partitionHost).registerHandlers();
        CompletableFuture<Void> constructed = new CompletableFuture<>();
        link = linkFactory.apply(view -> {
            if (constructed.isDone()) {
                acceptView(view);
            }
        });
        constructed.complete(null);
        loop.schedulePeriodically(UPDATE_INTERVAL, this::updateReplicas);
        loop.schedulePeriodically(PROGRESS_LOG_INTERVAL, this::logProgress);
    }

    /** Returns a new reference to the snapshot of {@code shard} at exactly {@code seqNo}, if this node holds it. */
    public Optional<AcquiredTick> acquireTick(ShardId shard, long seqNo) {
        return findReplica(shard)
                .flatMap(replica -> replica.acquireTick(seqNo).flatMap(replica.getLayouts()::attachLayout))
                .or(() -> retainedReaders.acquireTick(shard, seqNo));
    }

    /** Returns a new reference to the newest snapshot of {@code shard}, if it is at or past {@code minimumSeqNo}. */
    public Optional<HeldTick> acquireNewestTick(ShardId shard, long minimumSeqNo) {
        return findReplica(shard).flatMap(replica -> replica.acquireNewestTick(minimumSeqNo));
    }

    /** Returns whether the replica of {@code shard} has reached a read point since it was opened. Call it on the event loop. */
    public boolean hasCaughtUp(ShardId shard) {
        return findReplica(shard).map(Replica::hasCaughtUp).orElse(false);
    }

    /**
     * As {@link #acquireTick}, but withholds a generation that is being built and has met a document that does not fit, because
     * a preview of it would be wrong. The error outlasts that document, which is gone once any region has switched.
     */
    public Optional<AcquiredTick> acquireSearchableTick(ShardId shard, long seqNo) {
        Optional<AcquiredTick> acquired = acquireTick(shard, seqNo);
        if (acquired.isPresent()
                && acquired.get().held().state().unindexedDocumentError() != null
                && findRegion().orElseThrow().mayHaveMappingViolation(shard, seqNo)) {
            acquired.get().held().close();
            return Optional.empty();
        }
        return acquired;
    }

    /** Deletes the replica's files, after which it is restored as on an empty disk. */
    public CompletableFuture<Void> discardReplica(ShardId shard) {
        CompletableFuture<Void> discarded = new CompletableFuture<>();
        loop.execute(() -> {
            ReplicaSlot slot = slots.get(shard);
            if (slot == null) {
                discarded.complete(null);
                return;
            }
            LOG.warn("Discarding the replica in {}", services.storage().describeShard(shard));
            slot.discardFiles().thenAccept(discarded::complete);
            updateReplicas();
        });
        return discarded;
    }

    /** Closes the replica and its snapshots after a failed read, verifies its commits and restores it. */
    public void failReplica(ShardId shard, Throwable cause) {
        Optional<Replica> failedReplica = findReplica(shard);
        loop.execute(() -> {
            failedReplica.ifPresent(replica -> host.failReplica(replica, cause));
            boolean reportsRetainedTicks = findReplica(shard).isEmpty()
                    && !retainedReaders.listTicks(shard).isEmpty();
            retainedReaders.releaseShard(shard);
            if (reportsRetainedTicks) {
                reportFailure(shard, null);
            }
        });
    }

    /** Verifies the replica's newest commit, and fails the replica if that is corrupt. */
    public void scrubReplica(ShardId shard) {
        loop.execute(() -> findReplica(shard)
                .ifPresent(replica -> replica.getCommitManager().maybeScrub(true)));
    }

    /** Closes every replica, and keeps its files. */
    public CompletableFuture<Void> closeReplicas() {
        return CompletableFuture.supplyAsync(
                        () -> {
                            scope.close(() -> {});
                            slots.forEach(this::closeReplica);
                            return CompletableFuture.allOf(Stream.concat(
                                            slots.values().stream().map(ReplicaSlot::awaitRelease),
                                            Stream.of(partitionHost.closeHost()))
                                    .toArray(CompletableFuture<?>[]::new));
                        },
                        loop)
                .thenCompose(Function.identity());
    }

    public int getReplicaCount() {
        return openReplicas.size();
    }

    Optional<Replica> findReplica(ShardId shard) {
        return Optional.ofNullable(openReplicas.get(shard));
    }

    Optional<RegionSnapshot> findRegion() {
        return Optional.ofNullable(region);
    }

    private void acceptView(RegionLink.View view) {
        pointHistory.observePoint(view.point().seqNo());
        services.context().membership().observeCatalog(view.latestCatalog());
        if (region == null || !region.getView().replicas().equals(view.replicas())) {
            reportsPointSeqNo = pointHistory.getRecentSeqNo();
        }
        boolean catalogChanged = region == null || !region.hasSameCatalogs(view);
        region = new RegionSnapshot(services.context().node(), view, region);
        if (catalogChanged) {
            services.getResources()
                    .getScheduler()
                    .applySettings(view.latestCatalog().settings());
            slots.keySet()
                    .forEach(shard -> findReplica(shard)
                            .ifPresent(replica -> replica.getLayouts().observeView(view)));
        }
        // Views arrive three times per tick. The timer acts on a new point.
        if (catalogChanged || openReplicas.values().stream().anyMatch(Replica::isRestoring)) {
            updateReplicas();
        }
    }

    private void updateReplicas() {
        RegionSnapshot current = region;
        if (current == null || !scope.isOpen()) {
            return;
        }
        long now = loop.getNanoTime();
        pointHistory.observePoint(current.getPointSeqNo());
        Set<ShardId> placedShards = current.listPlacedShards();
        placedShards.forEach(shard -> slots.computeIfAbsent(shard, _ -> new ReplicaSlot(now)));
        Set<ShardId> backgroundShards = Stream.concat(slots.keySet().stream(), partitionHost.listShards().stream())
                .filter(current::isBackground)
                .collect(Collectors.toSet());
        services.getResources().getScheduler().setBackgroundShards(backgroundShards);
        RestoreBudget budget =
                new RestoreBudget(openReplicas.values(), backfillWindowSize, diskPolicy.measurePressure());
        partitionHost.updatePartitions(budget.getDiskPressure());
        diskPolicy.endEvictions(current, link::removeReplica);
        List<Map.Entry<ShardId, ReplicaSlot>> entries = new ArrayList<>(slots.entrySet());
        // The serving generations take from the budget first.
        entries.sort(Comparator.comparing(entry -> backgroundShards.contains(entry.getKey())));
        for (Map.Entry<ShardId, ReplicaSlot> entry : entries) {
            ShardId shard = entry.getKey();
            ReplicaSlot slot = entry.getValue();
            if (slot.getTarget() instanceof Discarded) {
                deleteShard(shard, slot);
            } else if (diskPolicy.isEvicted(shard)) {
                updateEvictedShard(shard, slot, current);
            } else if (placedShards.contains(shard) || current.awaitsNewHolders(shard, reportsPointSeqNo)) {
                slot.setTarget(new Retained(now));
                maybeOpenReplica(shard, slot, current.findGeneration(shard).orElseThrow());
            } else if (!current.isAheadOfCatalog(shard)) {
                maybeRetireShard(shard, slot, current.getView());
            }
            findReplica(shard).ifPresent(replica -> replica.reconcileState(budget));
            if (findReplica(shard)
                    .filter(replica -> replica.holdsTick(current.getPointSeqNo()))
                    .isPresent()) {
                retainedReaders.releaseShard(shard);
            }
            retainedReaders.pruneTicks(shard, pointHistory.getRecentSeqNo(), current.getPointSeqNo());
        }
        diskPolicy.maybeBeginEviction(current).ifPresent(this::evictShard);
    }

    /** Deletes the files of an evicted replica, and then reports it if it is abandoned. */
    private void updateEvictedShard(ShardId shard, ReplicaSlot slot, RegionSnapshot current) {
        if (!(slot.getTarget() instanceof Evicted(long withdrawnNanos))) {
            // The deletion has replaced the slot.
            diskPolicy.observeDeletedShard(shard);
        } else if (isConfirmedAfter(current.getView(), withdrawnNanos, EVICTION_DELAY)) {
            diskPolicy.beginDelayedDeletion(shard);
            slot.discardFiles();
        }
        if (diskPolicy.isAbandoned(shard)) {
            link.updateReplica(
                    ReplicaStatus.createOutOfSpace(shard, current.getNode().name(), 0));
        }
    }

    /** Withdraws the replica. If a cutover may be under way for it, its files stay for {@link #EVICTION_DELAY}. */
    private void evictShard(ShardId shard) {
        ReplicaSlot slot = Objects.requireNonNull(slots.get(shard));
        if (findReplica(shard).filter(Replica::hasNeverBeenExact).isPresent()) {
            slot.discardFiles();
        } else if (slot.getTarget() instanceof Retained) {
            slot.setTarget(new Evicted(loop.getNanoTime()));
        }
        withdrawReplica(shard, slot);
    }

    private void withdrawReplica(ShardId shard, ReplicaSlot slot) {
        closeReplica(shard, slot);
        link.removeReplica(shard);
    }

    private boolean isConfirmedAfter(RegionLink.View view, long withdrawnNanos, Duration delay) {
        return view.confirmedNanos() - withdrawnNanos > loop.scaleTimeout(delay.toNanos());
    }

    /** Logs the phase of each replica that lacks the recent read points. */
    private void logProgress() {
        for (ShardId shard : slots.keySet()) {
            findReplica(shard)
                    .filter(replica -> !replica.hasReachedSeqNo(pointHistory.getRecentSeqNo()))
                    .ifPresent(replica -> LOG.info("Shard {} {}", shard, replica.describePhase()));
        }
    }

    /**
     * Withdraws an obsolete replica, and deletes it once a view from after the withdrawal still has no use for it. An
     * older view can miss a catalog that places the replica here again, or a peer that has deleted its copy because of
     * this one.
     */
    private void maybeRetireShard(ShardId shard, ReplicaSlot slot, RegionLink.View view) {
        long now = loop.getNanoTime();
        if (slot.getTarget() instanceof Retained(long neededNanos) && now - neededNanos > CLOSE_DELAY.toNanos()) {
            slot.setTarget(new Obsolete(now, view.latestCatalog().seqNo(), now));
            withdrawReplica(shard, slot);
        } else if (slot.getTarget() instanceof Evicted(long withdrawnNanos)
                && now - withdrawnNanos > CLOSE_DELAY.toNanos()) {
            slot.setTarget(new Obsolete(withdrawnNanos, view.latestCatalog().seqNo(), now));
        }
        // The region's point may be newer than the view's, and read the shard under a catalog between the view's two.
        if (slot.getTarget() instanceof Obsolete(long withdrawnNanos, long catalogSeqNo, long nextAttemptNanos)
                && now - nextAttemptNanos >= 0
                && view.pointCatalog().seqNo() >= catalogSeqNo
                && isConfirmedAfter(view, withdrawnNanos, LivenessTimeouts.REPLICA_DELETION_DELAY)) {
            deleteShard(shard, slot);
        }
    }

    private void maybeOpenReplica(ShardId shard, ReplicaSlot slot, Generation generation) {
        long now = loop.getNanoTime();
        if (slot.mayOpenReplica(now)
                && (slot.hasWaitedFor(MAX_REBUILD_DEFERRAL, now) || !awaitsServingReplicas(shard))) {
            openReplicas.put(shard, new Replica(services, host, shard, generation));
            slot.markOpen();
        }
    }

    /**
     * After a restart, the replay of a generation that is being built would take half of the CPU from the serving
     * one's. A serving replica that has failed may never recover, and peers may be waiting for this node's backfill.
     */
    private boolean awaitsServingReplicas(ShardId shard) {
        RegionSnapshot current = findRegion().orElseThrow();
        return !current.isServed(shard)
                && slots.keySet().stream()
                        .anyMatch(other -> other.indexId() == shard.indexId()
                                && !Objects.requireNonNull(slots.get(other)).hasFailed()
                                && current.isReadAtPoint(other)
                                && current.listPlacedNodes(other)
                                        .contains(current.getNode().name())
                                && !hasCaughtUp(other));
    }

    private void reportFailure(ShardId shard, @Nullable String rebuildError) {
        link.updateReplica(new ReplicaStatus(
                shard,
                ReplicaStatus.Phase.FAILED,
                retainedReaders.listTicks(shard),
                0,
                0,
                0,
                0,
                0,
                rebuildError,
                retainedReaders.findLastEpoch(shard)));
    }

    private void closeReplica(ShardId shard, ReplicaSlot slot) {
        retainedReaders.releaseShard(shard);
        stopReplica(shard, slot);
    }

    private void stopReplica(ShardId shard, ReplicaSlot slot) {
        Replica replica = openReplicas.remove(shard);
        if (replica != null) {
            slot.markClosing();
            replica.close(slot::markClosed);
        }
    }

    private void deleteShard(ShardId shard, ReplicaSlot slot) {
        withdrawReplica(shard, slot);
        if (!slot.isClosed()) {
            return;
        }
        CompletableFuture<Void> partitionsDeleted = partitionHost.discardPartitions(shard);
        LOG.info("Deleting the files of shard {}", shard);
        slot.markDeleting();
        TaskScope deletionScope = new TaskScope(loop, cause -> {
            scope.reportFailure(cause);
            if (slot.getTarget() instanceof Obsolete obsolete) {
                slot.setTarget(new Obsolete(
                        obsolete.withdrawnNanos(),
                        obsolete.catalogSeqNo(),
                        loop.getNanoTime() + DELETION_RETRY_DELAY.toNanos()));
            }
            slot.markClosed();
        });
        partitionsDeleted.thenRun(() -> deletionScope.submitAction(
                services.getExecutors(shard).disk(), () -> services.storage().deleteShard(shard), () -> {
                    slots.remove(shard);
                    if (slot.getTarget() instanceof Discarded(CompletableFuture<Void> deleted)) {
                        deleted.complete(null);
                    }
                    slot.markClosed();
                }));
    }

    private final class ReplicaHost implements Replica.Host {
        @Override
        public RegionSnapshot getRegion() {
            return findRegion().orElseThrow();
        }

        @Override
        public PointHistory getPointHistory() {
            return pointHistory;
        }

        @Override
        public PartitionHost getPartitionHost() {
            return partitionHost;
        }

        @Override
        public void publishStatus(ReplicaStatus status) {
            link.updateReplica(status);
        }

        @Override
        public void reopenReplica(Replica replica) {
            ShardId shard = replica.getShard();
            ReplicaSlot slot = slots.get(shard);
            if (slot != null && replica.equals(openReplicas.get(shard))) {
                LOG.info(
                        "Shard {} is opened again, because the read point may need a commit that it has skipped",
                        shard);
                closeReplica(shard, slot);
                link.updateReplica(
                        new ReplicaStatus(shard, ReplicaStatus.Phase.OPENING, List.of(), 0, 0, 0, 0, 0, null));
            }
        }

        @Override
        public void failReplica(Replica replica, Throwable cause) {
            ShardId shard = replica.getShard();
            ReplicaSlot slot = slots.get(shard);
            if (slot == null || !replica.equals(openReplicas.get(shard))) {
                return;
            }
            String location = services.storage().describeShard(shard);
            LOG.error("The replica in {} has failed and will be restored: {}", location, cause.toString(), cause);
            services.metrics().replicaFailures().increment();
            // The partitions share their files with the assembled commit, and would restore the same damage.
            partitionHost.verifyPartitions(shard);
            slot.recordFailure(loop.getNanoTime());
            retainedReaders.handleFailure(replica, cause);
            retainedReaders.pruneTicks(
                    shard, pointHistory.getRecentSeqNo(), getRegion().getPointSeqNo());
            stopReplica(shard, slot);
            reportFailure(shard, cause instanceof StepLimitException ? cause.getMessage() : null);
            // A replay from the replica's own commits would fail at the same record.
            if (Stream.iterate(cause, Objects::nonNull, Throwable::getCause)
                    .anyMatch(MissingContentException.class::isInstance)) {
                slot.discardFiles();
            }
        }
    }
}
