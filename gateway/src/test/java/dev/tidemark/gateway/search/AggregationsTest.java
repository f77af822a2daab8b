package dev.tidemark.gateway.search;

import static dev.tidemark.gateway.search.SearchFixture.parseJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.DocumentRecord.Put;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The results of aggregations on a few documents. */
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
