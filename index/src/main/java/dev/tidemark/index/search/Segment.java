package dev.tidemark.index.search;

import dev.tidemark.index.ShardView;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.CollectionTerminatedException;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** One segment of one of the shards that a search reads. */
record Segment(ShardView view, LeafReaderContext leaf) {
    /** The most documents that are scanned between two checks of the deadline. */
    private static final int MAX_WINDOW_SIZE = 1 << 18;

    private static final int FIRST_WINDOW_SIZE = 1 << 14;

    /** Passes the live matches of {@code weight} to {@code collector}, until that terminates. */
    void collectMatches(Weight weight, LeafCollector collector, SearchDeadline deadline) throws IOException {
        collectMatches(weight, collector, deadline, () -> null);
    }

    /** As above; between windows, {@code narrowing} may supply a weight with fewer matches for the remaining documents. */
    void collectMatches(
            Weight weight, LeafCollector collector, SearchDeadline deadline, IOSupplier<@Nullable Weight> narrowing)
            throws IOException {
        BulkScorer scorer = weight.bulkScorer(leaf);
        int maxDoc = leaf.reader().maxDoc();
        int docId = 0;
        try {
            for (int windowSize = FIRST_WINDOW_SIZE;
                    scorer != null && docId < maxDoc;
                    windowSize = Math.min(4 * windowSize, MAX_WINDOW_SIZE)) {
                deadline.throwIfExpired();
                int end = maxDoc - docId <= windowSize ? DocIdSetIterator.NO_MORE_DOCS : docId + windowSize;
                docId = scorer.score(collector, leaf.reader().getLiveDocs(), docId, end);
                Weight narrowed = docId < maxDoc ? narrowing.get() : null;
                scorer = narrowed == null ? scorer : narrowed.bulkScorer(leaf);
            }
        } catch (CollectionTerminatedException _) {
            // The collector needs no more documents of this segment.
        }
    }
}
