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
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.DiskPressure;
import dev.tidemark.mapping.StepLimitException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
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
import java.util.function.Predicate;
import java.util.stream.Collectors;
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

    private static final Duration MIN_REOPEN_DELAY = Duration.ofMillis(500);
    private static final Duration MAX_REOPEN_DELAY = Duration.ofSeconds(16);

    /** Bounds the delay of a rebuild by a serving replica that does not catch up. */
    private static final Duration MAX_REBUILD_DEFERRAL = Duration.ofSeconds(60);

    /** Home may cut over on a report that is 2 s old, and its catalog may take 3 s to arrive. */
    private static final Duration EVICTION_DELAY = Duration.ofSeconds(5);

    private static final Duration PAUSED_COPY_TIMEOUT = Duration.ofSeconds(60);

    /** A backfill may hold hours of work, so an operator gets longer to free space for it. */
    private static final Duration PAUSED_BACKFILL_TIMEOUT = Duration.ofMinutes(5);

    private static final Duration PROGRESS_LOG_INTERVAL = Duration.ofSeconds(30);

    /** A reference to a replica's snapshot at one tick. */
    public record AcquiredTick(Layout layout, HeldTick held) {}

    /** A shard that has files on this node, or is about to. */
    private static final class Slot {
        /** Incomplete while a replica closes or the files are being deleted. */
        CompletableFuture<Void> released = CompletableFuture.completedFuture(null);

        /** Set while the files are to be deleted although the shard is needed; completes once they are gone. */
        @Nullable
        CompletableFuture<Void> discarded;

        /** The first catalog that this process saw without a use for the shard. */
        long obsoleteCatalogSeqNo = Long.MAX_VALUE;

        /** When the obsolete or evicted replica was closed and removed from the node's reports, or null. */
        @Nullable
        Long withdrawnNanos;

        long neededNanos;
        long failedNanos;
        long reopenDelayNanos;

        Slot(long nowNanos) {
            neededNanos = nowNanos;
            failedNanos = nowNanos;
        }

        boolean hasFailed() {
            return reopenDelayNanos > 0;
        }
    }

    private final NodeServices services;
    private final EventLoop loop;
    private final TaskScope scope;
    private final RegionLink link;
    private final PointHistory pointHistory;
    private final RetainedReaders retainedReaders;
    private final Replica.Host host = new ReplicaHost();
    private final int backfillWindowSize;
    private final Map<ShardId, Slot> slots = new TreeMap<>(Comparator.comparingLong(ShardId::indexId)
            .thenComparingInt(ShardId::generation)
            .thenComparingInt(ShardId::shardNumber));
    private final Map<ShardId, Replica> openReplicas = new ConcurrentHashMap<>();

    /** The shards that do not serve, and have been deleted for disk space at least once. */
    private final Map<ShardId, Eviction> evictions = new LinkedHashMap<>();

    private volatile @Nullable RegionSnapshot region;
    private DiskPressure diskPressure = DiskPressure.NONE;
    private long pressureStartNanos;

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
        pointHistory = new PointHistory(loop);
        retainedReaders = new RetainedReaders((shard, held) ->
                scope.releaseResource(services.scheduler().getExecutors(shard).live(), held));
        backfillWindowSize = services.context().settings().get(IndexSettings.BACKFILL_WINDOW_CHUNKS);
        storedShards.forEach(shard -> slots.put(shard, new Slot(loop.getNanoTime())));
        new PeerRequestHandler(services, this).registerHandlers();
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
                .flatMap(replica -> replica.acquireTick(seqNo).map(held -> new AcquiredTick(replica.getLayout(), held)))
                .or(() -> retainedReaders.acquireTick(shard, seqNo));
    }

    /** Returns a new reference to the newest snapshot of {@code shard}, if it is at or past {@code minimumSeqNo}. */
    public Optional<HeldTick> acquireNewestTick(ShardId shard, long minimumSeqNo) {
        return findReplica(shard).flatMap(replica -> replica.acquireNewestTick(minimumSeqNo));
    }

    /**
     * As {@link #acquireTick}, but withholds a generation that is being built and has met a document that does not fit, because
     * a preview of it would be wrong. The error outlasts that document, which is gone once any region has switched.
     */
    public Optional<AcquiredTick> acquireSearchableTick(ShardId shard, long seqNo) {
        Optional<AcquiredTick> acquired = acquireTick(shard, seqNo);
        if (acquired.isPresent()
                && acquired.get().held().state().unindexedDocumentError() != null
                && findRegion().orElseThrow().mayHaveUnfitDocument(shard, seqNo)) {
            acquired.get().held().close();
            return Optional.empty();
        }
        return acquired;
    }

    /** Deletes the replica's files, after which it is restored as on an empty disk. */
    public CompletableFuture<Void> discardReplica(ShardId shard) {
        CompletableFuture<Void> discarded = new CompletableFuture<>();
        loop.execute(() -> {
            Slot slot = slots.get(shard);
            if (slot == null) {
                discarded.complete(null);
                return;
            }
            LOG.warn("Discarding the replica in {}", services.storage().describeShard(shard));
            slot.discarded = slot.discarded == null ? new CompletableFuture<>() : slot.discarded;
            slot.discarded.thenAccept(discarded::complete);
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
                            return CompletableFuture.allOf(slots.values().stream()
                                    .map(slot -> slot.released)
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
        placedShards.forEach(shard -> slots.computeIfAbsent(shard, _ -> new Slot(now)));
        Set<ShardId> backgroundShards =
                slots.keySet().stream().filter(current::isBackground).collect(Collectors.toSet());
        services.scheduler().setBackgroundShards(backgroundShards);
        RestoreBudget budget = new RestoreBudget(openReplicas.values(), backfillWindowSize, updateDiskPressure());
        updateEvictions(current);
        List<Map.Entry<ShardId, Slot>> entries = new ArrayList<>(slots.entrySet());
        // The serving generations take from the budget first.
        entries.sort(Comparator.comparing(entry -> backgroundShards.contains(entry.getKey())));
        for (Map.Entry<ShardId, Slot> entry : entries) {
            ShardId shard = entry.getKey();
            Slot slot = entry.getValue();
            if (slot.discarded != null) {
                deleteShard(shard, slot);
            } else if (isEvicted(shard)) {
                updateEvictedShard(shard, slot, current);
            } else if (placedShards.contains(shard) || current.awaitsNewHolders(shard, reportsPointSeqNo)) {
                slot.neededNanos = now;
                slot.withdrawnNanos = null;
                slot.obsoleteCatalogSeqNo = Long.MAX_VALUE;
                maybeOpenReplica(shard, slot, current.findGeneration(shard).orElseThrow());
            } else if (now - slot.neededNanos > CLOSE_DELAY.toNanos() && !current.isAheadOfCatalog(shard)) {
                retireShard(shard, slot, current.getView());
            }
            findReplica(shard).ifPresent(replica -> replica.update(budget));
            if (findReplica(shard)
                    .filter(replica -> replica.holdsTick(current.getPointSeqNo()))
                    .isPresent()) {
                retainedReaders.releaseShard(shard);
            }
            retainedReaders.pruneTicks(shard, pointHistory.getRecentSeqNo(), current.getPointSeqNo());
        }
        maybeEvictShard(current);
    }

    private boolean isEvicted(ShardId shard) {
        Eviction eviction = evictions.get(shard);
        return eviction != null && eviction.isActive();
    }

    private void updateEvictions(RegionSnapshot current) {
        evictions
                .keySet()
                .removeIf(shard ->
                        current.isServed(shard) || !current.listPlacedShards().contains(shard));
        evictions.forEach((shard, eviction) -> {
            if (diskPressure == DiskPressure.NONE
                    && eviction.tryEndEviction(services.storage().measureFreeBytes())) {
                link.removeReplica(shard);
            }
        });
    }

    /** Deletes the files of an evicted replica, and then reports it if it is abandoned. */
    private void updateEvictedShard(ShardId shard, Slot slot, RegionSnapshot current) {
        Eviction eviction = Objects.requireNonNull(evictions.get(shard));
        if (isWithdrawnFor(slot, EVICTION_DELAY, current.getView())) {
            eviction.beginDeletion(services.storage().measureFreeBytes());
            slot.discarded = new CompletableFuture<>();
        } else if (slot.withdrawnNanos == null) {
            eviction.recordDeletion(services.storage().measureFreeBytes());
            if (hasPausedFor(PAUSED_COPY_TIMEOUT)) {
                eviction.abandonReplica();
            }
        }
        if (eviction.isAbandoned()) {
            link.updateReplica(
                    ReplicaStatus.createOutOfSpace(shard, current.getNode().name()));
        }
    }

    private boolean hasPausedFor(Duration timeout) {
        return diskPressure != DiskPressure.NONE && loop.getNanoTime() - pressureStartNanos > timeout.toNanos();
    }

    private void maybeEvictShard(RegionSnapshot current) {
        boolean critical = diskPressure == DiskPressure.CRITICAL;
        if (!(critical || hasPausedFor(PAUSED_COPY_TIMEOUT))
                || evictions.keySet().stream()
                        .filter(this::isEvicted)
                        .map(slots::get)
                        .anyMatch(slot -> slot != null && slot.withdrawnNanos != null)) {
            return;
        }
        Predicate<ShardId> hasPeer = shard -> new RecoveryPlanner(current, shard).hasFollowingPeer();
        // A second copy omits the obsolete commits of the first, but a second backfill would need the same space.
        Predicate<ShardId> isBackfilling =
                shard -> findReplica(shard).filter(Replica::isBackfilling).isPresent();
        // A shard that a peer has built is the cheapest to restore, and after it an unfinished one that a peer builds.
        current.listPlacedShards().stream()
                .filter(shard -> !current.isServed(shard) && !isEvicted(shard))
                .filter(shard -> critical
                        || findReplica(shard).filter(Replica::isRestoring).isPresent())
                .filter(shard -> critical || !isBackfilling.test(shard) || hasPausedFor(PAUSED_BACKFILL_TIMEOUT))
                .max(Comparator.comparing(hasPeer::test)
                        .thenComparing(this::hasNeverBeenExact)
                        .thenComparing(isBackfilling.negate()::test))
                .ifPresent(shard -> evictShard(shard, !critical && isBackfilling.test(shard)));
    }

    /** Withdraws the replica. If a cutover may be under way for it, its files stay for {@link #EVICTION_DELAY}. */
    private void evictShard(ShardId shard, boolean abandons) {
        LOG.error(
                "Shard {} does not serve and is deleted, because the disk is almost full. Its generation needs more space on this node",
                shard);
        Slot slot = Objects.requireNonNull(slots.get(shard));
        evictions
                .computeIfAbsent(shard, _ -> new Eviction())
                .beginEviction(abandons, services.storage().measureFreeBytes());
        if (slot.discarded == null && hasNeverBeenExact(shard)) {
            slot.discarded = new CompletableFuture<>();
        }
        withdrawReplica(shard, slot);
    }

    private boolean hasNeverBeenExact(ShardId shard) {
        return findReplica(shard).filter(Replica::hasNeverBeenExact).isPresent();
    }

    private void withdrawReplica(ShardId shard, Slot slot) {
        slot.withdrawnNanos = loop.getNanoTime();
        closeReplica(shard, slot);
        link.removeReplica(shard);
    }

    private boolean isWithdrawnFor(Slot slot, Duration delay, RegionLink.View view) {
        return slot.withdrawnNanos != null
                && view.confirmedNanos() - slot.withdrawnNanos > loop.scaleTimeout(delay.toNanos());
    }

    /** Logs the phase of each replica that lacks the recent read points. */
    private void logProgress() {
        for (ShardId shard : slots.keySet()) {
            findReplica(shard)
                    .filter(replica -> !replica.hasReachedSeqNo(pointHistory.getRecentSeqNo()))
                    .ifPresent(replica -> LOG.info("Shard {} {}", shard, replica.describePhase()));
        }
    }

    private DiskPressure updateDiskPressure() {
        DiskPressure previous = diskPressure;
        diskPressure = services.storage().measureDiskPressure(previous);
        if (previous == DiskPressure.NONE && diskPressure != previous) {
            pressureStartNanos = loop.getNanoTime();
            LOG.warn(
                    "The disk of the index directory is nearly full. Rebuilds pause on this node until space is freed");
        } else if (diskPressure == DiskPressure.NONE && diskPressure != previous) {
            LOG.info("The disk of the index directory has space again. Rebuilds continue on this node");
        }
        return diskPressure;
    }

    /**
     * Withdraws an obsolete replica, and deletes it once a view from after the withdrawal still has no use for it. An
     * older view can miss a catalog that places the replica here again, or a peer that has deleted its copy because of
     * this one.
     */
    private void retireShard(ShardId shard, Slot slot, RegionLink.View view) {
        slot.obsoleteCatalogSeqNo =
                Math.min(slot.obsoleteCatalogSeqNo, view.latestCatalog().seqNo());
        if (slot.withdrawnNanos == null) {
            withdrawReplica(shard, slot);
        }
        // The view's point may be older than the region's, which may read the shard under a catalog between the view's
        // two.
        if (view.pointCatalog().seqNo() >= slot.obsoleteCatalogSeqNo
                && isWithdrawnFor(slot, LivenessTimeouts.REPLICA_DELETION_DELAY, view)) {
            deleteShard(shard, slot);
        }
    }

    private void maybeOpenReplica(ShardId shard, Slot slot, Generation generation) {
        if (!openReplicas.containsKey(shard)
                && slot.released.isDone()
                && loop.getNanoTime() - slot.failedNanos >= slot.reopenDelayNanos
                && (loop.getNanoTime() - slot.failedNanos > MAX_REBUILD_DEFERRAL.toNanos()
                        || !awaitsServingReplicas(shard))) {
            openReplicas.put(shard, new Replica(services, host, shard, generation));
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
                                && !findReplica(other).map(Replica::hasCaughtUp).orElse(false));
    }

    private void reportFailure(ShardId shard, @Nullable String rebuildError) {
        link.updateReplica(new ReplicaStatus(
                shard, ReplicaStatus.Phase.FAILED, retainedReaders.listTicks(shard), 0, 0, 0, 0, 0, rebuildError));
    }

    private void closeReplica(ShardId shard, Slot slot) {
        retainedReaders.releaseShard(shard);
        stopReplica(shard, slot);
    }

    private void stopReplica(ShardId shard, Slot slot) {
        Replica replica = openReplicas.remove(shard);
        if (replica != null) {
            CompletableFuture<Void> released = new CompletableFuture<>();
            slot.released = released;
            replica.close(() -> released.complete(null));
        }
    }

    private void deleteShard(ShardId shard, Slot slot) {
        closeReplica(shard, slot);
        link.removeReplica(shard);
        if (!slot.released.isDone()) {
            return;
        }
        LOG.info("Deleting the files of shard {}", shard);
        CompletableFuture<Void> released = new CompletableFuture<>();
        slot.released = released;
        TaskScope deletionScope = new TaskScope(loop, cause -> {
            scope.reportFailure(cause);
            slot.neededNanos = loop.getNanoTime() + MAX_REOPEN_DELAY.toNanos();
            released.complete(null);
        });
        deletionScope.submitAction(
                services.scheduler().getExecutors(shard).disk(),
                () -> services.storage().deleteShard(shard),
                () -> {
                    slots.remove(shard);
                    Optional.ofNullable(slot.discarded).ifPresent(discarded -> discarded.complete(null));
                    released.complete(null);
                });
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
        public void publishStatus(ReplicaStatus status) {
            link.updateReplica(status);
        }

        @Override
        public void failReplica(Replica replica, Throwable cause) {
            ShardId shard = replica.getShard();
            Slot slot = slots.get(shard);
            if (slot == null || !replica.equals(openReplicas.get(shard))) {
                return;
            }
            String location = services.storage().describeShard(shard);
            LOG.error("The replica in {} has failed and will be restored: {}", location, cause.toString(), cause);
            services.metrics().replicaFailures().increment();
            long now = loop.getNanoTime();
            boolean failsRepeatedly = now - slot.failedNanos < 2 * MAX_REOPEN_DELAY.toNanos();
            slot.reopenDelayNanos = Math.clamp(
                    failsRepeatedly ? 2 * slot.reopenDelayNanos : 0,
                    MIN_REOPEN_DELAY.toNanos(),
                    MAX_REOPEN_DELAY.toNanos());
            slot.failedNanos = now;
            retainedReaders.handleFailure(replica, cause);
            retainedReaders.pruneTicks(
                    shard, pointHistory.getRecentSeqNo(), getRegion().getPointSeqNo());
            stopReplica(shard, slot);
            reportFailure(shard, cause instanceof StepLimitException ? cause.getMessage() : null);
        }
    }
}
