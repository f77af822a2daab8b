package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.SearchSettings;
import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.jspecify.annotations.Nullable;

/** Collects a search's aggregations over any number of segments, of any shards. Not thread-safe. */
public final class AggregationCollector {
    private static final int DEADLINE_CHECK_INTERVAL = 256;

    private final SubAggregations aggregations;
    private final BucketBudget budget;
    private final Accumulator.Bucket root;

    /** {@code onBucketsAdded} receives the number of buckets that are about to be allocated, and may block. */
    public AggregationCollector(List<Aggregation> aggregations, int maxCollectedBuckets, LongConsumer onBucketsAdded) {
        this.aggregations = new SubAggregations(aggregations);
        budget = new BucketBudget(SearchSettings.MAX_COLLECTED_BUCKETS.key(), maxCollectedBuckets, onBucketsAdded);
        root = this.aggregations.createBucket();
    }

    /** One document can fill many buckets, so {@code deadlineCheck} runs at short intervals. */
    public SegmentCollector createLeafCollector(CachedSegment segment, Runnable deadlineCheck) {
        return new SegmentCollector(segment, deadlineCheck);
    }

    /** Takes the matches of one segment, in ascending order. */
    public final class SegmentCollector implements LeafCollector {
        private final CachedSegment segment;
        private final Runnable deadlineCheck;
        private SubAggregations.@Nullable BucketCollector collector;

        private SegmentCollector(CachedSegment segment, Runnable deadlineCheck) {
            this.segment = segment;
            this.deadlineCheck = deadlineCheck;
        }

        @Override
        public void setScorer(Scorable scorer) {}

        @Override
        public void collect(int docId) throws IOException {
            getCollector().collectDocument(docId, root);
            if (root.docCount % DEADLINE_CHECK_INTERVAL == 0) {
                deadlineCheck.run();
            }
        }

        /** {@code count} is at most a few hundred. */
        public void collectDocuments(int[] docIds, int count) throws IOException {
            getCollector().collectDocuments(docIds, count, root);
            deadlineCheck.run();
        }

        /** Must follow the last match. */
        @Override
        public void finish() throws IOException {
            if (collector != null) {
                collector.finishSegment(root);
            }
        }

        /** Opens the collector at the first match, which most small segments do not have. */
        private SubAggregations.BucketCollector getCollector() throws IOException {
            if (collector == null) {
                collector = aggregations.openSegment(segment, budget);
            }
            return collector;
        }
    }

    public long getHitCount() {
        return root.docCount;
    }

    /** Returns one result per aggregation. See {@link Aggregation#exportPartial} for the parameters. */
    public List<PartialAggregate> exportPartials(boolean complete, boolean exhaustive) {
        return aggregations.exportPartials(root, complete, exhaustive);
    }
}
