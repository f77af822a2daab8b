package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.gateway.read.FreshnessDemand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

class ReadFailuresTest {
    /** Unlike a search for all documents, it uses the searcher when it executes. */
    private static final String WEIGHTED_SEARCH = "{'query': {'exists': {'field': 'n'}}}";

    private static final String VALID_SEARCH = """
            {'query': {'bool': {'must': [{'match': {'t': {'query': 'a b', 'operator': 'or', 'minimum_should_match': '1<50%'}}},
                                         {'multi_match': {'query': 'a', 'fields': ['t^2', 'k'], 'type': 'cross_fields', 'tie_breaker': 0.5}}],
                                'should': [{'range': {'d': {'gte': 'now-1d/d', 'time_zone': '+01:00', 'format': 'epoch_millis'}}},
                                           {'terms': {'n': [1, 2], 'boost': 2}}, {'prefix': {'k': 'a'}}, {'ids': {'values': ['1']}},
                                           {'match_phrase': {'t': {'query': 'a b', 'slop': 1}}}, {'exists': {'field': 'n'}},
                                           {'geo_distance': {'distance': '5km', 'g': {'lat': 1, 'lon': 2}}}]}},
             'sort': [{'n': {'order': 'asc', 'missing': 1, 'mode': 'avg'}}, 'k', {'_geo_distance': {'g': [2, 1], 'unit': 'km'}}],
             'search_after': [0, 'a', 0.5], 'size': 3, 'track_total_hits': 5, '_source': {'includes': ['t*']}, 'timeout': '10s',
             'aggs': {'a': {'terms': {'field': 'k', 'size': 2, 'include': 'a.*', 'order': {'s.max': 'asc'}},
                            'aggs': {'s': {'stats': {'field': 'd', 'missing': 5}}}},
                      'b': {'histogram': {'field': 'n', 'interval': 1, 'offset': 0, 'extended_bounds': {'min': 0, 'max': 3}}},
                      'c': {'range': {'field': 'd', 'format': 'yyyy', 'ranges': [{'from': 1, 'to': '2030'}]}}}}""";

    private static final String VALID_RESULT_PAGE = """
            {'query': {'function_score': {
                'query': {'dis_max': {'tie_breaker': 0.1, 'queries': [
                    {'match': {'t': {'query': 'a b', 'fuzziness': 1, 'prefix_length': 0, 'max_expansions': 5}}},
                    {'match_phrase_prefix': {'t': {'query': 'a b', 'slop': 1}}}, {'match_bool_prefix': {'t': 'a b'}},
                    {'simple_query_string': {'query': 'a* | b~1', 'fields': ['t', 'k'], 'flags': 'ALL'}},
                    {'boosting': {'positive': {'fuzzy': {'k': 'a'}}, 'negative_boost': 0.5,
                                  'negative': {'geo_bounding_box': {'g': {'top_left': [0, 5], 'bottom': 0, 'right': 5}}}}}]}},
                'functions': [{'gauss': {'d': {'origin': 'now', 'scale': '1d', 'offset': '1h', 'decay': 0.5}}, 'weight': 2},
                              {'exp': {'g': {'origin': [2, 1], 'scale': '1km'}}}, {'linear': {'n': {'origin': 1, 'scale': 1}}},
                              {'field_value_factor': {'field': 'n', 'factor': 2, 'missing': 1}}, {'random_score': {'seed': 1, 'field': 'k'}}],
                'score_mode': 'sum', 'max_boost': 9}},
             'min_score': 0, 'stored_fields': ['*'], 'docvalue_fields': ['g', {'field': 'd', 'format': 'yyyy'}],
             'highlight': {'fields': {'*': {'fragment_size': 1, 'number_of_fragments': 2, 'no_match_size': 1}}},
             'collapse': {'field': 'k', 'inner_hits': {'name': 'i', 'size': 1}},
             'suggest': {'s': {'text': 'ab', 'term': {'field': 't', 'min_word_length': 1, 'prefix_length': 1}}},
             'aggs': {'a': {'terms': {'field': 'k'}, 'aggs': {'h': {'top_hits': {'size': 1, 'sort': 'n'}}}},
                      'b': {'date_histogram': {'field': 'd', 'fixed_interval': '1d', 'offset': '1h', 'time_zone': 'Europe/Berlin',
                                               'extended_bounds': {'min': 0, 'max': 3}}},
                      'c': {'date_range': {'field': 'd', 'ranges': [{'from': 1}]}},
                      'd': {'cardinality': {'field': 'k', 'missing': 'a', 'precision_threshold': 1}}}}""";

    private SearchFixture fixture;

    @BeforeEach
    void startFixture() throws IOException {
        byte[] source = "{\"t\": \"a b\", \"k\": \"a\", \"n\": [1, 2], \"d\": 5, \"g\": \"1,2\", \"exact\": 1.10}"
                .getBytes(UTF_8);
        fixture = new SearchFixture(
                """
                {'mappings': {'properties': {'t': {'type': 'text'}, 'k': {'type': 'keyword'}, 'n': {'type': 'long'},
                                             'd': {'type': 'date'}, 'g': {'type': 'geo_point'}}}}""",
                List.of(new Put(5, 1, "1", 2, source)),
                1,
                Map.of("search.threads", "1", "search.queue_size", "1"));
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
        assertThat(fixture.openViewCount).hasValue(0);
    }

    private void assertError(String body, int expectedStatus, String expectedReason) {
        JsonNode response = fixture.executeSearch(body);
        assertThat(response.path("status").asInt(200)).as("%s", response).isEqualTo(expectedStatus);
        assertThat(response.at("/error/reason").asString()).contains(expectedReason);
        assertThat(response.at("/_replication/watermark").asLong()).isEqualTo(SearchFixture.WATERMARK);
    }

    @Test
    void runsLargeSearchesAndSourceFiltersOnTheWorkers() {
        fixture.executeSearch("{}");
        assertThat(fixture.workerTaskCount).hasValue(0);
        fixture.executeSearch("{'query': {'terms': {'n': [" + "1,".repeat(5_000) + "2]}}}");
        assertThat(fixture.workerTaskCount).hasValue(2);
        fixture.operations
                .getDocument("items", "1", Map.of("_source", "t*"), FreshnessDemand.NONE, _ -> {})
                .join();
        assertThat(fixture.workerTaskCount).hasValue(4);
    }

    @Test
    void mergesOnlyPossiblyLargeAggregationsOnTheWorkers() {
        String range = "'range': {'field': 'n', 'ranges': [{'to': 5}]}";
        assertThat(countWorkerTasks("{'terms': {'field': 'k'}}")).isZero();
        assertThat(countWorkerTasks("{'filter': {'match_all': {}}, 'aggs': {'b': {" + range + "}}}"))
                .isZero();
        assertThat(countWorkerTasks("{'histogram': {'field': 'n', 'interval': 1}}"))
                .isOne();
        assertThat(countWorkerTasks("{" + range + ", 'aggs': {'b': {" + range + "}}}"))
                .isOne();
        assertThat(countWorkerTasks("{" + range + ", 'aggs': {'" + "b".repeat(3_000) + "': {'max': {'field': 'n'}}}}"))
                .isOne();
    }

    private int countWorkerTasks(String aggregation) {
        fixture.workerTaskCount.set(0);
        assertThat(fixture.executeSearch("{'aggs': {'a': " + aggregation + "}}").has("aggregations"))
                .isTrue();
        return fixture.workerTaskCount.get();
    }

    @Test
    void namesTheLimitOrFeatureThatARequestViolates() {
        assertError("{'query': {'term': {'unmapped': 1}}}", 400, "[unmapped]");
        assertError("{'query': {'wildcard': {}}}", 400, "[wildcard]");
        assertError("{'rescore': {}}", 400, "[rescore]");
        assertError("{'from': 9999, 'size': 2}", 400, "limits.max_result_window");
        assertError("{'query': {'match': {'t': '" + "a b ".repeat(600) + "'}}}", 400, "limits.max_clause_count");
        assertError(
                "{'query': " + "{'bool': {'must': ".repeat(50) + "{'match_all': {}}" + "}}".repeat(50) + "}",
                400,
                "limits.max_nesting_depth");
        assertError("{'aggs': {'a': {'histogram': {'field': 'n', 'interval': 1e-9}}}}", 400, "search.max_buckets");
        assertError("{'timeout': '0ms'}", 504, "timeout");
    }

    @Test
    void refusesAutomataThatWouldExhaustTheHeap() {
        String terms = "{'aggs': {'a': {'terms': {'field': 'k', 'include': '%s'}}}}";
        for (String regex : List.of("((a{1000}){1000}){1000}", "(a?){5000}", "a{2147483647,}", ".{99}&.{0,99}")) {
            assertError(terms.formatted(regex), 400, "repetitions expanded");
        }
        assertThat(fixture.executeSearch(terms.formatted("([a-z]{1,50}|<1-999>)+@"))
                        .at("/aggregations/a/buckets/0/key")
                        .asString())
                .isEqualTo("a");

        String prefix = "{'prefix': {'k': '" + "x".repeat(20_000) + "'}}";
        assertError("{'query': {'bool': {'should': [" + prefix + "," + prefix + "]}}}", 400, "bytes in total");
        assertError("{'query': {'range': {'k': {'gte': '" + "x".repeat(40_000) + "'}}}}", 400, "bytes in total");
    }

    @Test
    void reportsTheReadPointAndTheSourceVerbatim() {
        ReadResponse found = fixture.operations
                .getDocument("items", "1", Map.of("_source", "exact"), FreshnessDemand.NONE, _ -> {})
                .join();
        ReadResponse absent = fixture.operations
                .getDocument("items", "2", Map.of(), FreshnessDemand.NONE, _ -> {})
                .join();

        assertThat(new String(found.body(), UTF_8))
                .contains("\"_version\":2,\"_seq_no\":5", "\"_source\":{\"exact\":1.10}");
        assertThat(absent.status()).isEqualTo(404);
        assertThat(Json.MAPPER.readTree(absent.body()).get("_replication"))
                .isEqualTo(SearchFixture.parseJson(
                        "{'region': 'eu', 'watermark': 1000000, 'generation': 1, 'lag_ms': 12, 'stale': false}"));
    }

    @Test
    void rejectsSearchesBeyondTheQueueAndSkipsCancelledOnes() {
        CompletableFuture<Void> release = new CompletableFuture<>();
        AtomicInteger searcherUseCount = new AtomicInteger();
        fixture.searcherHook = () -> {
            searcherUseCount.incrementAndGet();
            release.join();
        };
        CompletableFuture<ReadResponse> running = fixture.startSearch(WEIGHTED_SEARCH);
        await().until(() -> searcherUseCount.get() == 1);
        CompletableFuture<ReadResponse> queued = fixture.startSearch(WEIGHTED_SEARCH);

        assertError("{}", 429, "search.queue_size");
        boolean answersProbe = fixture.probeShards(null).join();
        queued.cancel(false);
        release.complete(null);

        assertThat(answersProbe).isTrue();
        assertThat(running.join().status()).isEqualTo(200);
        await().until(() -> fixture.openViewCount.get() == 0);
        // A search uses the searcher to list the segments, and once more to execute.
        assertThat(searcherUseCount).hasValue(3);
    }

    @Test
    void stopsARunningSearchThatIsCancelled() {
        CompletableFuture<Void> release = new CompletableFuture<>();
        AtomicInteger searcherUseCount = new AtomicInteger();
        fixture.searcherHook = () -> {
            searcherUseCount.incrementAndGet();
            release.join();
        };
        CompletableFuture<ReadResponse> running = fixture.startSearch(WEIGHTED_SEARCH);
        await().until(() -> searcherUseCount.get() == 1);
        running.cancel(false);
        release.complete(null);
        await().until(() -> fixture.openViewCount.get() == 0);
        assertThat(searcherUseCount).hasValue(1);
    }

    @Test
    void failsTheReplicaAfterAReadError() {
        fixture.searcherHook = () -> {
            throw new UncheckedIOException(new IOException("bad sector in _0.dvd"));
        };

        assertThat(fixture.operations
                        .getDocument("items", "1", Map.of(), FreshnessDemand.NONE, _ -> {})
                        .join()
                        .status())
                .isEqualTo(503);
        assertThat(fixture.failedShards).hasSize(1);
    }

    @Test
    void verifiesTheReplicaAfterAnUnexpectedException() {
        fixture.searcherHook = () -> {
            throw new ArrayIndexOutOfBoundsException();
        };
        fixture.startSearch("{}").handle((_, _) -> true).join();
        assertThat(fixture.verifiedShards).isNotEmpty();
        assertThat(fixture.failedShards).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {VALID_SEARCH, VALID_RESULT_PAGE})
    void answersEveryMutatedSearchWithAResultOrAClientError(String validSearch) {
        assertThat(fixture.executeSearch(validSearch).at("/hits/hits").size()).isEqualTo(1);
        JsonNode replacements = SearchFixture.parseJson("""
                [null, true, -1, 0, 1e30, -1e300, 1e400, 2147483647, 99999999999999999999, '', 'a', '*', 'NaN', '_id', '_score', 't', 'k', 'n',
                 'd', 'g', 't^-1', '(', 'now+999999999y', '999999999999d', [], [[]], [null], ['a', 1], {}, {'a': {}}, {'n': 1}]""");
        Random random = new Random(1);
        for (int i = 0; i < 2500; i++) {
            JsonNode search = SearchFixture.parseJson(validSearch);
            List<JsonNode> containers = new ArrayList<>();
            collectContainers(search, containers);
            JsonNode container = containers.get(random.nextInt(containers.size()));
            JsonNode replacement = replacements.get(random.nextInt(replacements.size()));
            if (container instanceof ObjectNode object) {
                object.set(List.copyOf(object.propertyNames()).get(random.nextInt(object.size())), replacement);
            } else {
                ((ArrayNode) container).set(random.nextInt(container.size()), replacement);
            }
            try {
                assertThat(fixture.startSearch(search.toString()).join().status())
                        .as("%s", search)
                        .isIn(200, 400, 504);
            } catch (CompletionException e) {
                assertThat(e.getCause()).as("%s", search).isInstanceOf(ApiException.class);
            }
        }
        assertThat(fixture.failedShards).isEmpty();
    }

    private static void collectContainers(JsonNode node, List<JsonNode> containers) {
        if (node.isContainer()) {
            containers.add(node);
            node.forEach(child -> collectContainers(child, containers));
        }
    }
}
