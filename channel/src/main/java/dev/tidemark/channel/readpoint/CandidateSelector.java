package dev.tidemark.channel.readpoint;

import dev.tidemark.channel.readpoint.ReplicaStatus.State;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Tick;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.LongFunction;

/**
 * Chooses the next read point from the replicas' reports, once. The choice affects only availability and lag: a read
 * is exact at any tick, because a replica answers only from a reader at that tick.
 *
 * <p>An index that cannot answer at a new point for some time does not hold it back for the others, and does not move
 * it either. {@code models/placement.pml} checks this.
 */
final class CandidateSelector {
    /**
     * The point waits for a shard that is up to this far behind it, which is 2 s at the highest tick rate. A second copy
     * that takes over is often that far behind, and its index answers nothing while it pursues a moving point.
     */
    private static final int MAX_AWAITED_TICK_COUNT = 40;

    /**
     * A longer step of the point may cross a gap in the log. A shard that is still opening its commit could then serve the
     * old point but not reach the new one, so such a step waits for it (I5).
     */
    private static final int MAX_GAPLESS_STEP_TICK_COUNT = 100;

    /** What one shard or index says of one tick. */
    private enum Vote {
        HOLDS,
        BLOCKS,
        ABSTAINS
    }

    private final String region;
    private final ReplicaTable table;
    private final LongFunction<Optional<Catalog>> catalogs;
    private final Tick point;
    private final Tick registerTick;
    /** By shard and node. */
    private final Map<ShardId, Map<String, ReplicaStatus>> liveReplicas = new HashMap<>();

    /** @param registerTick this relay's register, which may have been published although {@code point} is older */
    CandidateSelector(
            String region,
            ReplicaTable table,
            LongFunction<Optional<Catalog>> catalogs,
            Tick point,
            Tick registerTick) {
        this.region = region;
        this.table = table;
        this.catalogs = catalogs;
        this.point = point;
        this.registerTick = Tick.selectNewer(point, registerTick);
        table.getLiveReplicasByNode()
                .forEach((node, replicas) -> replicas.forEach(replica -> liveReplicas
                        .computeIfAbsent(replica.shard(), _ -> new HashMap<>())
                        .put(node, replica)));
    }

    /** Returns the newest tick after the point, and at or before {@code syncedTick}, that no shard blocks. */
    Optional<Tick> selectCandidate(Tick syncedTick) {
        NavigableSet<Tick> ticks = new TreeSet<>(Comparator.comparingLong(Tick::seqNo));
        ticks.add(syncedTick);
        liveReplicas
                .values()
                .forEach(replicas -> replicas.values().forEach(replica -> ticks.addAll(replica.heldTicks())));
        return ticks.headSet(syncedTick, true).descendingSet().stream()
                .takeWhile(tick -> tick.seqNo() > point.seqNo())
                .filter(tick -> catalogs.apply(tick.catalogSeqNo())
                        .filter(catalog -> canServe(tick, catalog))
                        .isPresent())
                .findFirst();
    }

    private boolean canServe(Tick tick, Catalog catalog) {
        // A cutover that the register has passed was complete when it was proposed, and cannot be taken back.
        Optional<Catalog> pointCatalog = catalogs.apply(
                        (tick.seqNo() < registerTick.seqNo() ? point : registerTick).catalogSeqNo())
                .or(() -> catalogs.apply(point.catalogSeqNo()));
        boolean held = catalog.indexes().isEmpty();
        for (IndexMetadata index : catalog.indexes()) {
            Generation generation = index.getActiveGeneration(region);
            boolean switching = pointCatalog
                    .flatMap(served -> served.findIndex(index.id()))
                    .map(served -> served.getActiveGeneration(region).number() != generation.number())
                    .orElse(generation.publicNumber() > 1);
            Vote vote = collectIndexVote(index, switching, tick);
            if (vote == Vote.BLOCKS) {
                return false;
            }
            held |= vote == Vote.HOLDS;
        }
        return held;
    }

    private Vote collectIndexVote(IndexMetadata index, boolean switching, Tick tick) {
        Generation generation = index.getActiveGeneration(region);

        boolean readAtPoint = !switching && index.id() <= point.seqNo();
        boolean blocked = false;
        boolean held = false;
        for (ShardId shard : index.listShards(generation)) {
            Vote vote = collectVote(shard, generation.listReplicaNodes(region, shard.shardNumber()), tick);
            // I8: the point waits for each shard of a new generation that a live node is completing.
            if (vote == Vote.ABSTAINS && !readAtPoint && isStarting(shard, generation)) {
                vote = Vote.BLOCKS;
            }
            if ((vote == Vote.ABSTAINS && switching)
                    || (vote == Vote.BLOCKS
                            && readAtPoint
                            && tick.number() - point.number() <= MAX_GAPLESS_STEP_TICK_COUNT
                            && isFarBehindPoint(shard))) {
                return Vote.ABSTAINS;
            }
            blocked |= vote == Vote.BLOCKS;
            held |= vote == Vote.HOLDS;
        }
        return blocked ? Vote.BLOCKS : (held ? Vote.HOLDS : Vote.ABSTAINS);
    }

    /** Returns whether every replica of {@code shard} is still opening, or replaying what the point has long passed. */
    private boolean isFarBehindPoint(ShardId shard) {
        return liveReplicas.getOrDefault(shard, Map.of()).values().stream()
                .map(ReplicaStatus::heldTicks)
                .allMatch(
                        ticks -> ticks.isEmpty() || ticks.getLast().number() < point.number() - MAX_AWAITED_TICK_COUNT);
    }

    private boolean isStarting(ShardId shard, Generation generation) {
        long failedCount = liveReplicas.getOrDefault(shard, Map.of()).values().stream()
                .filter(replica -> replica.state() == State.FAILED)
                .count();
        return generation.listReplicaNodes(region, shard.shardNumber()).stream()
                        .filter(table::isLive)
                        .count()
                > failedCount;
    }

    private Vote collectVote(ShardId shard, List<String> placedNodes, Tick tick) {
        Map<String, ReplicaStatus> replicas = liveReplicas.getOrDefault(shard, Map.of());
        List<ReplicaStatus> holders = new ArrayList<>();
        boolean counted = false;
        for (Map.Entry<String, ReplicaStatus> entry : replicas.entrySet()) {
            ReplicaStatus replica = entry.getValue();
            if (replica.state() != State.FOLLOWING && !isServingDuringBackfill(replica)) {
                continue;
            }
            counted = true;
            // A replica that is behind, or that has only just joined at a later tick, does not hold the point back.
            List<Tick> ticks = replica.heldTicks();
            if (ticks.contains(tick)) {
                holders.add(replica);
            } else if (!ticks.isEmpty()
                    && ticks.getFirst().seqNo() < tick.seqNo()
                    && table.isKeepingUp(entry.getKey(), replica)) {
                return Vote.BLOCKS;
            }
        }
        if (!counted) {
            return Vote.ABSTAINS;
        }
        // The old point keeps serving until the result of a catch-up can survive the loss of one node. A replica
        // that has moved elsewhere is not restored, so it never becomes the second copy.
        boolean awaitsSecondCopy = holders.size() == 1
                && holders.getFirst().exactFromSeqNo() > point.seqNo()
                && placedNodes.stream()
                        .map(replicas::get)
                        .anyMatch(replica ->
                                replica != null && isServingDuringBackfill(replica) && !holders.contains(replica));
        return holders.isEmpty() || awaitsSecondCopy ? Vote.BLOCKS : Vote.HOLDS;
    }

    private boolean isServingDuringBackfill(ReplicaStatus replica) {
        return replica.state() == State.BACKFILLING
                && !replica.heldTicks().isEmpty()
                && replica.getNewestHeldSeqNo() >= point.seqNo();
    }
}
