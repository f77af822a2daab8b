package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.gateway.read.FreshnessDemand;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Only a gateway may add {@code _exact} or {@code _neighbors} to a {@code knn} clause. */
class InternalNeighborParametersTest {
    private static SearchFixture createFixture() throws IOException {
        return new SearchFixture(
                "{'mappings': {'properties': {'photo': {'type': 'knn_vector', 'dimension': 1}}}}",
                List.of(new Put(1, 1, "a", 1, encodeJson("{'photo': [1]}"))),
                1,
                Map.of());
    }

    private static byte[] encodeJson(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }

    /** An error is a response if the read has reached a read point, and otherwise an exception. */
    private static String describeOutcome(CompletableFuture<ReadResponse> response) {
        return response.thenApply(result -> new String(result.body(), UTF_8))
                .exceptionally(Throwable::toString)
                .join();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            _exact; {'knn': {'photo': {'vector': [1], 'k': 1, '_exact': true}}}
            _neighbors; {'knn': {'photo': {'k': 1, '_neighbors': ''}}}
            _neighbors; {'bool': {'should': [{'knn': {'photo': {'vector': 'x', 'k': 1, '_neighbors': ''}}}]}}
            _exact; {'knn': {'photo': {'vector': [1], 'k': 1, 'filter': {'knn': {'photo': {'vector': [1], 'k': 1, '_exact': true}}}}}}
            """)
    void rejectsTheParameterInEveryKindOfRead(String parameterName, String query) throws IOException {
        String text = "{'query': " + query + "}";
        byte[] body = encodeJson(text);
        String expectedReason = "does not support [" + parameterName + "]";
        try (SearchFixture fixture = createFixture()) {
            ReadOperations operations = fixture.operations;
            List<CompletableFuture<ReadResponse>> responses = List.of(
                    fixture.startSearch(text),
                    operations.search("items", Map.of("scroll", "1m"), body, FreshnessDemand.NONE, _ -> {}),
                    operations.count("items", Map.of(), body, FreshnessDemand.NONE, _ -> {}),
                    operations.explainScore("items", "a", Map.of(), body, FreshnessDemand.NONE, _ -> {}),
                    operations.searchSnapshot(
                            operations.createSnapshotSearch("items", Duration.ofMinutes(1)),
                            (ObjectNode) SearchFixture.parseJson(text),
                            FreshnessDemand.NONE,
                            _ -> {}));
            assertThat(responses)
                    .map(InternalNeighborParametersTest::describeOutcome)
                    .allSatisfy(outcome -> assertThat(outcome).contains(expectedReason));

            JsonNode items = Json.MAPPER.readTree(operations
                    .multiSearch(
                            "items", Map.of(), encodeJson("{}\n" + text + "\n{}\n{}\n"), FreshnessDemand.NONE, _ -> {})
                    .join()
                    .body());
            assertThat(items.findValuesAsString("status")).containsExactly("400", "200");
            assertThat(items.at("/responses/0/error/reason").asString()).contains(expectedReason);
        }
    }

    @Test
    void acceptsAggregationsWithTheSameNames() throws IOException {
        try (SearchFixture fixture = createFixture()) {
            JsonNode response = fixture.executeSearch(
                    "{'aggs': {'knn': {'filter': {'match_all': {}}, 'aggs': {'_exact': {'filter': {'match_all': {}}}}}}}");

            assertThat(response.at("/aggregations/knn/_exact/doc_count").asInt())
                    .isOne();
        }
    }
}
