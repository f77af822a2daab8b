package dev.tidemark.rig.simulation;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Tick;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** I8: home and the read point switch a region only to a newer generation, all of whose shards are complete. */
final class CutoverChecker extends Checker {
    private record RegionShard(String region, ShardId shard) {}

    private final Map<RegionShard, NavigableSet<Long>> heldSeqNos = new HashMap<>();

    CutoverChecker(Reference reference) {
        super("I8", reference);
    }

    void recordHeldTick(String region, ShardId shard, Tick tick) {
        getHeldSeqNos(region, shard).add(tick.seqNo());
    }

    /** Checks the catalog that home has just committed at {@code seqNo}. */
    void checkCatalog(long seqNo) {
        for (String region : topology.listRegions()) {
            for (ShardId shard : listSwitchedShards(region, seqNo - 1, seqNo)) {
                if (getHeldSeqNos(region, shard).isEmpty()) {
                    reportViolation("home switches region " + region + " to shard " + shard + ", which is not built");
                }
            }
        }
    }

    /** An index node may not see every point, so the one that passed the cutover may precede {@code point}. */
    void checkPoint(String region, Tick previous, Tick point) {
        for (ShardId shard : listSwitchedShards(region, previous.seqNo(), point.seqNo())) {
            Long heldSeqNo = getHeldSeqNos(region, shard).floor(point.seqNo());
            if (heldSeqNo == null
                    || !history.listActiveShards(region, heldSeqNo).contains(shard)) {
                reportViolation("region " + region + " publishes " + point + ", but shard " + shard
                        + " has held no tick since its cutover");
            }
        }
    }

    private List<ShardId> listSwitchedShards(String region, long previousSeqNo, long seqNo) {
        List<ShardId> previousShards = history.listActiveShards(region, previousSeqNo);
        List<ShardId> switchedShards = history.listActiveShards(region, seqNo).stream()
                .filter(shard -> !previousShards.contains(shard))
                .toList();
        for (ShardId shard : switchedShards) {
            if (previousShards.stream()
                    .anyMatch(old -> old.indexId() == shard.indexId() && old.generation() > shard.generation())) {
                reportViolation("region " + region + " returns to the older generation of shard " + shard);
            }
        }
        return switchedShards.stream().filter(shard -> shard.generation() > 1).toList();
    }

    private NavigableSet<Long> getHeldSeqNos(String region, ShardId shard) {
        return heldSeqNos.computeIfAbsent(new RegionShard(region, shard), _ -> new TreeSet<>());
    }
}
