package dev.tidemark.index.store;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** The storage of all replicas of one index node. Thread-safe. */
public interface NodeStorage {
    /** Returns the shards that have files on this node. Blocks. */
    List<ShardId> listShards() throws IOException;

    /**
     * Returns the storage of {@code shard}, without blocking. At most one is open for a shard at a time.
     *
     * @param onFailure receives the failures of background work, on any thread
     */
    ShardStorage openShard(ShardId shard, Layout layout, Consumer<Throwable> onFailure);

    /** Returns the shards of which this node stores partitions. Blocks. */
    List<ShardId> listPartitionedShards() throws IOException;

    /** Returns the storage whose commits are the partitions of {@code shard}, without blocking. It has no writers, and needs no close. */
    ShardStorage openPartitions(ShardId shard, Layout layout);

    /** Deletes all partitions of {@code shard}. Blocks. */
    void deletePartitions(ShardId shard) throws IOException;

    /** Returns the count of partitions that the node's cores and heap can build at once. */
    default int getMaxBuildCount() {
        return 1;
    }

    /** Returns the location of the files of {@code shard}, for error messages. */
    String describeShard(ShardId shard);

    /** Returns the pressure that follows {@code previous}, without blocking. */
    default DiskPressure measureDiskPressure(DiskPressure previous) {
        return DiskPressure.NONE;
    }

    /** Returns the usable space of the disk, without blocking. */
    default long measureFreeBytes() {
        return Long.MAX_VALUE;
    }

    /** Returns a recent size of the shards of the generation of {@code shard}, or 0 if that is small or unknown, without blocking. */
    default long estimateShardBytes(ShardId shard) {
        return 0;
    }

    /** Returns by how much {@code byteCount} new bytes would exceed the space beyond the reserve, or 0, without blocking. */
    default long computeLackingBytes(long byteCount) {
        return 0;
    }

    /** Deletes all files of {@code shard}, whose storage is closed. Blocks. */
    void deleteShard(ShardId shard) throws IOException;
}
