package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.DocumentRecord.Put;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The recall of {@code knn} with the default settings, on distributions that defeat a fixed rounding of the vectors. */
class VectorRecallTest {
    private static final int DOCUMENT_COUNT = Integer.getInteger("tidemark.vector.count", 2000);
    private static final int QUERY_COUNT = 10;
    private static final int NEIGHBOR_COUNT = 10;
    private static final int OUTLIER_ID = 7;
    private static final double[][] CITIES = {{52.52, 13.40}, {40.71, -74.01}, {-33.87, 151.21}};

    /** Both functions take an id. Those of queries follow those of the documents. */
    record Distribution(String name, String space, IntFunction<float[]> documents, IntFunction<float[]> queries) {
        Distribution(String name, String space, IntFunction<float[]> vectors) {
            this(name, space, vectors, vectors);
        }

        @Override
        public String toString() {
            return name + ", " + space;
        }
    }

    private static float[] createVector(int dimension, IntToDoubleFunction elements) {
        float[] vector = new float[dimension];
        for (int i = 0; i < dimension; i++) {
            vector[i] = (float) elements.applyAsDouble(i);
        }
        return vector;
    }

    private static float[] createGaussian(int id, int dimension, IntToDoubleFunction mean, double deviation) {
        SplittableRandom random = new SplittableRandom(id).split();
        return createVector(dimension, i -> mean.applyAsDouble(i) + deviation * random.nextGaussian());
    }

    private static float[] createUnitVector(int id) {
        float[] vector = createGaussian(id, 64, _ -> 0, 1);
        double norm = Math.sqrt(computeDotProduct(vector, vector));
        return createVector(64, i -> vector[i] / norm);
    }

    private static float[] createClustered(int id, int clusterCount, double deviation) {
        float[] center = createGaussian(-1 - id % clusterCount, 64, _ -> 0, 1);
        return createGaussian(id, 64, i -> center[i], deviation);
    }

    private static float[] scaleVector(float[] vector, IntToDoubleFunction factors) {
        return createVector(vector.length, i -> vector[i] * factors.applyAsDouble(i));
    }

    private static IntFunction<float[]> addOutlier(IntFunction<float[]> vectors, IntToDoubleFunction elements) {
        return id -> id == OUTLIER_ID ? createVector(64, elements) : vectors.apply(id);
    }

    private static float[] createBytes(int id) {
        SplittableRandom random = new SplittableRandom(id).split();
        return createVector(64, _ -> random.nextInt(256));
    }

    private static float[] createSparse(int id) {
        SplittableRandom random = new SplittableRandom(id).split();
        return createVector(64, i -> i == id % 64 || random.nextInt(32) == 0 ? random.nextExponential() : 0);
    }

    private static float[] createWithRandomNorm(int id) {
        double norm = Math.exp(2 * new SplittableRandom(~id).split().nextGaussian());
        return scaleVector(createClustered(id, 20, 0.7), _ -> norm);
    }

    static Stream<Distribution> listDistributions() {
        IntFunction<float[]> units = VectorRecallTest::createUnitVector;
        IntFunction<float[]> clusters = id -> createClustered(id, 20, 0.5);
        return Stream.of(
                new Distribution("unit vectors", "l2", units),
                new Distribution("an outlier in all elements", "l2", addOutlier(units, _ -> 1e4)),
                new Distribution("an outlier in one element", "l2", addOutlier(units, i -> i == 0 ? 1e6 : 0)),
                new Distribution("an outlier in one element", "innerproduct", addOutlier(units, i -> i == 0 ? 1e6 : 0)),
                new Distribution("a short query", "innerproduct", VectorRecallTest::createBytes, units),
                new Distribution("three cities", "l2", id -> createGaussian(id, 2, i -> CITIES[id % 3][i], 0.1)),
                new Distribution(
                        "dense cities and sparse surroundings",
                        "l2",
                        id -> createGaussian(id, 2, i -> CITIES[id % 3][i], id % 100 == 0 ? 1 : 0.01),
                        id -> createGaussian(id, 2, i -> CITIES[id % 3][i], 0.5)),
                new Distribution("an outlier of the maximum norm", "l2", addOutlier(clusters, _ -> 1e17)),
                new Distribution("an outlier beside clusters", "innerproduct", addOutlier(clusters, i -> i % 2 * 1e3)),
                new Distribution("tight clusters", "l2", id -> createClustered(id, 5, 1e-3)),
                new Distribution("tight clusters", "cosinesimil", id -> createClustered(id, 5, 0.02)),
                new Distribution("mixed densities", "l2", id -> createClustered(id, 6, Math.pow(10, -(id % 4)))),
                new Distribution("mostly duplicates", "l2", id -> clusters.apply(id % 5 == 0 ? id : 1), clusters),
                new Distribution("a large offset", "l2", id -> createGaussian(id, 32, _ -> 1e5, 1)),
                new Distribution(
                        "one dominant element", "l2", id -> scaleVector(units.apply(id), i -> i == 0 ? 1e3 : 1)),
                new Distribution("sparse vectors", "cosinesimil", VectorRecallTest::createSparse),
                new Distribution("log-normal norms", "l2", VectorRecallTest::createWithRandomNorm),
                new Distribution("log-normal norms", "innerproduct", VectorRecallTest::createWithRandomNorm),
                new Distribution("distant queries", "l2", clusters, id -> createGaussian(id, 64, _ -> 0, 100)));
    }

    private static double computeDotProduct(float[] left, float[] right) {
        double sum = 0;
        for (int i = 0; i < left.length; i++) {
            sum += (double) left[i] * right[i];
        }
        return sum;
    }

    private static double computeSimilarity(String space, float[] query, float[] vector) {
        if (space.equals("l2")) {
            float[] difference = createVector(query.length, i -> query[i] - vector[i]);
            return -computeDotProduct(difference, difference);
        }
        return computeDotProduct(query, vector)
                / (space.equals("cosinesimil") ? Math.sqrt(computeDotProduct(vector, vector)) : 1);
    }

    /** {@code ef_search} is 1, so that the search may end long before it has compared every vector. */
    private static double measureRecall(
            SearchFixture fixture, Distribution distribution, List<float[]> vectors, int priceLimit, int deletedId) {
        long foundCount = 0;
        for (int queryIndex = 0; queryIndex < QUERY_COUNT; queryIndex++) {
            float[] query = distribution.queries().apply(DOCUMENT_COUNT + queryIndex);
            IntToDoubleFunction similarities = id -> id == deletedId || id % 97 >= priceLimit
                    ? Double.NEGATIVE_INFINITY
                    : computeSimilarity(distribution.space(), query, vectors.get(id));
            double[] sorted = IntStream.range(0, DOCUMENT_COUNT)
                    .mapToDouble(similarities)
                    .sorted()
                    .toArray();
            List<Integer> ids = fixture
                    .executeSearch("""
                {'_source': false, 'query': {'knn': {'embedding': {'vector': %s, 'k': %d, 'method_parameters': {'ef_search': 1},
                 'filter': {'range': {'price': {'lt': %d}}}}}}}""".formatted(Arrays.toString(query), NEIGHBOR_COUNT, priceLimit))
                    .findValuesAsString("_id")
                    .stream()
                    .map(Integer::valueOf)
                    .toList();
            assertThat(ids).hasSize(NEIGHBOR_COUNT);
            if (sorted[DOCUMENT_COUNT - 1] == similarities.applyAsDouble(OUTLIER_ID)) {
                assertThat(similarities.applyAsDouble(ids.getFirst())).isEqualTo(sorted[DOCUMENT_COUNT - 1]);
            }
            foundCount += ids.stream()
                    .filter(id -> similarities.applyAsDouble(id) >= sorted[DOCUMENT_COUNT - NEIGHBOR_COUNT])
                    .count();
        }
        return (double) foundCount / QUERY_COUNT / NEIGHBOR_COUNT;
    }

    @ParameterizedTest
    @MethodSource("listDistributions")
    void findsTheNeighbors(Distribution distribution) throws IOException {
        List<float[]> vectors = IntStream.range(0, DOCUMENT_COUNT)
                .mapToObj(distribution.documents())
                .toList();
        List<Put> puts = IntStream.range(0, DOCUMENT_COUNT)
                .mapToObj(id -> new Put(
                        id + 1,
                        1,
                        Integer.toString(id),
                        id + 1,
                        ("{\"price\": " + id % 97 + ", \"embedding\": " + Arrays.toString(vectors.get(id)) + "}")
                                .getBytes(UTF_8)))
                .toList();
        String definition = """
            {'settings': {'number_of_shards': 1}, 'mappings': {'properties': {'price': {'type': 'long'},
             'embedding': {'type': 'knn_vector', 'dimension': %d, 'space_type': '%s'}}}}""".formatted(vectors.getFirst().length, distribution.space());
        try (SearchFixture fixture = new SearchFixture(definition, puts, 1, Map.of())) {
            fixture.executeSearch("{'query': {'knn': {'embedding': {'k': 1, 'vector': %s}}}}"
                    .formatted(Arrays.toString(vectors.getFirst())));
            VectorSearchTest.awaitBuilds(fixture);
            double recall = measureRecall(fixture, distribution, vectors, 97, -1);
            double filteredRecall = measureRecall(fixture, distribution, vectors, 30, -1);
            long seqNo = DOCUMENT_COUNT + 1L;
            fixture.advanceWatermark(List.of(new DocumentRecord.Delete(seqNo, 1, Integer.toString(OUTLIER_ID), seqNo)));
            double recallAfterDeletion = measureRecall(fixture, distribution, vectors, 97, OUTLIER_ID);

            assertThat(List.of(recall, filteredRecall, recallAfterDeletion)).allMatch(value -> value >= 0.95);
            assertThat(fixture.metrics
                            .get("tidemark.search.vectors.scanned.rows")
                            .functionCounter()
                            .count())
                    .as("scanned rows of partitions")
                    .isPositive();
            assertThat(fixture.verifiedShards).as("failed builds").isEmpty();
        }
    }
}
