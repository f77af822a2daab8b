package dev.tidemark.index.search;

import dev.tidemark.core.record.*;
import dev.tidemark.index.lucene.*;
import dev.tidemark.index.search.aggregation.AggregationCache;
import dev.tidemark.index.search.cache.*;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.core.mapping.StoredDocuments;
import java.io.*;
import java.util.List;
import java.util.concurrent.Executors;

/** The part of ShardBenchmark.java that depends on the version. */
final class SearchNode {
    final SegmentCache cache = new SegmentCache(Long.MAX_VALUE, Long.MAX_VALUE, Executors.newCachedThreadPool(), System::nanoTime);
    final AggregationCache aggregationCache = new AggregationCache(128 << 20);

    SearchNode(LuceneNodeStorage storage) {
        storage.setSegmentWarmer((shard, segments) -> {
            try {
                cache.warmSegments(shard.indexId(), segments);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    void accelerateWarmUp() {}

    /** This release has no access paths. */
    long getPathBytes() {
        return 0;
    }

    static DocumentRecord.Put findDocument(LuceneSnapshot snapshot, String id) throws IOException {
        return StoredDocuments.findDocument(snapshot.getSearcher().getIndexReader(), 1, id);
    }

    static DocumentRecord createPriceChange(long seqNo, DocumentRecord.Put current, byte[] source) {
        return new DocumentRecord.Put(seqNo, 1, current.id(), current.version() + 1, source);
    }

    ShardSearchResponse executeSearch(ShardSearchRequest request, List<ShardView> views, SearchDeadline deadline, FetchBudget budget) {
        List<Segment> segments = Segment.listSegments(views, cache, (_, failure) -> failure.printStackTrace());
        try (var _ = cache.openLease()) {
            return new NodeSearch(request, views, segments, ShardBenchmark.LIMITS, deadline, budget, aggregationCache).executeSearch();
        }
    }
}
