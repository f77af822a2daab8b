package dev.tidemark.index.search;

import dev.tidemark.core.record.*;
import dev.tidemark.index.lucene.*;
import dev.tidemark.index.paths.*;
import dev.tidemark.index.search.aggregation.AggregationCache;
import dev.tidemark.index.search.cache.*;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.protocol.shard.*;
import java.io.*;
import java.util.List;
import java.util.concurrent.*;

/** The part of ShardBenchmark.java that depends on the version. */
final class SearchNode {
    final AccessPathManager paths = new AccessPathManager(new AccessPathManager.Limits(Long.getLong("pathBytes", 1L << 40), 1L << 30),
            Executors.newCachedThreadPool(), System::nanoTime, (_, failure) -> failure.printStackTrace());
    final SegmentCache cache = new SegmentCache(paths);
    final AggregationCache aggregationCache = new AggregationCache(128 << 20);

    SearchNode(LuceneNodeStorage storage) {
        storage.addDerivedIndex(paths);
        Executors.newSingleThreadScheduledExecutor().scheduleWithFixedDelay(paths::runMaintenance, 0, 250, TimeUnit.MILLISECONDS);
    }

    /** Multiplies the credits by 4, since the warm-up has one thread and lasts seconds. */
    void accelerateWarmUp() {
        paths.addCredits(paths.listCredits().stream().map(credit -> new AccessPathManager.PathCredit(credit.indexId(), credit.path(),
                3 * credit.savedNanos())).toList());
    }

    long getPathBytes() {
        return paths.getUsedBytes();
    }

    static DocumentRecord.Put findDocument(LuceneSnapshot snapshot, String id) throws IOException {
        return StoredDocuments.findDocument(snapshot.getSearcher().getIndexReader(), 1, id);
    }

    static DocumentRecord createPriceChange(long seqNo, DocumentRecord.Put current, byte[] source) {
        AttributePatch patch = AttributePatch.derivePatch(current.source(), source);
        // A patch must have every field that any earlier one has changed.
        return patch.values().isEmpty()
                ? new DocumentRecord.Put(seqNo, 1, current.id(), current.version() + 1, source)
                : new DocumentRecord.Update(seqNo, 1, current.id(), current.version() + 1, current.externalVersion(), current.contentSeqNo(), patch);
    }

    ShardSearchResponse executeSearch(ShardSearchRequest request, List<ShardView> views, SearchDeadline deadline, FetchBudget budget) {
        List<Segment> segments = Segment.listSegments(views, cache, (_, failure) -> failure.printStackTrace());
        try (var _ = cache.openLease()) {
            return new NodeSearch(request, ParsedSearch.parseRequest(request, views.getFirst().getLayout(), ShardBenchmark.LIMITS),
                    views, segments, ShardBenchmark.LIMITS, deadline, budget, aggregationCache).executeSearch();
        }
    }
}
