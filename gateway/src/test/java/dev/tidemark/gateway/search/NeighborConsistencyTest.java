package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.gateway.read.FreshnessDemand;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A result that takes several searches has one set of neighbors. */
class NeighborConsistencyTest {
    private static final String NEAREST_TWO = "{'knn': {'embedding': {'vector': [0], 'k': 2, 'boost': 2}}}";
    private static final String NESTED_NEAREST_TWO =
            "{'knn': {'embedding': {'vector': [0], 'k': 2, 'filter': " + NEAREST_TWO + "}}}";

    private long seqNo;

    private List<Put> createPuts(int documentCount, IntFunction<List<?>> vectors) {
        return IntStream.range(0, documentCount)
                .mapToObj(id -> new Put(
                        ++seqNo,
                        1,
                        Integer.toString(id),
                        seqNo,
                        "{\"embedding\": %s, \"price\": %d}"
                                .formatted(vectors.apply(id), id)
                                .getBytes(UTF_8)))
                .toList();
    }

    private static SearchFixture createFixture(int dimension, List<Put> puts) throws IOException {
        return new SearchFixture("""
                {'settings': {'number_of_shards': 1, 'sort.field': 'price', 'sort.order': 'desc'}, 'mappings': {'properties': {
                  'price': {'type': 'long'}, 'embedding': {'type': 'knn_vector', 'dimension': %d}}}}""".formatted(dimension), puts, 1, Map.of("search.cache_ratio", "0"));
    }

    /** The first search of the response reads a replica that finds the documents 0 and 1, and all later ones a replica that finds 2 and 3. */
    private JsonNode searchDisagreeingReplicas(String body) throws IOException {
        try (SearchFixture fixture = createFixture(1, createPuts(4, List::of))) {
            fixture.applyTick(createPuts(4, id -> List.of(3 - id)));
            fixture.selectTick(0);
            fixture.searcherHook = () -> fixture.selectTick(1);
            return fixture.executeSearch(body);
        }
    }

    @Test
    void eachCollapsedHitIsAmongItsInnerHits() throws IOException {
        JsonNode response = searchDisagreeingReplicas(
                "{'query': " + NEAREST_TWO + ", 'collapse': {'field': 'price', 'inner_hits': {'name': 'group'}}}");

        assertThat(response.at("/hits/hits").findValuesAsString("_id"))
                .as("%s", response)
                .containsExactly("0", "0", "1", "1");
        assertThat(response.at("/hits/hits").findValuesAsString("_score")).containsExactly("2.0", "2.0", "1.0", "1.0");
    }

    @Test
    void topHitsAreTheDocumentsOfTheirBucket() throws IOException {
        JsonNode response = searchDisagreeingReplicas("{'size': 0, 'query': " + NEAREST_TWO
                + ", 'aggs': {'prices': {'terms': {'field': 'price'}, 'aggs': {'top': {'top_hits': {}}}}}}");

        assertThat(response.at("/aggregations").findValuesAsString("_id"))
                .as("%s", response)
                .containsExactly("0", "1");
    }

    @Test
    void hybridAggregatesItsOwnHits() throws IOException {
        JsonNode response = searchDisagreeingReplicas("{'query': {'hybrid': {'queries': [" + NEAREST_TWO
                + "]}}, 'aggs': {'sum': {'sum': {'field': 'price'}}}}");

        assertThat(response.findValuesAsString("_id")).as("%s", response).containsExactly("0", "1");
        assertThat(response.at("/aggregations/sum/value").asInt()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {NEAREST_TWO, "{'bool': {'should': " + NEAREST_TWO + "}}", NESTED_NEAREST_TWO})
    void hybridChoosesNeighborsAmongTheMatchesOfItsFilter(String query) throws IOException {
        try (SearchFixture fixture = createFixture(1, createPuts(10, List::of))) {
            JsonNode response = fixture.executeSearch(
                    "{'query': {'hybrid': {'queries': [" + query + "], 'filter': {'range': {'price': {'gte': 5}}}}}}");

            assertThat(response.findValuesAsString("_id")).as("%s", response).containsExactly("5", "6");
        }
    }

    @Test
    void earliestWritesWinAmongEqualVectorsInAnyDocumentOrder() throws IOException {
        try (SearchFixture fixture = createFixture(1, createPuts(200, _ -> List.of(1)))) {
            assertThat(fixture.executeSearch("{'query': " + NEAREST_TWO + "}").findValuesAsString("_id"))
                    .containsExactlyInAnyOrder("0", "1");
        }
    }

    /** A write by query reads its matches in this way. An approximate search rarely misses, so the rows show that none was skipped by a guess. */
    @Test
    void snapshotSearchFindsTheExactNeighbors() throws IOException {
        Random random = new Random(1);
        List<double[]> centers =
                Stream.generate(() -> random.doubles(32).toArray()).limit(100).toList();
        List<List<Double>> vectors = IntStream.range(0, 20_000)
                .mapToObj(id -> DoubleStream.of(centers.get(id % centers.size()))
                        .mapToObj(center -> Math.rint(1024 * (center + 0.2 * random.nextGaussian())) / 1024)
                        .toList())
                .toList();
        try (SearchFixture fixture = createFixture(32, createPuts(vectors.size(), vectors::get))) {
            for (List<Double> vector : vectors.subList(0, 5)) {
                String body =
                        "{'query': {'knn': {'embedding': {'vector': %s, 'k': 3, 'method_parameters': {'ef_search': 1}}}}}"
                                .formatted(vector);
                fixture.executeSearch(body);
                VectorSearchTest.awaitBuilds(fixture);
                double initialRowCount = countScannedRows(fixture);
                fixture.executeSearch(body);
                double approximateRowCount = countScannedRows(fixture) - initialRowCount;
                SnapshotSearch snapshot = fixture.operations.createSnapshotSearch("items", Duration.ofMinutes(1));
                ReadResponse response = fixture.operations
                        .searchSnapshot(
                                snapshot, (ObjectNode) SearchFixture.parseJson(body), FreshnessDemand.NONE, _ -> {})
                        .join();
                snapshot.closePoint();

                assertThat(countScannedRows(fixture) - initialRowCount).isGreaterThan(2 * approximateRowCount);
                assertThat(Json.MAPPER.readTree(response.body()).findValuesAsString("_id"))
                        .isEqualTo(listNearestIds(vectors, vector, 3));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'query': %s}",
                "{'query': {'knn': {'knn': {'vector': [0], 'k': 1, 'filter': {'bool': {'must_not': [%s]}}}}}}",
                "{'query': {'function_score': {'functions': [{'filter': %s, 'weight': 2}]}}}",
                "{'post_filter': {'constant_score': {'filter': %s}}}",
                "{'aggs': {'knn': {'meta': {'vector': 1, 'k': 1}, 'filter': %s}}}"
            })
    void makesClausesExactAtEveryDepth(String template) {
        JsonNode body = NeighborClauses.makeExact(SearchFixture.parseJson(template.formatted(NESTED_NEAREST_TWO)));

        assertThat(body.findValue("embedding").findValues("_exact")).hasSize(2);
    }

    @Test
    void everyCopyOfAClauseInTheFilterOfHybridIsExact() {
        ObjectNode body = (ObjectNode) SearchFixture.parseJson("{'query': {'hybrid': {'queries': [{'match_all': {}},"
                + " {'knn': {'photo': {'vector': [0], 'k': 1}}}], 'filter': " + NEAREST_TWO + "}}}");

        JsonNode rewritten = HybridSearch.moveFilterIntoQueries(
                        ReadRequests.parseSearch("items", Map.of(), body, null), true)
                .body();

        assertThat(rewritten.findValues("embedding")).hasSize(3).allMatch(parameters -> parameters.has("_exact"));
        assertThat(rewritten.findValue("photo").has("_exact")).isFalse();
    }

    private static double countScannedRows(SearchFixture fixture) {
        return fixture.metrics
                .get("tidemark.search.vectors.scanned.rows")
                .functionCounter()
                .count();
    }

    private static List<String> listNearestIds(List<List<Double>> vectors, List<Double> query, int count) {
        List<Double> distances = new ArrayList<>();
        for (List<Double> vector : vectors) {
            distances.add(IntStream.range(0, query.size())
                    .mapToDouble(i -> Math.pow(vector.get(i) - query.get(i), 2))
                    .sum());
        }
        return IntStream.range(0, vectors.size())
                .boxed()
                .sorted(Comparator.comparing(distances::get))
                .limit(count)
                .map(Object::toString)
                .toList();
    }
}
