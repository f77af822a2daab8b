package dev.tidemark.index.search;

import dev.tidemark.index.search.aggregation.AggregationPass;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.search.cache.PostingList;
import dev.tidemark.index.search.execution.BatchScorer;
import dev.tidemark.index.search.execution.DocRange;
import dev.tidemark.index.search.execution.Matcher;
import dev.tidemark.index.search.execution.Plan;
import dev.tidemark.index.search.execution.QueryPlanner;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.index.search.sort.HitSelector;
import dev.tidemark.index.search.sort.TopHitsCollector;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.packed.PackedInts;
import org.jspecify.annotations.Nullable;

/**
 * Finds the best hits of one query, and counts its matches, with one threshold and one count for all segments and shards.
 * It reads every match until the count is complete, and then only the competitive ones. Not thread-safe.
 */
final class HitSearch {
    /** A small first batch sets a threshold early, or ends a segment that is sorted as the hits are. */
    private static final int FIRST_BATCH_SIZE = 32;

    /** Reading this many matches costs about as much as opening a matcher with a new threshold. */
    private static final int MIN_COST_FOR_PRUNING = 256;

    private static final int GROWTH_FACTOR = 4;

    private final Workspace workspace = Workspace.getCurrent();
    private final List<Segment> segments;
    private final Function<CachedShard, QueryPlanner> planners;
    private final QueryPlans plans;
    private final TopHitsCollector hits;
    private final HitSelector selector;

    HitSearch(
            List<Segment> segments, Function<CachedShard, QueryPlanner> planners, Query query, TopHitsCollector hits) {
        this.segments = segments;
        this.planners = planners;
        this.hits = hits;
        plans = new QueryPlans(planners, query, hits.needsScores());
        List<Segment> firstSegments = Segment.listFirstSegments(segments);
        selector = hits.createSelector(findConstantScore(firstSegments));
        if (!hits.isCountComplete()) {
            maybeCompleteCount(firstSegments);
        }
    }

    /** Every match is also passed to {@code aggregations}. */
    void collectHits(@Nullable AggregationPass aggregations) {
        for (int segmentIndex : orderSegments()) {
            CachedSegment segment = segments.get(segmentIndex).data();
            readSegment(
                    segmentIndex,
                    () -> new SegmentSearch(
                                    segmentIndex, aggregations == null ? null : aggregations.openSegment(segment))
                            .searchSegment());
        }
        selector.flushCandidates(this::readSegment);
    }

    /**
     * Returns the indexes of the segments, those with the best keys first, so that the threshold rises early. Segments whose
     * best keys are unknown or nearly equal keep their order.
     */
    private int[] orderSegments() {
        long indexMask = PackedInts.maxValue(PackedInts.bitsRequired(segments.size()));
        long[] ranks = new long[segments.size()];
        for (int i = 0; i < ranks.length; i++) {
            Segment segment = segments.get(i);
            long bestKey =
                    selector.followsIndexSort() ? segment.callRead(() -> selector.findBestKey(segment.data())) : 0;
            ranks[i] = (~bestKey & ~indexMask) | i;
        }
        Arrays.sort(ranks);
        int[] indexes = new int[ranks.length];
        for (int i = 0; i < ranks.length; i++) {
            indexes[i] = (int) (ranks[i] & indexMask);
        }
        return indexes;
    }

    /** Each shard rewrites the query for itself, so their plans may differ. */
    private @Nullable Float findConstantScore(List<Segment> firstSegments) {
        Float commonScore = null;
        for (Segment segment : firstSegments) {
            Float score = segment.callRead(() -> plans.getPlan(segment.data())).findConstantScore();
            if (score == null || (commonScore != null && !commonScore.equals(score))) {
                return null;
            }
            commonScore = score;
        }
        return commonScore;
    }

    /** The statistics that scoring needs may already show that the matches exceed the limit of the count. */
    private void maybeCompleteCount(List<Segment> firstSegments) {
        long minMatchCount = 0;
        for (Segment segment : firstSegments) {
            minMatchCount +=
                    segment.callRead(() -> plans.getPlan(segment.data()).getMinMatchCount());
        }
        hits.addHitCount(hits.completesCount(minMatchCount) ? minMatchCount : 0);
    }

    private void readSegment(int segmentIndex, IORunnable read) {
        segments.get(segmentIndex).runRead(read);
    }

    private final class SegmentSearch {
        private final int segmentIndex;
        private final CachedSegment segment;
        private final Plan plan;
        private final AggregationPass.@Nullable SegmentCollector aggregations;
        private @Nullable BatchScorer scorer;
        private boolean counted;
        private int competitiveEnd;

        SegmentSearch(int segmentIndex, AggregationPass.@Nullable SegmentCollector aggregations) throws IOException {
            this.segmentIndex = segmentIndex;
            this.aggregations = aggregations;
            segment = segments.get(segmentIndex).data();
            plan = plans.getPlan(segment);
        }

        void searchSegment() throws IOException {
            if (!hits.isCountComplete()) {
                int count = plan.countLiveMatches(segment);
                counted = count >= 0;
                hits.addHitCount(Math.max(0, count));
            }
            // Where later documents are better, ranges of growing size are searched from the end backwards.
            long rangeSize = aggregations == null && selector.prefersLastDocuments(segment)
                    ? MIN_COST_FOR_PRUNING + segment.getMaxDoc() / 256
                    : segment.getMaxDoc();
            for (long end = segment.getMaxDoc();
                    end > 0;
                    end -= rangeSize, rangeSize *= GROWTH_FACTOR * GROWTH_FACTOR) {
                searchRange((int) Math.max(0, end - rangeSize), (int) end);
            }
            if (aggregations != null) {
                aggregations.finish();
            }
        }

        private boolean needsEveryMatch() {
            return aggregations != null || (!counted && !hits.isCountComplete());
        }

        private void searchRange(int start, int rangeEnd) throws IOException {
            HitSelector.SegmentSelector candidates = selector.openSegment(segment, segmentIndex);
            competitiveEnd = candidates.findCompetitiveEnd();
            int end = needsEveryMatch() ? rangeEnd : Math.min(rangeEnd, competitiveEnd);
            int[] docIds = workspace.ints.acquireElement();
            scorer = null;
            int batchSize = candidates.lacksThreshold() || (candidates.isBestFirst() && !needsEveryMatch())
                    ? FIRST_BATCH_SIZE
                    : Workspace.BATCH_SIZE;
            Matcher matcher = null;
            int openedVersion = -1;
            long readCost = 0;
            long nextOpeningCost = 0;
            for (int from = start;
                    from < end && (needsEveryMatch() || (from < competitiveEnd && candidates.isCompetitive())); ) {
                workspace.maybeCheckDeadline();
                int version = needsEveryMatch() ? -1 : selector.getThresholdVersion();
                if (matcher == null
                        || (version != openedVersion
                                && (readCost >= nextOpeningCost || openedVersion < 0)
                                && !candidates.isBestFirst()
                                && matcher.getCost() > MIN_COST_FOR_PRUNING)) {
                    matcher = openMatcher(new DocRange(segment, from, end), candidates);
                    openedVersion = version;
                    nextOpeningCost = 2 * readCost + MIN_COST_FOR_PRUNING / 2;
                    if (matcher == null) {
                        break;
                    }
                }
                int to = Math.min(end, matcher.findWindowEnd(from, batchSize));
                int count = segment.retainLiveDocuments(docIds, matcher.readMatches(from, to, docIds));
                if (count > 0) {
                    collectBatch(docIds, count, candidates);
                }
                from = to;
                readCost += batchSize;
                batchSize = Math.min(GROWTH_FACTOR * batchSize, Workspace.BATCH_SIZE);
            }
            workspace.ints.releaseElement();
        }

        private @Nullable Matcher openMatcher(DocRange range, HitSelector.SegmentSelector candidates)
                throws IOException {
            Matcher matcher = plan.openMatcher(
                    range, range.end() - range.start(), needsEveryMatch() ? 0 : candidates.getMinScore());
            if (matcher == null
                    || needsEveryMatch()
                    || candidates.isBestFirst()
                    || matcher.getCost() <= MIN_COST_FOR_PRUNING) {
                return matcher;
            }
            Query filter = selector.findCompetitiveFilter();
            return filter == null
                    ? matcher
                    : planners.apply(segment.getShard())
                            .createPlan(filter, false)
                            .filterMatcher(matcher, range, 0);
        }

        private void collectBatch(int[] docIds, int count, HitSelector.SegmentSelector candidates) throws IOException {
            if (count > FIRST_BATCH_SIZE * GROWTH_FACTOR) {
                workspace.checkDeadline();
            }
            hits.addHitCount(counted || hits.isCountComplete() ? 0 : count);
            if (aggregations != null) {
                aggregations.collectDocuments(docIds, count);
            }
            if (!candidates.isCompetitive() || docIds[0] >= competitiveEnd) {
                return;
            }
            int competitiveCount = docIds[count - 1] < competitiveEnd
                    ? count
                    : PostingList.findFloorIndex(docIds, count, competitiveEnd - 1) + 1;
            float[] scores = workspace.floats.acquireElement();
            if (selector.needsScores()) {
                scorer = scorer == null ? plan.openScorer(segment) : scorer;
                scorer.computeScores(docIds, competitiveCount, candidates.getMinScore(), scores);
            }
            candidates.addMatches(docIds, competitiveCount, scores, workspace.longs.acquireElement());
            workspace.longs.releaseElement();
            workspace.floats.releaseElement();
            if (selector.isFull()) {
                selector.flushCandidates(HitSearch.this::readSegment);
            }
        }
    }
}
