package dev.tidemark.index.lucene;

import dev.tidemark.core.catalog.ShardId;
import java.util.List;
import org.apache.lucene.index.LeafReader;

/** Prepares segments for searches before those can read them. Thread-safe. */
public interface SegmentWarmer {
    /** Blocks for a bounded time, during which the caller keeps {@code segments} open. A failure is not thrown. */
    void warmSegments(ShardId shard, List<LeafReader> segments);
}
