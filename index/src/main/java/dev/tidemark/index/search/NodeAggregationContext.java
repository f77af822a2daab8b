package dev.tidemark.index.search;

import dev.tidemark.index.search.aggregation.AggregationContext;
import dev.tidemark.index.search.aggregation.BucketBudget;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.search.execution.DocRange;
import dev.tidemark.index.search.execution.Matcher;
import dev.tidemark.index.search.execution.QueryPlanner;
import dev.tidemark.index.search.query.QueryParser;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.function.Function;
import org.apache.lucene.search.Query;
import tools.jackson.databind.JsonNode;

/** The queries, limits and deadline of one search's aggregations on an index node. Not thread-safe. */
final class NodeAggregationContext implements AggregationContext {
    private final QueryParser parser;
    private final Function<CachedShard, QueryPlanner> planners;
    private final BucketBudget bucketBudget;
    private final FetchBudget fetchBudget;
    private final SearchDeadline deadline;

    private final IdentityHashMap<Query, QueryPlans> filters = new IdentityHashMap<>(4);

    NodeAggregationContext(
            QueryParser parser,
            Function<CachedShard, QueryPlanner> planners,
            SearchLimits limits,
            FetchBudget fetchBudget,
            SearchDeadline deadline) {
        this.parser = parser;
        this.planners = planners;
        this.fetchBudget = fetchBudget;
        this.deadline = deadline;
        bucketBudget = new BucketBudget(SearchSettings.MAX_COLLECTED_BUCKETS.key(), limits.maxCollectedBuckets());
    }

    @Override
    public Query parseQuery(JsonNode query) {
        return parser.parseQuery(query);
    }

    @Override
    public CachedSegment.BatchFilter openFilter(Query query, CachedSegment segment) throws IOException {
        Matcher matcher = filters.computeIfAbsent(query, _ -> new QueryPlans(planners, query, false))
                .getPlan(segment)
                .openMatcher(DocRange.ofSegment(segment), 0, 0);
        return (docIds, count) -> matcher == null || count == 0 ? 0 : matcher.retainMatches(docIds, count);
    }

    @Override
    public void addBuckets(long bucketCount) {
        bucketBudget.addBuckets(bucketCount);
        fetchBudget.addBuckets(bucketCount);
    }

    @Override
    public void addBytes(long byteCount) {
        fetchBudget.addBytes(byteCount);
    }

    @Override
    public void checkDeadline() {
        deadline.throwIfExpired();
    }
}
