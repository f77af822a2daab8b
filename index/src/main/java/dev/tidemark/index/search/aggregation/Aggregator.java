package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.query.aggregation.PartialAggregate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one aggregation on an index node, in all buckets of its parent. It takes a block of documents at a time.
 * Not thread-safe.
 */
sealed interface Aggregator permits MetricAggregator, CountAggregator, BucketAggregator, MomentAggregator {
    /**
     * Adds each of the first {@code count} {@code docIds} to the parent bucket with the ordinal at the same index of
     * {@code parents}, or to parent 0 if that is null. Doc ids never decrease within a segment, and {@code count} is at
     * most {@link RowBlock#CAPACITY}.
     */
    void collectBlock(CachedSegment segment, int[] docIds, int @Nullable [] parents, int count) throws IOException;

    /**
     * Returns a counter that replaces {@link #collectBlock} for about {@code matchCount} documents of {@code segment}, if the words in
     * {@code column} of its table are all that this aggregator needs. It must precede the segment's first block.
     */
    default @Nullable WordCounter openWordCounter(CachedSegment segment, ColumnVersion column, long matchCount)
            throws IOException {
        return null;
    }

    /** As {@link #openWordCounter}, for all of {@code aggregators}. */
    static @Nullable WordCounter openWordCounters(
            List<Aggregator> aggregators, CachedSegment segment, ColumnVersion column, long matchCount)
            throws IOException {
        List<WordCounter> counters = new ArrayList<>(aggregators.size());
        for (Aggregator aggregator : aggregators) {
            WordCounter counter = aggregator.openWordCounter(segment, column, matchCount);
            if (counter == null) {
                return null;
            }
            counters.add(counter);
        }
        return (words, count) -> {
            for (WordCounter counter : counters) {
                counter.countWords(words, count);
            }
        };
    }

    /** Must follow the last block of a segment. Its doc ids may then start anew. */
    void finishSegment() throws IOException;

    /** This and the next two methods need {@link Aggregation#isCacheable}. */
    default SegmentResult saveResult() {
        throw new UnsupportedOperationException();
    }

    /** Adds a saved result. {@code parents} has the ordinal here of each of its parent buckets, or -1 for an empty one. */
    default void addResult(SegmentResult result, int[] parents) {
        throw new UnsupportedOperationException();
    }

    /**
     * Returns {@code result} without the documents that were collected here, which it must contain. Returns null if that
     * cannot be computed exactly. {@code parents} has the ordinal here of each of its parent buckets, or -1.
     */
    default @Nullable SegmentResult subtractFrom(SegmentResult result, int[] parents) {
        throw new UnsupportedOperationException();
    }

    /**
     * Returns the result whose rows are the buckets with the ordinals {@code parents}.
     *
     * @param complete whether the node has read every shard
     * @param exhaustive whether every bucket that could be in the merged result must be exported
     */
    PartialAggregate exportPartial(int[] parents, boolean complete, boolean exhaustive);
}
