package dev.tidemark.index.search.cache;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.IndexSearcher;
import org.jspecify.annotations.Nullable;

/**
 * One shard at one tick. The searches of that tick share it, so that each finds a field's cache entries and statistics
 * once per shard instead of once per segment. Thread-safe.
 */
public final class CachedShard {
    private final IndexSearcher searcher;
    private final Consumer<Throwable> onFailure;
    private final List<CachedSegment> segments = new ArrayList<>();
    private final Map<String, CollectionStatistics> statistics = new ConcurrentHashMap<>();

    // By field and segment. Racing threads fill the arrays on demand, with the same entries.
    private final Map<String, SegmentCache.@Nullable Entry[]> postings = new ConcurrentHashMap<>();
    private final Map<String, SegmentCache.@Nullable Entry[]> columns = new ConcurrentHashMap<>();

    /** {@code searcher} must stay open. A failure to build a heap copy is reported to {@code onFailure}. */
    public CachedShard(SegmentCache cache, long indexId, IndexSearcher searcher, Consumer<Throwable> onFailure) {
        this.searcher = searcher;
        this.onFailure = onFailure;
        for (LeafReaderContext leaf : searcher.getLeafContexts()) {
            segments.add(new CachedSegment(this, segments.size(), leaf, cache.findEntries(indexId, leaf.reader())));
        }
    }

    public List<CachedSegment> getSegments() {
        return segments;
    }

    /** The field must have a term in this shard. */
    public CollectionStatistics getStatistics(String fieldName) throws IOException {
        CollectionStatistics result = statistics.get(fieldName);
        if (result == null) {
            result = searcher.collectionStatistics(fieldName);
            statistics.put(fieldName, result);
        }
        return result;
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
