package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class RankingTest {
    private static SmallIndex index;

    @BeforeAll
    static void createIndex() throws IOException {
        index = new SmallIndex(
                "'number_of_shards': 1",
                "'brand': {'type': 'keyword'}, 'favourites': {'type': 'long'}, 'views': {'type': 'long'}, 'quality': {'type': 'rank_feature'},"
                        + " 'price': {'type': 'scaled_float', 'scaling_factor': 100}",
                "{'brand': 'a', 'favourites': 10, 'views': 80, 'quality': 2, 'price': 19.994}",
                "{'brand': 'b', 'favourites': [30, 40], 'views': 40, 'quality': 8, 'price': 19.996}",
                "{'brand': 'c', 'favourites': 5}");
    }

    @AfterAll
    static void closeIndex() {
        index.close();
    }

    /** A backtick in {@code source} stands for a single quote. */
    private static String createScriptScore(String source, String parameters) {
        return "{'script_score': {'query': {'match_all': {'boost': 4}}, 'script': {'source': '%s', 'params': {'prior': 20}}%s}}"
                .formatted(source.replace("`", "\\u0027"), parameters);
    }

    private static void assertScores(String query, double... expected) {
        assertThat(index.searchScores(query)).as(query).containsExactly(expected, within(1e-6));
    }

    @Test
    void scoresByArithmeticOverFieldsParametersAndTheQueryScore() {
        String ratio = "doc[`favourites`].value / (doc[`views`].value + params.prior)";
        assertScores(createScriptScore(ratio, ""), 0.5, 0.25, 0.1);
        assertScores(createScriptScore(ratio, ", 'boost': 2, 'min_score': 0.4"), 1, 0.5);
        assertScores(
                createScriptScore("return doc[`views`].size() == 0 ? 1 : Math.sqrt(_score);", ", 'boost': 3"), 6, 6, 3);
    }

    @Test
    void refusesScriptsBeyondArithmeticAndItsLimits() {
        Map.of(
                        "while (true) {}",
                        "one arithmetic expression",
                        "System.exit(1)",
                        "System.exit",
                        "params.absent",
                        "params.absent",
                        "doc[`brand`].value",
                        "[brand]",
                        "doc[`quality`].value",
                        "[quality]",
                        "params._source.views",
                        "_source",
                        "0 - 1",
                        "not negative",
                        "0 / 0",
                        "NaN",
                        "(".repeat(2000) + "1" + ")".repeat(2000),
                        "one arithmetic expression",
                        "1+".repeat(3000) + "1",
                        "maximum is 4096")
                .forEach((source, reason) ->
                        index.assertRefused("{'query': " + createScriptScore(source, "") + "}", reason));
        index.assertRefused(
                "{'query': {'bool': {'should': " + Collections.nCopies(17, createScriptScore("1", "")) + "}}}",
                "16 scripts");
    }

    @Test
    void rescoresOnlyTheWindow() {
        String search =
                "{'match_all': {}}, 'rescore': {'window_size': 2, 'query': {'query_weight': 0.5, 'rescore_query': "
                        + createScriptScore("doc[`favourites`].value", "") + "}}";
        assertScores(search, 30.5, 10.5, 0.5);
        assertThat(index.searchIds(search + ", 'size': 1")).containsExactly(2);
        index.assertRefused("{'query': " + search + ", 'sort': 'views'}", "[sort]");
        index.assertRefused("{'query': " + search + ", 'collapse': {'field': 'brand'}}", "[rescore]");
    }

    @Test
    void scoresByARankFeature() {
        assertScores("{'rank_feature': {'field': 'quality'}}", 8 / 12.0, 2 / 6.0);
        assertScores("{'rank_feature': {'field': 'quality', 'linear': {}, 'boost': 2}}", 16, 4);
        index.assertRefused("{'query': {'term': {'quality': 2}}}", "supports only [rank_feature]");
    }

    @Test
    void roundsScaledFloatsInQueriesButNotInTheFiltersOfBuckets() {
        assertThat(index.searchIds("{'term': {'price': 19.991}}")).containsExactly(1);
        JsonNode buckets = index.executeSearch(
                        "{'aggs': {'a': {'histogram': {'field': 'price', 'interval': 10}, 'aggs': {'b': {'top_hits': {}}}}}}")
                .at("/aggregations/a/buckets");
        assertThat(buckets.valueStream().map(bucket -> bucket.findValuesAsString("_id")))
                .containsExactly(List.of("1"), List.of("2"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            '_script': {'type': 'number', 'script': '1'}               | a sort by [_script] is not supported
            'absent': {'unmapped_type': 'long'}                        | [unmapped_type] is not supported
            '_geo_distance': {'absent': [1, 2], 'ignore_unmapped': true} | [ignore_unmapped] is not supported
            """)
    void namesAnUnsupportedSort(String sort, String expectedReason) {
        index.assertRefused("{'sort': {" + sort + "}}", expectedReason);
    }

    /** The field {@code rank} of each document is its id. */
    private static SmallIndex createRankedIndex(int shardCount, int documentCount) throws IOException {
        return new SmallIndex(
                "'number_of_shards': " + shardCount,
                "'rank': {'type': 'long'}, 'rating': {'type': 'scaled_float', 'scaling_factor': 10}",
                IntStream.rangeClosed(1, documentCount)
                        .mapToObj(id -> "{'rank': " + id + ", 'rating': " + id / 10.0 + "}")
                        .toArray(String[]::new));
    }

    @ParameterizedTest
    @CsvSource({"1, multiply, 1", "3, multiply, 1", "3, total, 0", "1, total, -1"})
    void pagesHaveEachHitOnceIfRescoreLowersScores(int shardCount, String mode, int queryWeight) throws IOException {
        String search = """
                {'function_score': {'field_value_factor': {'field': 'rank'}}}, 'rescore': {'window_size': 5, 'query': {
                  'score_mode': '%s', 'query_weight': %d, 'rescore_query': {'match_all': {'boost': 0.001}}}}""".formatted(mode, queryWeight);
        try (SmallIndex ranked = createRankedIndex(shardCount, 40)) {
            List<Integer> ids = new ArrayList<>();
            for (int from = 0; from < 40; from += 5) {
                ids.addAll(ranked.searchIds(search + ", 'size': 5, 'from': " + from));
            }

            assertThat(ids).hasSize(40).doesNotHaveDuplicates().isEqualTo(ranked.searchIds(search + ", 'size': 40"));
            if (shardCount == 1) {
                assertThat(ids.subList(0, 5)).containsExactlyInAnyOrder(36, 37, 38, 39, 40);
            }
        }
    }

    @Test
    void functionOfWeightZeroPrunesNoHit() throws IOException {
        String search = """
                {'function_score': {'score_mode': 'sum', 'min_score': 0.9, 'functions': [
                  {'weight': 0}, {'filter': {'range': {'rank': {'lte': 38}}}, 'weight': 0.5}]}}""";
        try (SmallIndex ranked = createRankedIndex(1, 40)) {
            assertThat(ranked.searchIds(search)).containsExactly(39, 40);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'interval': 0.1",
                "'interval': 0.1, 'offset': 0.3",
                "'interval': 0.1, 'hard_bounds': {'min': 0.1, 'max': 2.9}"
            })
    void histogramOfAScaledFloatCountsEachValueInItsOwnBucket(String parameters) throws IOException {
        try (SmallIndex ranked = createRankedIndex(2, 29)) {
            JsonNode buckets = ranked.executeSearch("{'aggs': {'a': {'histogram': {'field': 'rating', " + parameters
                            + "}, 'aggs': {'b': {'top_hits': {}}}}}}")
                    .at("/aggregations/a/buckets");

            assertThat(buckets).hasSize(29).allSatisfy(bucket -> {
                assertThat(bucket.get("doc_count").asInt()).isOne();
                assertThat(bucket.findValuesAsString("_id"))
                        .containsExactly(
                                Long.toString(Math.round(10 * bucket.get("key").asDouble())));
            });
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 14, 28})
    void histogramOfAScaledFloatIsExactForAFinerInterval(int hundredths) throws IOException {
        try (SmallIndex ranked = createRankedIndex(1, 100)) {
            JsonNode buckets = ranked.executeSearch(
                            "{'aggs': {'a': {'histogram': {'field': 'rating', 'min_doc_count': 1, 'interval': "
                                    + hundredths / 100.0 + "}}}}")
                    .at("/aggregations/a/buckets");

            assertThat(buckets.findValues("key"))
                    .map(key -> (int) Math.round(100 * key.asDouble()))
                    .isEqualTo(IntStream.rangeClosed(1, 100)
                            .map(id -> 10 * id / hundredths * hundredths)
                            .distinct()
                            .boxed()
                            .toList());
        }
    }
}
