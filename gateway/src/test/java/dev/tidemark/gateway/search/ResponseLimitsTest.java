package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.gateway.read.FreshnessDemand;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Small requests whose responses would be far larger than the heap. */
class ResponseLimitsTest {
    private static final String HISTOGRAM = """
            {'query': {'match_none': {}}, 'aggs': {'h': {'aggs': {%s}, \
            'histogram': {'field': 'n', 'interval': 1, 'extended_bounds': {'min': 1, 'max': 60000}}}}}""";

    /** The timer scale keeps a busy machine from shedding searches with 429 before they reach a limit of memory. */
    private static SearchFixture createFixture(List<Put> puts) throws IOException {
        return new SearchFixture(
                "{'mappings': {'properties': {'n': {'type': 'long'}, 'k': {'type': 'keyword'}}}}",
                puts,
                1,
                Map.of("timer_scale", "100"));
    }

    private static byte[] encodeBody(String body) {
        return body.replace('\'', '"').getBytes(UTF_8);
    }

    @Test
    void refusesOversizedResponsesUnderACappedHeap() throws Exception {
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Xmx384m",
                        "--add-modules=jdk.incubator.vector",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        CappedHeapRun.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    /** Sends the requests in a JVM of its own. */
    static final class CappedHeapRun {
        private CappedHeapRun() {}

        public static void main(String[] arguments) throws IOException {
            String source = "{'k': '%s', 'n': %s}"
                    .formatted(
                            "k".repeat(30_000),
                            IntStream.range(0, 60_000).boxed().toList());
            try (SearchFixture fixture = createFixture(List.of(new Put(1, 1, "1", 1, encodeBody(source))))) {
                String metric = "'%s': {'stats': {'field': 'n'}}";
                for (String body : List.of(
                        HISTOGRAM.formatted(IntStream.range(0, 1000)
                                .mapToObj(metric::formatted)
                                .collect(Collectors.joining(","))),
                        HISTOGRAM.formatted(metric.formatted("x".repeat(40_000))),
                        HISTOGRAM.replace("match_none", "match_all").formatted("'t': {'terms': {'field': 'k'}}"))) {
                    assertRefused(fixture.executeSearch(body));
                }
                byte[] searches = encodeBody(("{}\n" + HISTOGRAM.formatted("") + "\n").repeat(256));
                String response = new String(
                        fixture.operations
                                .multiSearch("items", Map.of(), searches, FreshnessDemand.NONE, _ -> {})
                                .join()
                                .body(),
                        UTF_8);
                // The items run concurrently, so any of them may be the first to reach the limit.
                long answeredCount = countMatches(response, "\"status\":200");
                long refusedCount = countMatches(response, "search.max_fetch_bytes[^}]*},\"status\":400");
                assertThat(answeredCount).isBetween(1L, 255L);
                assertThat(answeredCount + refusedCount).isEqualTo(256);
                assertThat(countMatches(response, "\"doc_count\":0")).isEqualTo(answeredCount * 60_000);
            }
        }

        private static long countMatches(String text, String regex) {
            return Pattern.compile(regex).matcher(text).results().count();
        }

        private static void assertRefused(JsonNode response) {
            assertThat(response.path("status").asInt(200)).isEqualTo(400);
            assertThat(response.at("/error/reason").asString()).contains("search.max_fetch_bytes");
        }
    }

    @Test
    void reservesMemoryWhileTheResponseGrows() throws IOException {
        try (SearchFixture fixture = createFixture(List.of(new Put(1, 1, "1", 1, encodeBody("{}"))))) {
            AtomicLong reservedBytes = new AtomicLong();
            byte[] body = encodeBody(HISTOGRAM.formatted("'s': {'stats': {'field': 'n'}}"));
            ReadResponse response = fixture.operations
                    .search("items", Map.of(), body, FreshnessDemand.NONE, reservedBytes::addAndGet)
                    .join();
            assertThat(response.status()).isEqualTo(200);
            assertThat(reservedBytes).hasValueGreaterThan(4L * response.body().length);

            AtomicLong remainingBytes = new AtomicLong(reservedBytes.get() / 2);
            LongConsumer reserver = byteCount -> {
                if (remainingBytes.addAndGet(-byteCount) < 0) {
                    throw ApiException.rejected("the memory budget is exhausted");
                }
            };
            assertThat(fixture.operations
                            .search("items", Map.of(), body, FreshnessDemand.NONE, reserver)
                            .join()
                            .status())
                    .isEqualTo(429);
            assertThat(remainingBytes).hasValueGreaterThan(-100_000);
        }
    }
}
