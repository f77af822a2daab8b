package dev.tidemark.channel.readpoint;

import dev.tidemark.channel.readpoint.ReplicaStatus.State;
import dev.tidemark.channel.readpoint.WaitPolicy.Decision;
import dev.tidemark.channel.readpoint.WaitPolicy.RegionMode;
import dev.tidemark.channel.readpoint.WaitPolicy.ReplicaCondition;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Tick;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Chooses the next read point from the replicas' reports, once. The choice affects only availability and lag: a read
 * is exact at any tick, because a replica answers only from a reader at that tick.
 *
 * <p>An index returns 503 once the point has passed one of its shards, so the point passes a shard only to keep another index fresh.
 * It therefore waits for every shard that is
 * about to reach it. During a catch-up no index is fresh, and a shard that is passed could not answer until the end, so the
 * point then waits for every shard that is neither lost nor passed already. The models {@code point_advance}, {@code placement},
 * {@code held_reads} and {@code deletion_tick} check this. Among the replicas of a shard, it passes one that is late once two others hold
 * the tick ({@code late_replica}).
 */
final class CandidateSelector {
    /** What one shard says of one tick. An index has the last vote, in this order, that any of its shards has. */
    private enum Vote {
        /** It answers neither at the point nor at the tick. */
        LOST,
        HOLDS,
        /** Only of the whole region: no index holds the tick, but one has been deleted since the point. */
        DELETES_INDEX,
        /** It will hold the tick. */
        BLOCKS,
        /** It can answer at the point, now or later, but not at the tick. Only another index moves the point past it. */
        ABSTAINS
    }

    private record Observation(ReplicaCondition condition, Duration age) {
        /** For a condition without a timeout. */
        Observation(ReplicaCondition condition) {
            this(condition, Duration.ZERO);
        }
    }

    private final String region;
    private final ReplicaTable table;
    private final NavigableMap<Long, Catalog> catalogs;
    private final Tick point;
    private final Tick registerTick;
    private final RegionMode regionMode;
    /** By shard and node. */
    private final Map<ShardId, Map<String, ReplicaStatus>> liveReplicas = new HashMap<>();

    /**
     * @param catalogs those that this relay knows, by position
     * @param registerTick this relay's register, which may have been published although {@code point} is older
     * @param modeByLag the mode that the lag implies; a gap in the log makes a short catch-up a long one
     */
    CandidateSelector(
            String region,
            ReplicaTable table,
            NavigableMap<Long, Catalog> catalogs,
            Tick point,
            Tick registerTick,
            RegionMode modeByLag) {
        this.region = region;
        this.table = table;
        this.catalogs = catalogs;
        this.point = point;
        this.registerTick = Tick.selectNewer(point, registerTick);
        table.getLiveReplicasByNode()
                .forEach((node, replicas) -> replicas.forEach(replica -> liveReplicas
                        .computeIfAbsent(replica.shard(), _ -> new HashMap<>())
                        .put(node, replica)));
        regionMode = modeByLag == RegionMode.SHORT_CATCH_UP && detectGap() ? RegionMode.LONG_CATCH_UP : modeByLag;
    }

    /** Returns whether a replica shows that the catch-up passes a gap, and so may be long whatever the lag. */
    private boolean detectGap() {
        return liveReplicas.values().stream()
                .flatMap(replicas -> replicas.values().stream())
                .anyMatch(replica -> isServingDuringBackfill(replica)
                        || (replica.heldTicks().contains(point) && replica.exactFromSeqNo() > point.seqNo()));
    }

    /** Returns the newest tick after the point, and at or before {@code syncedTick}, that no shard blocks. */
    Optional<Tick> selectCandidate(Tick syncedTick) {
        NavigableSet<Tick> ticks = new TreeSet<>(Comparator.comparingLong(Tick::seqNo));
        ticks.add(syncedTick);
        liveReplicas
                .values()
                .forEach(replicas -> replicas.values().forEach(replica -> ticks.addAll(replica.heldTicks())));
        // A deletion justifies only its first tick. A later one could pass a cutover to a lost shard.
        Optional<Tick> deletionTick = Optional.empty();
        for (Tick tick : ticks.headSet(syncedTick, true).descendingSet()) {
            if (tick.seqNo() <= point.seqNo()) {
                break;
            }
            Vote vote = collectRegionVote(tick, /* awaitsDownNodes= */ true);
            if (vote == Vote.HOLDS) {
                return Optional.of(tick);
            }
            if (vote == Vote.DELETES_INDEX) {
                deletionTick = Optional.of(tick);
            }
        }
        return deletionTick;
    }

    /** Judges a peer's candidate only by what is reported: to a relay that has just started, every dead node may return. */
    boolean acceptsProposal(Tick tick) {
        return collectRegionVote(tick, /* awaitsDownNodes= */ false) != Vote.BLOCKS;
    }

    private Vote collectRegionVote(Tick tick, boolean awaitsDownNodes) {
        Catalog catalog = catalogs.get(tick.catalogSeqNo());
        if (catalog == null) {
            return Vote.ABSTAINS;
        }
        if (keepsPointDuringHold(catalog)) {
            return Vote.BLOCKS;
        }
        // A cutover that the register has passed was complete when it was proposed, and cannot be taken back.
        Optional<Catalog> pointCatalog = Optional.ofNullable(catalogs.getOrDefault(
                (tick.seqNo() < registerTick.seqNo() ? point : registerTick).catalogSeqNo(),
                catalogs.get(point.catalogSeqNo())));
        boolean held = catalog.indexes().isEmpty();
        boolean partiallyHeld = false;
        boolean abstained = false;
        List<IndexMetadata> passedCutovers = new ArrayList<>();
        for (IndexMetadata index : catalog.indexes()) {
            Generation generation = index.getActiveGeneration(region);
            boolean switching = !isRestoredAfterPoint(index)
                    && pointCatalog
                            .flatMap(served -> served.findIndex(index.id()))
                            .map(served -> served.getActiveGeneration(region).number() != generation.number())
                            .orElse(generation.publicNumber() > 1);
            List<Vote> shardVotes = index.listShards(generation).stream()
                    .map(shard -> collectShardVote(index, shard, switching, tick, awaitsDownNodes))
                    .toList();
            Vote vote = Collections.max(shardVotes);
            if (vote == Vote.BLOCKS) {
                return vote;
            }
            held |= vote == Vote.HOLDS && !shardVotes.contains(Vote.LOST);
            partiallyHeld |= vote == Vote.HOLDS || isRestoredAfterPoint(index);
            abstained |= vote == Vote.ABSTAINS;
            if (switching && vote == Vote.ABSTAINS) {
                passedCutovers.add(index);
            }
        }
        // An index that lacks a shard answers no search at the tick, so it does not justify passing another index.
        if (held || (partiallyHeld && !abstained)) {
            return Vote.HOLDS;
        }
        // Deleting an index with a live replica keeps it fresh, and frees disk space that other indexes may lack.
        boolean deletesServedIndex = pointCatalog.stream()
                .flatMap(served -> served.indexes().stream())
                .filter(index -> isDeleted(index, catalog))
                .filter(index -> liveReplicas.keySet().stream().anyMatch(shard -> shard.indexId() == index.id()))
                .anyMatch(index -> isDeletedAfterCutovers(index, passedCutovers, tick));
        return deletesServedIndex ? Vote.DELETES_INDEX : Vote.ABSTAINS;
    }

    /**
     * No document is read at a point within a write hold, so a region that has its own point keeps answering there. Home's region does not,
     * because its disks may be as old as home's. Nor does a region that a re-seed has superseded.
     */
    private boolean keepsPointDuringHold(Catalog catalog) {
        Catalog served = catalogs.get(registerTick.catalogSeqNo());
        return catalog.writeHold() != null
                && !region.equals(catalog.topology().homeRegion())
                && registerTick.seqNo() > catalog.history().reseedSeqNo()
                && (served == null || served.writeHold() == null);
    }

    /** A restore does not undo the deletion for the replicas of {@code servedIndex}. */
    private boolean isDeleted(IndexMetadata servedIndex, Catalog catalog) {
        return catalog.findIndex(servedIndex.id())
                .filter(current ->
                        current.restoreSeqNo() <= servedIndex.restoreSeqNo() || !isRestoredAfterPoint(current))
                .isEmpty();
    }

    /**
     * Returns whether a catalog before {@code tick} has {@code deletedIndex} and the active generations of {@code switchingIndexes}. Only then
     * does every tick after the deletion pass those cutovers. The first known tick proves nothing, because it may follow a gap.
     */
    private boolean isDeletedAfterCutovers(
            IndexMetadata deletedIndex, List<IndexMetadata> switchingIndexes, Tick tick) {
        return catalogs.headMap(tick.catalogSeqNo()).values().stream()
                .filter(earlier -> !isDeleted(deletedIndex, earlier))
                .anyMatch(earlier -> switchingIndexes.stream()
                        .allMatch(index -> earlier.findIndex(index.id())
                                .filter(found -> found.getActiveGeneration(region)
                                                .publicNumber()
                                        == index.getActiveGeneration(region).publicNumber())
                                .isPresent()));
    }

    /** The backfill of a restored index can take hours, in which other indexes must stay fresh. So its shards begin as lost ones. */
    private boolean isRestoredAfterPoint(IndexMetadata index) {
        return index.restoreSeqNo() > point.seqNo()
                && index.getActiveGeneration(region).beginSeqNo() == index.restoreSeqNo();
    }

    private Vote collectShardVote(
            IndexMetadata index, ShardId shard, boolean switching, Tick tick, boolean awaitsDownNodes) {
        Generation generation = index.getActiveGeneration(region);
        List<String> placedNodes = generation.listReplicaNodes(region, shard.shardNumber());
        boolean existsAtPoint = index.getStartSeqNo() <= point.seqNo();
        boolean readAtPoint = existsAtPoint && !switching;
        Vote vote = collectVote(shard, placedNodes, tick);
        boolean advancing = vote == Vote.BLOCKS;
        if (vote == Vote.HOLDS) {
            return vote;
        }
        // I8: the point waits for each shard of a new generation that a live node is completing.
        if (!readAtPoint && !isRestoredAfterPoint(index) && (advancing || isStarting(shard, generation))) {
            return !switching && isCreationOverdue(shard) ? Vote.ABSTAINS : Vote.BLOCKS;
        }
        RegionMode mode = existsAtPoint && !table.isShardBehindReadPoint(point, shard) ? regionMode : RegionMode.FRESH;
        Decision decision = Stream.concat(
                        getReplicas(shard).keySet().stream(),
                        placedNodes.stream().filter(node -> awaitsDownNodes || table.isLive(node)))
                .map(node -> observeReplica(node, shard, placedNodes.contains(node), advancing))
                .map(observation -> WaitPolicy.decideWait(observation.condition(), observation.age(), mode))
                .max(Comparator.naturalOrder())
                .orElse(Decision.PASS);
        return switch (decision) {
            case AWAIT -> Vote.BLOCKS;
            case PASS_FOR_ANOTHER_INDEX -> Vote.ABSTAINS;
            case PASS -> switching ? Vote.ABSTAINS : Vote.LOST;
        };
    }

    /**
     * @param placed false for a replica that has moved elsewhere, whose restart is not awaited
     * @param advancing whether any replica of {@code shard} follows the stream, or backfills while it holds the point
     */
    private Observation observeReplica(String node, ShardId shard, boolean placed, boolean advancing) {
        ReplicaStatus replica = getReplicas(shard).get(node);
        if (replica == null) {
            return table.isLive(node)
                    ? new Observation(ReplicaCondition.UNREPORTED)
                    : new Observation(ReplicaCondition.NODE_DOWN, table.getDowntime(node));
        }
        boolean nearPoint = table.isNearPoint(replica, point);
        return switch (replica.phase()) {
            case OPENING -> new Observation(ReplicaCondition.OPENING);
            case STREAMING ->
                nearPoint
                        ? new Observation(ReplicaCondition.NEAR_POINT)
                        : new Observation(ReplicaCondition.REPLAYING, table.getReplayAge(node, shard));
            case BACKFILLING, BACKFILLING_GAP ->
                new Observation(nearPoint && advancing ? ReplicaCondition.NEAR_POINT : ReplicaCondition.BACKFILLING);
            case FAILED, OUT_OF_SPACE ->
                new Observation(
                        replica.heldTicks().contains(point)
                                ? ReplicaCondition.FAILED_WITH_POINT
                                : ReplicaCondition.FAILED,
                        placed ? table.getFailureAge(node, shard) : WaitPolicy.RESTART_TIMEOUT);
        };
    }

    private Map<String, ReplicaStatus> getReplicas(ShardId shard) {
        return liveReplicas.getOrDefault(shard, Map.of());
    }

    /** A hung disk counts as a failure only after seconds, in which the other indexes of a fresh region must stay fresh. */
    private boolean isCreationOverdue(ShardId shard) {
        Set<String> nodes = getReplicas(shard).keySet();
        return regionMode == RegionMode.FRESH
                && !nodes.isEmpty()
                && nodes.stream().allMatch(node -> table.isFirstTickOverdue(node, shard));
    }

    private boolean isStarting(ShardId shard, Generation generation) {
        long failedCount = getReplicas(shard).values().stream()
                .filter(replica -> replica.getState() == State.FAILED)
                .count();
        return generation.listReplicaNodes(region, shard.shardNumber()).stream()
                        .filter(table::isLive)
                        .count()
                > failedCount;
    }

    private Vote collectVote(ShardId shard, List<String> placedNodes, Tick tick) {
        Map<String, ReplicaStatus> replicas = getReplicas(shard);
        List<ReplicaStatus> holders = new ArrayList<>();
        boolean counted = false;
        boolean hasLateReplica = false;
        for (Map.Entry<String, ReplicaStatus> entry : replicas.entrySet()) {
            ReplicaStatus replica = entry.getValue();
            if (replica.getState() != State.FOLLOWING
                    && !isServingDuringBackfill(replica)
                    && !replica.heldTicks().contains(tick)) {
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
                if (hasLateReplica || !table.isLate(replica)) {
                    return Vote.BLOCKS;
                }
                hasLateReplica = true;
            }
        }
        if (hasLateReplica
                && holders.stream()
                                .filter(holder -> holder.getState() == State.FOLLOWING)
                                .count()
                        < 2) {
            return Vote.BLOCKS;
        }
        if (!counted) {
            return Vote.LOST;
        }
        // The old point keeps serving until the result of a catch-up can survive the loss of one node. A replica
        // that has moved elsewhere, or whose generation has ended, is not restored, so it never becomes the second
        // copy.
        boolean awaitsSecondCopy = holders.size() == 1
                && holders.getFirst().exactFromSeqNo() > point.seqNo()
                && !hasGenerationEnded(shard)
                && placedNodes.stream()
                        .map(replicas::get)
                        .anyMatch(replica ->
                                replica != null && isServingDuringBackfill(replica) && !holders.contains(replica));
        return holders.isEmpty() || awaitsSecondCopy ? Vote.BLOCKS : Vote.HOLDS;
    }

    private boolean hasGenerationEnded(ShardId shard) {
        return catalogs.lastEntry()
                .getValue()
                .findIndex(shard.indexId())
                .flatMap(index -> index.findHeldGeneration(region, shard.generation()))
                .isEmpty();
    }

    private boolean isServingDuringBackfill(ReplicaStatus replica) {
        return replica.getState() == State.BACKFILLING
                && !replica.heldTicks().isEmpty()
                && replica.getNewestHeldSeqNo() >= point.seqNo();
    }
}
