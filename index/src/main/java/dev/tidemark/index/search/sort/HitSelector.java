package dev.tidemark.index.search.sort;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.paths.PathVersion;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.mapping.NumericType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.LongHeap;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * Narrows batches of matches down by their first sort value alone, so that a {@link TopHitsCollector} reads the other
 * columns only of the best hits and of their ties. A key is that value, encoded so that higher is better. An order without such a key, by a keyword or with the score in a later column, passes every match on. Not thread-safe.
 */
public final class HitSelector {
    private static final int MAX_PENDING_COUNT = 1 << 15;

    /** The keys of a smaller batch are read at once. */
    private static final int MIN_FILTERED_COUNT = 32;

    /** A filter on a keyword visits every term in its range, so that range must be a small share of the terms. */
    private static final long MIN_MATCHES_PER_KEPT_TERM = 64;

    private final TopHitsCollector hits;
    private final HitOrder order;
    private final int capacity;
    private final @Nullable Float constantScore;

    /** The first column; the second if that is a number and the first is a constant score. */
    private final SortColumn keyColumn;

    private final boolean keyIsScore;
    private final boolean keyed;

    /** The key of {@code search_after}, if there is one. Only the collector can tell which of its ties follow it. */
    private final long afterKey;

    private final boolean hasAfterKey;
    private final LongHeap bestKeys;
    private final List<SegmentSelector> pendingSegments = new ArrayList<>();
    private long[] pendingKeys = new long[256];
    private int[] pendingDocIds = new int[256];
    private long offeredCount;
    private int thresholdVersion;

    // The last result of findCompetitiveFilter, and the value that it was created from.
    private @Nullable Query filter;
    private @Nullable Object filterValue;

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
        keyed = !(keyColumn instanceof TermColumn) && (order.isScoreFirst() || !hits.needsScores());
        Object[] searchAfter = order.searchAfter;
        hasAfterKey = searchAfter != null;
        afterKey = searchAfter == null || !keyed ? Long.MAX_VALUE : encodeKey((Long) searchAfter[0]);
        bestKeys = new LongHeap(Math.max(1, capacity));
    }

    public boolean needsScores() {
        return keyed ? keyIsScore : hits.needsScores();
    }

    /** Returns whether the best matches of a sorted segment are its first. */
    public boolean followsIndexSort() {
        return order.indexOrder || (order.relevanceOrder && constantScore != null);
    }

    /** Returns an upper bound of the keys of the documents in {@code segment} that have a value. */
    public long findBestKey(CachedSegment segment) throws IOException {
        Column column = capacity > 0 && keyColumn instanceof SortColumn.Numeric key
                ? segment.findColumn(key.field().getName())
                : null;
        return column == null ? Long.MAX_VALUE : getBestKey(column, segment);
    }

    private long getBestKey(Column column, CachedSegment segment) {
        long[] bounds = column.getBounds(0, segment.getMaxDoc());
        return Math.max(encodeKey(bounds[0]), encodeKey(bounds[1]));
    }

    /** Once the result has received a match, no earlier result may receive one. A segment may be opened once for each part. */
    public SegmentSelector openSegment(CachedSegment segment, int segmentIndex) {
        return new SegmentSelector(segment, segmentIndex);
    }

    /**
     * Returns whether later documents tend to be better: in the reverse of the index sort, and where the order of
     * insertion meets a sort by descending date.
     */
    public boolean prefersLastDocuments(CachedSegment segment) {
        if (segment.isSorted() && !(order.indexColumn instanceof SortColumn.SeqNo)) {
            return keyColumn instanceof SortColumn.Numeric key
                    && order.indexColumn instanceof SortColumn.Numeric first
                    && key.field().equals(first.field())
                    && key.descending() != first.descending();
        }
        return keyColumn.descending()
                && (keyColumn instanceof SortColumn.SeqNo
                        || (keyColumn instanceof SortColumn.Numeric key
                                && key.field().getType() == NumericType.DATE));
    }

    /** Returns a number that changes whenever fewer documents may have become competitive. It is not negative. */
    public int getThresholdVersion() {
        return thresholdVersion;
    }

    /** Returns a filter that every document that can still be among the best hits matches, if one is known. */
    public @Nullable Query findCompetitiveFilter() {
        Object worst =
                keyed ? (threshold == Long.MIN_VALUE ? null : (Object) encodeKey(threshold)) : hits.findBottomValue();
        Object best = order.searchAfter == null ? null : order.searchAfter[0];
        if (keyIsScore
                || hits.tracksScores()
                || (worst == null && best == null)
                || (keyColumn instanceof TermColumn
                        && (worst == null || offeredCount < MIN_MATCHES_PER_KEPT_TERM * capacity))) {
            return null;
        }
        if (filter == null || !Objects.equals(worst, filterValue)) {
            filterValue = worst;
            filter = keyColumn.descending() ? keyColumn.createFilter(worst, best) : keyColumn.createFilter(best, worst);
        }
        return filter;
    }

    /** Returns null unless the hits of {@code segment} can be found in the order of a copy of its rows. */
    public @Nullable KeyBands findKeyBands(CachedSegment segment) throws IOException {
        PathVersion paths = segment.findPaths();
        if (!keyed || paths == null || !(keyColumn instanceof SortColumn.Numeric key)) {
            return null;
        }
        String columnName = key.resolveColumnName(segment);
        Column column = paths.findColumn(columnName);
        return column == null
                        || column.isMonotonic()
                        || (!column.isDense() && encodeKey(key.missingValue()) >= getBestKey(column, segment))
                ? null
                : new KeyBands(
                        key, columnName, segment, column, paths.findOrderedCopy(columnName), afterKey, () -> threshold);
    }

    /** The encoding is its own inverse. */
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
        private TopHitsCollector.@Nullable SegmentCollector directCollector;
        private boolean competitive = capacity > 0;
        private int addedCount;

        /** The matches whose key equalled the threshold, since this segment last changed that. */
        private int tieCount;

        private int pendingStart;
        private int pendingEnd;

        private SegmentSelector(CachedSegment segment, int segmentIndex) {
            this.segment = segment;
            this.segmentIndex = segmentIndex;
            boolean sorted = order.isSorted(segment);
            bestFirst = sorted && followsIndexSort() && !hits.tracksScores();
            tiesBreakByDocId = sorted && order.tiesInIndexOrder;
        }

        /** Returns false once no later match of the segment can be among the best hits. */
        public boolean isCompetitive() {
            return competitive;
        }

        /** Returns a doc id before which every document precedes {@code search_after}. */
        public int findCompetitiveStart() throws IOException {
            if (!hasAfterKey
                    || !bestFirst
                    || keyIsScore
                    || !keyed
                    || !(getValues() instanceof SortColumn.ColumnReader reader)
                    || !reader.column().isMonotonic()) {
                return 0;
            }
            long worst = encodeKey(Long.MIN_VALUE);
            long best = encodeKey(afterKey);
            int[] interval = Objects.requireNonNull(
                    reader.column().findInterval(Math.min(worst, best), Math.max(worst, best), true));
            return interval[0] < interval[1] ? interval[0] : segment.getMaxDoc();
        }

        /** Returns a doc id from which no document is competitive. */
        public int findCompetitiveEnd() throws IOException {
            if (!bestFirst || keyIsScore || !keyed || threshold == Long.MIN_VALUE) {
                return segment.getMaxDoc();
            }
            if (getValues() instanceof SortColumn.ColumnReader reader) {
                return reader.column().isDense() && getBestKey(reader.column(), segment) < threshold
                        ? 0
                        : reader.column().findEndAfter(encodeKey(threshold));
            }
            return segment.getMaxDoc();
        }

        /** Returns whether the segment ends with its first match that is not competitive. */
        public boolean isBestFirst() {
            return bestFirst;
        }

        /** A threshold at the score 0 excludes nothing, until this segment has enough ties. */
        public boolean lacksThreshold() {
            return competitive
                    && (keyIsScore
                            ? getMinScore() == 0
                            : threshold == Long.MIN_VALUE && hits.findBottomValue() == null);
        }

        /** Returns the lowest score with which a later match of the segment can be among the best hits. */
        public float getMinScore() {
            if (!keyIsScore || threshold == Long.MIN_VALUE) {
                return 0;
            }
            float score = Math.min(decodeScore(threshold), Math.nextDown(Float.MAX_VALUE));
            return tiesBreakByDocId && tieCount >= capacity ? Math.nextUp(score) : score;
        }

        /** {@code scores} is read only if {@link #needsScores} is true. {@code docIds} and {@code keys} are overwritten. */
        public void addMatches(int[] docIds, int count, float[] scores, long[] keys) throws IOException {
            if (!keyed) {
                offerMatches(docIds, count, scores);
            } else if (keyIsScore) {
                float minScore = getMinScore();
                for (int i = 0; i < count; i++) {
                    if (scores[i] >= minScore) {
                        addIfCompetitive(docIds[i], NumericUtils.floatToSortableInt(scores[i]));
                        minScore = getMinScore();
                    }
                }
            } else if (bestFirst) {
                if (getValues() instanceof SortColumn.ColumnReader reader) {
                    // This read only lets the cache misses overlap.
                    reader.readLongs(docIds, Math.min(count, capacity - addedCount), keys);
                }
                for (int i = 0; i < count && competitive; i++) {
                    long key = encodeKey(getValues().readLong(docIds[i]));
                    competitive = key >= threshold && addedCount < capacity;
                    if (competitive) {
                        addCandidate(docIds[i], key);
                    }
                }
            } else {
                long worst = encodeKey(threshold);
                long best = encodeKey(afterKey);
                int retainedCount = threshold == Long.MIN_VALUE || count < MIN_FILTERED_COUNT
                        ? count
                        : getValues().retainDocuments(docIds, count, Math.min(worst, best), Math.max(worst, best));
                getValues().readLongs(docIds, retainedCount, keys);
                for (int i = 0; i < retainedCount; i++) {
                    if (encodeKey(keys[i]) >= threshold) {
                        addIfCompetitive(docIds[i], encodeKey(keys[i]));
                    }
                }
            }
        }

        private void offerMatches(int[] docIds, int count, float[] scores) throws IOException {
            if (directCollector == null) {
                directCollector = hits.openSegment(segment, segmentIndex);
            }
            offeredCount += count;
            int retainedCount = needsScores() ? count : directCollector.retainCompetitive(docIds, count);
            directCollector.prefetchValues(docIds, retainedCount, needsScores() || bestFirst ? 0 : 1);
            for (int i = 0; i < retainedCount && competitive; i++) {
                competitive =
                        directCollector.offerDocument(docIds[i], needsScores() ? scores[i] : Float.NaN) || !bestFirst;
            }
            thresholdVersion++;
        }

        private SortColumn.LongReader getValues() throws IOException {
            if (values == null) {
                values = (SortColumn.LongReader) keyColumn.openReader(segment, TopHitsCollector.NO_SCORER);
            }
            return values;
        }

        private void addIfCompetitive(int docId, long key) {
            if (key > threshold || !tiesBreakByDocId || tieCount < capacity) {
                // The initial threshold is also the key of a missing long, so it can equal afterKey, whose ties may
                // precede the page.
                tieCount += key == threshold && !(hasAfterKey && key == afterKey) ? 1 : 0;
                thresholdVersion += tieCount == capacity ? 1 : 0;
                addCandidate(docId, key);
            }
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
                thresholdVersion++;
                tieCount = 0;
            }
        }

        private void offerCandidates() throws IOException {
            int[] docIds = new int[pendingEnd - pendingStart];
            int count = 0;
            for (int i = pendingStart; i < pendingEnd; i++) {
                if (pendingKeys[i] >= threshold) {
                    pendingKeys[pendingStart + count] = pendingKeys[i];
                    docIds[count++] = pendingDocIds[i];
                }
            }
            pendingEnd = pendingStart;
            if (count == 0) {
                return;
            }
            TopHitsCollector.SegmentCollector collector = hits.openSegment(segment, segmentIndex);
            collector.prefetchValues(docIds, count, order.columns.length);
            long minimumKey = threshold;
            for (int i = 0; i < count; i++) {
                long key = pendingKeys[pendingStart + i];
                if (key >= minimumKey && !collector.offerDocument(docIds[i], decodeScore(key)) && tiesBreakByDocId) {
                    minimumKey = key + 1;
                }
            }
        }
    }
}
