package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.gateway.read.FreshnessDemand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Compares reads after attribute updates with those of an index that was written anew from the same sources. */
class AttributeUpdateReadTest {
    private static final int DOCUMENT_COUNT = 8000;
    private static final int TICK_COUNT = 4;
    private static final String MAPPINGS = """
            {'properties': {'title': {'type': 'text'}, 'brand': {'type': 'keyword'}, 'rank': {'type': 'long'},
               'price': {'type': 'double'}, 'views': {'type': 'long'}, 'stock': {'type': 'integer', 'index': false},
               'seller': {'properties': {'seen': {'type': 'date'}}}}}""";

    private static final List<String> SEARCHES = List.of(
            "'query': {'range': {'price': {'gte': 100, 'lt': 104}}}",
            "'query': {'range': {'price': {'gte': 1000}}}",
            "'query': {'range': {'views': {'gte': 0, 'lte': 1000}}}",
            "'query': {'terms': {'views': [7, 500, 1200, 1999]}}",
            "'query': {'bool': {'must_not': {'range': {'stock': {'lt': 990}}}}}",
            "'query': {'exists': {'field': 'views'}}",
            "'query': {'bool': {'must': {'match': {'title': 'wool'}}, 'filter': {'range': {'price': {'gt': 900}}}}}",
            "'query': {'range': {'seller.seen': {'gt': '1972-09-01'}}}, 'sort': {'seller.seen': 'desc'}",
            "'sort': {'price': 'desc'}",
            "'sort': ['price', '_doc'], 'search_after': [1100, 0]",
            "'sort': {'views': {'order': 'desc', 'mode': 'sum'}}",
            "'sort': ['brand', {'stock': 'desc'}]",
            "'sort': {'_doc': 'desc'}",
            "'query': {'function_score': {'query': {'match': {'title': 'wool'}}, 'field_value_factor': {'field': 'price'}}}",
            "'query': {'function_score': {'gauss': {'price': {'origin': 1500, 'scale': 300}}, 'min_score': 0.1}}",
            "'query': {'function_score': {'random_score': {'seed': 1, 'field': 'stock'}}}",
            "'query': {'function_score': {'random_score': {'seed': 1, 'field': '_seq_no'}}}",
            "'query': {'function_score': {'random_score': {'seed': 1}}}",
            "'query': {'match': {'title': 'wool'}}, 'highlight': {'fields': {'title': {}}}",
            "'sort': {'stock': 'desc'}, '_source': ['price'], 'docvalue_fields': ['stock', 'seller.seen']",
            "'sort': {'price': 'desc'}, 'collapse': {'field': 'stock', 'inner_hits': {'name': 'same', 'sort': 'views'}}",
            "'aggs': {'a': {'stats': {'field': 'price'}}, 'b': {'cardinality': {'field': 'stock'}}}",
            "'aggs': {'a': {'date_histogram': {'field': 'seller.seen', 'calendar_interval': 'year'}}}",
            "'aggs': {'a': {'histogram': {'field': 'views', 'interval': 100}}}",
            "'query': {'range': {'stock': {'lt': 800}}}, 'aggs': {'a': {'terms': {'field': 'brand'}}}",
            "'aggs': {'a': {'filter': {'range': {'stock': {'lt': 800}}}}}",
            "'aggs': {'a': {'terms': {'field': 'brand'}, 'aggs': {'b': {'top_hits': {'sort': {'price': 'desc'}}}}}}");

    /** The version is the position of the last write. {@code values} are the price, views, stock and day of the last visit. */
    private record Document(int number, long contentSeqNo, long version, List<Integer> values, AttributePatch patch) {
        Put createPut() {
            String views = switch (number % 10) {
                case 0 -> "null";
                case 1 -> "[7, " + number % 1000 + "]";
                case 2 -> "'" + values.get(1) + "'";
                default -> values.get(1).toString();
            };
            String source = """
                    {'title': '%s \\'price\\': 1', 'price' :\t%d.5 , 'brand':'b%d', 'views': %s,
                     'rank': %d, 'st\\u006fck':%d, 'seller.seen': %d}""".formatted(
                            number % 3 == 0 ? "wool" : "silk",
                            values.get(0),
                            number % 7,
                            views,
                            number % 50,
                            values.get(2),
                            (values.get(3) + 1) * 86_400_000L);
            return new Put(
                    contentSeqNo,
                    1,
                    "id" + number,
                    version,
                    source.replace('\'', '"').getBytes(UTF_8));
        }
    }

    private final Random random = new Random(1);
    private final List<Document> documents = new ArrayList<>();
    private long seqNo;

    private Document createDocument(int number) {
        seqNo++;
        return new Document(
                number, seqNo, seqNo, random.ints(4, 0, 1000).boxed().toList(), AttributePatch.EMPTY);
    }

    private static SearchFixture createFixture(String settings, List<Document> contents) throws IOException {
        return new SearchFixture(
                "{'settings': {'number_of_shards': 1 %s}, 'mappings': %s}".formatted(settings, MAPPINGS),
                contents.stream()
                        .map(Document::createPut)
                        .sorted(Comparator.comparingLong(Put::seqNo))
                        .toList(),
                1,
                Map.of());
    }

    /** Half of the updated values are above all indexed ones. */
    private DocumentRecord createWrite(int number) {
        if (random.nextInt(8) == 0) {
            documents.set(number, createDocument(number));
            return documents.get(number).createPut();
        }
        Document previous = documents.get(number);
        List<Integer> values = new ArrayList<>(previous.values());
        values.set(random.nextInt(values.size()), random.nextInt(2000));
        Put updated = new Document(number, previous.contentSeqNo(), ++seqNo, values, AttributePatch.EMPTY).createPut();
        AttributePatch patch = previous.patch()
                .mergePatch(AttributePatch.derivePatch(previous.createPut().source(), updated.source()));
        documents.set(number, new Document(number, previous.contentSeqNo(), seqNo, values, patch));
        return new DocumentRecord.Update(
                seqNo, 1, updated.id(), seqNo, ExternalVersion.ofLastWrite(seqNo), previous.contentSeqNo(), patch);
    }

    private void applyRandomTick(SearchFixture fixture) {
        fixture.advanceWatermark(IntStream.range(0, 400)
                .mapToObj(i -> createWrite(random.nextInt(i % 2 == 0 ? 100 : DOCUMENT_COUNT)))
                .toList());
    }

    private static JsonNode executeSearch(SearchFixture fixture, String properties) {
        JsonNode response =
                fixture.executeSearch("{'version': true, 'track_total_hits': true, 'size': 30, " + properties + "}");
        assertThat(response.has("error")).as("%s", response).isFalse();
        return response;
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", 'sort.field': 'rank'"})
    void searchesAndGetsMatchTheReferenceAtNewerAndOlderTicks(String settings) throws IOException {
        IntStream.range(0, DOCUMENT_COUNT).mapToObj(this::createDocument).forEach(documents::add);
        List<List<Document>> documentsByTick = new ArrayList<>();
        try (SearchFixture fixture = createFixture(settings, documents)) {
            for (int tick = 0; tick < TICK_COUNT; tick++) {
                documentsByTick.add(List.copyOf(documents));
                assertReads(fixture, settings, documents);
                applyRandomTick(fixture);
            }
            for (int tick : List.of(TICK_COUNT - 2, 1)) {
                fixture.selectTick(tick);
                assertReads(fixture, settings, documentsByTick.get(tick));
            }
        }
    }

    private static void assertReads(SearchFixture fixture, String settings, List<Document> expectedDocuments)
            throws IOException {
        try (SearchFixture reference = createFixture(settings, expectedDocuments)) {
            for (String search : SEARCHES) {
                JsonNode response = executeSearch(fixture, search);
                JsonNode expected = executeSearch(reference, search);
                assertThat(response.get("hits")).as(search).isEqualTo(expected.get("hits"));
                assertThat(response.path("aggregations")).as(search).isEqualTo(expected.path("aggregations"));
            }
        }
        assertSeqNoOrder(fixture, expectedDocuments);
        expectedDocuments.subList(0, 100).forEach(document -> assertGet(fixture, document));
    }

    private static void assertSeqNoOrder(SearchFixture fixture, List<Document> expectedDocuments) {
        List<Long> seqNos =
                expectedDocuments.stream().map(Document::version).sorted().toList();
        int pageStart = DOCUMENT_COUNT - 200;
        assertThat(listSeqNos(fixture, "'sort': '_seq_no'")).isEqualTo(seqNos.subList(0, 30));
        assertThat(listSeqNos(fixture, "'sort': {'_seq_no': 'desc'}"))
                .isEqualTo(seqNos.reversed().subList(0, 30));
        assertThat(listSeqNos(fixture, "'sort': '_seq_no', 'search_after': [" + seqNos.get(pageStart - 1) + "]"))
                .isEqualTo(seqNos.subList(pageStart, pageStart + 30));
    }

    private static List<Long> listSeqNos(SearchFixture fixture, String properties) {
        return executeSearch(fixture, "'seq_no_primary_term': true, " + properties).findValues("_seq_no").stream()
                .map(JsonNode::asLong)
                .toList();
    }

    private static void assertGet(SearchFixture fixture, Document expected) {
        Put put = expected.createPut();
        byte[] body = fixture.operations
                .getDocument("items", put.id(), Map.of(), FreshnessDemand.NONE, _ -> {})
                .join()
                .body();
        JsonNode response = Json.MAPPER.readTree(body);
        assertThat(new String(body, UTF_8)).contains(new String(put.source(), UTF_8));
        assertThat(response.required("_version").asLong()).isEqualTo(expected.version());
        assertThat(response.required("_seq_no").asLong()).isEqualTo(expected.version());
    }

    @ParameterizedTest
    @ValueSource(strings = {"_doc", "_seq_no", "price"})
    void scrollKeepsTheValuesOfItsFirstTick(String sort) throws IOException {
        IntStream.range(0, DOCUMENT_COUNT).mapToObj(this::createDocument).forEach(documents::add);
        try (SearchFixture fixture = createFixture("", documents)) {
            applyRandomTick(fixture);
            Comparator<Document> order = switch (sort) {
                case "_doc" -> Comparator.comparingLong(Document::contentSeqNo);
                case "_seq_no" -> Comparator.comparingLong(Document::version);
                default ->
                    Comparator.comparingInt(
                                    (Document document) -> document.values().getFirst())
                            .thenComparingLong(Document::contentSeqNo);
            };
            List<JsonNode> expectedSources = documents.stream()
                    .sorted(order)
                    .map(document -> Json.MAPPER.readTree(document.createPut().source()))
                    .toList();
            List<JsonNode> sources = new ArrayList<>();
            JsonNode page = Json.MAPPER.readTree(fixture.operations
                    .search(
                            "items",
                            Map.of("scroll", "10m", "size", "1000", "sort", sort),
                            new byte[0],
                            FreshnessDemand.NONE,
                            _ -> {})
                    .join()
                    .body());
            while (sources.addAll(page.findValues("_source")) && sources.size() <= DOCUMENT_COUNT) {
                applyRandomTick(fixture);
                page = Json.MAPPER.readTree(fixture.operations
                        .continueScroll(
                                Json.MAPPER.createObjectNode().set("scroll_id", page.get("_scroll_id")),
                                FreshnessDemand.NONE,
                                _ -> {})
                        .join()
                        .body());
            }
            assertThat(sources).isEqualTo(expectedSources);
        }
    }
}
