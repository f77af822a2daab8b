package dev.tidemark.index.search;

import dev.tidemark.index.search.aggregation.AggregationPass;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.search.execution.DocRange;
import dev.tidemark.index.search.execution.Matcher;
import dev.tidemark.index.search.execution.Plan;
import dev.tidemark.index.search.execution.QueryPlanner;
import dev.tidemark.index.search.execution.Workspace;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.function.Function;
import org.apache.lucene.search.Query;

/** The plans of one query, created per shard on first use. Scores depend only on the shard's own statistics. */
final class QueryPlans {
    private final Function<CachedShard, QueryPlanner> planners;
    private final Query query;
    private final boolean scored;
    private final IdentityHashMap<CachedShard, Plan> plans = new IdentityHashMap<>(4);

    interface BatchConsumer {
        void acceptDocuments(int[] docIds, int count) throws IOException;
    }

    QueryPlans(Function<CachedShard, QueryPlanner> planners, Query query, boolean scored) {
        this.planners = planners;
        this.query = query;
        this.scored = scored;
    }

    Plan getPlan(CachedSegment segment) throws IOException {
        Plan plan = plans.get(segment.getShard());
        if (plan == null) {
            plan = planners.apply(segment.getShard()).createPlan(query, scored);
            plans.put(segment.getShard(), plan);
        }
        return plan;
    }

    CachedSegment.BatchFilter openFilter(CachedSegment segment) throws IOException {
        Matcher matcher = getPlan(segment).openMatcher(DocRange.ofSegment(segment), 0, 0);
        return (docIds, count) -> matcher == null || count == 0 ? 0 : matcher.retainMatches(docIds, count);
    }

    /** Passes all live matches in {@code segment} to {@code collector}, and finishes it. */
    void collectMatches(CachedSegment segment, AggregationPass.SegmentCollector collector) throws IOException {
        visitMatches(segment, collector::collectDocuments);
        collector.finish();
    }

    /** Passes all live matches in {@code segment} to {@code consumer}, in ascending order. */
    void visitMatches(CachedSegment segment, BatchConsumer consumer) throws IOException {
        DocRange range = DocRange.ofSegment(segment);
        Matcher matcher = range.end() == 0 ? null : getPlan(segment).openMatcher(range, range.end(), 0);
        if (matcher != null) {
            matcher.planLead(range, Long.MAX_VALUE);
        }
        int[] docIds = Workspace.getCurrent().ints.acquireElement();
        for (int from = 0; matcher != null && from < range.end(); ) {
            Workspace.getCurrent().checkDeadline();
            int to = Math.min(range.end(), matcher.findWindowEnd(from, Workspace.BATCH_SIZE));
            int count = matcher.readLiveMatches(segment, from, to, docIds);
            if (count > 0) {
                consumer.acceptDocuments(docIds, count);
            }
            from = to;
        }
        Workspace.getCurrent().ints.releaseElement();
    }
}
