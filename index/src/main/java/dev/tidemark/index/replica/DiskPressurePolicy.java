package dev.tidemark.index.replica;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.store.DiskPressure;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which replicas that do not serve are deleted from a full disk, and when they are restored. Confined to the event loop. */
final class DiskPressurePolicy {
    private static final Logger LOG = LoggerFactory.getLogger(DiskPressurePolicy.class);
    private static final Duration PAUSED_COPY_TIMEOUT = Duration.ofSeconds(60);

    /** A backfill may hold hours of work, so an operator gets longer to free space for it. */
    private static final Duration PAUSED_BACKFILL_TIMEOUT = Duration.ofMinutes(5);

    private final NodeServices services;
    private final Function<ShardId, Optional<Replica>> openReplicas;

    /** The shards that do not serve, and have been evicted at least once. */
    private final Map<ShardId, Eviction> evictions = new LinkedHashMap<>();

    private DiskPressure pressure = DiskPressure.NONE;
    private long pressureStartNanos;

    DiskPressurePolicy(NodeServices services, Function<ShardId, Optional<Replica>> openReplicas) {
        this.services = services;
        this.openReplicas = openReplicas;
    }

    DiskPressure measurePressure() {
        DiskPressure previous = pressure;
        pressure = services.storage().measureDiskPressure(previous);
        if (previous == DiskPressure.NONE && pressure != previous) {
            pressureStartNanos = services.context().loop().getNanoTime();
            LOG.warn(
                    "The disk of the index directory is nearly full. Rebuilds pause on this node until space is freed");
        } else if (pressure == DiskPressure.NONE && pressure != previous) {
            LOG.info("The disk of the index directory has space again. Rebuilds continue on this node");
        }
        return pressure;
    }

    /** Ends the evictions that no longer apply. {@code onRestorable} receives each shard for which the disk has space again. */
    void endEvictions(RegionSnapshot region, Consumer<ShardId> onRestorable) {
        evictions
                .keySet()
                .removeIf(shard ->
                        region.isServed(shard) || !region.listPlacedShards().contains(shard));
        evictions.forEach((shard, eviction) -> {
            if (pressure == DiskPressure.NONE && eviction.tryEndEviction(measureFreeBytes())) {
                onRestorable.accept(shard);
            }
        });
    }

    /** Returns the shard to withdraw and delete, if the pressure demands one and the previous one has been deleted. */
    Optional<ShardId> maybeBeginEviction(RegionSnapshot region) {
        boolean critical = pressure == DiskPressure.CRITICAL;
        if (!(critical || hasPausedFor(PAUSED_COPY_TIMEOUT))
                || evictions.values().stream().anyMatch(Eviction::isDeleting)) {
            return Optional.empty();
        }
        Predicate<ShardId> hasPeer = shard -> new RecoveryPlanner(region, shard).hasFollowingPeer();
        Predicate<ShardId> isBackfilling = matchReplica(Replica::isBuilding);
        // A shard that a peer has built is the cheapest to restore, and after it an unfinished one that a peer builds.
        Optional<ShardId> selected = region.listPlacedShards().stream()
                .filter(shard -> !region.isServed(shard) && !isEvicted(shard))
                .filter(shard -> critical || matchReplica(Replica::isRestoring).test(shard))
                .filter(shard -> critical || !isBackfilling.test(shard) || hasPausedFor(PAUSED_BACKFILL_TIMEOUT))
                .max(Comparator.comparing(hasPeer::test)
                        .thenComparing(matchReplica(Replica::hasNeverBeenExact)::test)
                        .thenComparing(isBackfilling.negate()::test));
        // A second copy omits the obsolete commits of the first, but a second backfill would need the same space.
        selected.ifPresent(shard -> beginEviction(shard, !critical && isBackfilling.test(shard)));
        return selected;
    }

    boolean isEvicted(ShardId shard) {
        Eviction eviction = evictions.get(shard);
        return eviction != null && eviction.isActive();
    }

    boolean isAbandoned(ShardId evictedShard) {
        return getEviction(evictedShard).isAbandoned();
    }

    void beginDelayedDeletion(ShardId evictedShard) {
        getEviction(evictedShard).beginDeletion(measureFreeBytes());
    }

    /** Called periodically once the files of {@code evictedShard} are gone. */
    void observeDeletedShard(ShardId evictedShard) {
        Eviction eviction = getEviction(evictedShard);
        eviction.recordDeletion(measureFreeBytes());
        if (hasPausedFor(PAUSED_COPY_TIMEOUT)) {
            eviction.abandonReplica();
        }
    }

    private void beginEviction(ShardId shard, boolean abandons) {
        LOG.error(
                "Shard {} does not serve and is deleted, because the disk is almost full. Its generation needs more space on this node",
                shard);
        Eviction previous = evictions.get(shard);
        if (previous == null) {
            evictions.put(shard, new Eviction(abandons, measureFreeBytes()));
        } else {
            previous.repeatEviction(measureFreeBytes());
        }
    }

    private Eviction getEviction(ShardId shard) {
        return Objects.requireNonNull(evictions.get(shard));
    }

    private Predicate<ShardId> matchReplica(Predicate<Replica> condition) {
        return shard -> openReplicas.apply(shard).filter(condition).isPresent();
    }

    private boolean hasPausedFor(Duration timeout) {
        return pressure != DiskPressure.NONE
                && services.context().loop().getNanoTime() - pressureStartNanos > timeout.toNanos();
    }

    private long measureFreeBytes() {
        return services.storage().measureFreeBytes();
    }
}
