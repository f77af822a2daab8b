package dev.tidemark.index.search.cache;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.IndexSearcher;
import org.jspecify.annotations.Nullable;

/**
 * One shard at one tick. The searches of that tick share it, so that each finds a field's cache entries and statistics
 * once per shard instead of once per segment. Thread-safe.
 */
public final class CachedShard {
    private static final int MIN_CACHED_LIVE_COUNT = 1 << 12;

    private final Consumer<Throwable> onFailure;
    private final List<CachedSegment> segments = new ArrayList<>();
    private final Map<String, CollectionStatistics> statistics = new ConcurrentHashMap<>();

    /** Only of frequent terms, which are few, and expensive to count. */
    private final Map<Term, Integer> liveCounts = new ConcurrentHashMap<>();

    // By field and segment. Racing threads fill the arrays on demand, with the same entries.
    private final Map<String, SegmentCache.@Nullable Entry[]> postings = new ConcurrentHashMap<>();
    private final Map<String, SegmentCache.@Nullable Entry[]> columns = new ConcurrentHashMap<>();

    /** {@code searcher} must stay open. A failure to build a heap copy is reported to {@code onFailure}. */
    public CachedShard(SegmentCache cache, long indexId, IndexSearcher searcher, Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
        for (LeafReaderContext leaf : searcher.getLeafContexts()) {
            segments.add(new CachedSegment(this, segments.size(), leaf, cache.findEntries(indexId, leaf.reader())));
        }
    }

    public List<CachedSegment> getSegments() {
        return segments;
    }

    /**
     * Returns the statistics of the live documents. BM25 reads only their number and their total length. If no live
     * document has the field, no hit is scored with the result.
     */
    CollectionStatistics getStatistics(String fieldName, Runnable deadlineCheck) throws IOException {
        CollectionStatistics result = statistics.get(fieldName);
        if (result != null) {
            return result;
        }
        long docCount = 0;
        long tokenCount = 0;
        for (CachedSegment segment : segments) {
            Terms terms = segment.getReader().terms(fieldName);
            if (terms != null) {
                DeletedTotals deleted = segment.sumDeletedDocuments(fieldName, deadlineCheck);
                docCount += terms.getDocCount() - (deleted == null ? 0 : deleted.docCount());
                tokenCount += terms.getSumTotalTermFreq() - (deleted == null ? 0 : deleted.tokenCount());
            }
        }
        docCount = Math.max(1, docCount);
        result = new CollectionStatistics(fieldName, docCount, docCount, Math.max(1, tokenCount), docCount);
        statistics.put(fieldName, result);
        return result;
    }

    int countLiveDocuments(Term term) throws IOException {
        Integer knownCount = liveCounts.get(term);
        if (knownCount != null) {
            return knownCount;
        }
        @Nullable HeapPostings[] fields = new HeapPostings[segments.size()];
        @Nullable TermCursor[] cursors = new TermCursor[segments.size()];
        for (int i = 0; i < fields.length; i++) {
            fields[i] = segments.get(i).findPostings(term.field());
            cursors[i] = fields[i] == null ? segments.get(i).findUncachedTerm(term) : null;
        }
        HeapPostings.findTerm(fields, new TermKey(term), cursors);
        int liveCount = 0;
        for (int i = 0; i < cursors.length; i++) {
            TermCursor cursor = cursors[i];
            liveCount += cursor == null ? 0 : segments.get(i).countLiveDocuments(cursor);
        }
        if (liveCount >= MIN_CACHED_LIVE_COUNT) {
            liveCounts.put(term, liveCount);
        }
        return liveCount;
    }

    @Nullable
    HeapCopy findCopy(int segmentIndex, String fieldName, boolean column) throws IOException {
        Map<String, SegmentCache.@Nullable Entry[]> fields = column ? columns : postings;
        SegmentCache.@Nullable Entry[] entries = fields.get(fieldName);
        if (entries == null) {
            entries = fields.computeIfAbsent(fieldName, _ -> new SegmentCache.Entry[segments.size()]);
        }
        CachedSegment segment = segments.get(segmentIndex);
        SegmentCache.Entry entry = entries[segmentIndex];
        if (entry == null) {
            entry = segment.findEntry(fieldName, column);
            entries[segmentIndex] = entry;
        }
        return entry == null ? null : entry.findCopy(segment);
    }

    void reportFailure(Throwable failure) {
        onFailure.accept(failure);
    }
}
