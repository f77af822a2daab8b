package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.DocumentRecord.Update;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.gateway.search.AggregationModel.Document;
import dev.tidemark.gateway.search.AggregationModel.Filter;
import dev.tidemark.gateway.search.AggregationModel.Tree;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Repeats searches while documents change, so that results come from the cache and are corrected for deletions and updates. */
class AggregationCacheTest {
    private static final int DOCUMENT_COUNT = 24_000;

    private final AggregationModel model = new AggregationModel(2);
    private final Random random = new Random(2);
    private final List<Document> documents = new ArrayList<>();
    private final Map<Integer, Long> contentSeqNos = new HashMap<>();
    private final Map<Integer, AttributePatch> patches = new HashMap<>();
    private SearchFixture fixture;
    private long seqNo;

    @BeforeEach
    void startFixture() throws IOException {
        Stream.generate(model::createDocument).limit(DOCUMENT_COUNT).forEach(documents::add);
        fixture = new SearchFixture(
                AggregationModel.DEFINITION,
                IntStream.range(0, DOCUMENT_COUNT).mapToObj(this::createPut).toList(),
                1,
                Map.of());
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    private Put createPut(int index) {
        seqNo++;
        contentSeqNos.put(index, seqNo);
        patches.remove(index);
        return new Put(seqNo, 1, "id" + index, seqNo, renderSource(index));
    }

    /** Writes a single value without an array, so that it can be updated. */
    private byte[] renderSource(int index) {
        Map<String, Object> fields = new TreeMap<>();
        documents
                .get(index)
                .fields()
                .forEach((name, values) -> fields.put(name, values.size() == 1 ? values.getFirst() : values));
        return Json.MAPPER.writeValueAsBytes(fields);
    }

    /** Applies one tick that updates {@code fieldName} in those of the documents that have one value of it. */
    private void updateDocuments(IntStream indexes, String fieldName, IntSupplier values) throws IOException {
        List<Update> updates = new ArrayList<>();
        for (int index : indexes.filter(
                        i -> documents.get(i).fields().get(fieldName).size() == 1)
                .toArray()) {
            byte[] oldSource = renderSource(index);
            Map<String, List<Integer>> fields =
                    new HashMap<>(documents.get(index).fields());
            fields.put(fieldName, List.of(values.getAsInt()));
            documents.set(index, new Document(fields));
            AttributePatch patch = patches.merge(
                    index, AttributePatch.derivePatch(oldSource, renderSource(index)), AttributePatch::mergePatch);
            seqNo++;
            updates.add(
                    new Update(seqNo, 1, "id" + index, seqNo, ExternalVersion.NONE, contentSeqNos.get(index), patch));
        }
        fixture.applyTick(updates);
    }

    private void replaceDocuments(IntStream indexes, Supplier<Document> replacements) throws IOException {
        List<Put> puts = new ArrayList<>();
        for (int index : indexes.toArray()) {
            documents.set(index, replacements.get());
            puts.add(createPut(index));
        }
        fixture.applyTick(puts);
    }

    private double getCacheHitCount() {
        return fixture.metrics
                .get("tidemark.search.aggregation.cache.hits")
                .functionCounter()
                .count();
    }

    /** Asserts that the search has the answer of an equivalent one that has never been sent, and returns it. */
    private JsonNode assertEqualToUncached(String query, String aggregation) {
        String body =
                "{'query': {'bool': {'filter': %s, 'boost': %d}}, 'sort': '_doc', 'track_total_hits': true, 'aggs': {'a': %s}}";
        JsonNode response = fixture.executeSearch(body.formatted(query, 1, aggregation));
        double hitCount = getCacheHitCount();
        JsonNode expected = fixture.executeSearch(body.formatted(query, ++seqNo, aggregation));

        assertThat(getCacheHitCount()).isEqualTo(hitCount);
        assertThat(response.required("aggregations"))
                .as("%s %s", query, aggregation)
                .isEqualTo(expected.get("aggregations"));
        assertThat(response.get("hits")).isEqualTo(expected.get("hits"));
        return response.at("/aggregations/a");
    }

    @Test
    void answersAsWithoutTheCacheAtNewerAndOlderTicks() throws IOException {
        List<Filter> queries = Stream.generate(model::createFilter).limit(24).toList();
        List<Tree> trees = IntStream.range(0, queries.size())
                .mapToObj(i -> model.createTree(i % 3))
                .toList();
        List<List<Document>> documentsByTick = new ArrayList<>(List.of(List.copyOf(documents)));
        for (int tick = 1; tick <= 16; tick++) {
            // Half of the ticks change the same few documents again and again.
            IntStream indexes = random.ints(tick % 4 == 0 ? 200 : 8, 0, random.nextBoolean() ? 30 : DOCUMENT_COUNT);
            if (tick % 3 == 0) {
                replaceDocuments(indexes, model::createDocument);
            } else {
                updateDocuments(indexes, tick % 3 == 1 ? "price" : "sizes", () -> random.nextInt(-100, 900));
            }
            documentsByTick.add(List.copyOf(documents));
            for (int i = 0; i < 40; i++) {
                int searchIndex = random.nextInt(queries.size());
                int readTick = random.nextInt(3) == 0 ? Math.max(0, tick - random.nextInt(1, 4)) : tick;
                fixture.selectTick(readTick);
                JsonNode result = assertEqualToUncached(
                        queries.get(searchIndex).json(), trees.get(searchIndex).json());

                assertThat(AggregationModel.projectResult(result))
                        .isEqualTo(trees.get(searchIndex)
                                .evaluator()
                                .apply(queries.get(searchIndex).selectDocuments(documentsByTick.get(readTick))));
            }
        }
        assertThat(getCacheHitCount()).isGreaterThan(200);
    }

    @Test
    void keepsNoResultForATickAtWhichDocumentsMatchedTemporarily() throws IOException {
        String query = "{'range': {'price': {'lt': 1000}}}";
        String aggregation = "{'terms': {'field': 'tags'}}";
        updateDocuments(IntStream.range(0, 20), "price", () -> 2000);
        assertEqualToUncached(query, aggregation);
        JsonNode withoutDocuments = assertEqualToUncached(query, aggregation);
        updateDocuments(IntStream.range(0, 20), "price", () -> 1);
        updateDocuments(IntStream.range(0, 20), "price", () -> 2000);
        assertThat(assertEqualToUncached(query, aggregation)).isEqualTo(withoutDocuments);
        assertThat(getCacheHitCount()).isPositive();

        fixture.selectTick(2);
        assertThat(assertEqualToUncached(query, aggregation)).isNotEqualTo(withoutDocuments);
    }

    @Test
    void followsUpdatesIntoNewBucketsWithoutCollectingAgain() throws IOException {
        for (int tick = 0; tick < 6; tick++) {
            int price = 1000 + 100 * tick;
            updateDocuments(IntStream.range(0, 20), "price", () -> price);
            double hitCount = getCacheHitCount();
            JsonNode buckets = assertEqualToUncached(
                            "{'match_all': {}}",
                            "{'histogram': {'field': 'price', 'interval': 100, 'min_doc_count': 1}}")
                    .get("buckets");
            assertThat(buckets).hasSize(11);
            assertThat(buckets.at("/10/key").asInt()).isEqualTo(price);
            assertThat(getCacheHitCount() - hitCount).isGreaterThanOrEqualTo(tick < 2 ? 0 : 2);
        }
    }

    @Test
    void dropsEmptiedBucketsAndDeletedExtremes() throws IOException {
        Document empty = new Document(Map.of("brand", List.of(), "price", List.of()));
        for (int tick = 0; tick < 6; tick++) {
            int lowestPrice = -100 + tick;
            assertThat(assertEqualToUncached("{'match_all': {}}", "{'min': {'field': 'price'}}")
                            .get("value")
                            .asInt())
                    .isEqualTo(lowestPrice);
            assertThat(assertEqualToUncached("{'match_all': {}}", "{'histogram': {'field': 'price', 'interval': 1}}")
                            .at("/buckets/0/key")
                            .asInt())
                    .isEqualTo(lowestPrice);
            replaceDocuments(
                    IntStream.range(0, DOCUMENT_COUNT)
                            .filter(i -> documents.get(i).hasValue("price", price -> price == lowestPrice)),
                    () -> empty);
        }
        assertThat(getCacheHitCount()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'bool': {'must_not': {'range': {'created': {'gt': 'now'}}}}}",
                "{'simple_query_string': {'query': '-now', 'fields': ['created']}}"
            })
    void reusesResultsOnlyWhileARelativeDateHasTheSameValue(String query) {
        for (int i = 0; i < 3; i++) {
            assertEqualToUncached(query, "{'sum': {'field': 'price'}}");
            assertEqualToUncached("{'match_all': {}}", "{'filter': " + query + "}");
        }
        assertThat(getCacheHitCount()).isZero();

        for (int i = 0; i < 6; i++) {
            assertEqualToUncached(query.replace("now", "now/y"), "{'sum': {'field': 'price'}}");
        }
        assertThat(getCacheHitCount()).isPositive();
        assertThat(fixture.metrics
                        .get("tidemark.search.response.cache.hits")
                        .functionCounter()
                        .count())
                .isZero();
    }

    @Test
    void cachesNoSearchWhoseMatchesDependOnOtherSegments() {
        for (String query : List.of(
                "{'fuzzy': {'brand': '1001'}}",
                "{'bool': {'must_not': {'fuzzy': {'brand': '1799'}}}}",
                "{'function_score': {'query': {'match_all': {}}, 'min_score': 0.5}}")) {
            for (int i = 0; i < 3; i++) {
                assertEqualToUncached(query, "{'sum': {'field': 'price'}}");
                assertEqualToUncached("{'match_all': {}}", "{'filter': " + query + "}");
            }
        }
        assertThat(getCacheHitCount()).isZero();
    }
}
