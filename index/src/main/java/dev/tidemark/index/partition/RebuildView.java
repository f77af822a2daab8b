package dev.tidemark.index.partition;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.index.apply.HeldTick;
import dev.tidemark.index.partition.PartitionProtocol.BuildSource;
import dev.tidemark.index.store.ShardState;
import java.util.List;
import java.util.Optional;

/** What a node currently knows about the rebuild of a new shard. Confined to the event loop. */
public interface RebuildView {
    /** A reference to a snapshot of the serving generation. */
    record SourceSnapshot(ShardId shard, BuildSource description, Layout layout, HeldTick held) {}

    /** Returns the layout of {@code shard}, if the region builds it from partitions. */
    Optional<Layout> findTargetLayout(ShardId shard);

    /** Returns whether {@code shard} may belong to a catalog that the node has yet to receive. */
    boolean isAheadOfCatalog(ShardId shard);

    /** Returns whether an operator has paused the rebuild in this region. */
    boolean isPaused(ShardId shard);

    /** Returns whether a document that exceeds the step limit must fail the rebuild. */
    boolean limitsSteps(ShardId shard);

    /** Returns whether a partition with {@code state} belongs to another history than the region's. */
    boolean conflictsWith(ShardId shard, ShardState state);

    /** Returns this node's replicas that overlap {@code shard}, and have a current snapshot at or past {@code minimumSeqNo}. */
    List<BuildSource> listSources(ShardId shard, long minimumSeqNo);

    /** Returns the newest snapshot of the one of {@link #listSources} that encloses {@code range}. */
    Optional<SourceSnapshot> acquireSource(ShardId shard, HashRange range, long minimumSeqNo);

    /** Verifies the files of a replica from which a build has failed. */
    void scrubSource(ShardId sourceShard);

    /** Returns the live nodes on which {@code shard} is placed, in placement order. */
    List<String> listReplicaNodes(ShardId shard);

    /** Returns the live nodes with a replica of the serving generation that overlaps {@code shard}. */
    List<String> listSourceNodes(ShardId shard);
}
