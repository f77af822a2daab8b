package dev.tidemark.index.search.sort;

import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.apache.lucene.search.CollectionTerminatedException;
import org.apache.lucene.search.DocIdStream;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the best hits and the hit count of any number of segments, of any shards, so that each segment is pruned by
 * what the earlier ones found. Nothing is pruned until the count is over its limit. Not thread-safe.
 */
public final class TopHitsCollector {
    /** A filter on a keyword visits every term in its range, so that range must be a small share of the terms. */
    private static final long MIN_HITS_PER_KEPT_TERM = 64;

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
     */
    public TopHitsCollector(HitOrder order, int capacity, long hitCountLimit, boolean trackScores) {
        this.order = order;
        this.capacity = capacity;
        this.hitCountLimit = hitCountLimit;
        this.trackScores = trackScores && capacity > 0 && !order.isScoreFirst();
        this.needsScores = capacity > 0 && (trackScores || order.needsScores());
        queue = new PriorityQueue<>((left, right) -> order.compareValues(right.values(), left.values()));
    }

    public ScoreMode getScoreMode() {
        if (!needsScores) {
            return ScoreMode.COMPLETE_NO_SCORES;
        }
        return order.isScoreFirst() && hasCountLimit() ? ScoreMode.TOP_SCORES : ScoreMode.COMPLETE;
    }

    public long getHitCount() {
        return hitCount;
    }

    /** Returns whether the count is over its limit, which makes it a lower bound. */
    public boolean isCountComplete() {
        return hitCount > hitCountLimit;
    }

    public boolean hasCountLimit() {
        return hitCountLimit < Long.MAX_VALUE;
    }

    /**
     * Returns a selector of this collector's candidates, or null if every match needs more than its first sort value.
     */
    public @Nullable HitSelector createSelector(@Nullable Float constantScore) {
        boolean supported = (order.searchAfter == null || constantScore == null || !order.isScoreFirst())
                && (order.isScoreFirst() || !needsScores)
                && !(order.columns[0] instanceof TermColumn);
        return supported ? new HitSelector(this, order, capacity, constantScore) : null;
    }

    /** Adds hits that were counted without being collected. */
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

    /** Returns the first column's best value in {@code segment} if the index sort reveals it, else null. */
    public @Nullable Object readBestValue(CachedSegment segment) throws IOException {
        return order.indexOrder
                        && segment.isSorted()
                        && !trackScores
                        && capacity > 0
                        && segment.getReader().maxDoc() > 0
                ? order.columns[0].openReader(segment, NO_SCORER).readValue(0)
                : null;
    }

    /** Orders results of {@link #readBestValue}; an unknown value comes first. */
    public int compareBestValues(@Nullable Object left, @Nullable Object right) {
        return left == null || right == null
                ? Boolean.compare(left != null, right != null)
                : order.compareValue(0, left, right);
    }

    /** Returns false if no document of a segment with {@code bestValue} can be among the best hits. */
    public boolean isCompetitive(@Nullable Object bestValue) {
        return capacity > 0 && (bottom == null || compareBestValues(bestValue, bottom.values()[0]) <= 0);
    }

    /**
     * Returns a filter that every document that can still be among the best hits matches, if the index can provide one.
     */
    public @Nullable Query createCompetitiveFilter() {
        if (bottom == null || needsScores || !isCountComplete()) {
            return null;
        }
        Object worst = bottom.values()[0];
        Object best = order.searchAfter == null ? null : order.searchAfter[0];
        Object lowest = order.columns[0].descending() ? worst : best;
        Object highest = order.columns[0].descending() ? best : worst;
        return switch (order.columns[0]) {
            case SortColumn.Numeric column
            when !isBetween(column.missingValue(), best, worst) ->
                column.createRangeFilter((Long) lowest, (Long) highest);
            case TermColumn column
            when !isBetween(column.missingValue(), best, worst) && hitCount >= MIN_HITS_PER_KEPT_TERM * capacity ->
                column.createRangeFilter((BytesRef) lowest, (BytesRef) highest);
            default -> null;
        };
    }

    private boolean isBetween(Object value, @Nullable Object best, Object worst) {
        return order.compareValue(0, value, worst) <= 0 && (best == null || order.compareValue(0, value, best) >= 0);
    }

    /** Returns the collector of one segment; it only counts unless the segment is {@code competitive}. */
    public SegmentCollector createLeafCollector(CachedSegment segment, int segmentIndex, boolean competitive) {
        return new SegmentCollector(segment, segmentIndex, !competitive);
    }

    /** Takes the matches of one segment, in ascending order. */
    public final class SegmentCollector extends Scorable implements LeafCollector {
        private final CachedSegment segment;
        private final int segmentIndex;
        private final boolean sorted;

        /** Opened on first use; the second half compares with {@code search_after}. */
        private final SortColumn.@Nullable Reader[] readers = new SortColumn.Reader[2 * order.columns.length];

        private final boolean prunesByScore = getScoreMode() == ScoreMode.TOP_SCORES;
        private Scorable scorer = NO_SCORER;
        private float score = Float.NaN;
        private float minCompetitiveScore;
        private boolean countOnly;

        SegmentCollector(CachedSegment segment, int segmentIndex, boolean countOnly) {
            this.segment = segment;
            this.segmentIndex = segmentIndex;
            this.countOnly = countOnly;
            sorted = segment.isSorted();
        }

        /** Returns the current document's score, computed once. */
        @Override
        public float score() {
            return score;
        }

        @Override
        public void setScorer(Scorable newScorer) throws IOException {
            scorer = newScorer;
            // Each window sets the scorer again. It may be the same one, whose minimum must never fall.
            if (minCompetitiveScore > 0) {
                scorer.setMinCompetitiveScore(minCompetitiveScore);
            }
            raiseMinCompetitiveScore(false);
        }

        @Override
        public void collect(DocIdStream stream) throws IOException {
            if (countOnly) {
                countHits(stream.count());
            } else {
                stream.forEach(this::collect);
            }
        }

        @Override
        public void collect(int docId) throws IOException {
            if (countOnly) {
                countHits(1);
                return;
            }
            hitCount++;
            offerDocument(docId, needsScores ? scorer.score() : Float.NaN);
        }

        /** Does not count the document. Returns false if it loses to the worst of the best hits. */
        boolean offerDocument(int docId, float documentScore) throws IOException {
            score = documentScore;
            maxScore = trackScores ? Math.max(maxScore, score) : maxScore;
            if (bottom != null && compareDocument(docId, bottom.values(), 0) >= 0) {
                // In index order, the later documents of this segment are worse still.
                countOnly = order.indexOrder && sorted && !trackScores;
                raiseMinCompetitiveScore(true);
                return false;
            }
            if (order.searchAfter == null || compareDocument(docId, order.searchAfter, order.columns.length) > 0) {
                addCandidate(docId);
                raiseMinCompetitiveScore(false);
            }
            return true;
        }

        private void countHits(int count) {
            hitCount += count;
            if (isCountComplete()) {
                throw new CollectionTerminatedException();
            }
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
            if (bottom != null) {
                queue.remove();
            }
            queue.add(new Candidate(segmentIndex, docId, score, values));
            maxScore = order.isScoreFirst() ? Math.max(maxScore, score) : maxScore;
            bottom = queue.size() == capacity ? Objects.requireNonNull(queue.peek()) : null;
        }

        private void raiseMinCompetitiveScore(boolean documentRejected) throws IOException {
            if (!prunesByScore || bottom == null || !isCountComplete()) {
                return;
            }
            // Equal scores break by doc id in a sorted segment. Once a document of this segment is the bottom or has
            // lost
            // a tie with it, no later one can win that tie; before that, an equal score is still competitive.
            boolean tieLost = order.relevanceOrder
                    && sorted
                    && (bottom.segmentIndex() == segmentIndex || (documentRejected && score == bottom.score()));
            float minimum = tieLost ? Math.nextUp(bottom.score()) : bottom.score();
            if (minimum > minCompetitiveScore) {
                minCompetitiveScore = minimum;
                scorer.setMinCompetitiveScore(minimum);
            }
        }
    }
}
