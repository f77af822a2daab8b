package dev.tidemark.index.search;

import dev.tidemark.index.search.aggregation.AggregationPass;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.AccessMethod;
import dev.tidemark.index.search.execution.BatchScorer;
import dev.tidemark.index.search.execution.Costs;
import dev.tidemark.index.search.execution.DocRange;
import dev.tidemark.index.search.execution.Matcher;
import dev.tidemark.index.search.execution.Plan;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.index.search.sort.HitSelector;
import dev.tidemark.index.search.sort.KeyBands;
import dev.tidemark.index.search.sort.TopHitsCollector;
import java.io.IOException;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** The part of a {@link HitSearch} in one segment. It opens its matcher again as the threshold rises. Not thread-safe. */
final class SegmentSearch {
    /** A small first batch sets a threshold early, or ends a segment that is sorted as the hits are. */
    private static final int FIRST_BATCH_SIZE = 32;

    /** Reading this many matches costs about as much as opening a matcher with a new threshold. */
    private static final int MIN_COST_FOR_PRUNING = 256;

    private static final int GROWTH_FACTOR = 4;

    /** A matcher with a competitive filter is replaced after about this many matches for each requested hit. */
    private static final int COMPETITIVE_MATCHES_PER_HIT = 4;

    /** Reading a band of one block, with the opening of its matcher. */
    private static final double MIN_BAND_NANOS = 2000;

    /** The threshold version of a matcher that has every match. */
    private static final int UNPRUNED = -1;

    private final Workspace workspace = Workspace.getCurrent();
    private final HitSearch search;
    private final TopHitsCollector hits;
    private final HitSelector selector;
    private final int segmentIndex;
    private final CachedSegment segment;
    private final Plan plan;

    /** Null once it has all matches. */
    private AggregationPass.@Nullable SegmentCollector aggregations;

    /** Null unless it must be applied after the aggregations. */
    private HitSearch.@Nullable PostFilter postFilter;

    SegmentSearch(
            HitSearch search,
            CachedSegment segment,
            int segmentIndex,
            AggregationPass.@Nullable SegmentCollector aggregations)
            throws IOException {
        this.search = search;
        this.segment = segment;
        this.segmentIndex = segmentIndex;
        this.aggregations = aggregations;
        hits = search.hits;
        selector = search.selector;
        plan = search.plans.getPlan(segment);
        postFilter = aggregations == null ? null : search.postFilter;
    }

    void searchSegment() throws IOException {
        int count = hits.isCountComplete() ? 0 : plan.countLiveMatches(segment);
        hits.addHitCount(Math.max(0, count));
        // Where later documents are better, ranges of growing size are searched from the end backwards.
        long rangeSize = aggregations == null && selector.prefersLastDocuments(segment)
                ? MIN_COST_FOR_PRUNING + segment.getMaxDoc() / 4096
                : segment.getMaxDoc();
        for (long end = segment.getMaxDoc(); end > 0; end -= rangeSize, rangeSize *= GROWTH_FACTOR * GROWTH_FACTOR) {
            new Run((int) Math.max(0, end - rangeSize), (int) end, null, count >= 0).searchDocuments();
        }
        if (aggregations != null) {
            aggregations.finish();
        }
    }

    /** One pass, by ascending doc id, over the documents of a range that match a filter. The runs of a segment are disjoint. */
    private final class Run {
        private final HitSelector.SegmentSelector candidates = selector.openSegment(segment, segmentIndex);
        private final @Nullable Query filter;
        private final int rangeEnd;
        private final int competitiveStart;
        private final int competitiveEnd;
        private int from;
        private boolean counted;
        private @Nullable Matcher matcher;
        private int openedVersion;
        private float openedMaxScore;
        private double estimatedNanos;
        private @Nullable BatchScorer scorer;
        private CachedSegment.@Nullable BatchFilter hitFilter;

        Run(int start, int rangeEnd, @Nullable Query filter, boolean counted) throws IOException {
            this.filter = filter;
            this.rangeEnd = rangeEnd;
            this.counted = counted;
            from = start;
            competitiveStart = candidates.findCompetitiveStart();
            competitiveEnd = candidates.findCompetitiveEnd();
            if (hasRemainder()) {
                openMatcher();
            }
        }

        private boolean needsCount() {
            return !counted && !hits.isCountComplete();
        }

        private boolean needsEveryMatch() {
            return aggregations != null || needsCount();
        }

        private int getStart() {
            return needsEveryMatch() ? from : Math.max(from, competitiveStart);
        }

        private int getEnd() {
            return needsEveryMatch() ? rangeEnd : Math.min(rangeEnd, competitiveEnd);
        }

        private boolean hasRemainder() {
            return getStart() < getEnd() && (needsEveryMatch() || candidates.isCompetitive());
        }

        private DocRange getRemainder() {
            return new DocRange(segment, getStart(), getEnd());
        }

        void searchDocuments() throws IOException {
            maybeAggregateMatches();
            maybeCountMatches();
            int[] docIds = workspace.ints.acquireElement();
            int batchSize = chooseFirstBatchSize();
            long readCost = 0;
            long openingCost = 0;
            while (matcher != null && hasRemainder()) {
                workspace.maybeCheckDeadline();
                if (isOutdated(matcher)
                        && (openedVersion == UNPRUNED || readCost >= 2 * openingCost + MIN_COST_FOR_PRUNING / 2)) {
                    openMatcher();
                    openingCost = readCost;
                }
                Matcher lead = matcher;
                if (lead == null || (openingCost == readCost && trySearchBands(lead))) {
                    break;
                }
                from = getStart();
                int to = Math.min(getEnd(), lead.findWindowEnd(from, batchSize));
                int count = lead.readLiveMatches(segment, from, to, docIds);
                if (count > 0) {
                    collectBatch(docIds, count);
                }
                from = to;
                readCost += batchSize;
                batchSize = Math.min(GROWTH_FACTOR * batchSize, Workspace.BATCH_SIZE);
            }
            workspace.ints.releaseElement();
        }

        private int chooseFirstBatchSize() {
            boolean endsEarly = candidates.lacksThreshold() || (candidates.isBestFirst() && !needsEveryMatch());
            return endsEarly
                            && matcher != null
                            && matcher.estimateMatchCount(getRemainder()) > GROWTH_FACTOR * FIRST_BATCH_SIZE
                    ? FIRST_BATCH_SIZE
                    : Workspace.BATCH_SIZE;
        }

        /** A search with aggregations has one run. */
        private void maybeAggregateMatches() throws IOException {
            AggregationPass.SegmentCollector collector = aggregations;
            if (matcher != null
                    && collector != null
                    && new CountingPass(
                                    hits,
                                    collector,
                                    postFilter == null
                                            ? null
                                            : postFilter.filter().getPlan(segment),
                                    counted)
                            .tryCollectMatches(matcher, getRemainder(), selector.needsScores())) {
                aggregations = null;
                postFilter = null;
                counted = true;
                if (hasRemainder()) {
                    openMatcher();
                }
            }
        }

        /** Counts without listing the matches if the matcher can. The ranking then reads only the competitive ones. */
        private void maybeCountMatches() throws IOException {
            int count = matcher != null && aggregations == null && needsCount()
                    ? matcher.countLiveMatches(getRemainder(), hits.getUncountedCount())
                    : -1;
            if (count >= 0) {
                hits.addHitCount(count);
                counted = true;
                if (hasRemainder()) {
                    openMatcher();
                }
            }
        }

        /** Returns whether the threshold has risen, or the bound of the remaining scores has fallen. */
        private boolean isOutdated(Matcher opened) throws IOException {
            return isPrunable(opened)
                    && opened.isStreamed()
                    && (selector.getThresholdVersion() != openedVersion
                            || (openedMaxScore > 0 && plan.getMaxScore(getRemainder()) < openedMaxScore));
        }

        private boolean isPrunable(Matcher opened) {
            return !needsEveryMatch() && !candidates.isBestFirst() && opened.getCost() > MIN_COST_FOR_PRUNING;
        }

        private void openMatcher() throws IOException {
            DocRange range = getRemainder();
            openedVersion = needsEveryMatch() ? UNPRUNED : selector.getThresholdVersion();
            openedMaxScore = needsEveryMatch() || candidates.getMinScore() == 0 ? 0 : plan.getMaxScore(range);
            Plan leadPlan = postFilter == null ? plan : postFilter.query().getPlan(segment);
            Matcher opened = applyFilter(
                    leadPlan.openMatcher(
                            range, range.end() - range.start(), needsEveryMatch() ? 0 : candidates.getMinScore()),
                    filter,
                    range);
            Query competitiveFilter = opened != null && isPrunable(opened) ? selector.findCompetitiveFilter() : null;
            matcher = applyFilter(opened, competitiveFilter, range);
            estimatedNanos =
                    matcher == null ? 0 : matcher.planLead(range, estimateNeededMatchCount(competitiveFilter != null));
        }

        private @Nullable Matcher applyFilter(@Nullable Matcher opened, @Nullable Query query, DocRange range)
                throws IOException {
            return opened == null || query == null
                    ? opened
                    : search.createFilterPlan(segment, query).filterMatcher(opened, range, 0);
        }

        /** Estimates how many matches the next matcher lists before the run ends or replaces it. */
        private long estimateNeededMatchCount(boolean onlyCompetitive) {
            if (aggregations != null || filter != null) {
                return Long.MAX_VALUE;
            }
            if (needsCount() || candidates.isBestFirst()) {
                return Math.max(needsCount() ? hits.getUncountedCount() : 0, hits.getCapacity());
            }
            return onlyCompetitive ? (long) COMPETITIVE_MATCHES_PER_HIT * hits.getCapacity() : Long.MAX_VALUE;
        }

        /**
         * Searches the remainder in bands of the sort key, if the first one costs under half as much as {@code lead}. Filters can correlate with
         * the order, so once the bands together exceed that half, one run reads all other documents.
         */
        private boolean trySearchBands(Matcher lead) throws IOException {
            double budgetNanos = estimatedNanos / 2;
            KeyBands bands = filter == null && isPrunable(lead) && budgetNanos > MIN_BAND_NANOS
                    ? selector.findKeyBands(segment)
                    : null;
            if (bands == null) {
                return false;
            }
            double slotCount =
                    1.5 * hits.getCapacity() * bands.restrictKeys(lead) / lead.estimateMatchCount(getRemainder());
            if (slotCount * Costs.ROW_SCAN_NANOS >= budgetNanos) {
                return false;
            }
            bands.addCredit(budgetNanos);
            for (int bandCount = 0; ; bandCount++, slotCount *= 2) {
                KeyBands.Band band = bands.findNextBand(slotCount);
                Run run = band == null ? null : new Run(from, getEnd(), band.filter(), true);
                budgetNanos -= run == null ? 0 : Math.max(run.estimatedNanos, MIN_BAND_NANOS);
                if (band == null || run == null || budgetNanos < 0) {
                    if (bandCount > 0) {
                        new Run(from, getEnd(), bands.createRemainderFilter(), true).searchDocuments();
                    }
                    return bandCount > 0;
                }
                workspace.usedMethods.add(AccessMethod.KEY_BANDS);
                run.searchDocuments();
                if (!bands.finishBand(band)) {
                    return true;
                }
            }
        }

        private void collectBatch(int[] docIds, int matchCount) throws IOException {
            if (matchCount > FIRST_BATCH_SIZE * GROWTH_FACTOR) {
                workspace.checkDeadline();
            }
            if (aggregations != null) {
                aggregations.collectDocuments(docIds, matchCount);
            }
            boolean competitive = candidates.isCompetitive()
                    && docIds[matchCount - 1] >= competitiveStart
                    && docIds[0] < competitiveEnd;
            int count = matchCount;
            if (postFilter != null && (competitive || needsCount())) {
                hitFilter = hitFilter == null ? postFilter.filter().openFilter(segment) : hitFilter;
                count = hitFilter.retainDocuments(docIds, count);
            }
            hits.addHitCount(needsCount() ? count : 0);
            if (competitive && count > 0 && docIds[0] < competitiveEnd) {
                rankMatches(
                        docIds,
                        docIds[count - 1] < competitiveEnd
                                ? count
                                : Matcher.findFloorIndex(docIds, count, competitiveEnd - 1) + 1);
            }
        }

        private void rankMatches(int[] docIds, int count) throws IOException {
            float[] scores = workspace.floats.acquireElement();
            if (selector.needsScores()) {
                scorer = scorer == null ? plan.openScorer(segment) : scorer;
                scorer.computeScores(docIds, count, candidates.getMinScore(), scores);
            }
            candidates.addMatches(docIds, count, scores, workspace.longs.acquireElement());
            workspace.longs.releaseElement();
            workspace.floats.releaseElement();
            search.maybeFlushCandidates();
        }
    }
}
