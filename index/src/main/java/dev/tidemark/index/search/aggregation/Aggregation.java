package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** A parsed aggregation. Index nodes collect and export partial results; a gateway reduces them. Immutable. */
public abstract sealed class Aggregation permits MetricAggregation, BucketAggregation {
    final String name;

    Aggregation(String name) {
        this.name = name;
    }

    /** Adds documents of one segment to accumulators. Doc ids must not decrease between calls. */
    interface SegmentCollector {
        void collectDocument(int docId, Accumulator accumulator) throws IOException;

        default void collectDocuments(int[] docIds, int count, Accumulator accumulator) throws IOException {
            for (int i = 0; i < count; i++) {
                collectDocument(docIds[i], accumulator);
            }
        }

        /** Follows the segment's last document, for a top-level aggregation only. */
        default void finishSegment(Accumulator accumulator) throws IOException {}
    }

    /** Returns the prefix of the result's name under {@code typed_keys}. */
    abstract String getTypeName();

    abstract SegmentCollector openSegment(CachedSegment segment, BucketBudget budget) throws IOException;

    /**
     * Converts what this node has collected.
     *
     * @param complete whether the node has read every shard
     * @param exhaustive whether every bucket that could be in the merged result must be exported
     */
    abstract PartialAggregate exportPartial(Accumulator accumulator, boolean complete, boolean exhaustive);

    abstract ObjectNode reducePartials(List<PartialAggregate> partials, AggregationReducer reducer);
}
