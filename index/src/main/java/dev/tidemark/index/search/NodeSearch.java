package dev.tidemark.index.search;

import static dev.tidemark.index.search.ShardReadException.readShard;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.mapping.Schema;
import dev.tidemark.index.ShardView;
import dev.tidemark.index.search.aggregation.AggregationCollector;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.LiveSearcher;
import dev.tidemark.index.search.query.Conjunction;
import dev.tidemark.index.search.query.QueryParser;
import dev.tidemark.index.search.sort.HitOrder;
import dev.tidemark.index.search.sort.HitSelector;
import dev.tidemark.index.search.sort.SortParser;
import dev.tidemark.index.search.sort.TopHitsCollector;
import dev.tidemark.index.search.sort.TopHitsCollector.Candidate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** One execution of a search, on one thread, over all the shards of it that this node answers for. */
final class NodeSearch {
    /** Standard deviations of margin around this node's expected share of the merged hits. */
    private static final double SHARE_MARGIN = 3.5;

    /**
     * The same for the hits that are fetched and sent. They cost more, so about 1% of the searches are repeated
     * instead.
     */
    private static final double FETCH_MARGIN = 2.25;

    /** A competitive filter costs a new weight and a points traversal, so it is built only after this many hits. */
    private static final int HITS_PER_NARROWING = 4096;

    private static final byte[] OMITTED_HIT = new byte[0];

    private final ShardSearchRequest request;
    private final SearchLimits limits;
    private final SearchDeadline deadline;
    private final FetchBudget fetchBudget;
    private final Schema schema;
    private final SearchDefinition search;
    private final List<Segment> segments;

    /** The ratio of the index's documents that are in these shards. */
    private final double share;

    private long lastNarrowingHitCount;

    private record RankedSegment(int index, @Nullable Object bestValue) {}

    NodeSearch(
            ShardSearchRequest request,
            List<ShardView> views,
            List<Segment> segments,
            SearchLimits limits,
            SearchDeadline deadline,
            FetchBudget fetchBudget) {
        this.fetchBudget = fetchBudget;
        this.request = request;
        this.limits = limits;
        this.deadline = deadline;
        schema = Schema.of(views.getFirst().getLayout());
        search =
                SearchDefinition.parseSearch(Json.MAPPER.readTree(request.body()), schema, limits, request.nowMillis());
        share = (double) views.size() / views.getFirst().getLayout().shardCount();
        this.segments = segments;
    }

    ShardSearchResponse executeSearch() {
        deadline.lowerTimeout(search.timeout());
        deadline.throwIfExpired();
        try {
            QueryParser parser = new QueryParser(schema, limits.maxNestingDepth(), request.nowMillis());
            Query query = parser.parseQuery(search.query());
            Query hitQuery =
                    search.postFilter() == null ? query : addFilter(query, parser.parseQuery(search.postFilter()));
            return executeQueries(
                    parser, query, hitQuery, new SortParser(schema).parseOrder(search.sort(), search.searchAfter()));
        } catch (IllegalArgumentException e) {
            // Lucene rejects some queries only when it rewrites them, such as boosts whose product overflows.
            throw new ApiException(400, "query_shard_exception", "failed to execute query: " + e.getMessage(), e);
        } catch (IndexSearcher.TooManyClauses e) {
            throw new ApiException(
                    400,
                    "too_many_clauses",
                    "the query has more clauses than [limits.max_clause_count] of " + limits.maxClauseCount());
        }
    }

    private ShardSearchResponse executeQueries(QueryParser parser, Query query, Query hitQuery, HitOrder order) {
        AggregationCollector aggregations = new AggregationCollector(
                search.aggregations(), new NodeAggregationContext(parser, segments, limits, fetchBudget, deadline));
        boolean counted = !search.aggregations().isEmpty() && search.postFilter() == null;
        int capacity = search.size() == 0 ? 0 : search.from() + search.size();
        TopHitsCollector hits = new TopHitsCollector(
                order,
                capacity,
                counted ? SearchDefinition.NO_HIT_COUNT : computeHitCountLimit(),
                search.trackScores());
        boolean collected = tryCollectConjunction(hitQuery, hits, counted ? aggregations : null);
        if (!search.aggregations().isEmpty() && !(collected && counted)) {
            collectAggregations(query, aggregations::createLeafCollector);
        }
        if (aggregations.hasGlobalAggregations()) {
            collectAggregations(MatchAllDocsQuery.INSTANCE, aggregations::createGlobalCollector);
        }
        if (!collected) {
            collectHits(hitQuery, hits);
        }
        List<Candidate> candidates = hits.listCandidates();
        List<byte[]> keys = new ArrayList<>(candidates.size());
        candidates.forEach(candidate -> keys.add(order.encodeKey(candidate.values())));
        return new ShardSearchResponse(
                counted ? aggregations.getHitCount() : hits.getHitCount(),
                counted || !hits.isCountComplete(),
                hits.getMaxScore(),
                keys,
                renderHits(candidates, order),
                aggregations.exportPartials(share == 1, request.exhaustive()));
    }

    private boolean tryCollectConjunction(
            Query query, TopHitsCollector hits, @Nullable AggregationCollector aggregations) {
        Conjunction conjunction = Conjunction.fromQuery(query);
        HitSelector selector = conjunction == null
                ? null
                : hits.createSelector(
                        conjunction.getScoredTerms().isEmpty() ? Float.valueOf(conjunction.getConstantScore()) : null);
        if (conjunction == null || selector == null) {
            return false;
        }

        String sortField = schema.getSortKeys().isEmpty()
                ? ""
                : schema.getSortKeys().getFirst().field().getName();
        if (conjunction.matchesAll()) {
            return aggregations == null
                    && new MatchAllSearch(segments, selector, conjunction.getConstantScore())
                            .tryCollectMatches(hits, sortField);
        }
        return new ConjunctionSearch(segments, conjunction, hits, selector, aggregations, deadline)
                .tryCollectMatches(sortField);
    }

    /** A pass of its own needs no scores, and leaves the pass for the hits free to prune. */
    private void collectAggregations(Query query, Function<CachedSegment, LeafCollector> collectorFactory) {
        Weights weights = new Weights(query, ScoreMode.COMPLETE_NO_SCORES);
        for (Segment segment : segments) {
            segment.runRead(() -> {
                LeafCollector collector = collectorFactory.apply(segment.data());
                segment.collectMatches(weights.getWeight(segment), collector, deadline);
                collector.finish();
            });
        }
    }

    private long computeHitCountLimit() {
        long limit = search.hitCountLimit();
        return limit <= 0 || limit == SearchDefinition.EXACT_HIT_COUNT ? limit : estimateShare(limit, SHARE_MARGIN);
    }

    /**
     * Bounds how many of the first {@code hitCount} merged hits are this node's: from above for a positive {@code
     * margin}, else from below. Ids are hashed to shards, so the number is binomial.
     */
    private long estimateShare(long hitCount, double margin) {
        if (share == 1) {
            return hitCount;
        }
        if (request.exhaustive()) {
            return margin > 0 ? hitCount : 0;
        }
        double deviation = Math.sqrt(hitCount * share * (1 - share));
        return Math.clamp(Math.round(hitCount * share + margin * deviation + Math.signum(margin)), 0, hitCount);
    }

    private void collectHits(Query query, TopHitsCollector hits) {
        List<RankedSegment> ranking = new ArrayList<>(segments.size());
        for (int i = 0; i < segments.size(); i++) {
            Segment segment = segments.get(i);
            if (segment.data().getReader().numDocs() > 0) {
                ranking.add(new RankedSegment(
                        i, readShard(segment.view().getShard(), () -> hits.readBestValue(segment.data()))));
            }
        }
        ranking.sort((left, right) -> hits.compareBestValues(left.bestValue(), right.bestValue()));
        Weights weights = new Weights(query, hits.getScoreMode());
        for (RankedSegment ranked : ranking) {
            boolean competitive = hits.isCompetitive(ranked.bestValue());
            if (competitive || !hits.isCountComplete()) {
                segments.get(ranked.index()).runRead(() -> collectSegment(ranked.index(), competitive, weights, hits));
            }
        }
    }

    private void collectSegment(int segmentIndex, boolean competitive, Weights weights, TopHitsCollector hits)
            throws IOException {
        Segment segment = segments.get(segmentIndex);
        Weight weight = weights.getWeight(segment);
        int knownCount = competitive ? -1 : weight.count(segment.getLeaf());
        if (knownCount >= 0) {
            hits.addHitCount(knownCount);
            return;
        }
        LeafCollector collector = hits.createLeafCollector(segment.data(), segmentIndex, competitive);
        segment.collectMatches(weight, collector, deadline, () -> {
            Query filter = hits.getHitCount() - lastNarrowingHitCount < HITS_PER_NARROWING
                    ? null
                    : hits.createCompetitiveFilter();
            if (filter == null) {
                return null;
            }
            lastNarrowingHitCount = hits.getHitCount();
            weights.setFilter(filter);
            return weights.getWeight(segment);
        });
    }

    private List<byte[]> renderHits(List<Candidate> candidates, HitOrder order) {
        long firstRendered = estimateShare(search.from(), -SHARE_MARGIN);
        long renderedEnd = estimateShare((long) search.from() + search.size(), FETCH_MARGIN);
        List<byte[]> hits = new ArrayList<>(candidates.size());
        try (HitRenderer renderer = new HitRenderer(request.indexName(), search.hitFields(), order, segments)) {
            for (Candidate candidate : candidates) {
                byte[] json = OMITTED_HIT;
                if (hits.size() >= firstRendered && hits.size() < renderedEnd) {
                    json = renderer.renderHit(candidate);
                    fetchBudget.addBytes(json.length);
                    deadline.throwIfExpired();
                }
                hits.add(json);
            }
        }
        return hits;
    }

    private static Query addFilter(Query query, Query filter) {
        return new BooleanQuery.Builder()
                .add(query, Occur.MUST)
                .add(filter, Occur.FILTER)
                .build();
    }

    /** The weights of one query, created per shard on first use. Scores depend only on the shard's own statistics. */
    private final class Weights {
        private final Query query;
        private final ScoreMode scoreMode;
        private final IdentityHashMap<ShardView, Weight> weights = new IdentityHashMap<>(8);
        private @Nullable Query filter;

        Weights(Query query, ScoreMode scoreMode) {
            this.query = query;
            this.scoreMode = scoreMode;
        }

        void setFilter(Query competitiveFilter) {
            filter = competitiveFilter;
            weights.clear();
        }

        Weight getWeight(Segment segment) throws IOException {
            Weight weight = weights.get(segment.view());
            if (weight == null) {
                IndexSearcher searcher = new LiveSearcher(
                        segment.view().getSearcher(), segment.data().getShard(), deadline::throwIfExpired);
                Query rewritten = searcher.rewrite(scoreMode.needsScores() ? query : new ConstantScoreQuery(query));
                // The filter is rewritten apart, so that it does not count toward the clause limit.
                weight = searcher.createWeight(
                        filter == null ? rewritten : addFilter(rewritten, searcher.rewrite(filter)), scoreMode, 1);
                weights.put(segment.view(), weight);
            }
            return weight;
        }
    }
}
