package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Collects a search's aggregations over any number of segments, of any shards. Not thread-safe. */
public final class AggregationCollector {
    private final AggregationContext context;
    private final List<Aggregator> aggregators = new ArrayList<>();
    private final List<Aggregator> matchAggregators = new ArrayList<>();
    private final List<Aggregator> globalAggregators = new ArrayList<>();
    private final int[] block;
    private long hitCount;

    public AggregationCollector(List<Aggregation> aggregations, AggregationContext context) {
        this.context = context;
        block = new int[aggregations.isEmpty() ? 0 : RowBlock.CAPACITY];
        for (Aggregation aggregation : aggregations) {
            aggregators.add(aggregation.createAggregator(context));
            boolean global = aggregation instanceof SingleBucketAggregation single && single.isGlobal();
            (global ? globalAggregators : matchAggregators).add(aggregators.getLast());
        }
    }

    /** Returns the collector of the query's matches. One segment is collected at a time. */
    public SegmentCollector createLeafCollector(CachedSegment segment) {
        return new SegmentCollector(segment, false);
    }

    public boolean hasGlobalAggregations() {
        return !globalAggregators.isEmpty();
    }

    /** Returns the collector of the {@code global} aggregations, which takes every live document. */
    public SegmentCollector createGlobalCollector(CachedSegment segment) {
        return new SegmentCollector(segment, true);
    }

    /** Takes live documents of one segment, in ascending order. */
    public final class SegmentCollector {
        private final CachedSegment segment;
        private final boolean global;
        private final List<Aggregator> targets;
        private int blockLength;

        private SegmentCollector(CachedSegment segment, boolean global) {
            this.segment = segment;
            this.global = global;
            targets = global ? globalAggregators : matchAggregators;
        }

        public void collectDocuments(int[] docIds, int count) throws IOException {
            for (int start = 0; start < count; ) {
                int length = Math.min(count - start, block.length - blockLength);
                System.arraycopy(docIds, start, block, blockLength, length);
                start += length;
                blockLength += length;
                if (blockLength == block.length) {
                    flushBlock();
                }
            }
        }

        /** Must follow the last document. */
        public void finish() throws IOException {
            if (blockLength > 0) {
                flushBlock();
            }
            targets.forEach(Aggregator::finishSegment);
        }

        private void flushBlock() throws IOException {
            context.checkDeadline();
            for (Aggregator aggregator : targets) {
                aggregator.collectBlock(segment, block, null, blockLength);
            }
            hitCount += global ? 0 : blockLength;
            blockLength = 0;
        }
    }

    public long getHitCount() {
        return hitCount;
    }

    /** Returns one result per aggregation. See {@link Aggregator#exportPartial} for the parameters. */
    public List<PartialAggregate> exportPartials(boolean complete, boolean exhaustive) {
        List<PartialAggregate> partials = new ArrayList<>(aggregators.size());
        for (Aggregator aggregator : aggregators) {
            partials.add(aggregator.exportPartial(new int[1], complete, exhaustive));
        }
        return partials;
    }
}
