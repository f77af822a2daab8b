package dev.tidemark.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.gateway.read.FreshnessDemand;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The hits within buckets and collapsed groups. */
class TopHitsTest {
    private static final String SEARCH =
            "{'aggs': {'a': {%s, 'aggs': {'best': {'top_hits': {'size': 9, 'sort': '_id'}}}}}}";
    private static SmallIndex index;

    /** The normalizer changes its own output. In Berlin, the first three times are 02:10, 02:50, and 02:10 after the clocks went back. */
    @BeforeAll
    static void createIndex() throws IOException {
        index = new SmallIndex(
                """
                'number_of_shards': 3, 'analysis': {'normalizer.halve.char_filter': 'pairs',
                  'char_filter.pairs': {'type': 'mapping', 'mappings': ['aa => a']}}""",
                """
                'brand': {'type': 'keyword', 'normalizer': 'halve'}, 'stock': {'type': 'byte'}, 'price': {'type': 'float'},
                'created': {'type': 'date'}, 'sold': {'type': 'boolean'}""",
                "{'brand': 'aaaa', 'stock': -128, 'price': 0.3, 'created': '2020-10-25T00:10Z', 'sold': true}",
                "{'brand': 'aaaa', 'stock': [9, 10], 'price': 0.7, 'created': '2020-10-25T00:50Z', 'sold': false}",
                "{'brand': 'aa', 'stock': 127, 'price': -0.0, 'created': '2020-10-25T01:10Z'}",
                "{'price': 0.0, 'created': '1969-12-31T23:59:59.999Z'}",
                "{}");
        index.fixture.nodeCount = 2;
    }

    @AfterAll
    static void closeIndex() {
        index.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'terms': {'field': 'brand'} | 12,3
            'terms': {'field': 'brand', 'missing': 'a'} | 345,12
            'terms': {'field': 'absent', 'missing': 'a'} | 12345
            'terms': {'field': 'sold', 'missing': false} | 2345,1
            'terms': {'field': 'created'} | 4,1,2,3
            'terms': {'field': 'price'} | 3,4,1,2
            'range': {'field': 'stock', 'missing': 10, 'ranges': [{'from': 10, 'to': 1e30}, {'to': 10}]} | 12,2345
            'range': {'field': 'price', 'keyed': true, 'ranges': [{'to': 0.3}, {'from': 0.3, 'to': 0.7}, {'from': 5}]} | 34,1,
            'date_range': {'field': 'created', 'format': 'yyyy', 'ranges': [{'to': '1970'}, {'from': '1970'}]} | 4,123
            'histogram': {'field': 'stock', 'interval': 100, 'offset': 10, 'missing': 50} | 1,2,245,3
            'histogram': {'field': 'price', 'interval': 0.1, 'keyed': true} | 34,,,1,,,2
            'histogram': {'field': 'absent', 'interval': 5, 'missing': 7} | 12345
            'date_histogram': {'field': 'created', 'calendar_interval': 'year', 'min_doc_count': 1, 'missing': '2020'} | 4,1235
            'date_histogram': {'field': 'created', 'fixed_interval': '80m', 'min_doc_count': 1, 'time_zone': 'Europe/Berlin'} | 4,1,23
            'date_histogram': {'field': 'created', 'calendar_interval': 'day', 'min_doc_count': 1, 'time_zone': 'America/St_Johns', 'offset': 441498000000} | 4,13,2
            'filters': {'filters': {'b': {'term': {'sold': true}}, 'a': {'exists': {'field': 'brand'}}}, 'other_bucket': true} | 123,1,45
            'filters': {'filters': [{'match_none': {}}, {'term': {'stock': 9}}]} | ,2
            """)
    void returnsTheDocumentsOfEachBucket(String aggregation, String expectedIds) {
        assertThat(joinIds(index.executeSearch(SEARCH.formatted(aggregation)).at("/aggregations/a/buckets")))
                .isEqualTo(expectedIds);
    }

    @Test
    void countsOnlyBucketsWithDocumentsTowardTheLimit() {
        JsonNode buckets = index.executeSearch(SEARCH.formatted("'histogram': {'field': 'stock', 'interval': 0.5}"))
                .at("/aggregations/a/buckets");
        assertThat(buckets).hasSize(511);
        assertThat(buckets.at("/1/best/hits"))
                .hasToString("{\"total\":{\"value\":0,\"relation\":\"eq\"},\"max_score\":null,\"hits\":[]}");
        index.assertRefused(
                SEARCH.formatted("'range': {'field': 'stock', 'ranges': [" + "{}, ".repeat(256) + "{}]}"),
                "more than 256");
    }

    @Test
    void collapsesByTheIndexedTermWithoutNormalizingItAgain() {
        String search = "{'sort': '_id', 'collapse': {'field': 'brand', 'inner_hits': {'name': 'all', 'sort': '_id'}}}";
        assertThat(joinIds(index.executeSearch(search).at("/hits/hits"))).isEqualTo("112,33,445");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'aggs': {'first': {'top_hits': {}}}}",
                "{'collapse': {'field': 'brand', 'inner_hits': {'name': 'first'}}}"
            })
    void finishesASlowSearchAfterTheReplicasHaveReleasedItsWatermark(String body) throws IOException {
        try (SmallIndex slowIndex =
                new SmallIndex("'number_of_shards': 1", "'brand': {'type': 'keyword'}", "{'brand': 'acme'}")) {
            SearchFixture fixture = slowIndex.fixture;
            // The first round lasts until the gateway has opened a second view.
            fixture.searcherHook = () -> {
                fixture.searcherHook = () -> {};
                await().atMost(Duration.ofSeconds(20)).until(() -> fixture.openViewCount.get() == 2);
                fixture.advanceWatermark(List.of(new DocumentRecord.Delete(2, 1, "1", 2)));
            };
            assertThat(slowIndex.executeSearch(body).findValuesAsString("_id")).containsExactly("1", "1");
            await().atMost(Duration.ofSeconds(20)).until(() -> fixture.openViewCount.get() == 0);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'range': {'field': 'n', 'missing': 0.5, 'ranges': [{'to': 0}, {'from': 0}]} | 1,234
            'terms': {'field': 'n', 'missing': 0.5} | 1,2,4,3
            """)
    void returnsTheDocumentsOfIntegersThatAreReadAsDoubles(String aggregation, String expectedIds) throws IOException {
        try (SmallIndex numbers = new SmallIndex(
                "'number_of_shards': 1",
                "'n': {'type': 'long'}",
                "{'n': -1}",
                "{'n': 0}",
                "{'n': 9007199254740993}",
                "{}")) {
            assertThat(joinIds(
                            numbers.executeSearch(SEARCH.formatted(aggregation)).at("/aggregations/a/buckets")))
                    .isEqualTo(expectedIds);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void collapsesLongRunsWithinTheMemoryOfOneRound(int from) throws IOException {
        List<String> sources = IntStream.range(0, 20_000)
                .mapToObj(i -> "{'seller': %d, 'text': '%s'}".formatted(i / 1000, "x".repeat(500)))
                .toList();
        try (SmallIndex sellers =
                new SmallIndex("{'mappings': {'properties': {'seller': {'type': 'long'}}}}", sources)) {
            AtomicLong reservedByteCount = new AtomicLong();
            byte[] body = Json.MAPPER.writeValueAsBytes(SearchFixture.parseJson(
                    "{'from': %d, 'size': 24, 'sort': '_doc', 'collapse': {'field': 'seller'}}".formatted(from)));
            JsonNode hits = Json.MAPPER
                    .readTree(sellers.fixture
                            .operations
                            .search("items", Map.of(), body, FreshnessDemand.NONE, reservedByteCount::addAndGet)
                            .join()
                            .body())
                    .at("/hits/hits");
            assertThat(hits.valueStream().map(hit -> hit.get("_id").asString() + ":" + hit.at("/_source/seller")))
                    .containsExactlyElementsOf(IntStream.range(from, 20)
                            .mapToObj(seller -> (seller * 1000 + 1) + ":" + seller)
                            .toList());
            assertThat(reservedByteCount.get()).isLessThan(16 << 20);
        }
    }

    private static String joinIds(JsonNode groups) {
        return groups.valueStream()
                .map(group -> String.join("", group.findValuesAsString("_id")))
                .collect(Collectors.joining(","));
    }
}
