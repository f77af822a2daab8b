package dev.tidemark.gateway.search;

import static dev.tidemark.gateway.search.SearchFixture.parseJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.DocumentRecord.Put;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class AggregationsTest {
    private static final List<String> SOURCES = List.of(
            "{'brand': 'a', 'price': 19.99, 'created': '2020-01-10'}",
            "{'brand': 'a', 'price': 5.3, 'created': '2020-02-01'}",
            "{'brand': 'b', 'price': 40, 'created': '2999-01-01'}");

    private static SearchFixture fixture;

    @BeforeAll
    static void startFixture() throws IOException {
        fixture = new SearchFixture(
                """
                {'settings': {'number_of_shards': 2},
                 'mappings': {'properties': {'brand': {'type': 'keyword'}, 'price': {'type': 'float'}, 'created': {'type': 'date'}}}}""",
                IntStream.range(0, SOURCES.size())
                        .mapToObj(i -> new Put(
                                i + 1,
                                1,
                                "id" + i,
                                1,
                                SOURCES.get(i).replace('\'', '"').getBytes(UTF_8)))
                        .toList(),
                1,
                Map.of());
        fixture.nodeCount = 2;
    }

    @AfterAll
    static void closeFixture() {
        fixture.close();
    }

    private static JsonNode executeAggregation(String definition) {
        JsonNode response = fixture.executeSearch("{'size': 0, 'aggs': {'a': " + definition + "}}");
        assertThat(response.has("error")).as("%s", response).isFalse();
        return response.at("/aggregations/a");
    }

    @Test
    void computesRandomTreesAsAScanDoes() throws IOException {
        AggregationModel model = new AggregationModel(1);
        List<AggregationModel.Document> documents =
                Stream.generate(model::createDocument).limit(8000).toList();
        List<Put> puts = IntStream.range(0, documents.size())
                .mapToObj(i -> new Put(
                        i + 1,
                        1,
                        "id" + i,
                        1,
                        Json.MAPPER.writeValueAsBytes(documents.get(i).fields())))
                .toList();
        try (SearchFixture large = new SearchFixture(AggregationModel.DEFINITION, puts, 1, Map.of())) {
            for (int i = 0; i < 200; i++) {
                AggregationModel.Filter query = model.createFilter();
                AggregationModel.Tree tree = model.createTree(i % 4);
                String body = "{'query': %s, 'aggs': {'a': %2$s, 'g': {'global': {}, 'aggs': {'a': %2$s}}}}"
                        .formatted(query.json(), tree.json());
                large.nodeCount = 1 + i / 4 % 2;
                JsonNode response = large.executeSearch(body);

                assertThat(AggregationModel.projectResult(response.at("/aggregations/a")))
                        .as(body)
                        .isEqualTo(tree.evaluator().apply(query.selectDocuments(documents)));
                assertThat(AggregationModel.projectResult(response.at("/aggregations/g/a")))
                        .as(body)
                        .isEqualTo(tree.evaluator().apply(documents));
            }
            large.nodeCount = 1;
            for (String field : List.of("brand", "tags", "sizes")) {
                assertThat(large.executeSearch("{'aggs': {'a': {'cardinality': {'field': '" + field + "'}}}}")
                                .at("/aggregations/a/value")
                                .asLong())
                        .isEqualTo(documents.stream()
                                .flatMap(document -> document.fields().get(field).stream())
                                .distinct()
                                .count());
            }
        }
    }

    @Test
    void countsDaysInSegmentsThatAreSortedByDate() throws IOException {
        List<Put> puts = IntStream.range(0, 9 * 1440)
                .mapToObj(minute -> new Put(
                        minute + 1, 1, "id" + minute, 1, ("{\"created\": " + minute * 60_000L + "}").getBytes(UTF_8)))
                .toList();
        String definition = """
                {'settings': {'number_of_shards': 1, 'sort.field': 'created', 'sort.order': 'desc'},
                 'mappings': {'properties': {'created': {'type': 'date', 'format': 'epoch_millis'}}}}""";
        try (SearchFixture sorted = new SearchFixture(definition, puts, 1, Map.of())) {
            // The later searches read the copy of the field.
            for (int i = 0; i < 20; i++) {
                JsonNode result = sorted.executeSearch(
                        "{'aggs': {'a': {'date_histogram': {'field': 'created', 'calendar_interval': 'day', 'min_doc_count': %d}}}}"
                                .formatted(i));

                assertThat(result.findValuesAsString("doc_count")).hasSize(9).containsOnly("1440");
            }
        }
    }

    @Test
    void countsEquallyFrequentTermsInOneRound() throws IOException {
        List<Put> puts = IntStream.range(0, 20_000)
                .mapToObj(i -> new Put(i + 1, 1, "id" + i, 1, ("{\"brand\": " + i % 500 + "}").getBytes(UTF_8)))
                .toList();
        try (SearchFixture uniform = new SearchFixture(AggregationModel.DEFINITION, puts, 1, Map.of())) {
            uniform.nodeCount = 2;
            JsonNode result =
                    uniform.executeSearch("{'size': 0, 'aggs': {'a': {'terms': {'field': 'brand', 'size': 2}}}}");

            assertThat(result.at("/aggregations/a/buckets"))
                    .isEqualTo(parseJson("[{'key': '0', 'doc_count': 40}, {'key': '1', 'doc_count': 40}]"));
            assertThat(uniform.exhaustiveRequestCount).hasValue(0);
        }
    }

    @Test
    void rendersFilterFiltersAndGlobalBuckets() {
        assertThat(fixture.executeSearch("""
                {'query': {'term': {'brand': 'a'}}, 'post_filter': {'match_none': {}},
                 'aggs': {'f': {'filter': {'range': {'price': {'gt': 10}}}},
                          'k': {'filters': {'filters': {'z': {'term': {'price': 5.3}}, 'b': {'term': {'brand': 'b'}}}, 'other_bucket_key': 'o'}},
                          'g': {'global': {}, 'aggs': {'m': {'max': {'field': 'price'}}}}}}""").get("aggregations"))
                .hasToString(parseJson("""
                {'f': {'doc_count': 1},
                 'k': {'buckets': {'b': {'doc_count': 0}, 'z': {'doc_count': 1}, 'o': {'doc_count': 1}}},
                 'g': {'doc_count': 3, 'm': {'value': 40.0}}}""").toString());
    }

    @Test
    void ordersTermsThroughAFilter() {
        for (String path : List.of("f", "f.doc_count", "f>s.sum")) {
            JsonNode result = executeAggregation("""
                    {'terms': {'field': 'brand', 'order': {'%s': 'desc'}},
                     'aggs': {'f': {'filter': {'range': {'price': {'gt': 30}}}, 'aggs': {'s': {'stats': {'field': 'price'}}}}}}""".formatted(path));

            assertThat(result.findValuesAsString("key")).as(path).containsExactly("b", "a");
        }
    }

    @Test
    void namesTheCauseOfAnInvalidFilterOrGlobalAggregation() {
        Map.of(
                        "{'filter': {'wildcard': {}}}",
                        "[wildcard]",
                        "{'filters': {'filters': []}}",
                        "cannot be empty",
                        "{'filters': {'filters': {'x': {'match_all': {}}}, 'other_bucket_key': 'x'}}",
                        "[other_bucket_key]",
                        "{'filters': {'filters': [" + "{'match_all': {}}, ".repeat(1024) + "{}]}}",
                        "more than 1024",
                        "{'global': {}, 'aggs': {'g': {'global': {}}}}",
                        "cannot be a sub-aggregation")
                .forEach((definition, expectedReason) -> {
                    JsonNode response = fixture.executeSearch("{'aggs': {'a': " + definition + "}}");
                    assertThat(response.path("status").asInt(200)).isEqualTo(400);
                    assertThat(response.at("/error/reason").asString()).contains(expectedReason);
                });
    }

    @Test
    void roundsRangeBoundsToTheFieldTypeAsTheRangeQueryDoes() {
        assertThat(executeAggregation(
                                "{'range': {'field': 'price', 'ranges': [{'to': 19.99}, {'from': 19.99}, {'from': 5.3, 'to': 1e300}]}}")
                        .get("buckets"))
                .isEqualTo(parseJson("""
                        [{'key': '*-19.99', 'to': 19.99, 'doc_count': 1},
                         {'key': '5.3-1.0E300', 'from': 5.3, 'to': 1e300, 'doc_count': 3},
                         {'key': '19.99-*', 'from': 19.99, 'doc_count': 2}]"""));
    }

    @Test
    void evaluatesDateMathInRangeBoundsAndMissingValues() {
        JsonNode buckets = executeAggregation("""
                        {'range': {'field': 'created', 'missing': 'now-1d',
                                   'ranges': [{'to': '2020-01-15||+1M/M'}, {'from': 'now-1d/d'}]}}""").get("buckets");

        assertThat(buckets.at("/0/key").asString()).isEqualTo("*-2020-02-01T00:00:00.000Z");
        assertThat(buckets.findValuesAsString("doc_count")).containsExactly("1", "1");
    }
}
