package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.ExternalVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReader;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Compares {@code knn} with brute force. */
class VectorSearchTest {
    private static final int CLUSTER_COUNT = 5;
    private static final int NEIGHBOR_COUNT = 10;

    /** {@code vector} is empty if the document has none. */
    private record Listing(int id, List<Double> vector, int cluster, int price) {}

    private final Random random = new Random(1);
    private final Map<Integer, Listing> listings = new HashMap<>();
    private long seqNo;
    private int dimension = 12;

    private List<Double> createVector(int cluster) {
        return IntStream.range(0, dimension)
                .mapToObj(i -> Math.rint(1000 * random.nextGaussian()) / 1024 + (i == cluster ? 6 : 0))
                .toList();
    }

    private Put createPut(int id) {
        int cluster = random.nextInt(CLUSTER_COUNT);
        Listing listing = new Listing(
                id, random.nextInt(20) == 0 ? List.of() : createVector(cluster), cluster, random.nextInt(1000));
        listings.put(id, listing);
        String source = "{\"embedding\": %s, \"cluster\": %d, \"price\": %d}"
                .formatted(listing.vector().isEmpty() ? "null" : listing.vector(), cluster, listing.price());
        seqNo++;
        return new Put(seqNo, 1, Integer.toString(id), seqNo, source.getBytes(UTF_8));
    }

    private SearchFixture createFixture(String space, int documentCount) throws IOException {
        return new SearchFixture(
                """
    {'settings': {'number_of_shards': 1, 'index.knn': true}, 'mappings': {'properties': {'cluster': {'type': 'long'},
     'price': {'type': 'long'}, 'embedding': {'type': 'knn_vector', 'dimension': %d, 'space_type': '%s'}}}}""".formatted(dimension, space),
                IntStream.range(0, documentCount).mapToObj(this::createPut).toList(),
                1,
                Map.of("search.cache_ratio", "0"));
    }

    private double computeDotProduct(List<Double> left, List<Double> right) {
        double sum = 0;
        for (int i = 0; i < dimension; i++) {
            sum += left.get(i) * right.get(i);
        }
        return sum;
    }

    private double computeScore(String space, List<Double> left, List<Double> right) {
        double product = computeDotProduct(left, right);
        return switch (space) {
            case "l2" -> 1 / (1 + computeDotProduct(left, left) + computeDotProduct(right, right) - 2 * product);
            case "cosinesimil" ->
                (1 + product / Math.sqrt(computeDotProduct(left, left) * computeDotProduct(right, right))) / 2;
            default -> product >= 0 ? 1 + product : 1 / (1 - product);
        };
    }

    /** Checks that every hit is a live match with its exact score, deletes the best, and replaces the second. Returns the recall. */
    private double searchAndModify(SearchFixture fixture, String space, String filter, Predicate<Listing> predicate) {
        List<Double> query = createVector(random.nextInt(CLUSTER_COUNT));
        JsonNode response = fixture.executeSearch(
                "{'size': 50, 'query': {'knn': {'embedding': {'vector': %s, 'k': %d, 'filter': %s}}}}"
                        .formatted(query, NEIGHBOR_COUNT, filter));
        double[] scores = listings.values().stream()
                .filter(listing -> !listing.vector().isEmpty() && predicate.test(listing))
                .mapToDouble(listing -> computeScore(space, query, listing.vector()))
                .sorted()
                .toArray();
        JsonNode hits = response.at("/hits/hits");
        assertThat(hits.size()).as("%s", response).isEqualTo(NEIGHBOR_COUNT);
        int foundCount = 0;
        for (JsonNode hit : hits) {
            Listing listing = Objects.requireNonNull(
                    listings.get(Integer.valueOf(hit.get("_id").asString())), "the hit is deleted");
            double expectedScore = computeScore(space, query, listing.vector());
            assertThat(listing).matches(predicate);
            assertThat(hit.get("_score").asDouble()).isCloseTo(expectedScore, within(1e-6 * expectedScore));
            foundCount += expectedScore >= scores[scores.length - NEIGHBOR_COUNT] ? 1 : 0;
        }
        String deletedId = hits.get(0).get("_id").asString();
        listings.remove(Integer.valueOf(deletedId));
        seqNo++;
        fixture.advanceWatermark(List.of(
                new DocumentRecord.Delete(seqNo, 1, deletedId, seqNo),
                createPut(Integer.parseInt(hits.get(1).get("_id").asString()))));
        return (double) foundCount / NEIGHBOR_COUNT;
    }

    private void assertRecall(SearchFixture fixture, String space, int searchCount, double minRecall) {
        Map<String, Predicate<Listing>> filters = new TreeMap<>(Map.of(
                "null", _ -> true,
                "{'range': {'price': {'lt': 600}}}", listing -> listing.price() < 600,
                "{'range': {'price': {'lt': 50}}}", listing -> listing.price() < 50,
                "{'range': {'cluster': {'lt': 3}}}", listing -> listing.cluster() < 3));
        filters.forEach((filter, predicate) -> assertThat(IntStream.range(0, searchCount)
                        .mapToDouble(_ -> searchAndModify(fixture, space, filter, predicate))
                        .average()
                        .orElseThrow())
                .as(filter)
                .isGreaterThanOrEqualTo(minRecall));
    }

    @ParameterizedTest
    @ValueSource(strings = {"l2", "cosinesimil", "innerproduct"})
    void scansSmallSegmentsExactly(String space) throws IOException {
        try (SearchFixture fixture = createFixture(space, 1000)) {
            assertRecall(fixture, space, 8, 1);
        }
    }

    @ParameterizedTest
    @CsvSource({"cosinesimil, 30000", "innerproduct, 64000"})
    void keepsTheRecallWhileAndAfterPartitionsAreBuilt(String space, int documentCount) throws IOException {
        try (SearchFixture fixture = createFixture(space, documentCount)) {
            assertRecall(fixture, space, 2, 0.9);
            awaitBuilds(fixture);
            assertRecall(fixture, space, 10, 0.95);
            assertThat(fixture.metrics
                            .get("tidemark.search.vectors.scanned.rows")
                            .functionCounter()
                            .count())
                    .isGreaterThan(40_000);
            assertThat(fixture.verifiedShards).as("failed builds").isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"l2", "innerproduct"})
    void keepsTheRecallInManyDimensions(String space) throws IOException {
        dimension = 200;
        try (SearchFixture fixture = createFixture(space, 6000)) {
            assertRecall(fixture, space, 1, 0.9);
            awaitBuilds(fixture);
            assertRecall(fixture, space, 8, 0.98);
            assertThat(fixture.verifiedShards).as("failed builds").isEmpty();
        }
    }

    @Test
    void filtersByAChangedPriceWithoutIndexingTheVectorAgain() throws IOException {
        try (SearchFixture fixture = createFixture("l2", 3000)) {
            String query =
                    "{'query': {'knn': {'embedding': {'vector': %s, 'k': 1, 'filter': {'range': {'price': {'gte': 1000}}}}}}}"
                            .formatted(listings.get(0).vector());
            assertThat(fixture.executeSearch(query).findValuesAsString("_id")).isEmpty();
            awaitBuilds(fixture);
            List<Integer> segmentSizes =
                    fixture.listSegments().stream().map(LeafReader::maxDoc).toList();
            Put put = fixture.findDocument("0");
            byte[] source = new String(put.source(), UTF_8)
                    .replaceFirst("\\d+}", "5000}")
                    .getBytes(UTF_8);
            seqNo++;
            fixture.advanceWatermark(List.of(new DocumentRecord.Update(
                    seqNo,
                    1,
                    put.id(),
                    seqNo,
                    ExternalVersion.ofLastWrite(seqNo),
                    put.contentSeqNo(),
                    AttributePatch.derivePatch(put.source(), source))));

            assertThat(fixture.executeSearch(query).findValuesAsString("_id")).containsExactly("0");
            assertThat(fixture.listSegments()).map(LeafReader::maxDoc).isEqualTo(segmentSizes);
            assertThat(fixture.executeSearch(query.replace("gte", "lt")).findValuesAsString("_id"))
                    .hasSize(1)
                    .doesNotContain("0");
            assertThat(fixture.metrics
                            .get("tidemark.search.vectors.scanned.rows")
                            .functionCounter()
                            .count())
                    .isPositive();
        }
    }

    static void awaitBuilds(SearchFixture fixture) {
        Awaitility.await()
                .atMost(Duration.ofMinutes(2))
                .until(() -> fixture.metrics
                                .get("tidemark.search.vectors.pending.builds")
                                .gauge()
                                .value()
                        == 0);
    }

    private static SmallIndex createSmallIndex() throws IOException {
        return new SmallIndex(
                """
    {'settings': {'number_of_shards': 2}, 'mappings': {'_source': {'excludes': ['embedding']}, 'properties': {
     'title': {'type': 'text'}, 'price': {'type': 'long'}, 'embedding': {'type': 'knn_vector', 'dimension': 2}}}}""",
                List.of(
                        "{'title': 'silk', 'price': 1, 'embedding': [0, 0]}",
                        "{'title': 'silk', 'price': 2, 'embedding': [1, 0]}",
                        "{'title': 'wool', 'price': 3, 'embedding': [2, 0]}",
                        "{'title': 'linen', 'price': 4}"));
    }

    @Test
    void fusesRankingsByReciprocalRank() throws IOException {
        String query =
                "{'hybrid': {'queries': [{'knn': {'embedding': {'vector': [0, 0], 'k': 3}}}, {'match': {'title': 'wool'}}]}}";
        try (SmallIndex index = createSmallIndex()) {
            assertThat(index.searchIds(query)).containsExactly(3, 1, 2);
            assertThat(index.searchScores(query))
                    .containsExactly(new double[] {1 / 63.0 + 1 / 61.0, 1 / 61.0, 1 / 62.0}, within(1e-8));
            assertThat(index.searchIds(query + ", 'from': 1, 'size': 2")).containsExactly(1, 2);
            assertThat(index.searchIds(query + ", 'post_filter': {'term': {'price': 2}}"))
                    .containsExactly(2);
            assertThat(index.searchIds(query.replace("'queries'", "'filter': {'term': {'price': 4}}, 'queries'")))
                    .isEmpty();
            JsonNode response = index.executeSearch(
                    "{'query': " + query
                            + ", 'highlight': {'fields': {'*': {}}}, 'aggs': {'a': {'sum': {'field': 'price'}}, 'b': {'top_hits': {}}}}");
            assertThat(response.at("/hits/total/value").asInt()).isEqualTo(3);
            assertThat(response.at("/aggregations/a/value").asInt()).isEqualTo(6);
            assertThat(response.at("/hits/hits/0/highlight/title/0").asString()).isEqualTo("<em>wool</em>");
            assertThat(response.toString()).doesNotContain("embedding");
            index.assertRefused("{'query': " + query + ", 'sort': 'price'}", "[sort]");
            index.assertRefused("{'query': {'bool': {'must': " + query + "}}}", "top-level");
        }
    }

    @Test
    void refusesInvalidUsesOfAVectorField() throws IOException {
        try (SmallIndex index = createSmallIndex()) {
            Map.of(
                            "'vector': [1], 'k': 1",
                            "[dimension] is 2",
                            "'vector': [1, 1e99], 'k': 1",
                            "finite",
                            "'vector': [1, 1e999], 'k': 1",
                            "finite",
                            "'vector': 'a', 'k': 1",
                            "array of 2",
                            "'vector': [1, 1], 'k': 10001",
                            "[k]",
                            "'vector': [1, 1]",
                            "[k]",
                            "'vector': [1, 1], 'max_distance': 1",
                            "max_distance")
                    .forEach((parameters, reason) ->
                            index.assertRefused("{'query': {'knn': {'embedding': {" + parameters + "}}}}", reason));
            for (String body : List.of(
                    "'query': {'term': {'embedding': 1}}",
                    "'query': {'match': {'embedding': 1}}",
                    "'sort': 'embedding'",
                    "'docvalue_fields': ['embedding']",
                    "'aggs': {'a': {'terms': {'field': 'embedding'}}}")) {
                index.assertRefused("{" + body + "}", "[embedding]");
            }
            assertThat(index.searchIds("{'exists': {'field': 'embedding'}}")).containsExactly(1, 2, 3);
        }
    }
}
