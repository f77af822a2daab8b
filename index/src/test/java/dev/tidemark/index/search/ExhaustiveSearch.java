package dev.tidemark.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.tidemark.core.Json;
import dev.tidemark.index.paths.ForcedPaths;
import dev.tidemark.index.search.aggregation.AggregationCache;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.LiveSearcher;
import dev.tidemark.index.search.cache.SegmentCache;
import dev.tidemark.index.search.execution.BatchScorer;
import dev.tidemark.index.search.execution.QueryPlanner;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.index.search.sort.HitOrder;
import dev.tidemark.index.search.sort.HitSelector;
import dev.tidemark.index.search.sort.SortParser;
import dev.tidemark.index.search.sort.TopHitsCollector;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.mapping.Schema;
import dev.tidemark.protocol.shard.ShardSearchResponse;
import dev.tidemark.query.SearchDefinition;
import dev.tidemark.query.aggregation.PartialAggregate;
import dev.tidemark.query.dsl.QueryParser;
import dev.tidemark.query.dsl.SearchTime;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import tools.jackson.databind.node.ObjectNode;

/** The expected response of a search, without access paths or pruning: Lucene's scorers find every match, and all matches are sorted. */
final class ExhaustiveSearch {
    private final String body;
    private final Schema schema;
    private final SearchDefinition search;
    private final TopHitsCollector allHits;
    private final List<String> expectedKeys;
    private final List<byte[]> expectedJsons;
    private final List<String> expectedBuckets;
    long scoreCount;
    long roundedScoreCount;

    ExhaustiveSearch(String body, List<ShardView> views) throws IOException {
        this.body = body;
        SegmentCache disabledCache = new SegmentCache(ForcedPaths.createManager(0, () -> 0));
        ObjectNode json = (ObjectNode) Json.MAPPER.readTree(body.replace('\'', '"'));
        schema = Schema.of(views.getFirst().getLayout());
        search = SearchDefinition.parseSearch(json.deepCopy(), schema, RandomShards.LIMITS, new SearchTime(0));
        HitOrder order = new SortParser(schema).parseOrder(search.sort(), search.searchAfter());
        int docCount = views.stream()
                .mapToInt(view -> view.getSearcher().getIndexReader().numDocs())
                .sum();
        allHits = new TopHitsCollector(order, docCount + 1, Long.MAX_VALUE, search.trackScores(), _ -> {});
        collectAllMatches(RandomShards.listSegments(views, disabledCache));
        expectedKeys = allHits.listCandidates().stream()
                .limit(search.size() == 0 ? 0 : search.from() + search.size())
                .map(candidate -> HexFormat.of().formatHex(order.encodeKey(candidate.values())))
                .toList();
        expectedJsons = RandomShards.executeSearch(body, views, disabledCache, new AggregationCache(0))
                .hitJsons();
        String aggregatingBody = json.retain("query", "aggs").put("size", 0).toString();
        expectedBuckets = listBuckets(
                RandomShards.executeSearch(aggregatingBody, views, disabledCache, new AggregationCache(0))
                        .aggregates(),
                0);
    }

    void checkResponse(ShardSearchResponse response, String label) {
        String description = label + ": " + body;
        assertThat(response.hitKeys())
                .as(description)
                .map(HexFormat.of()::formatHex)
                .containsExactlyElementsOf(expectedKeys);
        assertThat(response.hitCount())
                .as(description)
                .isBetween(
                        response.hitCountExact() ? allHits.getHitCount() : search.hitCountLimit() + 1,
                        allHits.getHitCount());
        assertThat((Object) response.maxScore())
                .as(description)
                .isEqualTo(search.size() == 0 ? Float.NaN : allHits.getMaxScore());
        assertThat(response.hitJsons()).as(description).containsExactlyElementsOf(expectedJsons);
        assertThat(listBuckets(response.aggregates(), 0)).as(description).isEqualTo(expectedBuckets);
    }

    /** Formats the buckets and the metrics in the parent bucket {@code row}. */
    static List<String> listBuckets(List<PartialAggregate> aggregates, int row) {
        return aggregates.stream()
                .flatMap(aggregate -> aggregate.statistics().length > 0
                        ? Stream.of(formatMetric(aggregate, row))
                        : IntStream.range(
                                        aggregate.bucketOffsets()[row],
                                        aggregate.bucketOffsets()[row + 1])
                                .mapToObj(i -> (aggregate.terms() == null
                                                ? aggregate.keys()[i]
                                                : aggregate.terms().getTerm(i))
                                        + "=" + aggregate.counts()[i] + listBuckets(aggregate.children(), i))
                                .sorted())
                .toList();
    }

    /** Formats the count, the minimum and the maximum. The parts of a compensated sum depend on the order of the values. */
    private static String formatMetric(PartialAggregate metric, int row) {
        int length = metric.statistics().length / metric.counts().length;
        return metric.counts()[row]
                + Arrays.toString(Arrays.copyOfRange(metric.statistics(), (row + 1) * length - 2, (row + 1) * length));
    }

    private void collectAllMatches(List<Segment> segments) throws IOException {
        QueryParser parser = new QueryParser(schema, RandomShards.LIMITS.maxNestingDepth(), new SearchTime(0));
        Query query = search.postFilter() == null
                ? parser.parseQuery(search.query())
                : HitSearch.addFilter(parser.parseQuery(search.query()), parser.parseQuery(search.postFilter()));
        Workspace.getCurrent().startSearch(() -> {}, _ -> {});
        HitSelector selector = allHits.createSelector(null);
        for (int i = 0; i < segments.size(); i++) {
            CachedSegment segment = segments.get(i).data();
            LiveSearcher searcher =
                    new LiveSearcher(segments.get(i).view().getSearcher(), segment.getShard(), () -> {});
            Scorer expected = searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE, 1)
                    .scorer(segment.getLeaf());
            BatchScorer actual =
                    new QueryPlanner(searcher).createPlan(query, true).openScorer(segment);
            HitSelector.SegmentSelector candidates = selector.openSegment(segment, i);
            DocIdSetIterator matches = expected == null ? DocIdSetIterator.empty() : expected.iterator();
            while (matches.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                int[] docIds = {matches.docID()};
                if (segment.retainLiveDocuments(docIds, 1) == 1) {
                    float[] scores = new float[1];
                    actual.computeScores(docIds, 1, 0, scores);
                    checkScore(scores[0], expected.score());
                    allHits.addHitCount(1);
                    candidates.addMatches(docIds, 1, scores, new long[1]);
                }
            }
        }
        selector.flushCandidates(
                (segmentIndex, read) -> segments.get(segmentIndex).runRead(read));
    }

    /** Lucene groups a sum differently in a segment that lacks some clauses, which can change the last bit. */
    private void checkScore(float actual, float expected) {
        scoreCount++;
        roundedScoreCount += actual == expected ? 0 : 1;
        if (!(Math.abs(actual - expected) <= 2 * Math.ulp(expected))) {
            fail("expected the score %s, got %s, for %s", expected, actual, search.query());
        }
    }
}
