package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The aggregations that are computed within each bucket of a parent, or over all matches. */
record SubAggregations(List<Aggregation> list) {
    /** Counts documents of one segment in a bucket, and passes them to its aggregations. */
    static final class BucketCollector {
        private final Aggregation.SegmentCollector[] collectors;

        private BucketCollector(Aggregation.SegmentCollector[] collectors) {
            this.collectors = collectors;
        }

        void collectDocument(int docId, Accumulator.Bucket bucket) throws IOException {
            bucket.docCount++;
            for (int i = 0; i < collectors.length; i++) {
                collectors[i].collectDocument(docId, bucket.children[i]);
            }
        }

        void collectDocuments(int[] docIds, int count, Accumulator.Bucket bucket) throws IOException {
            bucket.docCount += count;
            for (int i = 0; i < collectors.length; i++) {
                collectors[i].collectDocuments(docIds, count, bucket.children[i]);
            }
        }

        void finishSegment(Accumulator.Bucket bucket) throws IOException {
            for (int i = 0; i < collectors.length; i++) {
                collectors[i].finishSegment(bucket.children[i]);
            }
        }
    }

    Accumulator.Bucket createBucket() {
        return new Accumulator.Bucket(Accumulator.createAccumulators(list));
    }

    BucketCollector openSegment(CachedSegment segment, BucketBudget budget) throws IOException {
        Aggregation.SegmentCollector[] collectors = new Aggregation.SegmentCollector[list.size()];
        for (int i = 0; i < collectors.length; i++) {
            collectors[i] = list.get(i).openSegment(segment, budget);
        }
        return new BucketCollector(collectors);
    }

    List<PartialAggregate> exportPartials(Accumulator.Bucket bucket, boolean complete, boolean exhaustive) {
        List<PartialAggregate> partials = new ArrayList<>(list.size());
        for (int i = 0; i < list.size(); i++) {
            partials.add(list.get(i).exportPartial(bucket.children[i], complete, exhaustive));
        }
        return partials;
    }
}
