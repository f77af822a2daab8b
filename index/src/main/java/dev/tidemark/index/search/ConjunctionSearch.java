package dev.tidemark.index.search;

import dev.tidemark.index.ShardView;
import dev.tidemark.index.search.aggregation.AggregationCollector;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.HeapPostings;
import dev.tidemark.index.search.cache.LiveSearcher;
import dev.tidemark.index.search.cache.TermCursor;
import dev.tidemark.index.search.cache.TermKey;
import dev.tidemark.index.search.query.Conjunction;
import dev.tidemark.index.search.sort.HitSelector;
import dev.tidemark.index.search.sort.TopHitsCollector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * Executes a {@link Conjunction} without Lucene's weights and scorers, whose setup in each segment costs more than the
 * postings of a typical term. Batches of the rarest term's documents pass through the other clauses. The results equal
 * Lucene's, scores included. Not thread-safe.
 */
final class ConjunctionSearch {
    /** For more postings than this, Lucene's skipping by score and by points repays its setup. */
    private static final int MAX_SCANNED_POSTINGS = 1 << 18;

    private static final int FIRST_BATCH_SIZE = 16;
    private static final int MAX_BATCH_SIZE = 256;
    private static final int BATCHES_PER_DEADLINE_CHECK = 256;

    private final List<Segment> segments;
    private final Conjunction query;
    private final TopHitsCollector hits;
    private final HitSelector selector;
    private final @Nullable AggregationCollector aggregations;
    private final SearchDeadline deadline;

    /** The scored terms come first. */
    private final List<TermKey> terms = new ArrayList<>();

    private final int scoredCount;

    /** By term and segment; null if the segment lacks the term or, for an unscored one, cannot match. */
    private final @Nullable TermCursor[][] cursors;

    private final int[] docIds = new int[MAX_BATCH_SIZE];
    private final double[] scores = new double[MAX_BATCH_SIZE];
    private final SimScorer[] scorers;
    private @Nullable ShardView scorersView;
    private int batchCount;

    /** Every match is also passed to {@code aggregations}. */
    ConjunctionSearch(
            List<Segment> segments,
            Conjunction query,
            TopHitsCollector hits,
            HitSelector selector,
            @Nullable AggregationCollector aggregations,
            SearchDeadline deadline) {
        this.segments = segments;
        this.query = query;
        this.hits = hits;
        this.selector = selector;
        this.aggregations = aggregations;
        this.deadline = deadline;
        query.getScoredTerms().forEach(term -> terms.add(new TermKey(term)));
        scoredCount = selector.needsScores() ? terms.size() : 0;
        query.getFilterTerms().forEach(term -> terms.add(new TermKey(term)));
        cursors = new TermCursor[terms.size()][segments.size()];
        scorers = new SimScorer[scoredCount];
    }

    /**
     * Returns false, having collected nothing, if Lucene is expected to be faster.
     *
     * @param sortField the first field of the index sort, on which a range costs nothing per document
     */
    boolean tryCollectMatches(String sortField) {
        int[] postingCounts = new int[segments.size()];
        Arrays.fill(postingCounts, Integer.MAX_VALUE);
        for (int termIndex = 0; termIndex < terms.size(); termIndex++) {
            findTerm(termIndex, postingCounts);
        }
        long postingCount = 0;
        for (int count : postingCounts) {
            postingCount += count;
        }
        if (postingCount > MAX_SCANNED_POSTINGS
                && aggregations == null
                && !(selector.followsIndexSort()
                        && hits.hasCountLimit()
                        && query.getRanges().stream()
                                .allMatch(range -> range.fieldName().equals(sortField)))) {
            return false;
        }
        for (int i = 0; i < postingCounts.length; i++) {
            int segmentIndex = i;
            if (postingCounts[i] > 0) {
                readSegment(i, () -> collectSegment(segmentIndex));
            }
        }
        selector.flushCandidates(this::readSegment);
        return true;
    }

    private void readSegment(int segmentIndex, IORunnable read) {
        segments.get(segmentIndex).runRead(read);
    }

    /** Lowers {@code postingCounts} to the term's document frequencies. Scores need those from every segment. */
    private void findTerm(int termIndex, int[] postingCounts) {
        TermKey key = terms.get(termIndex);
        @Nullable TermCursor[] found = cursors[termIndex];
        @Nullable HeapPostings[] fields = new HeapPostings[found.length];
        for (int i = 0; i < found.length; i++) {
            int segmentIndex = i;
            CachedSegment segment = segments.get(i).data();
            if (postingCounts[i] > 0 || termIndex < scoredCount) {
                readSegment(i, () -> {
                    fields[segmentIndex] = segment.findPostings(key.getTerm().field());
                    found[segmentIndex] = fields[segmentIndex] == null ? segment.findUncachedTerm(key.getTerm()) : null;
                });
            }
        }
        HeapPostings.findTerm(fields, key, found);
        for (int i = 0; i < found.length; i++) {
            TermCursor cursor = found[i];
            postingCounts[i] = Math.min(postingCounts[i], cursor == null ? 0 : cursor.getDocFreq());
        }
    }

    private void collectSegment(int segmentIndex) throws IOException {
        CachedSegment segment = segments.get(segmentIndex).data();
        TermCursor[] rarestFirst = sortByDocFreq(segmentIndex);

        CachedSegment.BatchFilter[] ranges = null;
        HitSelector.SegmentSelector candidates = selector.openSegment(segment, segmentIndex);
        AggregationCollector.SegmentCollector buckets =
                aggregations == null ? null : aggregations.createLeafCollector(segment);
        int batchSize = selector.followsIndexSort() && hits.isCountComplete() ? FIRST_BATCH_SIZE : MAX_BATCH_SIZE;
        for (boolean hasMore = true;
                hasMore && (candidates.isCompetitive() || !hits.isCountComplete() || buckets != null);
                batchSize = Math.min(4 * batchSize, MAX_BATCH_SIZE)) {
            if (++batchCount % BATCHES_PER_DEADLINE_CHECK == 0) {
                deadline.throwIfExpired();
            }
            int count = rarestFirst[0].readDocuments(docIds, batchSize);
            hasMore = count == batchSize;
            for (int i = 1; i < rarestFirst.length && count > 0; i++) {
                count = rarestFirst[i].retainDocuments(docIds, count);
            }
            count = segment.retainLiveDocuments(docIds, count);
            for (int i = 0; i < query.getRanges().size() && count > 0; i++) {
                ranges = ranges == null ? openRanges(segment) : ranges;
                count = ranges[i].retainDocuments(docIds, count);
            }
            hits.addHitCount(count);
            if (count > 0 && buckets != null) {
                buckets.collectDocuments(docIds, count);
            }
            if (count > 0 && candidates.isCompetitive()) {
                selectCandidates(segmentIndex, candidates, count);
            }
        }
        if (buckets != null) {
            buckets.finish();
        }
    }

    private TermCursor[] sortByDocFreq(int segmentIndex) {
        TermCursor[] sorted = new TermCursor[cursors.length];
        for (int i = 0; i < sorted.length; i++) {
            TermCursor cursor = Objects.requireNonNull(cursors[i][segmentIndex]);
            int position = i;
            for (; position > 0 && sorted[position - 1].getDocFreq() > cursor.getDocFreq(); position--) {
                sorted[position] = sorted[position - 1];
            }
            sorted[position] = cursor;
        }
        return sorted;
    }

    private CachedSegment.BatchFilter[] openRanges(CachedSegment segment) throws IOException {
        CachedSegment.BatchFilter[] filters =
                new CachedSegment.BatchFilter[query.getRanges().size()];
        for (int i = 0; i < filters.length; i++) {
            Conjunction.Range range = query.getRanges().get(i);
            filters[i] = segment.openRangeFilter(range.fieldName(), range.lowest(), range.highest());
        }
        return filters;
    }

    private void selectCandidates(int segmentIndex, HitSelector.SegmentSelector candidates, int count)
            throws IOException {
        if (selector.needsScores()) {
            Arrays.fill(scores, 0, count, query.getConstantScore());
            prepareScorers(segments.get(segmentIndex));
            for (int i = 0; i < scoredCount; i++) {
                Objects.requireNonNull(cursors[i][segmentIndex]).addScores(docIds, count, scorers[i], scores);
            }
        }
        candidates.addMatches(docIds, count, scores);
        if (selector.isFull()) {
            selector.flushCandidates(this::readSegment);
        }
    }

    /** Scores depend only on the statistics of the shard, which has every scored term since it has a match. */
    @SuppressWarnings("ReferenceEquality") // The segments of a shard share one view.
    private void prepareScorers(Segment segment) throws IOException {
        ShardView view = segment.view();
        if (view == scorersView) {
            return;
        }
        scorersView = view;
        IndexSearcher searcher =
                new LiveSearcher(view.getSearcher(), segment.data().getShard(), deadline::throwIfExpired);

        for (int termIndex = 0; termIndex < scoredCount; termIndex++) {
            int docFreq = 0;
            for (int i = 0; i < segments.size(); i++) {
                TermCursor cursor = cursors[termIndex][i];
                if (cursor != null && segments.get(i).view() == view) {
                    docFreq += segments.get(i).data().countLiveDocuments(cursor);
                }
            }
            Term term = terms.get(termIndex).getTerm();
            CollectionStatistics field = searcher.collectionStatistics(term.field());
            scorers[termIndex] =
                    searcher.getSimilarity().scorer(1, field, new TermStatistics(term.bytes(), docFreq, docFreq));
        }
    }
}
