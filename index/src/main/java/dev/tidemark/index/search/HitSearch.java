package dev.tidemark.index.search;

import dev.tidemark.index.search.aggregation.AggregationPass;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.search.execution.BatchScorer;
import dev.tidemark.index.search.execution.DocRange;
import dev.tidemark.index.search.execution.Matcher;
import dev.tidemark.index.search.execution.Plan;
import dev.tidemark.index.search.execution.QueryPlanner;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.index.search.sort.HitSelector;
import dev.tidemark.index.search.sort.TopHitsCollector;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.IORunnable;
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
        selector = hits.createSelector(findConstantScore());
    }

    /** Every match is also passed to {@code aggregations}. */
    void collectHits(@Nullable AggregationPass aggregations) {
        for (int i = 0; i < segments.size(); i++) {
            int segmentIndex = i;
            CachedSegment segment = segments.get(i).data();
            readSegment(
                    i,
                    () -> new SegmentSearch(
                                    segmentIndex, aggregations == null ? null : aggregations.openSegment(segment))
                            .searchSegment());
        }
        selector.flushCandidates(this::readSegment);
    }

    /** Each shard rewrites the query for itself, so their plans may differ. */
    private @Nullable Float findConstantScore() {
        Float commonScore = null;
        for (Segment segment : segments) {
            if (segment.data().getIndex() == 0) {
                Float score = ShardReadException.readShard(
                                segment.view().getShard(), () -> plans.getPlan(segment.data()))
                        .findConstantScore();
                if (score == null || (commonScore != null && !commonScore.equals(score))) {
                    return null;
                }
                commonScore = score;
            }
        }
        return commonScore;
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

        SegmentSearch(int segmentIndex, AggregationPass.@Nullable SegmentCollector aggregations) throws IOException {
            this.segmentIndex = segmentIndex;
            this.aggregations = aggregations;
            segment = segments.get(segmentIndex).data();
            plan = plans.getPlan(segment);
        }

        void searchSegment() throws IOException {
            if (!hits.isCountComplete()) {
                int count = segment.getIndex() == 0 && hits.completesCount(plan.getMinMatchCount())
                        ? plan.getMinMatchCount()
                        : plan.countLiveMatches(segment);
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
            int end = needsEveryMatch() ? rangeEnd : Math.min(rangeEnd, candidates.findCompetitiveEnd());
            int[] docIds = workspace.ints.acquireElement();
            scorer = null;
            int batchSize = candidates.lacksThreshold() || (candidates.isBestFirst() && !needsEveryMatch())
                    ? FIRST_BATCH_SIZE
                    : Workspace.BATCH_SIZE;
            Matcher matcher = null;
            int openedVersion = -1;
            long readCost = 0;
            long nextOpeningCost = 0;
            for (int from = start; from < end && (needsEveryMatch() || candidates.isCompetitive()); ) {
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
            if (!candidates.isCompetitive()) {
                return;
            }
            float[] scores = workspace.floats.acquireElement();
            if (selector.needsScores()) {
                scorer = scorer == null ? plan.openScorer(segment) : scorer;
                scorer.computeScores(docIds, count, candidates.getMinScore(), scores);
            }
            candidates.addMatches(docIds, count, scores, workspace.longs.acquireElement());
            workspace.longs.releaseElement();
            workspace.floats.releaseElement();
            if (selector.isFull()) {
                selector.flushCandidates(HitSearch.this::readSegment);
            }
        }
    }
}
