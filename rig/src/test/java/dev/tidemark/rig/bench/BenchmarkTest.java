package dev.tidemark.rig.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.Json;
import dev.tidemark.core.config.Units;
import dev.tidemark.rig.bench.FakeCluster.Defect;
import dev.tidemark.tools.ParallelTasks;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xml.sax.InputSource;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

class BenchmarkTest {
    private static final String COMMON_FLAGS =
            "--listings 300 --write-rate 300 --search-rate 100 --warm-up 0 --duration 1s --max-lag 30s --check-ratio 1 ";

    @TempDir
    Path directory;

    @Test
    void passesOnCorrectServerAndResumesFromStateFile() throws Exception {
        try (FakeCluster cluster = new FakeCluster(Defect.NONE)) {
            String stateFlag = "--state " + directory.resolve("state");
            JsonNode report = runBench(cluster, stateFlag + " --csv " + directory.resolve("series.csv"));
            assertThat(listFailedChecks(report)).isEmpty();
            assertThat(report.at("/lag/by_region/far/count").asLong())
                    .isPositive()
                    .isEqualTo(report.at("/writes/count").asLong());
            assertThat(report.at("/acknowledged_lag/by_region/far/count")).isEqualTo(report.at("/writes/count"));
            assertThat(report.at("/checks/final_state/checked").asLong()).isGreaterThan(600);
            assertThat(Files.readAllLines(directory.resolve("series.csv")))
                    .hasSize(2)
                    .first()
                    .asString()
                    .contains("lag_far_max_ms");
            String svg = TimeSeriesPlot.drawPlot(directory.resolve("series.csv"), "a < b", Map.of(0, "kill"));
            assertThat(DocumentBuilderFactory.newInstance()
                            .newDocumentBuilder()
                            .parse(new InputSource(new StringReader(svg)))
                            .getDocumentElement()
                            .getTextContent())
                    .contains("a < b", "far", "p99", "kill");

            assertThatThrownBy(() -> runBench(cluster, "")).hasMessageContaining("--replace-index");
            assertThatThrownBy(() -> runBench(cluster, "--skip-load")).hasMessageContaining("--state");
            assertThat(listFailedChecks(runBench(cluster, "--skip-load --traffic-seed 2 " + stateFlag)))
                    .isEmpty();
        }
    }

    @Test
    void savesItsStateWhenInterrupted() throws Exception {
        try (FakeCluster cluster = new FakeCluster(Defect.NONE)) {
            String stateFlag = "--state " + directory.resolve("state");
            FutureTask<JsonNode> run = new FutureTask<>(() -> runBench(cluster, stateFlag + " --duration 10m"));
            Thread thread = Thread.ofPlatform().start(run);
            await().atMost(Duration.ofMinutes(1)).until(() -> cluster.savedCount.get() > 400);
            thread.interrupt();
            assertThatThrownBy(run::get).hasCauseInstanceOf(InterruptedIOException.class);
            assertThat(listFailedChecks(runBench(cluster, "--skip-load " + stateFlag)))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"UNKNOWN_OUTCOMES", "LATE_WRITES"})
    void allowsForWritesOfUnknownOutcome(Defect defect) throws Exception {
        try (FakeCluster cluster = new FakeCluster(defect)) {
            JsonNode report = runBench(cluster, "--allow-failures");
            assertThat(listFailedChecks(report)).isEmpty();
            assertThat(report.path("failures").path("write/503").asLong()).isPositive();
        }
    }

    @Test
    void checksSumsOfIncrementsAcrossRuns() throws Exception {
        try (FakeCluster cluster = new FakeCluster(Defect.NONE)) {
            String stateFlag = " --state " + directory.resolve("state");
            for (String flags : List.of("--increment-rate 2000", "--increment-rate 2000 --skip-load")) {
                JsonNode report = runBench(cluster, flags + stateFlag);
                assertThat(listFailedChecks(report)).isEmpty();
                assertThat(report.at("/increments/count").asLong()).isPositive();
            }
            assertThat(listFailedChecks(runBench(cluster, "--increment-rate 0 --skip-load" + stateFlag)))
                    .isEmpty();
            assertThatThrownBy(() -> runBench(cluster, "--skip-load" + stateFlag))
                    .hasMessageContaining("--increment-rate");
        }
    }

    @ParameterizedTest
    @CsvSource({"LOST_INCREMENTS", "REPEATED_INCREMENTS"})
    void detectsWrongSums(Defect defect) throws Exception {
        try (FakeCluster cluster = new FakeCluster(defect)) {
            assertThat(listFailedChecks(runBench(cluster, "--increment-rate 2000")))
                    .contains("hit_state", "final_state");
        }
    }

    @ParameterizedTest
    @CsvSource({"UNKNOWN_OUTCOMES", "LATE_WRITES"})
    void allowsForIncrementsOfUnknownOutcome(Defect defect) throws Exception {
        try (FakeCluster cluster = new FakeCluster(defect)) {
            JsonNode report = runBench(cluster, "--allow-failures --increment-rate 2000");
            assertThat(listFailedChecks(report)).isEmpty();
            assertThat(report.path("failures").path("increment/503").asLong()).isPositive();
        }
    }

    @Test
    void countsRetriesAndShowsASearchClassThatIsShed() throws Exception {
        try (FakeCluster cluster = new FakeCluster(Defect.REFUSED_FACETS)) {
            JsonNode report = runBench(cluster, "--reconnect --retries 2 --client-timeout 30s --search-rate 400");
            JsonNode searches = report.at("/goodput/searches");
            assertThat(listFailedChecks(report)).isEmpty();
            assertThat(searches.at("/all/in_time_ratio").asDouble()).isBetween(0.8, 0.99);
            assertThat(searches.at("/by_class/word_by_date/in_time_ratio").asDouble())
                    .isEqualTo(1);
            assertThat(searches.at("/by_class/brand_facet/failed_per_s").asLong())
                    .isEqualTo(report.path("failures").path("search/429").asLong())
                    .isEqualTo(report.at("/goodput/retries/search").asLong() / 2);
            assertThat(searches.path("lowest_class_ratio").asDouble()).isZero();
        }
    }

    @Test
    void countsNoLateAnswerAsGoodput() throws Exception {
        try (FakeCluster cluster = new FakeCluster(Defect.SLOW_FACETS)) {
            JsonNode report = runBench(cluster, "--client-timeout 100ms --search-rate 200");
            JsonNode facets = report.at("/goodput/searches/by_class/brand_facet");
            assertThat(facets.path("in_time_per_s").asDouble()).isZero();
            assertThat(facets.path("late_per_s").asLong())
                    .isPositive()
                    .isEqualTo(report.at("/searches/by_class/brand_facet/count").asLong());
        }
    }

    @Test
    void drivesPlainOpenSearch() throws Exception {
        try (FakeCluster cluster = new FakeCluster(Defect.PLAIN_OPENSEARCH)) {
            JsonNode report = runBench(cluster, "--opensearch");
            assertThat(listFailedChecks(report)).isEmpty();
            assertThat(report.at("/lag/by_region/far/count").asLong()).isBetween(1L, 11L);
            assertThat(report.at("/checks/hit_query/checked").asLong()).isPositive();
        }
    }

    @Test
    void sendsOnlyTheSearchesOfEachPhase() throws Exception {
        try (FakeCluster cluster = new FakeCluster(Defect.NONE)) {
            JsonNode report =
                    runBench(cluster, "--duration 4s --search-phases none:2s,word_by_date/unique:2s --skip-probes");
            assertThat(report.path("phases").path("none").has("searches")).isFalse();
            assertThat(report.at("/phases/word_by_date~1unique/searches/count").asLong())
                    .isPositive();
            assertThat(report.at("/searches/all/count"))
                    .isEqualTo(report.at("/searches/unique/count"))
                    .isEqualTo(report.at("/searches/by_class/word_by_date/count"));
            assertThat(report.has("lag")).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "UNKNOWN_OUTCOMES, failed_request",
        "DECREASING_WATERMARK, watermark_order",
        "DECREASING_GENERATION, generation_order",
        "WRONG_STALE_LABEL, stale_label",
        "UNDERSTATED_LAG, lag_bound",
        "FROZEN_WATERMARK, max_lag",
        "LOST_PRICE_CHANGES, hit_state sampled_write final_state",
        "LOST_DELETES, sampled_write final_state",
        "REVERTED_WRITES, final_state",
        "REVERTED_CREATES, final_state",
        "WRONG_VERSION, sampled_write final_state",
        "IGNORED_FILTER, hit_query",
        "REVERSED_SORT, hit_query",
        "LIVE_DOCUMENT_REJECTED, write_result",
        "EXTRA_DOCUMENT, final_state"
    })
    void detectsPlantedDefect(Defect defect, String expectedChecks) throws Exception {
        try (FakeCluster cluster = new FakeCluster(defect)) {
            assertThat(listFailedChecks(runBench(cluster, "--settle-timeout 1s")))
                    .contains(expectedChecks.split(" ", -1));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " --increment-rate 2000"})
    void mergesResultsOfSeveralProcesses(String incrementFlag) throws Exception {
        int port;
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = socket.getLocalPort();
        }
        List<String> roleFlags = List.of("--region home", "--region home --roles write", "--region far");
        JsonNode[] reports = new JsonNode[roleFlags.size()];
        try (FakeCluster cluster = new FakeCluster(Defect.NONE)) {
            ParallelTasks.runAll(
                    reports.length,
                    reports.length,
                    index -> reports[index] = runBench(
                            cluster,
                            "--processes 3 --coordinator 127.0.0.1:" + port + " --process " + index + " "
                                    + roleFlags.get(index) + incrementFlag));
        }
        assertThat(listFailedChecks(reports[0])).isEmpty();
        assertThat(reports[0].at("/lag/by_region/far/count")).isEqualTo(reports[0].at("/writes/count"));
        assertThat(reports[0].at("/searches/by_region/far/count").asLong()).isPositive();
        assertThat(reports[2].get("writes")).isEqualTo(reports[0].get("writes"));
    }

    private static JsonNode runBench(FakeCluster cluster, String flags) throws IOException, InterruptedException {
        BenchOptions options = new BenchOptions();
        String urlFlags = "--url home=" + cluster.getUrl() + " --url far=" + cluster.getUrl() + " ";
        new CommandLine(options)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setOverwrittenOptionsAllowed(true)
                .registerConverter(Duration.class, Units::parseDuration)
                .parseArgs((urlFlags + COMMON_FLAGS + flags).strip().split(" ", -1));
        StringWriter output = new StringWriter();
        boolean passed = Benchmark.run(options, new PrintWriter(output), _ -> {});
        System.out.print(output);
        JsonNode report =
                Json.MAPPER.readTree(output.toString().lines().toList().getLast());
        assertThat(passed).isEqualTo(listFailedChecks(report).isEmpty());
        return report;
    }

    private static List<String> listFailedChecks(JsonNode report) {
        return report.path("checks").propertyNames().stream()
                .filter(name ->
                        report.path("checks").path(name).path("violations").asLong() > 0)
                .toList();
    }
}
