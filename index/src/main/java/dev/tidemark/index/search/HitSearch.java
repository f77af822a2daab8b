package dev.tidemark.index.search;

import dev.tidemark.index.search.aggregation.AggregationPass;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.search.execution.Plan;
import dev.tidemark.index.search.execution.QueryPlanner;
import dev.tidemark.index.search.sort.HitSelector;
import dev.tidemark.index.search.sort.TopHitsCollector;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.packed.PackedInts;
import org.jspecify.annotations.Nullable;

/**
 * Finds the best hits of one query, and counts its matches, with one threshold and one count for all segments and shards.
 * It reads every match until the count is complete, and then only the competitive ones. Not thread-safe.
 */
final class HitSearch {
    /** Aggregations take the matches of {@code query}, and the hits those that also match {@code filter}. */
    record PostFilter(QueryPlans query, QueryPlans filter) {}

    final QueryPlans plans;
    final @Nullable PostFilter postFilter;
    final TopHitsCollector hits;
    final HitSelector selector;
    private final List<Segment> segments;
    private final Function<CachedShard, QueryPlanner> planners;

    HitSearch(
            List<Segment> segments,
            Function<CachedShard, QueryPlanner> planners,
            Query query,
            @Nullable Query hitFilter,
            TopHitsCollector hits) {
        this.segments = segments;
        this.planners = planners;
        this.hits = hits;
        plans = new QueryPlans(planners, hitFilter == null ? query : addFilter(query, hitFilter), hits.needsScores());
        postFilter = hitFilter == null
                ? null
                : new PostFilter(new QueryPlans(planners, query, false), new QueryPlans(planners, hitFilter, false));
        List<Segment> firstSegments = Segment.listFirstSegments(segments);
        selector = hits.createSelector(findConstantScore(firstSegments));
        if (!hits.isCountComplete()) {
            maybeCompleteCount(firstSegments);
        }
    }

    /** Every match of the query, whatever the post filter, is also passed to {@code aggregations}. */
    void collectHits(@Nullable AggregationPass aggregations) {
        for (int segmentIndex : orderSegments()) {
            CachedSegment segment = segments.get(segmentIndex).data();
            readSegment(
                    segmentIndex,
                    () -> new SegmentSearch(
                                    this,
                                    segment,
                                    segmentIndex,
                                    aggregations == null ? null : aggregations.openSegment(segment))
                            .searchSegment());
        }
        selector.flushCandidates(this::readSegment);
    }

    /**
     * Returns the indexes of the segments, those with the best keys first, or else the largest, so that the threshold rises
     * and the count completes early. Segments whose best keys are unknown or nearly equal keep their order.
     */
    private int[] orderSegments() {
        long indexMask = PackedInts.maxValue(PackedInts.bitsRequired(segments.size()));
        long[] ranks = new long[segments.size()];
        for (int i = 0; i < ranks.length; i++) {
            Segment segment = segments.get(i);
            long bestKey = selector.followsIndexSort()
                    ? segment.callRead(() -> selector.findBestKey(segment.data()))
                    : (long) segment.data().getMaxDoc() << Integer.SIZE;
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

    /** Bounds the memory of the candidates. */
    void maybeFlushCandidates() {
        if (selector.isFull()) {
            selector.flushCandidates(this::readSegment);
        }
    }

    Plan createFilterPlan(CachedSegment segment, Query filter) throws IOException {
        return planners.apply(segment.getShard()).createPlan(filter, false);
    }

    static Query addFilter(Query query, Query filter) {
        return new BooleanQuery.Builder()
                .add(query, BooleanClause.Occur.MUST)
                .add(filter, BooleanClause.Occur.FILTER)
                .build();
    }
}
