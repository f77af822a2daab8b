package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cli.restspec.CaseRunner;
import dev.tidemark.cli.restspec.RestSpec;
import dev.tidemark.cli.restspec.SpecClient;
import dev.tidemark.rig.local.LocalClusterSpec;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/**
 * Runs OpenSearch's YAML REST tests. A test that fails must be in the list of expected failures, and one that passes
 * must not. Every outcome is written to {@code target/rest-spec-results.tsv}.
 */
class RestSpecIT {
    private static final Path EXPECTED_FAILURES_FILE = Path.of("src/test/resources/rest-spec-expected-failures.txt");

    @Test
    void failsExactlyTheExpectedTests() throws Exception {
        RestSpec spec = RestSpec.readFromClassPath();
        Map<String, String> reasonsByEntry = readExpectedFailures();
        Set<String> unusedEntries = new TreeSet<>(reasonsByEntry.keySet());
        Map<String, Integer> countsByOutcome = new TreeMap<>();
        List<String> results = new ArrayList<>();
        LocalClusterSpec.Builder clusterSpec =
                LocalClusterSpec.builder().regionCount(1).replicaCount(0).setting("tick_interval", "10ms");
        try (TestCluster cluster = TestCluster.start("rest-spec", clusterSpec);
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            URI gateway = cluster.getProcesses()
                    .getEndpoints()
                    .getRegion(TestCluster.HOME)
                    .gateways()
                    .getFirst();
            SpecClient client = new SpecClient(http, gateway, spec.apis());
            for (RestSpec.TestCase testCase : spec.cases()) {
                String entry = reasonsByEntry.containsKey(testCase.getName()) ? testCase.getName() : testCase.file();
                Optional<String> failure = Optional.empty();
                String outcome = testCase.isSkipped() ? "skipped by the test itself" : "calls another endpoint";
                if (testCase.getName().endsWith("_refresh.yml: Refresh")) {
                    // These expect a search to miss the preceding write, which the next tick makes visible.
                    outcome = "depends on refresh_interval";
                } else if (!testCase.isSkipped() && testCase.callsOnlySupportedApis()) {
                    failure = new CaseRunner(client).runCase(testCase);
                    outcome = classifyOutcome(failure.isPresent(), reasonsByEntry.get(entry));
                    unusedEntries.remove(entry);
                }
                countsByOutcome.merge(outcome, 1, Integer::sum);
                results.add(outcome + "\t" + testCase.getName() + "\t"
                        + failure.orElse("").replaceAll("\\s+", " "));
            }
        }
        Files.write(Path.of("target", "rest-spec-results.tsv"), results);
        countsByOutcome.forEach((outcome, count) -> System.out.println(count + "\t" + outcome));

        assertThat(results)
                .filteredOn(result -> result.startsWith("unexpected"))
                .isEmpty();
        assertThat(unusedEntries)
                .as("entries of %s that name no test", EXPECTED_FAILURES_FILE)
                .isEmpty();
    }

    private static String classifyOutcome(boolean failed, String expectedReason) {
        if (expectedReason == null) {
            return failed ? "unexpected failure" : "passed";
        }
        return failed ? "failed: " + expectedReason : "unexpected pass";
    }

    private static Map<String, String> readExpectedFailures() throws IOException {
        Map<String, String> reasonsByEntry = new HashMap<>();
        String reason = "";
        for (String line : Files.readAllLines(EXPECTED_FAILURES_FILE)) {
            if (line.startsWith("## ")) {
                reason = line.substring(3);
            } else if (!line.isBlank() && !line.startsWith("#")) {
                reasonsByEntry.put(line, reason);
            }
        }
        return reasonsByEntry;
    }
}
