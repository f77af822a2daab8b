package dev.tidemark.index.view;

import dev.tidemark.core.catalog.ShardId;
import java.io.IOException;
import java.util.Optional;

/** The readers that an index node holds. Thread-safe. Only {@link #copyViewToDisk} blocks. */
public interface ShardViews {

    /** Returns the view of {@code shard} at exactly the tick {@code seqNo}, if this node holds it. */
    Optional<ShardView> acquireView(ShardId shard, long seqNo);

    /** Returns a new view with the documents of {@code view}, which is from {@link #acquireView}, and no segment on the heap. */
    ShardView copyViewToDisk(ShardView view) throws IOException;

    /** Reports that a read of {@code shard} met an I/O error or corruption, so that the replica is restored. */
    void failReplica(ShardId shard, Throwable cause);

    /** Reports that a read of {@code shard} failed unexpectedly, so that the replica's files are verified at once. */
    void verifyReplica(ShardId shard);
}
