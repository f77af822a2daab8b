package dev.tidemark.index.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.index.search.aggregation.AggregationCache;
import dev.tidemark.index.search.aggregation.AggregationPass;
import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.search.cache.LiveSearcher;
import dev.tidemark.index.search.execution.QueryAnalysis;
import dev.tidemark.index.search.execution.QueryPlanner;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.index.search.sort.HitOrder;
import dev.tidemark.index.search.sort.TopHitsCollector;
import dev.tidemark.index.search.sort.TopHitsCollector.Candidate;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import dev.tidemark.protocol.shard.ShardSearchResponse;
import dev.tidemark.query.SearchDefinition;
import dev.tidemark.query.SearchLimits;
import dev.tidemark.query.aggregation.KeyPattern;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** One execution of a search, on one thread, over all the shards of it that this node answers for. */
final class NodeSearch {
    /** Standard deviations of margin around this node's expected share of the merged hits. */
    private static final double SHARE_MARGIN = 3.5;

    /** The same for the hits that are sent at once. The gateway fetches any other; see journal/read-path.md. */
    private static final double FETCH_MARGIN = 1.6;

    /** Covers the skew of the distribution at small shares, since a node that collects too few hits makes all search again. */
    private static final int SPARE_HIT_COUNT = 3;

    /** A node sends no hit at once if it expects this many to be unused, which cost as much as a call that fetches. */
    private static final int MAX_UNUSED_HIT_COUNT = 10;

    /** A search that has taken this long sends all hits, because the tick could be released before a fetch. */
    private static final Duration SLOW_SEARCH_TIME = Duration.ofMillis(500);

    private static final byte[] OMITTED_HIT = new byte[0];

    private final ShardSearchRequest request;
    private final SearchLimits limits;
    private final SearchDeadline deadline;
    private final FetchBudget fetchBudget;
    private final AggregationCache aggregationCache;
    private final ParsedSearch parsed;
    private final SearchDefinition search;
    private final List<ShardView> views;
    private final List<Segment> segments;

    /** The ratio of the index's documents that are in these shards. */
    private final double share;

    private final QueryAnalysis analysis = new QueryAnalysis();
    private final IdentityHashMap<CachedShard, QueryPlanner> planners = new IdentityHashMap<>(4);

    NodeSearch(
            ShardSearchRequest request,
            ParsedSearch parsed,
            List<ShardView> views,
            List<Segment> segments,
            SearchLimits limits,
            SearchDeadline deadline,
            FetchBudget fetchBudget,
            AggregationCache aggregationCache) {
        this.aggregationCache = aggregationCache;
        this.fetchBudget = fetchBudget;
        this.request = request;
        this.limits = limits;
        this.deadline = deadline;
        this.parsed = parsed;
        search = parsed.definition();
        share = (double) views.size() / views.getFirst().getLayout().shardCount();
        this.views = views;
        this.segments = segments;
    }

    ShardSearchResponse executeSearch() {
        deadline.lowerTimeout(search.timeout());
        deadline.throwIfExpired();
        Workspace.getCurrent().startSearch(deadline::throwIfExpired, fetchBudget::addWorkingBytes);
        try {
            if (request.fetch() != null) {
                return fetchHits(request.fetch());
            }

            UnmappedFieldCheck unmappedFields =
                    new UnmappedFieldCheck(views, request.pendingMappingFilter() != null, deadline);
            if (search.hitFields().details() != null) {
                unmappedFields.checkPatterns(
                        parsed.schema(), search.hitFields().details().getFieldPatterns());
            }
            ShardSearchResponse response = executeQueries(parsed.query(), parsed.postFilter(), parsed.order());
            // The filters of aggregations are parsed during the execution.
            unmappedFields.checkPatterns(parsed.schema(), parsed.parser().getFieldPatterns());
            return response;
        } catch (IllegalArgumentException e) {
            // Lucene rejects some queries only when it rewrites them, such as boosts whose product overflows.
            throw new ApiException(400, "query_shard_exception", "failed to execute query: " + e.getMessage(), e);
        } catch (IndexSearcher.TooManyClauses e) {
            throw new ApiException(
                    400,
                    "too_many_clauses",
                    "the query has more clauses than [limits.max_clause_count] of " + limits.maxClauseCount());
        } finally {
            Workspace.getCurrent().finishSearch();
        }
    }

    private ShardSearchResponse fetchHits(ShardSearchRequest.Fetch fetch) {
        HitOrder order = parsed.order();
        List<byte[]> jsons = renderHits(HitAddresses.resolveHits(fetch, order, segments), order);
        return new ShardSearchResponse(0, false, Float.NaN, false, fetch.hitKeys(), jsons, new byte[0], List.of());
    }

    private ShardSearchResponse executeQueries(Query query, @Nullable Query postFilter, HitOrder order) {
        KeyPattern.compilePatterns(search.keyPatterns(), deadline::throwIfExpired, fetchBudget::addWorkingBytes);
        NodeAggregations aggregations = new NodeAggregations(
                parsed,
                this::getPlanner,
                limits,
                fetchBudget,
                deadline,
                aggregationCache,
                request.allowsLargeHistogramKeys());
        AggregationPass pass = search.aggregations().isEmpty() ? null : aggregations.createMatchPass(search, query);
        boolean counted = pass != null && postFilter == null;
        long docCount = 0;
        for (Segment segment : segments) {
            docCount += segment.data().getMaxDoc();
        }
        int hitLimit = computeHitLimit();
        int capacity = (int) Math.min(hitLimit, docCount + 1);
        boolean rescored = !search.rescores().isEmpty();
        TopHitsCollector hits = new TopHitsCollector(
                order,
                rescored ? 0 : capacity,
                counted ? SearchDefinition.NO_HIT_COUNT : computeHitCountLimit(),
                search.trackScores(),
                fetchBudget::addWorkingBytes);
        new HitSearch(segments, this::getPlanner, query, postFilter, hits).collectHits(pass);
        List<Candidate> candidates = rescored
                ? new RescoredSearch(
                                segments,
                                this::getPlanner,
                                order,
                                fetchBudget::addWorkingBytes,
                                search.rescores(),
                                parsed.parser())
                        .findHits(query, postFilter, capacity)
                : hits.listCandidates();
        List<byte[]> keys = new ArrayList<>(candidates.size());
        for (Candidate candidate : candidates) {
            fetchBudget.addKeyBytes(HitOrder.computeKeyLength(candidate.values()));
            keys.add(order.encodeKey(candidate.values()));
        }
        return new ShardSearchResponse(
                pass != null && counted ? pass.getMatchCount() : hits.getHitCount(),
                counted || !hits.isCountComplete(),
                rescored && !candidates.isEmpty() ? candidates.getFirst().score() : hits.getMaxScore(),
                candidates.size() == hitLimit && hitLimit > 0 && hitLimit < search.from() + search.size(),
                keys,
                renderHits(candidates, order),
                HitAddresses.encodeAddresses(share == 1 ? List.of() : candidates),
                pass == null
                        ? List.of()
                        : aggregations.finishAggregations(search, pass, segments, share == 1, request.exhaustive()));
    }

    private QueryPlanner getPlanner(CachedShard shard) {
        for (int i = 0;
                !planners.containsKey(shard);
                i += segments.get(i).data().getShard().getSegments().size()) {
            if (segments.get(i).data().getShard().equals(shard)) {
                LiveSearcher searcher = new VectorSearcher(segments.get(i).view(), shard, deadline::throwIfExpired);
                planners.put(shard, new QueryPlanner(searcher, analysis));
            }
        }
        return Objects.requireNonNull(planners.get(shard));
    }

    /**
     * Returns how many hits this node collects: its share of the page with a margin, if that at least halves them. Scores are
     * not spread evenly, because a shard's statistics shift all of its scores alike. See journal/search-fan-out.md.
     */
    private int computeHitLimit() {
        int pageEnd = search.size() == 0 ? 0 : search.from() + search.size();
        if (!request.acceptsTruncatedHits()
                || parsed.order().needsScores()
                || !search.rescores().isEmpty()) {
            return pageEnd;
        }
        long limit = estimateShare(pageEnd, SHARE_MARGIN) + SPARE_HIT_COUNT;
        return 2 * limit <= pageEnd ? (int) limit : pageEnd;
    }

    private long computeHitCountLimit() {
        long limit = search.hitCountLimit();
        return limit <= 0 || limit == SearchDefinition.EXACT_HIT_COUNT
                ? limit
                : Math.min(limit, estimateShare(limit, SHARE_MARGIN) + 1);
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
        return Math.clamp(Math.round(hitCount * share + margin * deviation), 0, hitCount);
    }

    private List<byte[]> renderHits(List<Candidate> candidates, HitOrder order) {
        long firstRendered = estimateShare(search.from(), -FETCH_MARGIN);
        long renderedEnd = estimateShare((long) search.from() + search.size(), FETCH_MARGIN);
        if (share < 1 && !request.exhaustive()) {
            if (deadline.hasElapsed(SLOW_SEARCH_TIME)) {
                firstRendered = 0;
                renderedEnd = candidates.size();
            } else if (renderedEnd - firstRendered - search.size() * share > MAX_UNUSED_HIT_COUNT) {
                renderedEnd = 0;
            }
        }
        List<byte[]> hits = new ArrayList<>(candidates.size());
        try (HitRenderer renderer =
                new HitRenderer(request, search.hitFields(), order, segments, deadline, fetchBudget)) {
            for (Candidate candidate : candidates) {
                byte[] json = OMITTED_HIT;
                if (hits.size() >= firstRendered && hits.size() < renderedEnd) {
                    json = renderer.renderHit(candidate);
                }
                hits.add(json);
            }
        }
        return hits;
    }
}
