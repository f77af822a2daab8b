package dev.tidemark.cli;

import static dev.tidemark.cli.TestIndex.createIndex;
import static dev.tidemark.cli.TestIndex.listIds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The searches of {@link ApiRegressionIT}. */
abstract class SearchCases {
    private final RestTarget target;

    SearchCases(RestTarget target) {
        this.target = target;
    }

    /** Bug 55. Each of 40 sellers has a run of 2,000 listings of 1 kB in the sort order. */
    @Test
    void collapsesLongRunsIntoASmallPage() throws IOException {
        TestIndex index = createIndex(
                target,
                "runs",
                "{'properties': {'seller': {'type': 'keyword'}, 'created': {'type': 'date'}}}",
                "'number_of_replicas': 0");
        String description = "x".repeat(900);
        index.writeDocuments(
                "",
                80_000,
                number -> "{'seller': 'seller-%d', 'created': %d, 'description': '%s'}"
                        .formatted(number / 2_000, 1_700_000_000_000L + number, description));

        for (int size : List.of(10, 24, 40)) {
            JsonNode response = index.search(
                    "{'size': " + size + ", 'sort': [{'created': 'desc'}], 'collapse': {'field': 'seller'}}");
            assertThat(response.findValues("_source"))
                    .map(source -> source.required("seller").asString())
                    .isEqualTo(IntStream.range(0, size)
                            .mapToObj(rank -> "seller-" + (39 - rank))
                            .toList());
        }
    }

    /** Bug 116. */
    @Test
    void countsInARangeBucketWhatTheRangeQueryMatches() throws IOException {
        long firstValue = 1_700_000_000_000_000_000L;
        TestIndex index = createIndex(
                target, "large-longs", "{'properties': {'order_id': {'type': 'long'}, 'change': {'type': 'double'}}}");
        index.writeDocuments("", 1_000, number -> "{'order_id': " + (firstValue + number) + ", 'change': -0.0}");

        for (Object[] range : new Object[][] {
            {"order_id", firstValue, firstValue + 100},
            {"order_id", firstValue + 120, firstValue + 130},
            {"order_id", "'" + (firstValue + 120) + "'", "'" + (firstValue + 130) + "'"},
            {"change", 0, 1}
        }) {
            JsonNode response = index.search(
                    "{'size': 0, 'aggs': {'a': {'range': {'field': '%s', 'ranges': [{'from': %s, 'to': %s}]}}}}"
                            .formatted(range));
            assertThat(response.requiredAt("/aggregations/a/buckets/0/doc_count")
                            .asInt())
                    .isEqualTo(index.countMatches("{'range': {'%s': {'gte': %s, 'lt': %s}}}".formatted(range)));
        }
    }

    /** Bug 117. */
    @Test
    void answersEquivalentParametersAlike() throws IOException {
        TestIndex index = createIndex(
                target,
                "parameters",
                "{'properties': {'stars': {'type': 'integer'}, 'price': {'type': 'double'}, 'created': {'type': 'date'}}}");
        index.writeDocuments(
                "",
                6,
                number -> number == 0
                        ? "{}"
                        : "{'stars': %d, 'price': %d, 'created': '2024-03-01'}".formatted(number, number));
        Map<String, String> equivalentSearches = Map.of(
                "'query': {'range': {'stars': {'gte': 3, 'include_lower': false}}}",
                        "'query': {'range': {'stars': {'gt': 3}}}",
                "'query': {'range': {'stars': {'lt': 3, 'include_upper': true}}}",
                        "'query': {'range': {'stars': {'lte': 3}}}",
                "'query': {'range': {'price': {'gte': 3, 'lte': 'Infinity'}}}",
                        "'query': {'range': {'price': {'gte': 3}}}",
                "'aggs': {'a': {'terms': {'field': 'stars', 'include': []}}}",
                        "'aggs': {'a': {'terms': {'field': 'stars'}}}",
                "'aggs': {'a': {'max': {'field': 'created', 'format': '8yyyy'}}}",
                        "'aggs': {'a': {'max': {'field': 'created', 'format': 'yyyy'}}}",
                "'query': {'match': {'_id': '1'}}", "'query': {'term': {'_id': '1'}}");

        for (Map.Entry<String, String> pair : equivalentSearches.entrySet()) {
            JsonNode actual = index.search("{'size': 0, " + pair.getKey() + "}");
            JsonNode expected = index.search("{'size': 0, " + pair.getValue() + "}");
            for (String pointer : List.of("/hits/total", "/aggregations")) {
                assertThat(actual.at(pointer))
                        .as(pair.getKey())
                        .hasToString(expected.at(pointer).toString());
            }
        }
        assertThat(index.send("POST", "/_msearch", "{}\n{'size': 0}\n\n\n")
                        .parseJson()
                        .path("responses"))
                .hasSizeLessThan(2);
    }

    /** Bug 126. These are the requests of the Java and Node.js clients. */
    @Test
    void acceptsFloatingPointBoundsSeveralAliasesAndAWatermarkOfAScroll() throws IOException {
        TestIndex index = createIndex(target, "client-calls", "{'properties': {'created': {'type': 'date'}}}");
        index.writeDocuments("", 3, _ -> "{'created': '2024-01-01'}");
        index.send("PUT", "/_alias/first", "").requireJson();
        index.send("PUT", "/_alias/second", "").requireJson();
        JsonNode page = index.read("POST", "/_search?scroll=1m", "{'size': 1}").requireJson();
        String scrollPath = "/_search/scroll?min_watermark=" + page.requiredAt("/_replication/watermark");

        assertThat(index.search("""
                {'aggs': {'months': {'date_histogram': {'field': 'created', 'calendar_interval': 'month',
                  'extended_bounds': {'min': 1.7E12, 'max': 1.71E12}}}}}""").requiredAt("/aggregations/months/buckets")).hasSize(5);
        assertThat(index.send("DELETE", "/_alias/first,second", "").status()).isEqualTo(200);
        assertThat(listIds(target.execute(RestRequest.create(
                                "POST", scrollPath, Map.of("scroll_id", page.required("_scroll_id"))))
                        .requireJson()))
                .hasSize(1);
    }

    /** Bug 127. */
    @Test
    void answersUnusualRequestsAndRefusesDeepPatterns() throws IOException {
        TestIndex index = createIndex(
                target, "unusual", "{'properties': {'brand': {'type': 'keyword'}, 'created': {'type': 'date'}}}");
        index.writeDocuments("", 2, number -> "{'brand': 'brand1', 'created': '2024-0" + (number + 1) + "-01'}");
        Map<String, Integer> statusesBySearch = Map.of(
                "{'aggs': {'a': {'date_histogram': {'field': 'created', 'calendar_interval': 'month', 'format': 'yyyy', 'keyed': true}, 'aggs': {'t': {'top_hits': {}}}}}}",
                200,
                "{'collapse': {'field': 'brand'}, 'docvalue_fields': ['brand', 'brand']}",
                200,
                "{'aggs': {'a': {'terms': {'field': 'brand', 'include': '" + "(".repeat(1_000) + "'}}}}",
                400,
                "{'query': {'range': {'created': {'gte': 'x', 'format': '" + "[".repeat(7_000) + "yyyy'}}}}",
                400);
        for (Map.Entry<String, Integer> search : statusesBySearch.entrySet()) {
            RestResponse response = index.read("POST", "/_search", search.getKey());
            assertThat(response.status()).as(response.describe()).isEqualTo(search.getValue());
        }

        String brands = IntStream.range(0, 3_000)
                .mapToObj(number -> "'brand" + number + "'")
                .collect(joining(","));
        String largeScrollId = openScroll(index, "{'size': 1, 'query': {'terms': {'brand': [" + brands + "]}}}");
        String smallScrollIds = openScroll(index, "{}") + "," + openScroll(index, "{}");
        assertThat(target.execute(RestRequest.create("GET", "/_search/scroll/" + largeScrollId))
                        .status())
                .isEqualTo(200);
        assertThat(target.execute(RestRequest.create("DELETE", "/_search/scroll/" + smallScrollIds))
                        .status())
                .isEqualTo(200);
    }

    private static String openScroll(TestIndex index, String search) throws IOException {
        return index.read("POST", "/_search?scroll=1m", search)
                .requireJson()
                .required("_scroll_id")
                .asString();
    }

    /** Bug 162. A rule's words must not pass through the earlier filter. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'synonym', 'synonyms': ['trainers, boots => shoes'] | trainers => sneakers | trainers boots shoes sneakers | sneakers | sneakers
            'synonym', 'synonyms': ['sofa, couch']              | couch, settee        | sofa couch settee             | settee   | sofa couch settee
            'asciifolding', 'preserve_original': true           | canapé, sofa         | canapé sofa                   | sofa     | canapé sofa""")
    void parsesSynonymRulesAsOpenSearchDoes(
            String earlierFilter, String rule, String titles, String text, String expectedIds) throws IOException {
        TestIndex index =
                createIndex(target, "synonyms-" + text, "{'properties': {'title': {'type': 'text'}}}", """
                'analysis': {'filter': {'earlier': {'type': %s}, 'synonyms': {'type': 'synonym', 'synonyms': ['%s']}},
                  'analyzer': {'default': {'tokenizer': 'standard', 'filter': ['earlier', 'synonyms']}}}""".formatted(
                                earlierFilter, rule));
        index.writeDocuments(Stream.of(titles.split(" ")).map(title -> Map.entry(title, "{'title': '" + title + "'}")));

        assertThat(listIds(index.search("{'query': {'match': {'title': '" + text + "'}}}")))
                .containsExactlyInAnyOrder(expectedIds.split(" "));
    }

    /** Bug 214. */
    @Test
    void givesTopHitsTheDocumentsOfItsBucketWithAFractionalMissingValue() throws IOException {
        TestIndex index = createIndex(target, "fractional-missing", "{'properties': {'stock': {'type': 'long'}}}");
        List<Long> values = List.of(-1L, 0L, 1L, (1L << 53) + 1, -(1L << 53) - 1);
        index.writeDocuments(
                "", values.size() + 1, number -> number == 0 ? "{}" : "{'stock': " + values.get(number - 1) + "}");

        JsonNode response = index.search("""
                {'aggs': {'range': {'range': {'field': 'stock', 'missing': 1.5, 'ranges': [{'to': 0}, {'from': 0}]}, 'aggs': {'best': {'top_hits': {}}}},
                  'terms': {'terms': {'field': 'stock', 'missing': 1.5}, 'aggs': {'best': {'top_hits': {}}}}}}""");

        assertThat(response.findValues("buckets").stream().flatMap(JsonNode::valueStream))
                .isNotEmpty()
                .allSatisfy(bucket -> assertThat(
                                bucket.requiredAt("/best/hits/total/value").asInt())
                        .isEqualTo(bucket.required("doc_count").asInt()));
    }

    /** Bug 215. */
    @ParameterizedTest
    @ValueSource(strings = {"styled-text", "scripture"})
    void keepsTheTextAfterATagThatStartsLikeStyleOrScript(String tag) throws IOException {
        TestIndex index = createIndex(
                target,
                "html-" + tag,
                "{'properties': {'text': {'type': 'text'}}}",
                "'analysis': {'analyzer': {'default': {'tokenizer': 'standard', 'char_filter': ['html_strip']}}}");
        String element = "<" + tag + ">Wool</" + tag + ">";
        index.writeDocument("1", "{'text': '" + element + " coat, new'}");

        JsonNode response =
                index.search("{'query': {'match': {'text': 'coat'}}, 'highlight': {'fields': {'text': {}}}}");

        assertThat(response.requiredAt("/hits/hits/0/highlight/text"))
                .map(JsonNode::asString)
                .containsExactly(element + " <em>coat</em>, new");
    }

    /** Bugs 231, 243, 244 and 245. */
    @Test
    void refusesRareSearchesThatItCannotAnswerAsOpenSearchDoes() throws IOException {
        TestIndex index = createIndex(target, "rare-names", """
                {'dynamic': false, 'properties': {'_score': {'type': 'long'}, 'price': {'type': 'long'},
                  'image': {'type': 'keyword', 'index': false, 'doc_values': false, 'store': true},
                  'shop': {'type': 'nested', 'properties': {'name': {'type': 'keyword'}}},
                  'offers': {'type': 'nested', 'properties': {
                    'shop': {'type': 'nested', 'include_in_root': true, 'properties': {'name': {'type': 'keyword'}}}}}}}""");
        index.writeDocuments(
                "",
                3,
                number ->
                        "{'_score': %d, 'price': %d, 'image': 'a.png', 'shop': {'name': 'a'}, 'offers': {'shop': {'name': 'a'}}}"
                                .formatted(number, number));

        for (String search : List.of(
                "{'query': {'exists': {'field': 'image'}}}",
                "{'query': {'exists': {'field': 'offers'}}}",
                "{'query': {'range': {'price': {'gte': 1, 'gt': null}}}}",
                "{'aggs': {'a': {'terms': {'field': 'price'}, 'aggs': {'key': {'max': {'field': 'price'}}, 'best': {'top_hits': {}}}}}}")) {
            assertThat(index.read("POST", "/_search", search).status())
                    .as(search)
                    .isEqualTo(400);
        }
        assertThat(listIds(index.search("{'collapse': {'field': '_score'}}"))).containsExactlyInAnyOrder("0", "1", "2");
    }

    /** Bug 266. */
    @Test
    void readsARepeatedLocalTimeAtOffsetZeroAndOmitsAFilteredEmptyArray() throws IOException {
        TestIndex index = createIndex(target, "repeated-hour", "{'properties': {'created': {'type': 'date'}}}");
        index.writeDocuments("", 4, hour -> "{'created': '2024-10-27T0" + hour + ":45:00Z'}");

        assertThat(index.countMatches(
                        "{'range': {'created': {'gte': '2024-10-27T01:30', 'time_zone': 'Europe/London'}}}"))
                .isEqualTo(3);
        JsonNode bucket = index.search(
                        "{'aggs': {'a': {'date_range': {'field': 'created', 'time_zone': 'Europe/London', 'ranges': [{'from': '2024-10-27T01:30'}]}}}}")
                .requiredAt("/aggregations/a/buckets/0");
        assertThat(bucket.required("from_as_string").asString()).isEqualTo("2024-10-27T01:30:00.000Z");
        assertThat(bucket.required("doc_count").asInt()).isEqualTo(3);
        JsonNode filtered = index.read(
                        "POST",
                        "/_search?filter_path=-took,-_shards,-_replication,-hits.hits._source",
                        "{'query': {'match_none': {}}}")
                .requireJson();
        assertThat(filtered.required("hits").propertyNames()).containsExactly("total", "max_score");
    }
}
