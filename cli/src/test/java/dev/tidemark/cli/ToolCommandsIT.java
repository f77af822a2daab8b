package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.rig.local.LocalClusterSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs bench, load, rebuild and status against real processes. */
class ToolCommandsIT {
    private static final String REMOTE = "us-west";
    private static TestCluster cluster;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start("tool commands", LocalClusterSpec.builder().regionCount(2));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    /** The lag limit is generous because a test machine may be overloaded; every other check is exact. */
    @Test
    void benchFindsNoViolationThroughRebuildOutageAndKill() throws IOException {
        for (String method : List.of("PUT", "DELETE", "PUT")) {
            cluster.execute(TestCluster.HOME, method, "/listings", "");
        }
        JsonNode deletedIndexes = cluster.execute(TestCluster.HOME, "GET", "/_deleted_indices", "");
        String output = runCommand(
                0,
                "bench --replace-index --listings 2000 --write-rate 100 --search-rate 30 --check-ratio 1 --warm-up 2s --duration 20s"
                        + " --max-lag 100s --rebuild-at 1s --outage-at 8s --outage-duration 3s --kill leader@13s --restart-after 1s",
                "--dir=" + cluster.getProcesses().getDirectory());
        JsonNode report = Json.MAPPER.readTree(output.lines().toList().getLast());
        for (String check : List.of("max_lag", "lag_bound", "hit_query", "hit_state", "sampled_write", "final_state")) {
            assertThat(report.at("/checks/" + check + "/checked").asLong())
                    .as(check)
                    .isPositive();
        }
        assertThat(report.at("/rebuild/seconds_by_region")).hasSize(2);
        assertThat(report.at("/outage/catch_up_s").isNumber()).isTrue();
        assertThat(report.at("/wan/us-west/live_bytes").asLong()).isPositive();
        cluster.getProcesses().awaitGreen(TestCluster.TIMEOUT);
        assertThat(deletedIndexes.findValuesAsString("index")).contains("listings");
        assertThat(cluster.execute(TestCluster.HOME, "GET", "/_deleted_indices", ""))
                .isEqualTo(deletedIndexes);
    }

    @Test
    void loadsFileThenRebuildsItsIndex() throws IOException {
        String url = "--url="
                + cluster.getProcesses()
                        .getEndpoints()
                        .getRegion(REMOTE)
                        .gateways()
                        .getFirst();
        Path file = Files.writeString(
                directory.resolve("items.csv"),
                "id;title;price\n1;oak desks;1,5\n2;red chair;20\n3;lamp\n2;blue chair;30\n");
        assertThat(runCommand(1, "load --index items --type price=double", url, file.toString()))
                .contains("line 4 rejected", "3 saved (1 replaced the same id), 1 rejected");
        assertThat(cluster.execute(REMOTE, "GET", "/items/_doc/2", "")
                        .at("/_source/price")
                        .asInt())
                .isEqualTo(30);

        Path mappings = Files.writeString(
                directory.resolve("mappings.json"),
                "{\"properties\": {\"title\": {\"type\": \"text\", \"analyzer\": \"english\"}}}");
        assertThat(runCommand(1, "rebuild --index items", url, "--mappings=" + mappings))
                .contains("[price] is dropped");
        assertThat(runCommand(
                        0,
                        "rebuild --index items --confirm-field-changes id,price,title.keyword --shards 3 --cutover manual --limit 100mbit",
                        url,
                        "--mappings=" + mappings))
                .contains("generation 2 is ready");
        assertThat(runCommand(0, "rebuild --index items --switch", url)).contains("generation 2 is active");
        assertThat(cluster.execute(REMOTE, "POST", "/items/_count", "{\"query\": {\"match\": {\"title\": \"desk\"}}}")
                        .path("count")
                        .asInt())
                .isEqualTo(1);
        assertThat(runCommand(0, "status", url)).containsPattern("us-west .*items=2");

        Files.writeString(mappings, "{\"properties\": {\"title\": {\"type\": \"long\"}}}");
        assertThat(runCommand(1, "rebuild --index items --dry-run", url, "--mappings=" + mappings))
                .contains(
                        "field [title] changes from text to long",
                        "document [1]: ",
                        "document [2]: ",
                        "2 of 2 documents");
        assertThat(runCommand(0, "rebuild --index items --dry-run", url)).contains("0 of 2 documents");
        assertThat(runCommand(1, "rebuild --index items --confirm-field-changes title", url, "--mappings=" + mappings))
                .contains("ended as failed");
        runCommand(0, "rebuild --index items --cutover manual --no-wait", url);
        assertThat(runCommand(0, "rebuild --index items --abort", url)).contains("aborted");
        runCommand(0, "rebuild --index items --shards 1 --keep-previous 10m", url);
        assertThat(runCommand(0, "rebuild --index items --rollback " + REMOTE, url))
                .contains("generation 6 is active in " + REMOTE);
        assertThat(runCommand(0, "rebuild --index items --rollback", url)).contains("generation 8 is active");
        assertThat(cluster.execute(REMOTE, "GET", "/items/_count", "")
                        .requiredAt("/_shards/total")
                        .asInt())
                .isEqualTo(3);
    }

    @Test
    void loadReplacesOnlyLoadedDocumentsAndContinuesPastADeletedId() throws IOException {
        String url = "--url="
                + cluster.getProcesses()
                        .getEndpoints()
                        .getRegion(REMOTE)
                        .gateways()
                        .getFirst();
        cluster.createIndex("mixed", "{\"settings\": {\"number_of_shards\": 1, \"skip_writes_to_deleted\": true}}");
        cluster.execute(REMOTE, "PUT", "/mixed/_doc/api?refresh=true", "{\"state\": \"sold\"}");
        Path file = Files.writeString(directory.resolve("mixed.csv"), "id,state\napi,available\nfile,available\n");
        assertThat(runCommand(1, "load --index mixed", url, file.toString())).contains("line 2 rejected", "1 saved");

        Files.writeString(file, "id,state\nfile,sold\n");
        assertThat(runCommand(0, "load --index mixed", url, file.toString())).contains("1 saved");

        cluster.execute(REMOTE, "DELETE", "/mixed/_doc/api", "");
        Files.writeString(file, "id,state\napi,available\nfile,reserved\n");
        assertThat(runCommand(1, "load --index mixed --overwrite", url, file.toString()))
                .contains("line 2 rejected: document_deleted_exception", "1 saved");
        cluster.execute(REMOTE, "DELETE", "/mixed", "");
    }

    static String runCommand(int expectedExitCode, String words, String... furtherArguments) {
        List<String> arguments = new ArrayList<>(List.of(words.split(" ", -1)));
        arguments.addAll(List.of(furtherArguments));
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        int exitCode =
                Tidemark.createCommandLine().setOut(writer).setErr(writer).execute(arguments.toArray(String[]::new));
        assertThat(exitCode)
                .as("exit code of %s, which printed:%n%s", arguments, output)
                .isEqualTo(expectedExitCode);
        return output.toString();
    }
}
