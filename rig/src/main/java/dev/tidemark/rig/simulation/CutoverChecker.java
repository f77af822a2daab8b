package dev.tidemark.rig.simulation;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Tick;
import java.lang.ref.Reference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/** I8: home and the read point switch a region only to a newer generation, all of whose shards are complete. */
final class CutoverChecker extends Checker {
    private record RegionShard(String region, ShardId shard) {}

    private final Map<RegionShard, NavigableSet<Long>> heldSeqNos = new HashMap<>();
    private final Map<String, NavigableSet<Long>> candidateSeqNosByRegion = new HashMap<>();

    CutoverChecker(Reference reference) {
        super("I8", reference);
    }

    void recordHeldTick(String region, ShardId shard, Tick tick) {
        getHeldSeqNos(region, shard).add(tick.seqNo());
    }

    /** Notes that {@code relay} has raised its register to {@code candidate}. */
    void recordCandidate(String relay, Tick candidate) {
        getCandidateSeqNos(topology.getNode(relay).region()).add(candidate.seqNo());
    }

    /** Checks the catalog that home has just committed at {@code seqNo}. */
    void checkCatalog(long seqNo) {
        for (String region : topology.listRegions()) {
            for (ShardId shard : listSwitchedShards(region, seqNo - 1, seqNo)) {
                // A re-seed names generations that every region has yet to build.
                if (getHeldSeqNos(region, shard).isEmpty()
                        && history.getCatalogAt(seqNo).history().reseedSeqNo() != seqNo) {
                    reportViolation("home switches region " + region + " to shard " + shard + ", which is not built");
                }
            }
        }
    }

    /** An index node may not see every point, so the one that passed the cutover may precede {@code point}. */
    void checkPoint(String region, Tick previous, Tick point) {
        for (ShardId shard : listSwitchedShards(region, previous.seqNo(), point.seqNo())) {
            Long heldSeqNo = getHeldSeqNos(region, shard).floor(point.seqNo());
            if ((heldSeqNo == null
                            || !history.listActiveShards(region, heldSeqNo).contains(shard))
                    && !hasOtherIndexAdvanced(region, shard, previous, point)
                    && !precedesDeletionOfServedIndex(region, shard, previous, point)
                    && !isActiveSinceUnobservedCandidate(region, shard, previous, point)) {
                reportViolation("region " + region + " publishes " + point + ", but shard " + shard
                        + " has held no tick since its cutover");
            }
        }
    }

    /** The point passes a cutover to a lost shard only for another index. Reads of that shard then fail. */
    private boolean hasOtherIndexAdvanced(String region, ShardId shard, Tick previous, Tick point) {
        return heldSeqNos.entrySet().stream()
                .filter(entry -> entry.getKey().region().equals(region)
                        && entry.getKey().shard().indexId() != shard.indexId())
                .anyMatch(entry -> entry.getValue().subSet(previous.seqNo(), false, point.seqNo(), true).stream()
                        .anyMatch(seqNo -> history.listActiveShards(region, seqNo)
                                .containsAll(List.of(shard, entry.getKey().shard()))));
    }

    /**
     * Returns whether an index that {@code region} has served was deleted after the cutover to {@code shard}, and at or before {@code point}.
     * No tick then shows the deletion without that cutover. The model {@code deletion_tick} has the same condition.
     */
    private boolean precedesDeletionOfServedIndex(String region, ShardId shard, Tick previous, Tick point) {
        int publicNumber = getPublicNumber(shard, point.seqNo());
        List<Catalog> catalogsSinceCutover = history.listCatalogSeqNosFrom(previous.seqNo()).stream()
                .takeWhile(seqNo -> seqNo <= point.seqNo())
                .dropWhile(seqNo -> !history.listActiveShards(region, seqNo).contains(shard)
                        || getPublicNumber(shard, seqNo) != publicNumber)
                .map(history::getCatalogAt)
                .toList();
        return history.getCatalogAt(previous.seqNo()).indexes().stream()
                .filter(index -> hasHeldTick(region, index.id()))
                .anyMatch(index -> catalogsSinceCutover.stream()
                        .map(catalog -> catalog.findIndex(index.id()))
                        .dropWhile(Optional::isEmpty)
                        .anyMatch(Optional::isEmpty));
    }

    private boolean hasHeldTick(String region, long indexId) {
        return heldSeqNos.entrySet().stream()
                .anyMatch(entry -> entry.getKey().region().equals(region)
                        && entry.getKey().shard().indexId() == indexId
                        && !entry.getValue().isEmpty());
    }

    /**
     * Returns whether a register reached {@code shard} as part of a new index, at a tick that was not observed as a point,
     * and the region has not left it since. A rollback then only raises its public number, which is no cutover.
     */
    private boolean isActiveSinceUnobservedCandidate(String region, ShardId shard, Tick previous, Tick point) {
        return getCandidateSeqNos(region).subSet(previous.seqNo(), false, point.seqNo(), false).stream()
                .anyMatch(candidateSeqNo -> history.listCatalogSeqNosFrom(candidateSeqNo).stream()
                                .takeWhile(seqNo -> seqNo <= point.seqNo())
                                .allMatch(seqNo ->
                                        history.listActiveShards(region, seqNo).contains(shard))
                        && getPublicNumber(shard, candidateSeqNo) == 1);
    }

    private List<ShardId> listSwitchedShards(String region, long previousSeqNo, long seqNo) {
        List<ShardId> previousShards = history.listActiveShards(region, previousSeqNo);
        List<ShardId> switchedShards = history.listActiveShards(region, seqNo).stream()
                .filter(shard -> !previousShards.contains(shard))
                .toList();
        for (ShardId shard : switchedShards) {
            if (previousShards.stream()
                    .anyMatch(old -> old.indexId() == shard.indexId()
                            && getPublicNumber(old, previousSeqNo) >= getPublicNumber(shard, seqNo))) {
                reportViolation("region " + region + " returns to the older generation of shard " + shard);
            }
        }
        return switchedShards.stream()
                .filter(shard -> getPublicNumber(shard, seqNo) > 1 && !isRestoredBetween(shard, previousSeqNo, seqNo))
                .toList();
    }

    /** The restore of a deleted index is no cutover: its reads fail until its shards are complete. */
    private boolean isRestoredBetween(ShardId shard, long previousSeqNo, long seqNo) {
        long beginSeqNo = history.getGeneration(shard).beginSeqNo();
        return beginSeqNo > previousSeqNo
                && beginSeqNo <= seqNo
                && history.getCatalogAt(beginSeqNo - 1)
                        .findDeletedIndex(shard.indexId())
                        .isPresent();
    }

    private int getPublicNumber(ShardId shard, long seqNo) {
        return history.getCatalogAt(seqNo)
                .findIndex(shard.indexId())
                .flatMap(index -> index.findGeneration(shard.generation()))
                .orElseThrow()
                .publicNumber();
    }

    private NavigableSet<Long> getCandidateSeqNos(String region) {
        return candidateSeqNosByRegion.computeIfAbsent(region, _ -> new TreeSet<>());
    }

    private NavigableSet<Long> getHeldSeqNos(String region, ShardId shard) {
        return heldSeqNos.computeIfAbsent(new RegionShard(region, shard), _ -> new TreeSet<>());
    }
}
