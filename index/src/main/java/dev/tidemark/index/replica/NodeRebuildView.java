package dev.tidemark.index.replica;

import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.index.apply.HeldTick;
import dev.tidemark.index.partition.PartitionProtocol.BuildSource;
import dev.tidemark.index.partition.RebuildView;
import dev.tidemark.index.store.NodeStorage;
import dev.tidemark.index.store.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Answers the questions of a local rebuild from a node's replicas, and from its latest view of the region. */
record NodeRebuildView(ReplicaManager manager, NodeStorage storage, PointHistory pointHistory) implements RebuildView {
    @Override
    public Optional<Layout> findTargetLayout(ShardId shard) {
        return manager.findRegion()
                .flatMap(region -> region.findPartitionedGeneration(shard))
                .map(Generation::layout);
    }

    @Override
    public boolean isAheadOfCatalog(ShardId shard) {
        return getRegion().isAheadOfCatalog(shard);
    }

    @Override
    public boolean isPaused(ShardId shard) {
        return getRegion().isRebuildPaused(shard);
    }

    @Override
    public boolean limitsSteps(ShardId shard) {
        return getRegion().isRebuildRevocable(shard);
    }

    @Override
    public boolean conflictsWith(ShardId shard, ShardState state) {
        return getRegion().conflictsWith(shard, state);
    }

    @Override
    public List<BuildSource> listSources(ShardId shard, long minimumSeqNo) {
        List<BuildSource> sources = new ArrayList<>();
        getRegion()
                .mapSourceRanges(shard)
                .forEach((sourceShard, range) -> findSourceTick(sourceShard, minimumSeqNo)
                        .ifPresent(held -> sources.add(describeSource(sourceShard, range, held))));
        return sources;
    }

    @Override
    public Optional<SourceSnapshot> acquireSource(ShardId shard, HashRange range, long minimumSeqNo) {
        return getRegion().mapSourceRanges(shard).entrySet().stream()
                .filter(entry -> entry.getValue().encloses(range))
                .findFirst()
                .flatMap(entry -> findSourceTick(entry.getKey(), minimumSeqNo)
                        .flatMap(held -> manager.acquireTick(entry.getKey(), held.getSeqNo()))
                        .map(tick -> new SourceSnapshot(
                                entry.getKey(),
                                describeSource(entry.getKey(), entry.getValue(), tick.held()),
                                tick.layout(),
                                tick.held())));
    }

    private BuildSource describeSource(ShardId sourceShard, HashRange range, HeldTick held) {
        return new BuildSource(range, held.snapshot().getDocumentCount(), storage.estimateShardBytes(sourceShard));
    }

    /**
     * An older tick may need records that the relays have dropped, or have a document that was deleted before another region's cutover.
     * The new generation's layout comes from the latest catalog, which must have the tick's definition.
     */
    private Optional<HeldTick> findSourceTick(ShardId sourceShard, long minimumSeqNo) {
        RegionSnapshot region = getRegion();
        long currentSeqNo = Math.max(
                pointHistory.getRecentSeqNo(), region.getView().pointCatalog().seqNo());
        long definitionSeqNo = region.getView().latestCatalog().getDefinitionSeqNo(sourceShard.indexId());
        return manager.findReplica(sourceShard)
                .filter(replica -> !replica.isRestoring())
                .flatMap(Replica::findNewestTick)
                .filter(held -> held.getSeqNo() >= Math.max(minimumSeqNo, currentSeqNo)
                        && held.state().definitionSeqNo() <= definitionSeqNo);
    }

    @Override
    public void scrubSource(ShardId sourceShard) {
        manager.scrubReplica(sourceShard);
    }

    @Override
    public List<String> listReplicaNodes(ShardId shard) {
        RegionSnapshot region = getRegion();
        return region.listPlacedNodes(shard).stream().filter(region::isLive).toList();
    }

    @Override
    public List<String> listSourceNodes(ShardId shard) {
        RegionSnapshot region = getRegion();
        Map<ShardId, HashRange> sourceRanges = region.mapSourceRanges(shard);
        // A replica that has moved is no longer in the placement, and serves until its successor is current.
        return region.getView().replicas().entrySet().stream()
                .filter(entry -> entry.getValue().stream().anyMatch(status -> sourceRanges.containsKey(status.shard())))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    private RegionSnapshot getRegion() {
        return manager.findRegion().orElseThrow();
    }
}
