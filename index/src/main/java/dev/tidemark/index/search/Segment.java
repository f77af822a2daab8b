package dev.tidemark.index.search;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.ShardView;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.search.cache.SegmentCache;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.CollectionTerminatedException;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** One segment of one of the shards that a search reads. */
record Segment(ShardView view, CachedSegment data) {
    /** The most documents that are scanned between two checks of the deadline. */
    private static final int MAX_WINDOW_SIZE = 1 << 18;

    private static final int FIRST_WINDOW_SIZE = 1 << 14;

    /**
     * Returns the segments of {@code views}, shard by shard. A failure to build a heap copy goes to {@code onFailure}.
     */
    static List<Segment> listSegments(
            List<ShardView> views, SegmentCache cache, BiConsumer<ShardId, Throwable> onFailure) {
        List<Segment> segments = new ArrayList<>(32 * views.size());
        for (ShardView view : views) {
            ShardId shard = view.getShard();
            CachedShard cached = view.getCachedShard(() -> new CachedShard(
                    cache, shard.indexId(), view.getSearcher(), failure -> onFailure.accept(shard, failure)));
            for (CachedSegment segment : cached.getSegments()) {
                segments.add(new Segment(view, segment));
            }
        }
        return segments;
    }

    LeafReaderContext getLeaf() {
        return data.getLeaf();
    }

    /** Runs {@code read}, and attributes its I/O errors to this segment's shard. */
    void runRead(IORunnable read) {
        ShardReadException.readShard(view.getShard(), () -> {
            read.run();
            return this;
        });
    }

    /** Passes the live matches of {@code weight} to {@code collector}, until that terminates. */
    void collectMatches(Weight weight, LeafCollector collector, SearchDeadline deadline) throws IOException {
        collectMatches(weight, collector, deadline, () -> null);
    }

    /**
     * As above; between windows, {@code narrowing} may supply a weight with fewer matches for the remaining documents.
     */
    void collectMatches(
            Weight weight, LeafCollector collector, SearchDeadline deadline, IOSupplier<@Nullable Weight> narrowing)
            throws IOException {
        LeafReaderContext leaf = getLeaf();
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
