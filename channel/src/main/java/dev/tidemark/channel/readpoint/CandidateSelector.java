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
 */
final class CandidateSelector {
    /** What one shard says of one tick. */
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
            Optional<IndexMetadata> servedIndex = pointCatalog.flatMap(served -> served.findIndex(index.id()));
            int servedGeneration = servedIndex
                    .map(served -> served.getActiveGeneration(region).number())
                    .orElse(1);
            for (ShardId shard : index.listShards(generation)) {
                Vote vote = collectVote(shard, generation.listReplicaNodes(region, shard.shardNumber()), tick);
                boolean required = generation.number() != servedGeneration
                        || (index.id() > point.seqNo() && isStarting(shard, generation));
                // I8: the point never passes a cutover to a generation that lacks a shard.
                if (vote == Vote.BLOCKS || (required && vote == Vote.ABSTAINS)) {
                    return false;
                }
                held |= vote == Vote.HOLDS;
            }
        }
        return held;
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
