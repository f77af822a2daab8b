package dev.tidemark.index.search.sort;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.Workspace;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the best hits and the hit count of any number of segments, of any shards. Not thread-safe.
 */
public final class TopHitsCollector {
    static final Scorable NO_SCORER = new Scorable() {
        @Override
        public float score() {
            return Float.NaN;
        }
    };

    /**
     * A collected hit.
     *
     * @param segmentIndex the number that the caller gave its segment
     * @param score NaN if scores are not computed
     */
    public record Candidate(int segmentIndex, int docId, float score, Object[] values) {}

    /** For a candidate, its array of values and its slots in the queue and in the lists of the response. */
    private static final int HEAP_BYTES_PER_CANDIDATE = 64;

    private static final int HEAP_BYTES_PER_VALUE = 24;

    private final LongConsumer memoryReserver;
    private final HitOrder order;
    private final int capacity;
    private final long hitCountLimit;
    private final boolean trackScores;
    private final boolean needsScores;
    private final PriorityQueue<Candidate> queue;

    /** The worst candidate, once the queue is full. */
    private @Nullable Candidate bottom;

    private long hitCount;
    private float maxScore = Float.NEGATIVE_INFINITY;

    /**
     * Creates a collector of {@code capacity} hits, which may be 0, that counts exactly up to {@code hitCountLimit}.
     * {@code memoryReserver} receives each change of the heap that the hits take, and may throw.
     */
    public TopHitsCollector(
            HitOrder order, int capacity, long hitCountLimit, boolean trackScores, LongConsumer memoryReserver) {
        this.memoryReserver = memoryReserver;
        this.order = order;
        this.capacity = capacity;
        this.hitCountLimit = hitCountLimit;
        this.trackScores = trackScores && capacity > 0 && !order.isScoreFirst();
        this.needsScores = capacity > 0 && (trackScores || order.needsScores());
        queue = new PriorityQueue<>((left, right) -> order.compareValues(right.values(), left.values()));
    }

    public boolean needsScores() {
        return needsScores;
    }

    public long getHitCount() {
        return hitCount;
    }

    /** Returns whether the count is over its limit, which makes it a lower bound. */
    public boolean isCountComplete() {
        return hitCount > hitCountLimit;
    }

    /** Returns how many more matches complete the count. */
    public long getUncountedCount() {
        return Math.max(0, Math.min(hitCountLimit, Long.MAX_VALUE - 1) - hitCount + 1);
    }

    public int getCapacity() {
        return capacity;
    }

    public boolean completesCount(long addedCount) {
        return hitCount + addedCount > hitCountLimit;
    }

    /** Returns the selector of this collector's candidates. {@code constantScore} is the score of every match, if any. */
    public HitSelector createSelector(@Nullable Float constantScore) {
        memoryReserver.accept((long) capacity * Long.BYTES);
        return new HitSelector(this, order, capacity, order.searchAfter == null ? constantScore : null);
    }

    /** Returns whether the highest score of all matches is requested, although the hits are sorted otherwise. */
    boolean tracksScores() {
        return trackScores;
    }

    /** Returns the first sort value of the worst candidate, once there are enough of them. */
    @Nullable
    Object findBottomValue() {
        return bottom == null ? null : bottom.values()[0];
    }

    public void addHitCount(long count) {
        hitCount += count;
    }

    public float getMaxScore() {
        return maxScore == Float.NEGATIVE_INFINITY ? Float.NaN : maxScore;
    }

    public List<Candidate> listCandidates() {
        List<Candidate> candidates = new ArrayList<>(queue);
        candidates.sort((left, right) -> order.compareValues(left.values(), right.values()));
        return candidates;
    }

    private static long estimateHeapBytes(Object[] values) {
        return HEAP_BYTES_PER_CANDIDATE
                + (long) HEAP_BYTES_PER_VALUE * values.length
                + HitOrder.computeKeyLength(values);
    }

    SegmentCollector openSegment(CachedSegment segment, int segmentIndex) {
        return new SegmentCollector(segment, segmentIndex);
    }

    /** Takes candidates of one segment, in ascending order. */
    final class SegmentCollector extends Scorable {
        private final CachedSegment segment;
        private final int segmentIndex;

        /** Opened on first use; the second half compares with {@code search_after}. */
        private final SortColumn.@Nullable Reader[] readers = new SortColumn.Reader[2 * order.columns.length];

        private float score = Float.NaN;

        private SegmentCollector(CachedSegment segment, int segmentIndex) {
            this.segment = segment;
            this.segmentIndex = segmentIndex;
        }

        @Override
        public float score() {
            return score;
        }

        /** Reads the first {@code maxColumnCount} packed tie-breakers in batches, in which the cache misses overlap. */
        void prefetchValues(int[] docIds, int count, int maxColumnCount) throws IOException {
            for (int i = 1; i < order.columns.length && i <= maxColumnCount && count > 1; i++) {
                if (getReader(i, 0) instanceof SortColumn.ColumnReader reader) {
                    long[] values = Workspace.getCurrent().longs.acquireElement();
                    reader.readLongs(docIds, Math.min(count, values.length), values);
                    Workspace.getCurrent().longs.releaseElement();
                }
            }
        }

        /** Keeps at least the documents whose first value is not worse than the worst candidate's; returns their number. */
        int retainCompetitive(int[] docIds, int count) throws IOException {
            return bottom != null && order.columns[0] instanceof TermColumn column
                    ? column.retainDocuments(segment, getReader(0, 0), docIds, count, (BytesRef) bottom.values()[0])
                    : count;
        }

        /** Returns false if the document loses to the worst of the best hits. */
        boolean offerDocument(int docId, float documentScore) throws IOException {
            score = documentScore;
            maxScore = trackScores ? Math.max(maxScore, score) : maxScore;
            if (bottom != null && compareDocument(docId, bottom.values(), 0) >= 0) {
                return false;
            }
            if (order.searchAfter == null || compareDocument(docId, order.searchAfter, order.columns.length) > 0) {
                addCandidate(docId);
            }
            return true;
        }

        private int compareDocument(int docId, Object[] values, int readerOffset) throws IOException {
            for (int i = 0; i < values.length; i++) {
                int comparison = getReader(i, readerOffset).compareValue(docId, values[i]);
                if (comparison != 0) {
                    return order.columns[i].descending() ? -comparison : comparison;
                }
            }
            return 0;
        }

        private SortColumn.Reader getReader(int columnIndex, int readerOffset) throws IOException {
            SortColumn.Reader reader = readers[readerOffset + columnIndex];
            if (reader == null) {
                reader = order.columns[columnIndex].openReader(segment, this);
                readers[readerOffset + columnIndex] = reader;
            }
            return reader;
        }

        private void addCandidate(int docId) throws IOException {
            Object[] values = new Object[order.columns.length];
            for (int i = 0; i < values.length; i++) {
                values[i] = getReader(i, 0).readValue(docId);
            }
            long releasedBytes =
                    bottom == null ? 0 : estimateHeapBytes(queue.remove().values());
            memoryReserver.accept(estimateHeapBytes(values) - releasedBytes);
            queue.add(new Candidate(segmentIndex, docId, score, values));
            maxScore = order.isScoreFirst() ? Math.max(maxScore, score) : maxScore;
            bottom = queue.size() == capacity ? Objects.requireNonNull(queue.peek()) : null;
        }
    }
}
