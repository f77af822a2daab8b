package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The options and aggregations that shape a page of results. */
class SearchPageTest {
    private static final String PROPERTIES =
            "'title': {'type': 'text', 'analyzer': 'english'}, 'brand': {'type': 'keyword'}, 'price': {'type': 'long'}, 'created': {'type': 'date'}";
    private static SmallIndex index;

    @BeforeAll
    static void createIndex() throws IOException {
        index = new SmallIndex(
                "'number_of_shards': 3",
                PROPERTIES,
                "{'title': 'Warm. Wool coats <new>. A coat of wool.', 'brand': 'a', 'price': 10, 'created': '2020-03-28T23:30Z'}",
                "{'title': 'Wool hat', 'brand': 'a', 'price': 20, 'created': '2020-03-30T22:30Z'}",
                "{'title': 'Wood table', 'brand': 'b', 'price': [30, 5]}",
                "{'title': 'Lamp', 'price': 20}",
                "{'title': 'Lamp', 'price': 50}");
        index.fixture.nodeCount = 2;
    }

    @AfterAll
    static void closeIndex() {
        index.close();
    }

    private static void assertResult(String body, String pointer, String expected) {
        assertThat(index.executeSearch(body).at(pointer)).isEqualTo(SearchFixture.parseJson(expected));
    }

    @Test
    void highlightsOnlyTheWordsThatMatch() {
        String search =
                "{'query': %s, 'sort': 'price', 'highlight': {'encoder': 'html', 'fields': {'title': {'fragment_size': 20}}}}";
        String pointer = "/hits/hits/0/highlight/title";
        assertResult(
                search.formatted("{'match_phrase_prefix': {'title': 'wool co'}}"),
                pointer,
                "['<em>Wool</em> <em>coats</em> &lt;new&gt;.']");
        assertResult(
                search.formatted("{'fuzzy': {'title': 'caot'}}"),
                pointer,
                "['Wool <em>coats</em> &lt;new&gt;.', 'A <em>coat</em> of wool.']");
        index.assertRefused(
                "{'query': {'match': {'title': 'coat'}}, 'highlight': {'fields': {'title': {}}, 'post_tags': '', 'pre_tags': '"
                        + "x".repeat(3 << 20) + "'}}",
                "characters");
    }

    /** A text with a character outside ASCII is left to Lucene's highlighter. */
    @ParameterizedTest
    @ValueSource(strings = {"cafe", "café"})
    void ranksFragmentsByTheirRarestWords(String lastValue) throws IOException {
        String source =
                "{'title': ['Wool socks. WOOL hats. Woolen coats.', 'A coat, wool-lined.', '%s']}".formatted(lastValue);
        try (SmallIndex values =
                new SmallIndex("'number_of_shards': 1", PROPERTIES.replace("english", "standard"), source)) {
            JsonNode response = values.executeSearch(
                    "{'query': {'match': {'title': 'wool coat'}}, 'highlight': {'order': 'score', 'fragment_size': 0, 'fields': {'title': {}}}}");
            assertThat(response.at("/hits/hits/0/highlight/title"))
                    .isEqualTo(
                            SearchFixture.parseJson(
                                    "['A <em>coat</em>, <em>wool</em>-lined.', '<em>WOOL</em> hats.', '<em>Wool</em> socks.']"));
        }
    }

    @Test
    void omitsABlankLeadingFragment() throws IOException {
        try (SmallIndex blank = new SmallIndex(
                "'number_of_shards': 1",
                PROPERTIES,
                "{'title': ' '}",
                "{'title': ['', '']}",
                "{'title': [' ', 'coat']}",
                "{'title': ['', 'hat']}")) {
            assertThat(blank.executeSearch("{'highlight': {'fields': {'title': {'no_match_size': 10}}}}")
                            .findValues("highlight"))
                    .containsExactly(SearchFixture.parseJson("{'title': ['hat']}"));
        }
    }

    @Test
    void truncatesAMatchThatExceedsTheFragmentSize() throws IOException {
        try (SmallIndex untokenized = new SmallIndex(
                "'number_of_shards': 1",
                "'title': {'type': 'text', 'analyzer': 'keyword'}",
                "{'title': 'red wool coat'}")) {
            assertThat(untokenized
                            .executeSearch(
                                    "{'query': {'prefix': {'title': 'red'}}, 'highlight': {'fields': {'title': {'fragment_size': 5}}}}")
                            .findValues("highlight"))
                    .containsExactly(SearchFixture.parseJson("{'title': ['<em>red wool</em>']}"));
        }
    }

    @Test
    void stopsHighlightingARepetitivePhraseAtTheTimeout() throws IOException {
        try (SmallIndex repetitive =
                new SmallIndex("'number_of_shards': 1", PROPERTIES, "{'title': '" + "x y ".repeat(50_000) + "'}")) {
            String phrase = "{'match_phrase': {'title': '" + "x y ".repeat(500) + "'}}";
            assertThat(repetitive
                            .fixture
                            .startSearch("{'timeout': '2s', 'highlight': {'fields': {'title': {}}, 'highlight_query': "
                                    + phrase + "}}")
                            .thenApply(ReadResponse::status))
                    .succeedsWithin(Duration.ofSeconds(8))
                    .isEqualTo(504);
        }
    }

    @Test
    void returnsDocValuesInsteadOfTheSource() {
        assertResult(
                "{'query': {'ids': {'values': 1}}, 'stored_fields': [], 'docvalue_fields': ['br*', {'field': 'created', 'format': 'yyyy'}]}",
                "/hits/hits/0",
                "{'_index': 'items', '_id': '1', '_score': 1.0, 'fields': {'brand': ['a'], 'created': ['2020']}}");
    }

    @Test
    void returnsTheIdAsADocValue() {
        assertResult(
                "{'query': {'ids': {'values': 1}}, 'stored_fields': '_none_', 'docvalue_fields': ['_id', '_score']}",
                "/hits/hits/0",
                "{'_index': 'items', '_score': 1.0, 'fields': {'_id': ['1']}}");
    }

    @Test
    void computesTheVarianceInEachBucket() {
        String search =
                "{'aggs': {'a': {'terms': {'field': 'brand'}, 'aggs': {'b': {'extended_stats': {'field': 'price', 'sigma': 3}}}}}}";
        assertResult(search, "/aggregations/a/buckets/0/b/variance_sampling", "50.0");
        assertResult(search, "/aggregations/a/buckets/1/b/std_deviation_bounds/upper", "55.0");
    }

    @Test
    void appliesTheMinimumScoreToAggregations() {
        assertResult("""
                {'query': {'bool': {'should': [{'match_all': {}}, {'term': {'brand': 'a'}}]}}, 'min_score': 2,
                 'aggs': {'n': {'value_count': {'field': '_id'}}}}""", "/aggregations/n/value", "2");
    }

    @Test
    void collapsesOverSeveralRoundsWhenOneGroupFillsThePage() throws IOException {
        String[] sources = IntStream.range(0, 60)
                .mapToObj(i -> "{'price': " + i
                        + (i < 20 ? ", 'brand': 'a'" : i < 58 ? "" : ", 'brand': 'b', 'exact': 1.10") + "}")
                .toArray(String[]::new);
        try (SmallIndex grouped = new SmallIndex("'number_of_shards': 2", PROPERTIES, sources)) {
            String search =
                    "{'sort': 'price', 'from': 1, 'size': 3, 'collapse': {'field': 'brand', 'inner_hits': {'name': 'last', 'size': 1, 'sort': {'price': 'desc'}}}}";
            JsonNode hits = grouped.executeSearch(search).get("hits");

            assertThat(hits.at("/total/value").asInt()).isEqualTo(60);
            assertThat(hits.get("hits").values())
                    .map(hit -> hit.at("/_source/price") + "-" + hit.at("/inner_hits/last/hits/hits/0/_source/price"))
                    .containsExactly("20-57", "58-59");
            assertThat(grouped.fixture.startSearch(search).join().body())
                    .asString(StandardCharsets.UTF_8)
                    .contains("\"exact\": 1.10}");
        }
        index.assertRefused("{'collapse': {'field': 'price'}}", "single value");
    }

    @Test
    void scoresInnerHitsOnlyByTheQuery() {
        String collapse = "'collapse': {'field': 'brand', 'inner_hits': {'name': 'others'}}";
        String pointer = "/hits/hits/0/inner_hits/others/hits/hits/0/_score";
        assertResult("{" + collapse + "}", pointer, "0.0");
        assertResult("{'query': {'match_all': {}}, " + collapse + "}", pointer, "1.0");
    }

    @Test
    void suggestsTermsWithTheirFrequencyInAllShards() {
        assertResult("{'suggest': {'s': {'text': 'woll wood', 'term': {'field': 'title'}}}}", "/suggest/s", """
                [{'text': 'woll', 'offset': 0, 'length': 4,
                  'options': [{'text': 'wool', 'score': 0.75, 'freq': 2}, {'text': 'wood', 'score': 0.5, 'freq': 1}]},
                 {'text': 'wood', 'offset': 5, 'length': 4, 'options': []}]""");
    }

    @Test
    void returnsHitsWithSuggestionsOnlyForAQueryOrAnAggregation() {
        String search = "{'suggest': {'s': {'text': 'woll', 'term': {'field': 'title'}}}, %s}";
        assertResult(search.formatted("'aggs': {}"), "/hits/total/value", "0");
        assertResult(search.formatted("'aggregations': {'a': {'min': {'field': 'price'}}}"), "/hits/total/value", "5");
        assertResult(search.formatted("'query': {'match_all': {}}"), "/hits/total/value", "5");
    }

    @Test
    void countsValuesAndDistinctValues() {
        assertResult("""
                {'aggs': {'a': {'value_count': {'field': 'price'}}, 'b': {'cardinality': {'field': 'price'}},
                          'c': {'cardinality': {'field': 'brand', 'missing': 'b'}}}}""", "/aggregations", "{'a': {'value': 6}, 'b': {'value': 5}, 'c': {'value': 2}}");
    }

    @Test
    void estimatesLargeCardinalitiesIndependentlyOfTheNodes() throws IOException {
        String[] sources = IntStream.range(0, 30_000)
                .mapToObj(i -> "{'brand': 'b" + i / 2 + "'}")
                .toArray(String[]::new);
        try (SmallIndex large = new SmallIndex("'number_of_shards': 3", PROPERTIES, sources)) {
            IntFunction<Long> count = threshold -> large.executeSearch(
                            "{'aggs': {'a': {'cardinality': {'field': 'brand', 'precision_threshold': " + threshold
                                    + "}}}}")
                    .at("/aggregations/a/value")
                    .asLong();
            long estimate = count.apply(100);
            large.fixture.nodeCount = 3;
            assertThat(estimate).isCloseTo(15_000, withinPercentage(5)).isEqualTo(count.apply(100));
            assertThat(count.apply(15_000)).isEqualTo(15_000);
        }
    }

    @Test
    void groupsDatesByLocalDayAcrossAClockChange() {
        assertResult(
                "{'aggs': {'a': {'date_histogram': {'field': 'created', 'calendar_interval': 'day', 'time_zone': 'Europe/Berlin'}}}}",
                "/aggregations/a/buckets",
                """
                [{'key_as_string': '2020-03-29T00:00:00.000+01:00', 'key': 1585436400000, 'doc_count': 1},
                 {'key_as_string': '2020-03-30T00:00:00.000+02:00', 'key': 1585519200000, 'doc_count': 0},
                 {'key_as_string': '2020-03-31T00:00:00.000+02:00', 'key': 1585605600000, 'doc_count': 1}]""");
        assertResult(
                "{'aggs': {'a': {'date_range': {'field': 'created', 'time_zone': '+01:00', 'ranges': [{'from': '2020-03-29'}]}}}}",
                "/aggregations/a/buckets/0/doc_count",
                "2");
        index.assertRefused(
                "{'aggs': {'a': {'date_histogram': {'field': 'created', 'fixed_interval': '1ms'}}}}",
                "search.max_buckets");
    }
}
