package dev.tidemark.index.search.sort;

import dev.tidemark.core.mapping.StoredDocuments;
import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.LongHeap;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * Narrows batches of matches down by their first sort value alone, so that a {@link TopHitsCollector} reads the other
 * columns only of the best hits and of their ties. A key is that value, encoded so that higher is better. Not
 * thread-safe.
 */
public final class HitSelector {
    private static final int MAX_PENDING_COUNT = 1 << 15;

    private final TopHitsCollector hits;
    private final HitOrder order;
    private final int capacity;
    private final @Nullable Float constantScore;

    /** The first column; the second if that is a number and the first is a constant score. */
    private final SortColumn keyColumn;

    private final boolean keyIsScore;
    /** The key of {@code search_after}, if there is one. Only the collector can tell which of its ties follow it. */
    private final long afterKey;

    private final boolean hasAfterKey;
    private final LongHeap bestKeys;
    private final List<SegmentSelector> pendingSegments = new ArrayList<>();
    private long[] pendingKeys = new long[256];
    private int[] pendingDocIds = new int[256];
    private long[] batchKeys = new long[0];
    private int pendingCount;

    /** At least {@code capacity} matches have this key or a higher one, so a lower key cannot be among the best. */
    private long threshold = Long.MIN_VALUE;

    /** {@code constantScore} is the score of every match, if they all have the same. */
    HitSelector(TopHitsCollector hits, HitOrder order, int capacity, @Nullable Float constantScore) {
        this.hits = hits;
        this.order = order;
        this.capacity = capacity;
        this.constantScore = constantScore;
        boolean skipsScore = constantScore != null && order.isScoreFirst() && !(order.columns[1] instanceof TermColumn);
        keyColumn = order.columns[skipsScore ? 1 : 0];
        keyIsScore = order.isScoreFirst() && !skipsScore;
        Object[] searchAfter = order.searchAfter;
        hasAfterKey = searchAfter != null;
        afterKey = searchAfter == null ? Long.MAX_VALUE : encodeKey((Long) searchAfter[0]);
        bestKeys = new LongHeap(Math.max(1, capacity));
    }

    public boolean needsScores() {
        return capacity > 0 && keyIsScore;
    }

    /** Returns whether the best matches of a sorted segment are its first. */
    public boolean followsIndexSort() {
        return order.indexOrder || (order.relevanceOrder && constantScore != null);
    }

    /** The previous result must not be used after this call. An unsorted segment may be opened once for each part. */
    public SegmentSelector openSegment(CachedSegment segment, int segmentIndex) {
        return new SegmentSelector(segment, segmentIndex);
    }

    /** Returns whether {@link #createBlockFilter} can skip most of the documents of {@code segment}. */
    public boolean canSkipBlocks(CachedSegment segment) throws IOException {
        return listBlockExtremes(segment, true).length > 0;
    }

    public boolean isKeyField(String fieldName) {
        return keyColumn instanceof SortColumn.Numeric column
                && column.field().getName().equals(fieldName);
    }

    /**
     * Returns a test of whether a {@linkplain CachedSegment#listBlockExtremes block} can still have one of the best
     * hits.
     */
    public IntPredicate createBlockFilter(CachedSegment segment) throws IOException {
        long[] bestValues = listBlockExtremes(segment, true);
        IntPredicate afterFilter = createAfterFilter(segment);
        return block ->
                block >= bestValues.length || (encodeKey(bestValues[block]) >= threshold && afterFilter.test(block));
    }

    /** Returns a test of whether a block can have a document that follows {@code search_after}. */
    public IntPredicate createAfterFilter(CachedSegment segment) throws IOException {
        long[] worstValues = hasAfterKey ? listBlockExtremes(segment, false) : new long[0];
        return block -> block >= worstValues.length || encodeKey(worstValues[block]) <= afterKey;
    }

    private long[] listBlockExtremes(CachedSegment segment, boolean best) throws IOException {
        boolean maxima = keyColumn.descending() == best;
        return switch (keyColumn) {
            case SortColumn.Numeric column ->
                segment.listBlockExtremes(column.field().getName(), maxima);
            case SortColumn.SeqNo _ -> segment.listBlockExtremes(StoredDocuments.SEQ_NO_FIELD, maxima);
            default -> new long[0];
        };
    }

    private long encodeKey(long value) {
        return keyColumn.descending() ? value : ~value;
    }

    private float decodeScore(long key) {
        if (keyIsScore) {
            return NumericUtils.sortableIntToFloat((int) key);
        }
        return order.isScoreFirst() ? Objects.requireNonNull(constantScore) : Float.NaN;
    }

    /** Returns whether {@link #flushCandidates} should be called before the next batch, to bound the memory. */
    public boolean isFull() {
        return pendingCount >= MAX_PENDING_COUNT;
    }

    /** Passes the remaining candidates to the collector. {@code reader} runs each segment's part. */
    public void flushCandidates(SegmentReads reader) {
        for (SegmentSelector segment : pendingSegments) {
            reader.readSegment(segment.segmentIndex, segment::offerCandidates);
        }
        pendingSegments.clear();
        pendingCount = 0;
    }

    /** Attributes the failure of a read to the shard of a segment. */
    public interface SegmentReads {
        void readSegment(int segmentIndex, IORunnable read);
    }

    /** Takes the matches of one segment, in ascending order. */
    public final class SegmentSelector {
        private final CachedSegment segment;
        private final int segmentIndex;
        private final boolean bestFirst;
        private final boolean tiesBreakByDocId;
        private SortColumn.@Nullable LongReader values;
        private boolean competitive = capacity > 0;
        private int addedCount;

        /** The matches whose key equalled the threshold, since this segment last changed that. */
        private int tieCount;

        private int pendingStart;
        private int pendingEnd;

        private SegmentSelector(CachedSegment segment, int segmentIndex) {
            this.segment = segment;
            this.segmentIndex = segmentIndex;
            boolean sorted = segment.isSorted();
            bestFirst = sorted && followsIndexSort();
            tiesBreakByDocId = sorted && order.relevanceOrder;
        }

        /** Returns false once no later match of the segment can be among the best hits. */
        public boolean isCompetitive() {
            return competitive;
        }

        /** {@code scores} is read only if {@link #needsScores} is true. */
        public void addMatches(int[] docIds, int count, double[] scores) throws IOException {
            if (bestFirst) {
                for (int i = 0; i < count && competitive; i++) {
                    long key = readKey(docIds[i], scores[i]);
                    competitive = key >= threshold && addedCount < capacity;
                    if (competitive) {
                        addCandidate(docIds[i], key);
                    }
                }
                return;
            }
            batchKeys = ArrayUtil.growNoCopy(batchKeys, count);
            long[] keys = batchKeys;
            // A loop of its own lets the cache misses overlap.
            for (int i = 0; i < count; i++) {
                keys[i] = readKey(docIds[i], scores[i]);
            }
            for (int i = 0; i < count; i++) {
                if (keys[i] > threshold || (keys[i] == threshold && !(tiesBreakByDocId && tieCount++ >= capacity))) {
                    addCandidate(docIds[i], keys[i]);
                }
            }
        }

        private long readKey(int docId, double score) throws IOException {
            if (keyIsScore) {
                return NumericUtils.floatToSortableInt((float) score);
            }
            if (values == null) {
                values = (SortColumn.LongReader) keyColumn.openReader(segment, TopHitsCollector.NO_SCORER);
            }
            return encodeKey(values.readLong(docId));
        }

        private void addCandidate(int docId, long key) {
            if (key > afterKey) {
                return;
            }
            if (pendingStart == pendingEnd) {
                pendingStart = pendingCount;
                pendingSegments.add(this);
            }
            if (pendingCount == pendingKeys.length) {
                pendingKeys = Arrays.copyOf(pendingKeys, 2 * pendingCount);
                pendingDocIds = Arrays.copyOf(pendingDocIds, 2 * pendingCount);
            }
            pendingKeys[pendingCount] = key;
            pendingDocIds[pendingCount] = docId;
            pendingEnd = ++pendingCount;
            if (hasAfterKey && key == afterKey) {
                return;
            }
            addedCount++;
            bestKeys.insertWithOverflow(key);
            if (bestKeys.size() == capacity && bestKeys.top() > threshold) {
                threshold = bestKeys.top();
                tieCount = 0;
            }
        }

        private void offerCandidates() throws IOException {
            TopHitsCollector.SegmentCollector collector = null;
            long minimumKey = threshold;
            for (int i = pendingStart; i < pendingEnd; i++) {
                long key = pendingKeys[i];
                if (key >= minimumKey) {
                    collector = collector == null ? hits.createLeafCollector(segment, segmentIndex, true) : collector;

                    if (!collector.offerDocument(pendingDocIds[i], decodeScore(key)) && tiesBreakByDocId) {
                        minimumKey = key + 1;
                    }
                }
            }
            pendingEnd = pendingStart;
        }
    }
}
