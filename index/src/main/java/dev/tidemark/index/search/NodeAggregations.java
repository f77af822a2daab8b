package dev.tidemark.index.search;

import dev.tidemark.core.settings.SearchSettings;
import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.search.aggregation.AggregationCache;
import dev.tidemark.index.search.aggregation.AggregationContext;
import dev.tidemark.index.search.aggregation.AggregationPass;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.search.execution.DocRange;
import dev.tidemark.index.search.execution.Matcher;
import dev.tidemark.index.search.execution.QueryPlanner;
import dev.tidemark.index.search.execution.WordFilter;
import dev.tidemark.query.SearchDefinition;
import dev.tidemark.query.SearchLimits;
import dev.tidemark.query.aggregation.Aggregation;
import dev.tidemark.query.aggregation.BucketBudget;
import dev.tidemark.query.aggregation.PartialAggregate;
import dev.tidemark.query.aggregation.SingleBucketAggregation;
import dev.tidemark.query.dsl.QueryParser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The aggregations of one search on an index node: a pass over the matches, and further ones for {@code global}. Not thread-safe. */
final class NodeAggregations implements AggregationContext {
    private final QueryParser parser;
    private final boolean hasRelativeBounds;
    private final Function<CachedShard, QueryPlanner> planners;
    private final BucketBudget bucketBudget;
    private final FetchBudget fetchBudget;
    private final SearchDeadline deadline;
    private final AggregationCache cache;
    private final boolean allowsLargeHistogramKeys;
    private final IdentityHashMap<Query, QueryPlans> plans = new IdentityHashMap<>(4);

    /** A plan may keep matches by segment index, which an earlier state of a segment shares with the current one. */
    private final IdentityHashMap<Query, QueryPlans> earlierStatePlans = new IdentityHashMap<>(4);

    NodeAggregations(
            ParsedSearch parsed,
            Function<CachedShard, QueryPlanner> planners,
            SearchLimits limits,
            FetchBudget fetchBudget,
            SearchDeadline deadline,
            AggregationCache cache,
            boolean allowsLargeHistogramKeys) {
        this.allowsLargeHistogramKeys = allowsLargeHistogramKeys;
        parser = parsed.parser();
        hasRelativeBounds = parsed.definition().aggregationsReadTime();
        this.planners = planners;
        bucketBudget = new BucketBudget(SearchSettings.MAX_COLLECTED_BUCKETS.key(), limits.maxCollectedBuckets());
        this.fetchBudget = fetchBudget;
        this.deadline = deadline;
        this.cache = cache;
    }

    /** Returns the pass that must be given the matches of {@code query}, which is that of {@code search}. */
    AggregationPass createMatchPass(SearchDefinition search, Query query) {
        return createPass(
                query,
                search.query(),
                search.aggregations().stream()
                        .filter(aggregation -> !aggregation.isGlobal())
                        .toList());
    }

    private AggregationPass createPass(Query query, @Nullable JsonNode queryJson, List<Aggregation> aggregations) {
        return new AggregationPass(
                query, parser.getSchema().getDefinitionDigest() + queryJson, aggregations, this, bucketBudget, cache);
    }

    private void collectMatches(AggregationPass pass, List<Segment> segments) {
        for (Segment segment : segments) {
            segment.runRead(() -> {
                AggregationPass.SegmentCollector collector = pass.openSegment(segment.data());
                if (collector != null) {
                    getPlans(pass.getQuery()).collectMatches(segment.data(), collector);
                }
            });
        }
    }

    /**
     * Collects the {@code global} aggregations, and returns one result per aggregation.
     *
     * @param complete whether the node reads every shard
     */
    List<PartialAggregate> finishAggregations(
            SearchDefinition search,
            AggregationPass matchPass,
            List<Segment> segments,
            boolean complete,
            boolean exhaustive) {
        List<PartialAggregate> partials = new ArrayList<>();
        for (Aggregation aggregation : search.aggregations()) {
            partials.add(
                    aggregation instanceof SingleBucketAggregation global && global.isGlobal()
                            ? computeGlobalPartial(global.getChildren(), segments, complete, exhaustive)
                            : matchPass.exportPartial(aggregation, complete, exhaustive));
        }
        return partials;
    }

    private QueryPlans getPlans(Query query) {
        return plans.computeIfAbsent(query, this::createPlans);
    }

    private QueryPlans createPlans(Query query) {
        return new QueryPlans(planners, query, false);
    }

    @Override
    public Query parseQuery(JsonNode query) {
        return parser.parseQuery(query);
    }

    @Override
    public boolean allowsLargeHistogramKeys() {
        return allowsLargeHistogramKeys;
    }

    @Override
    public boolean hasRelativeBounds() {
        return hasRelativeBounds;
    }

    @Override
    public boolean hasRelativeDates() {
        return parser.hasRelativeDates();
    }

    @Override
    public CachedSegment.BatchFilter openFilter(Query query, CachedSegment segment) throws IOException {
        return (segment.hasEarlierState() ? earlierStatePlans : plans)
                .computeIfAbsent(query, this::createPlans)
                .openFilter(segment);
    }

    @Override
    public @Nullable WordFilter findWordFilter(Query query, CachedSegment segment, ColumnVersion column)
            throws IOException {
        Matcher matcher = getPlans(query).getPlan(segment).openMatcher(DocRange.ofSegment(segment), 0, 0);
        return matcher == null ? (_, _) -> 0 : matcher.findWordFilter(column);
    }

    @Override
    public @Nullable DocRange findInterval(Query query, CachedSegment segment) throws IOException {
        Matcher matcher =
                getPlans(query).getPlan(segment).openMatcher(DocRange.ofSegment(segment), segment.getMaxDoc(), 0);
        return matcher == null ? null : matcher.findInterval(segment);
    }

    @Override
    public void reserveBuckets(long bucketCount) {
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

    /**
     * Computes a {@code global} aggregation. A {@code filter} directly below it runs as a
     * query, instead of testing every document.
     */
    private PartialAggregate computeGlobalPartial(
            List<Aggregation> children, List<Segment> segments, boolean complete, boolean exhaustive) {
        List<Aggregation> unfiltered = children.stream()
                .filter(child -> !(child instanceof SingleBucketAggregation))
                .toList();
        AggregationPass unfilteredPass = unfiltered.isEmpty() ? null : executePass(segments, null, unfiltered);
        List<PartialAggregate> partials = new ArrayList<>();
        for (Aggregation child : children) {
            if (child instanceof SingleBucketAggregation filtered) {
                AggregationPass pass = executePass(segments, filtered.getFilter(), filtered.getChildren());
                partials.add(PartialAggregate.ofSingleBucket(
                        pass.getMatchCount(),
                        filtered.getChildren().stream()
                                .map(inner -> pass.exportPartial(inner, complete, exhaustive))
                                .toList()));
            } else {
                partials.add(Objects.requireNonNull(unfilteredPass).exportPartial(child, complete, exhaustive));
            }
        }
        long docCount = segments.stream()
                .mapToLong(segment -> segment.data().getReader().numDocs())
                .sum();
        return PartialAggregate.ofSingleBucket(docCount, partials);
    }

    /** Returns the finished pass over the matches of {@code query}, or over all documents if that is null. */
    private AggregationPass executePass(
            List<Segment> segments, @Nullable JsonNode query, List<Aggregation> aggregations) {
        AggregationPass pass = createPass(parser.parseQuery(query), query, aggregations);
        collectMatches(pass, segments);
        return pass;
    }
}
