package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.management.ThreadMXBean;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.mapping.Schema;
import dev.tidemark.query.aggregation.AggregationParser;
import dev.tidemark.query.dsl.SearchTime;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Searches whose time or memory is far out of proportion to their size. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SearchBudgetsTest {
    private static final String FIELDS =
            "'t': {'type': 'text'}, 'k': {'type': 'keyword'}, 'd': {'type': 'date'}, 'g': {'type': 'geo_point'}";
    private static final String LARGE_SOURCE = "{'x': '" + "x".repeat(100_000) + "'}";

    private static SearchFixture createFixture(
            String fields, int documentCount, IntFunction<String> sources, Map<String, String> settings)
            throws IOException {
        return new SearchFixture(
                "{'settings': {'number_of_shards': 1}, 'mappings': {'properties': {" + fields + "}}}",
                IntStream.range(0, documentCount)
                        .mapToObj(i -> new Put(i + 1, 1, Integer.toString(i), 1, encodeBody(sources.apply(i))))
                        .toList(),
                1,
                settings);
    }

    private static byte[] encodeBody(String body) {
        return body.replace('\'', '"').getBytes(UTF_8);
    }

    private static String joinTexts(int count, IntFunction<String> texts) {
        return IntStream.range(0, count).mapToObj(texts).collect(Collectors.joining(", "));
    }

    private static void assertError(JsonNode response, int expectedStatus, String expectedReason) {
        assertThat(response.path("status").asInt(200))
                .as("%s", response.path("error"))
                .isEqualTo(expectedStatus);
        assertThat(response.at("/error/reason").asString()).contains(expectedReason);
    }

    @Test
    void limitsTheFieldsThatPatternsSelect() throws IOException {
        try (SmallIndex index =
                new SmallIndex("", joinTexts(500, i -> "'f" + i + "': {'type': 'text'}"), "{'f1': 'a'}")) {
            assertThat(index.searchIds("{'exists': {'field': 'f*'}}")).hasSize(1);
            for (String clause : List.of("{'exists': {'field': 'f*'}}", "{'multi_match': {'query': ''}}")) {
                index.assertRefused(
                        "{'query': {'bool': {'should': [" + joinTexts(70, _ -> clause) + "]}}}",
                        "more than 32768 selected fields");
            }
        }
    }

    @Test
    void sharesOneAnalysisBudgetAmongNormalizedValuesAndAmongSuggesters() throws IOException {
        String text = "<?".repeat(400);
        try (SmallIndex index = new SmallIndex(
                "'analysis': {'normalizer': {'plain': {'char_filter': ['html_strip']}}, 'analyzer': {'default': {'char_filter': ['html_strip'], 'tokenizer': 'standard'}}}",
                "'brand': {'type': 'keyword', 'normalizer': 'plain'}, 'title': {'type': 'text'}",
                "{}")) {
            assertThat(index.searchIds("{'term': {'brand': '" + text + "'}}")).isEmpty();
            index.assertRefused(
                    "{'query': {'terms': {'brand': [" + joinTexts(100, i -> "'" + text + i + "'") + "]}}}",
                    "the query texts");
            index.assertRefused(
                    "{'suggest': {'text': '" + text + "', "
                            + joinTexts(100, i -> "'s" + i + "': {'term': {'field': 'title'}}") + "}}",
                    "the query texts");
            assertThat(index.searchIds("{'terms': {'brand': ["
                            + joinTexts(65_536, i -> "'An ordinary brand name " + i + "'") + "]}}"))
                    .isEmpty();
        }
    }

    @Test
    void answersAtTheTimeoutWhileNoWorkerIsFree() throws Exception {
        try (SearchFixture fixture = createFixture("", 1, _ -> "{}", Map.of("search.timeout", "1s"))) {
            ReadOperations operations = new ReadOperations(fixture.context, fixture, _ -> {});
            var lookup =
                    operations.multiGet("items", Map.of(), encodeBody("{'ids': ['0']}"), FreshnessDemand.NONE, _ -> {});
            var searches = operations.multiSearch(
                    "items", Map.of(), encodeBody("{}\n{'timeout': '10ms'}\n"), FreshnessDemand.NONE, _ -> {});

            assertError(
                    Json.MAPPER
                            .readTree(searches.get(30, TimeUnit.SECONDS).body())
                            .at("/responses/0"),
                    504,
                    "10 ms");
            // A timeout during the rendering fails the future, and an earlier one is a response.
            assertThat(lookup.thenApply(response -> new String(response.body(), UTF_8))
                            .exceptionally(Throwable::toString)
                            .get(30, TimeUnit.SECONDS))
                    .contains("timeout of 1000 ms");
        }
    }

    private static LongConsumer createReserver(long maxBytes) {
        AtomicLong usedBytes = new AtomicLong();
        return byteCount -> usedBytes.updateAndGet(used -> {
            if (used + byteCount > maxBytes) {
                throw ApiException.rejected("cannot reserve " + byteCount + " bytes");
            }
            return used + byteCount;
        });
    }

    @Test
    void answersDeeplyNestedMinimumShouldMatch() throws IOException {
        String query = "{'term': {'t': 'coat'}}";
        for (int level = 0; level < 45; level++) {
            query =
                    "{'bool': {'minimum_should_match': 2, 'should': [%s, {'term': {'t': 'wool'}}, {'term': {'t': 's%d'}}]}}"
                            .formatted(query, level);
        }
        try (SearchFixture fixture = createFixture(
                FIELDS,
                300,
                i -> "{'t': '%s %s s%d'}".formatted(i % 2 == 0 ? "wool" : "", i % 3 == 0 ? "coat" : "", i % 100),
                Map.of())) {
            assertThat(fixture.executeSearch("{'query': " + query + "}")
                            .at("/hits/total/value")
                            .asLong(-1))
                    .isEqualTo(IntStream.range(0, 300)
                            .filter(i -> i % 2 == 0 && (i % 3 == 0 || i % 100 < 45))
                            .count());
        }
    }

    @Test
    void refusesNestedMinimumScoresThatMultiplyTheirMatchers() throws IOException {
        String query = "{'term': {'t': 'coat'}}";
        for (int level = 0; level < 24; level++) {
            query =
                    "{'function_score': {'min_score': 0.001, 'query': {'bool': {'should': [%s, {'term': {'t': 'wool'}}]}}}}"
                            .formatted(query);
        }
        try (SearchFixture fixture = createFixture(FIELDS, 1, _ -> "{'t': 'wool coat'}", Map.of())) {
            assertError(fixture.executeSearch("{'query': " + query + "}"), 400, "compiled query");
        }
    }

    @Test
    void countsSortKeysAndDocValueFieldsBeforeTheyAreBuilt() throws IOException {
        try (SearchFixture fixture = createFixture(
                FIELDS,
                10_000,
                i -> i > 0 ? "{}" : "{'d': [" + joinTexts(100_000, Integer::toString) + "]}",
                Map.of())) {
            assertError(
                    fixture.executeSearch(
                            "{'from': 9999, 'size': 1, 'sort': {'k': {'missing': '" + "z".repeat(20_000) + "'}}}"),
                    400,
                    "sort values");
            String field = "{'field': 'd', 'format': 'yyyy%s'}";
            assertError(
                    fixture.executeSearch("{'query': {'ids': {'values': ['0']}}, 'docvalue_fields': ["
                            + joinTexts(100, _ -> field.formatted("-".repeat(1000))) + "]}"),
                    400,
                    "search.max_fetch_bytes");
            assertError(
                    fixture.executeSearch("{'docvalue_fields': [" + field.formatted("-".repeat(2000)) + "]}"),
                    400,
                    "[format] has more than");
        }
    }

    @Test
    void sizesTheQueueOfHitsByTheDocumentCount() throws IOException {
        try (SearchFixture fixture =
                createFixture(FIELDS, 1, _ -> "{}", Map.of("limits.max_result_window", "999999999"))) {
            assertThat(fixture.executeSearch("{'size': 999999999}")
                            .at("/hits/hits")
                            .size())
                    .isOne();
        }
    }

    @Test
    void boundsTheWorkOfAllRegularExpressionsOfASearch() throws IOException {
        String terms = "'a%d': {'terms': {'field': 'k', 'include': '%s'}}";
        String wideRegex = ".*a.{11}|["
                + IntStream.range(0, 200)
                        .mapToObj(i -> Character.toString(0x100 + 2 * i))
                        .collect(Collectors.joining()) + "]";
        try (SearchFixture fixture = createFixture(FIELDS, 1, _ -> "{'k': 'a brand7 coat'}", Map.of())) {
            assertError(
                    fixture.executeSearch("{'aggs': {" + joinTexts(20, i -> terms.formatted(i, wideRegex)) + "}}"),
                    400,
                    "steps");
            assertError(fixture.executeSearch("{'aggs': {" + terms.formatted(0, "(a?){999}") + "}}"), 400, "steps");
            String brands = ".*(" + joinTexts(100, i -> "brand" + i).replace(", ", "|") + ").*";
            JsonNode response = fixture.executeSearch("{'aggs': {"
                    + joinTexts(1024, i -> terms.formatted(i, i == 0 ? brands : ".*[bB][rR][aA][nN][dD].*")) + "}}");
            assertThat(response.findValues("doc_count")).hasSize(1024);
        }
    }

    @Test
    void stopsADistanceSortAtTheTimeout() throws IOException {
        String source = "{'g': [" + joinTexts(20_000, i -> "[" + i % 170 + ", " + i % 83 + "]") + "]}";
        String sort = joinTexts(
                64,
                latitude -> "{'_geo_distance': {'mode': 'median', 'g': ["
                        + joinTexts(64, longitude -> "[" + longitude + ", " + latitude + "]") + "]}}");
        try (SearchFixture fixture = createFixture(FIELDS, 30, _ -> source, Map.of())) {
            assertError(
                    fixture.executeSearch("{'timeout': '500ms', '_source': false, 'sort': [" + sort + "]}"),
                    504,
                    "timeout");
        }
    }

    @Test
    void compilesFuzzyTermsOnceForAllHighlightedFields() throws IOException {
        try (SearchFixture fixture = createFixture(
                joinTexts(900, "'f%d': {'type': 'text'}"::formatted),
                1,
                _ -> "{" + joinTexts(900, "'f%d': 'wool coat'"::formatted) + "}",
                Map.of())) {
            JsonNode response = fixture.executeSearch("{'query': {'match': {'f0': {'fuzziness': 'AUTO', 'query': 'goat "
                    + joinTexts(40, "abcdefghij%d"::formatted)
                    + "'}}}, 'highlight': {'require_field_match': false, 'fields': {'*': {}}}}");
            assertThat(response.at("/hits/hits/0/highlight").values())
                    .hasSize(900)
                    .allMatch(fragments -> fragments.get(0).asString().equals("wool <em>coat</em>"));
        }
    }

    @Test
    void readThatWaitsForAPermitHoldsNoThreadAndEndsAtItsTimeout() throws IOException {
        try (SearchFixture fixture = createFixture(
                FIELDS, 20, _ -> LARGE_SOURCE, Map.of("search.threads", "2", "search.max_fetch_bytes", "1000gb"))) {
            CompletableFuture<Void> holding = new CompletableFuture<>();
            CompletableFuture<Void> release = new CompletableFuture<>();
            CompletableFuture<Void> started = new CompletableFuture<>();
            fixture.searcherHook = started::join;
            // The fixture delivers the response on a search thread, before the node releases its only permit.
            CompletableFuture<ReadResponse> holder = fixture.operations.search(
                    "items", Map.of(), encodeBody("{'size': 20}"), FreshnessDemand.NONE, _ -> {
                        holding.complete(null);
                        release.join();
                    });
            started.complete(null);
            holding.join();
            CompletableFuture<ReadResponse> waiting = fixture.startSearch("{'size': 19}");
            try {
                assertError(fixture.executeSearch("{'size': 18, 'timeout': '300ms'}"), 504, "timeout");
                assertThat(fixture.executeSearch("{'size': 1}").at("/hits/hits").size())
                        .isOne();
                assertThat(waiting).isNotDone();
            } finally {
                release.complete(null);
            }

            assertThat(holder.join().status()).isEqualTo(200);
            assertThat(Json.MAPPER
                            .readTree(waiting.join().body())
                            .at("/hits/hits")
                            .size())
                    .isEqualTo(19);
            await().until(() -> fixture.openViewCount.get() == 0);
            assertThat(fixture.verifiedShards).isEmpty();
        }
    }

    @Test
    void failsOnlyTheItemsOfAMultiSearchWhoseResponsesDoNotFit() throws IOException {
        try (SearchFixture fixture = createFixture(FIELDS, 20, _ -> LARGE_SOURCE, Map.of())) {
            ReadResponse response = fixture.operations
                    .multiSearch(
                            "items",
                            Map.of(),
                            encodeBody("{}\n{'size': 20}\n{}\n{'size': 2}\n"),
                            FreshnessDemand.NONE,
                            createReserver(1_000_000))
                    .join();

            JsonNode items = Json.MAPPER.readTree(response.body()).get("responses");
            assertError(items.get(0), 429, "cannot reserve");
            assertThat(items.at("/1/hits/hits").size()).isEqualTo(2);
            assertThat(fixture.workerTaskCount).hasPositiveValue();
        }
    }

    @Test
    void refusesLongFieldNamesAndParameters() throws IOException {
        try (SearchFixture fixture = createFixture(FIELDS, 1, _ -> "{}", Map.of())) {
            for (String body : List.of(
                    "{'docvalue_fields': ['%s']}",
                    "{'stored_fields': ['%s']}",
                    "{'query': {'bool': {'should': {'match_all': {}}, 'minimum_should_match': '%s'}}}",
                    "{'query': {'exists': {'field': '*%s'}}}",
                    "{'query': {'simple_query_string': {'query': 'a', 'fields': ['%s']}}}",
                    "{'query': {'simple_query_string': {'query': 'a', 'flags': '%s'}}}")) {
                assertError(fixture.executeSearch(body.formatted("a.".repeat(2049))), 400, "more than 4096 characters");
            }
        }
    }

    @Test
    void countsTheResultsThatTheGatewayRepeatsInEachBucketOrGroup() throws IOException {
        try (SearchFixture fixture = createFixture(
                "'n': {'type': 'long'}", 2, i -> "{'n': " + 1000 * i + "}", Map.of("search.max_fetch_bytes", "1mb"))) {
            for (String body : List.of(
                    "{'aggs': {'a': {'histogram': {'field': 'n', 'interval': 1}, 'aggs': {"
                            + joinTexts(30, i -> "'t" + i + "': {'top_hits': {}}") + "}}}}",
                    "{'collapse': {'field': 'n', 'inner_hits': {'name': '" + "n".repeat(600_000) + "'}}}")) {
                assertError(fixture.executeSearch(body), 400, "search.max_fetch_bytes");
            }
        }
    }

    @Test
    void reservesTheTreeOfAScrollId() throws IOException {
        try (SearchFixture fixture = createFixture(FIELDS, 1, _ -> "{}", Map.of())) {
            String scrollId =
                    Base64.getUrlEncoder().encodeToString(encodeBody("{'body': [" + "{},".repeat(10_000) + "{}]}"));
            AtomicLong reservedByteCount = new AtomicLong();
            fixture.operations
                    .continueScroll(
                            Json.MAPPER.createObjectNode().put("scroll_id", scrollId),
                            FreshnessDemand.NONE,
                            reservedByteCount::addAndGet)
                    .handle((_, _) -> true)
                    .join();
            assertThat(reservedByteCount).hasValueGreaterThan(1_000_000);
        }
    }

    @Test
    void reservesTheDescriptionsOfAnExplanation() throws IOException {
        try (SearchFixture fixture = createFixture(FIELDS, 1, _ -> "{}", Map.of())) {
            String terms = "{'terms': {'k': [" + joinTexts(2000, i -> "'" + i + "x".repeat(1000) + "'") + "]}}";
            for (int depth : List.of(2, 45)) {
                String query = "{'bool': {'boost': 2, 'must_not': {'term': {'k': 'a'}}, 'must': ".repeat(depth)
                        + terms
                        + "}}".repeat(depth);
                assertThat(fixture.operations
                                .explainScore(
                                        "items",
                                        "0",
                                        Map.of(),
                                        encodeBody("{'query': " + query + "}"),
                                        FreshnessDemand.NONE,
                                        _ -> {})
                                .join()
                                .body())
                        .asString()
                        .contains(depth == 2 ? "\"matched\":false" : "nest the query less deeply");
            }
        }
    }

    @Test
    void parsesRangesWithoutFormattingTheirKeys() {
        Schema schema = Schema.of(Layouts.parseLayout(
                SearchFixture.parseJson("{'mappings': {'properties': {" + FIELDS + "}}}"), null, Settings.DEFAULTS));
        String aggregation = "{'range': {'field': 'd', 'format': 'yyyy" + "€".repeat(1000) + "', 'ranges': ["
                + joinTexts(1000, _ -> "{'from': 1, 'to': 2}") + "]}}";
        JsonNode body =
                SearchFixture.parseJson("{'aggs': {" + joinTexts(20, i -> "'a" + i + "': " + aggregation) + "}}");
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        new AggregationParser(schema, 10, new SearchTime(0))
                .parseAggregations(new JsonObjectReader(body, "search", "parsing_exception"), 0);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(80_000_000);
    }

    @Test
    void reservesTheDocumentsOfAMultiGetThatReturnsNoSource() throws IOException {
        try (SearchFixture fixture = createFixture(FIELDS, 20, _ -> LARGE_SOURCE, Map.of())) {
            byte[] body = encodeBody("{'ids': [" + joinTexts(20, "'%d'"::formatted) + "]}");
            ReadResponse response = fixture.operations
                    .multiGet(
                            "items", Map.of("_source", "false"), body, FreshnessDemand.NONE, createReserver(1_000_000))
                    .join();
            assertError(Json.MAPPER.readTree(response.body()), 429, "cannot reserve");
        }
    }
}
