package dev.tidemark.index.search;

import static dev.tidemark.index.search.RandomSearches.joinTexts;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.index.paths.AccessPathManager;
import dev.tidemark.index.paths.CopyLeases;
import dev.tidemark.index.paths.ForcedPaths;
import dev.tidemark.index.paths.PathKey;
import dev.tidemark.index.search.aggregation.AggregationCache;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.LiveSearcher;
import dev.tidemark.index.search.execution.AccessMethod;
import dev.tidemark.index.search.execution.AssertingMatcher;
import dev.tidemark.index.search.execution.DocRange;
import dev.tidemark.index.search.execution.Matcher;
import dev.tidemark.index.search.execution.Plan;
import dev.tidemark.index.search.execution.QueryPlanner;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.mapping.Schema;
import dev.tidemark.query.dsl.QueryParser;
import dev.tidemark.query.dsl.SearchTime;
import dev.tidemark.testkit.TestSeeds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares searches of combined postings, and facets that are counted from words, with Lucene's queries, at the newest and at earlier
 * ticks of a replica under updates and deletions. The system property {@code searchCount} selects more searches.
 */
class TextOperatorTest {
    private static final int ID_COUNT = 30_000;
    private static final int TICK_COUNT = 4;
    private static final int SEARCHES_PER_TICK = Integer.getInteger("searchCount", 150);

    /** A term with up to this many postings is rare, so that a search combines its lists. */
    private static final int MIN_COPY_ROW_COUNT = 8;

    private record Tick(ShardView view, ShardView reference) {}

    static IntStream listSeeds() {
        return TestSeeds.listSeeds(0, 1);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void answersAsLuceneDoes(int seed, @TempDir Path directory) throws IOException {
        Random random = new Random(seed);
        RandomListings listings = new RandomListings(random, seed);
        Searches searches = new Searches(random);
        listings.extendDescriptions(searches::createTopic);
        Set<AccessMethod> usedMethods = Workspace.getCurrent().usedMethods;
        usedMethods.clear();
        List<Tick> ticks = new ArrayList<>();
        try (ReplicaFixture replica = createReplica(directory, listings)) {
            while (ticks.size() < TICK_COUNT) {
                // One tick has more changes than the log retains.
                for (int i = 0; i < 3; i++) {
                    int writeCount = ticks.size() == 2 ? 1000 : 60;
                    replica.applyRecords(listings.createWrites(writeCount, ID_COUNT, false), ShardWriter.Mode.LIVE);
                    replica.openView().close();
                }
                ticks.add(new Tick(replica.openView(), listings.openReferenceView()));
                replica.paths.runMaintenance();
                for (int i = 0; i < SEARCHES_PER_TICK; i++) {
                    Tick tick = random.nextInt(4) > 0 ? ticks.getLast() : ticks.get(random.nextInt(ticks.size()));
                    String query = searches.createQuery();
                    checkMatchers(query, tick.view, replica, random);
                    String body = searches.createSearch(query);
                    new ExhaustiveSearch(body, List.of(tick.reference))
                            .checkResponse(
                                    RandomShards.executeSearch(
                                            body, List.of(tick.view), replica.cache, new AggregationCache(0)),
                                    "tick " + ticks.indexOf(tick));
                }
            }
            ticks.forEach(tick -> List.of(tick.view, tick.reference).forEach(ShardView::close));
            assertThat(replica.failures).isEmpty();
        }
        assertThat(usedMethods)
                .contains(
                        AccessMethod.COMBINED_POSTINGS,
                        AccessMethod.POSTING_ROWS,
                        AccessMethod.UNORDERED_SCAN,
                        AccessMethod.WORD_COUNTERS);
    }

    @Test
    void buildsTheBandsThatSearchesPayForAndEvictsThemForRows(@TempDir Path directory) throws IOException {
        RandomListings listings = new RandomListings(new Random(1), 1);
        String body = "{'query': {'multi_match': {'query': '%s', 'fields': ['title', 'description']}}}"
                .formatted(RandomSearches.formatWord(50));
        PathKey band = PathKey.createCombined(RandomSearches.TEXT_FIELD_NAMES, 0);
        long maxBytes = 400_000;
        try (ReplicaFixture replica =
                new ReplicaFixture(directory, listings.layout, new AccessPathManager.Limits(maxBytes, 0, 1))) {
            replica.applyRecords(listings.createWrites(5000, 1_000_000, false), ShardWriter.Mode.BACKFILL);
            try (ShardView view = replica.openView();
                    CopyLeases.Lease _ = replica.cache.openLease()) {
                CachedSegment segment = RandomShards.listSegments(List.of(view), replica.cache)
                        .getFirst()
                        .data();
                replica.paths.runMaintenance();
                assertThat(segment.findCombinedTerms(band)).isNull();
                for (int i = 0; i < 200_000 && segment.findCombinedTerms(band) == null; i++) {
                    RandomShards.executeSearch(body, List.of(view), replica.cache, replica.aggregationCache);
                    replica.paths.runMaintenance();
                }
                assertThat(segment.findCombinedTerms(band)).isNotNull();
                assertThat(segment.findCombinedTerms(PathKey.createCombined(RandomSearches.TEXT_FIELD_NAMES, 1)))
                        .isNull();

                ForcedPaths.forcePaths(
                        replica.paths, ReplicaFixture.SHARD.indexId(), RandomListings.PACKED_FIELD_NAMES, _ -> true);
                replica.paths.runMaintenance();
                assertThat(segment.findCombinedTerms(band)).isNull();
                assertThat(replica.paths.getUsedBytes()).isLessThanOrEqualTo(maxBytes);
            }
            assertThat(replica.failures).isEmpty();
        }
    }

    private static ReplicaFixture createReplica(Path directory, RandomListings listings) throws IOException {
        ReplicaFixture replica = new ReplicaFixture(
                directory, listings.layout, new AccessPathManager.Limits(1 << 30, 1 << 30, MIN_COPY_ROW_COUNT));
        long indexId = ReplicaFixture.SHARD.indexId();
        ForcedPaths.forcePaths(replica.paths, indexId, RandomListings.PACKED_FIELD_NAMES, _ -> true);
        ForcedPaths.forceCombinedPaths(replica.paths, indexId, RandomSearches.TEXT_FIELD_NAMES, _ -> true);
        replica.applyRecords(listings.createWrites(ID_COUNT, ID_COUNT, false), ShardWriter.Mode.BACKFILL);
        return replica;
    }

    /** Opens matchers for random ranges and minimum scores, and checks them against Lucene's scorer of the same segment. */
    private static void checkMatchers(String queryJson, ShardView view, ReplicaFixture replica, Random random)
            throws IOException {
        Query query = new QueryParser(
                        Schema.of(view.getLayout()), RandomShards.LIMITS.maxNestingDepth(), new SearchTime(0))
                .parseQuery(Json.MAPPER.readTree(queryJson.replace('\'', '"')));
        try (CopyLeases.Lease _ = replica.cache.openLease()) {
            Workspace.getCurrent().startSearch(() -> {}, _ -> {});
            for (Segment segment : RandomShards.listSegments(List.of(view), replica.cache)) {
                LiveSearcher searcher =
                        new LiveSearcher(view.getSearcher(), segment.data().getShard(), () -> {});
                checkSegment(query, searcher, segment.data(), random);
            }
        } catch (AssertionError e) {
            throw new AssertionError(queryJson, e);
        }
    }

    private static void checkSegment(Query query, LiveSearcher searcher, CachedSegment segment, Random random)
            throws IOException {
        Scorer expected = searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE, 1)
                .scorer(segment.getLeaf());
        DocIdSetIterator iterator = expected == null ? DocIdSetIterator.empty() : expected.iterator();
        BitSet matches = new BitSet();
        float[] scores = new float[segment.getMaxDoc()];
        while (iterator.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            if (segment.retainLiveDocuments(new int[] {iterator.docID()}, 1) == 1) {
                matches.set(iterator.docID());
                scores[iterator.docID()] = expected.score();
            }
        }
        double[] sortedScores =
                matches.stream().mapToDouble(docId -> scores[docId]).sorted().toArray();
        Plan plan = new QueryPlanner(searcher).createPlan(query, true);
        for (int i = 0; i < 3 && segment.getMaxDoc() > 0; i++) {
            int start = random.nextBoolean() ? 0 : random.nextInt(segment.getMaxDoc());
            DocRange range = new DocRange(
                    segment,
                    start,
                    random.nextBoolean() ? segment.getMaxDoc() : 1 + random.nextInt(start, segment.getMaxDoc()));
            double minScore = i == 0 || matches.isEmpty()
                    ? 0
                    : sortedScores[sortedScores.length - (int) Math.pow(sortedScores.length, random.nextDouble())];
            // Lucene's sums can differ in their last bit.
            BitSet required = matches.stream()
                    .filter(docId -> minScore == 0 || scores[docId] - 2 * Math.ulp(scores[docId]) >= minScore)
                    .collect(BitSet::new, BitSet::set, BitSet::or);
            Matcher matcher =
                    plan.openMatcher(range, random.nextBoolean() ? segment.getMaxDoc() : random.nextInt(3), minScore);
            if (matcher == null) {
                assertThat(required.get(range.start(), range.end()).cardinality())
                        .isZero();
            } else {
                new AssertingMatcher(matcher, range, required, matches).runRandomCalls(random);
            }
        }
    }

    /** Generates searches whose words are mostly frequent, but too rare for a bitmap. */
    private static final class Searches {
        private static final int MIN_RANK = 40;
        private static final int WORDS_PER_TOPIC = 4;

        private final Random random;
        private final RandomSearches values;
        private final RandomFilteredSearches filters;

        Searches(Random random) {
            this.random = random;
            values = new RandomSearches(random);
            filters = new RandomFilteredSearches(random);
        }

        /** Returns words that occur together, some of them repeatedly. Those of the last topics are rare, and in no title. */
        String createTopic() {
            int firstRank = pickTopicRank();
            return IntStream.range(0, random.nextInt(2 * WORDS_PER_TOPIC))
                    .mapToObj(_ -> " " + RandomSearches.formatWord(firstRank + random.nextInt(WORDS_PER_TOPIC)))
                    .collect(Collectors.joining());
        }

        private int pickTopicRank() {
            return MIN_RANK + WORDS_PER_TOPIC * random.nextInt(1 + random.nextInt(150));
        }

        String createQuery() {
            String query = "{'bool': {'must': [%s], 'filter': [%s], 'must_not': [%s], 'should': [%s]}}"
                    .formatted(
                            random.nextInt(10) == 0 ? "" : createText(),
                            joinTexts(random.nextInt(3), this::createClause),
                            joinTexts(random.nextInt(5) / 4, this::createClause),
                            joinTexts(random.nextInt(10) / 9, this::createText));
            return random.nextInt(8) > 0
                    ? query
                    : "{'function_score': {'query': %s, 'functions': [%s]}}"
                            .formatted(query, values.createFunction().replace("_seq_no", "created"));
        }

        private String createClause() {
            return switch (random.nextInt(8)) {
                case 0 -> createText();
                case 1, 2, 3 -> createPackedFilter();
                default -> filters.createFilter();
            };
        }

        private String createPackedFilter() {
            return filters.pickText(
                    "{'term': {'sold': %s}}".formatted(random.nextInt(3) == 0),
                    "{'terms': {'brand': [%s]}}"
                            .formatted(joinTexts(1 + random.nextInt(4), () -> "'b" + values.pickSkewed(42) + "'")),
                    "{'range': {'price': {'gte': %d}}}".formatted(random.nextInt(-2, 100)));
        }

        private String createText() {
            int firstRank = MIN_RANK + WORDS_PER_TOPIC * values.pickSkewed(150);
            String words = IntStream.range(0, 1 + random.nextInt(WORDS_PER_TOPIC))
                    .map(i -> random.nextInt(5) == 0 ? random.nextInt(20, 700) : firstRank + i)
                    .mapToObj(RandomSearches::formatWord)
                    .collect(Collectors.joining(" "));
            return "{'multi_match': {'query': '%s', 'fields': [%s], 'type': '%s', 'boost': %s, %s}}"
                    .formatted(
                            words,
                            filters.pickText(
                                    "'title^3', 'description'",
                                    "'title^3', 'description'",
                                    "'title^0.5', 'description'",
                                    "'description'"),
                            filters.pickText(
                                    "best_fields", "best_fields", "cross_fields", "cross_fields", "most_fields"),
                            filters.pickText("1", "1", "1", "1", "7", "0", "1e-30"),
                            filters.pickText(
                                    "'operator': 'or'",
                                    "'operator': 'or'",
                                    "'operator': 'and'",
                                    "'minimum_should_match': 2",
                                    "'tie_breaker': 0.3"));
        }

        String createSearch(String query) {
            return "{'query': %s, %s%s, 'size': %s, 'track_total_hits': %s, 'aggs': {%s}}"
                    .formatted(
                            query,
                            random.nextInt(4) == 0 ? "'post_filter': " + createClause() + ", " : "",
                            random.nextInt(3) == 0 ? filters.createPage() : "'from': 0",
                            filters.pickText("0", "1", "5", "24", "24"),
                            filters.pickText("true", "false", "100", "700"),
                            switch (random.nextInt(4)) {
                                case 0 -> filters.createFacets();
                                case 1 -> createCountedFacets();
                                default -> "";
                            });
        }

        private String createCountedFacets() {
            String facets = filters.pickText(
                    "'brands': {'terms': {'field': 'brand'}}",
                    "'brands': {'terms': {'field': 'brand'}}, 'sellers': {'terms': {'field': 'seller'}}",
                    "'sizes': {'range': {'field': 'sizes', 'ranges': [{'to': 0}, {'from': -3, 'to': 2000}]}}",
                    "'views': {'range': {'field': 'views', 'missing': 7, 'ranges': [{'to': 10}, {'from': 10}]}}",
                    "'prices': {'range': {'field': 'price', 'ranges': [{'to': 10}, {'from': 10, 'to': 60}, {'from': 60}]}}");
            return random.nextBoolean()
                    ? facets
                    : "%s, 'selected': {'filter': %s, 'aggs': {%s}}".formatted(facets, createPackedFilter(), facets);
        }
    }
}
