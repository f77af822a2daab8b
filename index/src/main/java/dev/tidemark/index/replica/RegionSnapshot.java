package dev.tidemark.index.replica;

import dev.tidemark.channel.readpoint.RegionLink;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.DeletedIndex;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.index.apply.StreamPosition;
import dev.tidemark.index.store.ShardState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers one node's questions about placement from one view of its region. Immutable. */
final class RegionSnapshot {
    private final NodeSpec node;
    private final RegionLink.View view;
    private final Map<Long, IndexMetadata> pointIndexes;
    private final Map<Long, IndexMetadata> latestIndexes;
    private final Set<ShardId> placedShards;

    /** Reuses what {@code previous} has derived from the same catalogs. */
    RegionSnapshot(NodeSpec node, RegionLink.View view, @Nullable RegionSnapshot previous) {
        this.node = node;
        this.view = view;
        if (previous != null && previous.hasSameCatalogs(view)) {
            pointIndexes = previous.pointIndexes;
            latestIndexes = previous.latestIndexes;
            placedShards = previous.placedShards;
        } else {
            pointIndexes = mapIndexesById(view.pointCatalog());
            latestIndexes = mapIndexesById(view.latestCatalog());
            placedShards = collectPlacedShards();
        }
    }

    NodeSpec getNode() {
        return node;
    }

    RegionLink.View getView() {
        return view;
    }

    boolean hasSameCatalogs(RegionLink.View other) {
        return view.pointCatalog().equals(other.pointCatalog())
                && view.latestCatalog().equals(other.latestCatalog());
    }

    long getPointSeqNo() {
        return view.point().seqNo();
    }

    long getLatestSeqNo() {
        return view.latestTick().seqNo();
    }

    boolean conflictsWith(ShardId shard, ShardState state) {
        return conflictsWith(shard, StreamPosition.ofState(state));
    }

    /**
     * Returns whether state of {@code shard} at {@code position} contradicts the
     * region's. State from before its generation began belongs to a generation of the same number in another history.
     */
    boolean conflictsWith(ShardId shard, StreamPosition position) {
        History history = view.latestCatalog().history();
        return position.history().conflictsWith(position.seqNo(), history, getLatestSeqNo())
                || (position.backfill() != null && position.backfill().conflictsWith(history, getLatestSeqNo()))
                || position.seqNo()
                        < findCurrentGeneration(shard)
                                .map(Generation::beginSeqNo)
                                .orElse(0L);
    }

    /** Returns the shards that either catalog places on this node. */
    Set<ShardId> listPlacedShards() {
        return placedShards;
    }

    private Set<ShardId> collectPlacedShards() {
        Set<ShardId> shards = new LinkedHashSet<>();
        for (Catalog catalog : List.of(view.pointCatalog(), view.latestCatalog())) {
            for (IndexMetadata index : catalog.indexes()) {
                for (Generation generation : index.generations()) {
                    for (ShardId shard : index.listShards(generation)) {
                        if (isPlacedHere(shard) || isPlacedHereAtPoint(shard)) {
                            shards.add(shard);
                        }
                    }
                }
            }
        }
        return shards;
    }

    /** Returns the generation of {@code shard}, if the region serves it at the point, or holds it now. */
    Optional<Generation> findGeneration(ShardId shard) {
        return findCurrentGeneration(shard).or(() -> findPointGeneration(shard));
    }

    /** Returns the generation of {@code shard}, if the region builds it from the serving one. */
    Optional<Generation> findPartitionedGeneration(ShardId shard) {
        return findCurrentGeneration(shard)
                .filter(generation -> generation.source() == Generation.Source.LOCAL
                        && shard.shardNumber() < generation.layout().shardCount()
                        && !isServed(shard)
                        && view.latestCatalog().clusterVersion().hasPartitions());
    }

    /** Returns the shards of the active generation from which {@code shard} is built, with their hash ranges. */
    Map<ShardId, HashRange> mapSourceRanges(ShardId shard) {
        Map<ShardId, HashRange> ranges = new LinkedHashMap<>();
        findPartitionedGeneration(shard).ifPresent(target -> {
            Generation active = findLatestIndex(shard).orElseThrow().getActiveGeneration(node.region());
            HashRange range =
                    HashRange.ofShard(shard.shardNumber(), target.layout().shardCount());
            int shardCount = active.layout().shardCount();
            int lastNumber = HashRange.findShard(range.end() - 1, shardCount);
            for (int number = HashRange.findShard(range.start(), shardCount); number <= lastNumber; number++) {
                ranges.put(
                        new ShardId(shard.indexId(), active.number(), number), HashRange.ofShard(number, shardCount));
            }
        });
        return ranges;
    }

    /** Returns the nodes on which the latest catalog places {@code shard}.  */
    List<String> listPlacedNodes(ShardId shard) {
        return listNodes(findCurrentGeneration(shard), shard);
    }

    /**
     * Returns whether this node restores its replica of {@code shard}. One that has moved elsewhere is restored only
     * while every new holder is down or has failed: it serves the old point, which would otherwise stall until one is
     * back.
     */
    boolean isRestoredHere(ShardId shard) {
        List<String> placedNodes = listPlacedNodes(shard);
        Map<String, ReplicaStatus> peers = findPeers(shard);
        return placedNodes.contains(node.name())
                || (!placedNodes.isEmpty()
                        && placedNodes.stream().allMatch(holder -> {
                            ReplicaStatus peer = peers.get(holder);
                            return peer == null ? !isLive(holder) : peer.getState() == ReplicaStatus.State.FAILED;
                        }));
    }

    private boolean isPlacedHere(ShardId shard) {
        return listPlacedNodes(shard).contains(node.name());
    }

    /** Returns whether {@code shard} is read at the point, or will be once the point reaches the latest catalog. */
    boolean isServed(ShardId shard) {
        return isReadAtPoint(shard)
                || findLatestIndex(shard)
                        .filter(index ->
                                index.getActiveGeneration(node.region()).number() == shard.generation())
                        .isPresent();
    }

    /** Returns whether an operator has paused the region's work on the generation of {@code shard}. */
    boolean isRebuildPaused(ShardId shard) {
        return !isServed(shard)
                && findLatestIndex(shard)
                        .filter(index -> index.isRebuildPaused(node.region())
                                && index.getNextGeneration(node.region()).number() == shard.generation())
                        .isPresent();
    }

    /** Searches that overload a bad layout throttle background work, and must not delay its rollback. */
    boolean isBackground(ShardId shard) {
        return !isServed(shard)
                && findLatestIndex(shard)
                        .filter(index -> index.isRollbackGeneration(shard.generation()))
                        .isEmpty();
    }

    /**
     * Returns whether a stored document can still fail the rebuild of {@code shard}: no region has switched to its generation or a later one as of the
     * point. A later catalog would not do, because a backfill may still read a document that was deleted before that cutover.
     */
    boolean isRebuildRevocable(ShardId shard) {
        IndexMetadata index = pointIndexes.get(shard.indexId());
        return isBackground(shard)
                && (index == null
                        || index.activeGenerations().values().stream().allMatch(number -> number < shard.generation()));
    }

    /** Returns whether {@code shard} may hold a document at {@code seqNo} that its mapping rejects. */
    boolean mayHaveMappingViolation(ShardId shard, long seqNo) {
        return isRebuildRevocable(shard)
                || (isBackground(shard) && seqNo < view.pointCatalog().seqNo());
    }

    boolean isReadAtPoint(ShardId shard) {
        return findPointGeneration(shard).isPresent();
    }

    /**
     * Returns whether a replica that has moved elsewhere must keep serving, because a new holder lacks the point. The
     * reports are older than the view's point, so they are compared with {@code recentPointSeqNo}.
     */
    boolean awaitsNewHolders(ShardId shard, long recentPointSeqNo) {
        // The new holders of a paused rebuild restore nothing, so waiting for them would block a drain until it
        // resumes.
        if (isRebuildPaused(shard)) {
            return false;
        }
        Map<String, ReplicaStatus> peers = findPeers(shard);
        return listPlacedNodes(shard).stream()
                .map(peers::get)
                .anyMatch(peer -> peer == null
                        || peer.getState() != ReplicaStatus.State.FOLLOWING
                        || peer.heldTicks().isEmpty()
                        || peer.heldTicks().getFirst().seqNo() > getPointSeqNo()
                        || peer.getNewestHeldSeqNo() < recentPointSeqNo);
    }

    /** Returns whether {@code shard} was created after the latest catalog, as it can be while the relays catch up. */
    boolean isAheadOfCatalog(ShardId shard) {
        return shard.indexId() > view.latestCatalog().seqNo()
                || findLatestIndex(shard)
                        .map(IndexMetadata::getHighestGenerationNumber)
                        .or(() -> view.latestCatalog()
                                .findDeletedIndex(shard.indexId())
                                .map(DeletedIndex::highestGenerationNumber))
                        .filter(highestNumber -> shard.generation() > highestNumber)
                        .isPresent();
    }

    /** Returns whether {@code shard} belongs to a rebuild whose index's active generation must catch up first. */
    boolean awaitsActiveGeneration(ShardId shard) {
        IndexMetadata index = findLatestIndex(shard).orElse(null);
        if (index == null || index.getActiveGeneration(node.region()).number() == shard.generation()) {
            return false;
        }
        for (ShardId activeShard : index.listShards(index.getActiveGeneration(node.region()))) {
            List<ReplicaStatus.State> states = new ArrayList<>();
            findReplicas(activeShard).values().forEach(replica -> states.add(replica.getState()));
            if (states.contains(ReplicaStatus.State.BACKFILLING) && !states.contains(ReplicaStatus.State.FOLLOWING)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns whether {@code shard} does not serve, and another shard of its generation is in its first backfill from home. Until
     * that ends, copying a peer's new files costs far less CPU than indexing and merging the same writes.
     */
    boolean isBuildingOtherShards(ShardId shard) {
        Set<ShardId> buildingShards = new HashSet<>();
        Set<ShardId> builtShards = new HashSet<>(Set.of(shard));
        for (List<ReplicaStatus> statuses : view.replicas().values()) {
            for (ReplicaStatus status : statuses) {
                if (status.shard().indexId() != shard.indexId()
                        || status.shard().generation() != shard.generation()) {
                    continue;
                }
                if (!status.heldTicks().isEmpty()) {
                    builtShards.add(status.shard());
                } else if (status.getBackfillPriority() > 0) {
                    buildingShards.add(status.shard());
                }
            }
        }
        return !isServed(shard)
                && findPartitionedGeneration(shard).isEmpty()
                && !builtShards.containsAll(buildingShards);
    }

    boolean isPointHeldByPeer(ShardId shard) {
        return findPeers(shard).values().stream()
                .anyMatch(peer -> peer.heldTicks().contains(view.point()));
    }

    boolean isLive(String otherNode) {
        return view.replicas().containsKey(otherNode);
    }

    /** Returns the replicas of {@code shard} on the other live nodes, ordered by node name. */
    Map<String, ReplicaStatus> findPeers(ShardId shard) {
        Map<String, ReplicaStatus> peers = findReplicas(shard);
        peers.remove(node.name());
        return peers;
    }

    private Map<String, ReplicaStatus> findReplicas(ShardId shard) {
        Map<String, ReplicaStatus> replicas = new TreeMap<>();
        view.replicas().forEach((holder, statuses) -> {
            for (ReplicaStatus status : statuses) {
                if (status.shard().equals(shard)) {
                    replicas.put(holder, status);
                }
            }
        });
        return replicas;
    }

    private boolean isPlacedHereAtPoint(ShardId shard) {
        return listNodes(findPointGeneration(shard), shard).contains(node.name());
    }

    private List<String> listNodes(Optional<Generation> generation, ShardId shard) {
        return generation
                .filter(found -> shard.shardNumber() < found.layout().shardCount())
                .map(found -> found.listReplicaNodes(node.region(), shard.shardNumber()))
                .orElse(List.of());
    }

    private Optional<Generation> findCurrentGeneration(ShardId shard) {
        return findLatestIndex(shard).flatMap(index -> index.findHeldGeneration(node.region(), shard.generation()));
    }

    private Optional<Generation> findPointGeneration(ShardId shard) {
        return Optional.ofNullable(pointIndexes.get(shard.indexId()))
                .map(index -> index.getActiveGeneration(node.region()))
                .filter(generation -> generation.number() == shard.generation());
    }

    private Optional<IndexMetadata> findLatestIndex(ShardId shard) {
        return Optional.ofNullable(latestIndexes.get(shard.indexId()));
    }

    private static Map<Long, IndexMetadata> mapIndexesById(Catalog catalog) {
        return catalog.indexes().stream().collect(Collectors.toMap(IndexMetadata::id, Function.identity()));
    }
}
