package dev.tidemark.index.search.cache;

import dev.tidemark.index.paths.PathHandle;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.index.vector.VectorIndexes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.IndexSearcher;

/**
 * One shard at one tick. The searches of that tick share it, so that each finds a field's cache entries and statistics
 * once per shard instead of once per segment. Thread-safe.
 */
public final class CachedShard {
    private static final int MIN_CACHED_LIVE_COUNT = 1 << 12;

    private static final AtomicLong LAST_READER_ID = new AtomicLong();

    private final long readerId = LAST_READER_ID.incrementAndGet();

    private final Map<String, ShardField> fields = new ConcurrentHashMap<>();
    private final SegmentCache cache;
    private final long indexId;
    private final Consumer<Throwable> onFailure;
    private final Predicate<String> isKeywordField;
    private final List<CachedSegment> segments = new ArrayList<>();
    private final Map<String, FieldStatistics> statistics = new ConcurrentHashMap<>();

    /** Only of frequent terms, which are few, and expensive to count. */
    private final Map<Term, Integer> liveCounts = new ConcurrentHashMap<>();

    record FieldStatistics(CollectionStatistics collection, LengthNormalization normalization, long tokenCount) {}

    /** {@code searcher} must stay open. A failure to build an access path is reported to {@code onFailure}. */
    public CachedShard(
            SegmentCache cache,
            long indexId,
            IndexSearcher searcher,
            Predicate<String> isKeywordField,
            Consumer<Throwable> onFailure) {
        this.isKeywordField = isKeywordField;

        this.cache = cache;
        this.indexId = indexId;
        this.onFailure = onFailure;
        for (LeafReaderContext leaf : searcher.getLeafContexts()) {
            segments.add(new CachedSegment(this, segments.size(), leaf, true));
        }
    }

    /** Returns a number that no shard with other documents has in this process. */
    public long getReaderId() {
        return readerId;
    }

    public VectorIndexes getVectorIndexes() {
        return cache.vectorIndexes;
    }

    public List<CachedSegment> getSegments() {
        return segments;
    }

    /**
     * Returns the statistics of the live documents. BM25 reads only their number and their total length. If no live
     * document has the field, no hit is scored with the result.
     */
    FieldStatistics getStatistics(String fieldName, Runnable deadlineCheck) throws IOException {
        FieldStatistics result = statistics.get(fieldName);
        if (result != null) {
            return result;
        }
        long docCount = 0;
        long tokenCount = 0;
        boolean hasLengthNorms = false;
        for (CachedSegment segment : segments) {
            Terms terms = segment.getReader().terms(fieldName);
            if (terms != null) {
                DeletedTotals deleted = segment.sumDeletedDocuments(fieldName, deadlineCheck);
                hasLengthNorms = terms.hasFreqs()
                        && segment.getReader()
                                .getFieldInfos()
                                .fieldInfo(fieldName)
                                .hasNorms();
                docCount += terms.getDocCount() - (deleted == null ? 0 : deleted.docCount());
                tokenCount += terms.getSumTotalTermFreq() - (deleted == null ? 0 : deleted.tokenCount());
            }
        }
        docCount = Math.max(1, docCount);
        tokenCount = Math.max(1, tokenCount);
        // Lucene's norms count each value of a keyword twice, and BM25 divides them by the average length.
        long totalLength = hasLengthNorms && isKeywordField.test(fieldName) ? 2 * tokenCount : tokenCount;
        result = new FieldStatistics(
                new CollectionStatistics(fieldName, docCount, docCount, totalLength, docCount),
                new LengthNormalization(totalLength, docCount),
                tokenCount);
        statistics.put(fieldName, result);
        return result;
    }

    ShardField getField(String fieldName) throws IOException {
        ShardField field = fields.get(fieldName);
        if (field == null) {
            field = new ShardField(segments, fieldName);
            fields.put(fieldName, field);
        }
        return field;
    }

    /** Returns -1 unless an earlier search has recorded the count. */
    int findLiveCount(Term term) {
        return liveCounts.getOrDefault(term, -1);
    }

    void recordLiveCount(Term term, int liveCount) {
        if (liveCount >= MIN_CACHED_LIVE_COUNT) {
            liveCounts.put(term, liveCount);
        }
    }

    PathHandle getPathHandle(SegmentState state) {
        return cache.getPaths().getHandle(indexId, state, onFailure);
    }

    SegmentCache getCache() {
        return cache;
    }
}
