package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.waitFor;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.rig.local.Endpoints;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.tools.client.Credentials;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Runs {@code bin/tidemark} as a user does. */
class LocalCommandIT {
    private static final String UP = "up --regions 2 --replicas 1 --rtt 40ms..60ms --bandwidth 100mbit --drop 0.01";

    private final RestClient client = new RestClient(1, Credentials.NONE);
    private Path directory;

    @BeforeEach
    void createDirectory() throws IOException {
        directory = TestCluster.createEmptyDirectory("local command");
    }

    @AfterEach
    void stopCluster() {
        client.close();
        if (Files.exists(directory.resolve("endpoints.json"))) {
            LocalCluster.attach(directory).close();
        }
    }

    @Test
    void controlsAClusterFromStartToRestart() throws Exception {
        runLocal(0, UP + " --set stale_after=3s");
        JsonNode file = Json.MAPPER.readTree(directory.resolve("endpoints.json"));
        assertThat(file.path("home").asString()).isEqualTo("us-east");
        assertThat(file.at("/regions/us-west/rtt_ms").asInt()).isEqualTo(40);
        assertThat(file.at("/regions/us-west/gateways")).hasSize(2);
        assertThat(file.at("/nodes/us-east-1").propertyNames()).containsExactly("region", "roles", "pid", "data_dir");
        assertThat(file.at("/nodes/us-east-1/roles/0").asString()).isEqualTo("log");
        assertThat(runLocal(1, UP)).contains("already running");

        RestTarget home = client.openTarget(readEndpoints().getRegion("us-east").gateways());
        RestTarget remote =
                client.openTarget(readEndpoints().getRegion("us-west").gateways());
        home.execute(RestRequest.create("PUT", "/items", "{}")).requireJson();
        remote.execute(RestRequest.create("PUT", "/items/_doc/1?refresh=true", "{}"))
                .requireJson();

        runLocal(0, "cut us-west");
        waitFor("the stale label")
                .until(() -> fetchItem(remote).at("/_replication/stale").asBoolean());
        runLocal(0, "heal");
        runLocal(0, "limit us-west us-east --bandwidth 10mbit");
        waitFor("a fresh answer")
                .until(() -> !fetchItem(remote).at("/_replication/stale").asBoolean());

        controlOneNode("us-west-1");
        refuseWrongDataDirectories();

        Endpoints endpoints = readEndpoints();
        runLocal(0, "down");
        assertThat(listRunningProcesses()).isEmpty();
        runLocal(0, "down");
        assertThat(runLocal(1, "up --regions 3")).contains("other regions or nodes");
        runLocal(0, UP);
        assertThat(readEndpoints().regions()).isEqualTo(endpoints.regions());
        assertThat(fetchItem(remote).path("found").asBoolean()).isTrue();
    }

    @Test
    void explainsBadArgumentsAndLeavesNoProcess() throws Exception {
        assertThat(runLocal(1, "heal")).contains("there is no local cluster in " + directory);
        assertThat(runLocal(1, "up --set stale_afer=1s")).contains("unknown setting [stale_afer]");
        assertThat(runLocal(1, "up --drop 2")).contains("channel.drop_ratio");
        assertThat(runLocal(1, "up --rtt fast")).contains("--rtt");
        assertThat(runLocal(2, "up --region 2")).contains("--region");
        assertThat(runLocal(1, "up --regions 1 --heap 1m")).contains("is not running", "heap");
        assertThat(listRunningProcesses()).isEmpty();
    }

    private void controlOneNode(String node) throws Exception {
        long firstPid = readEndpoints().getNode(node).pid();
        assertThat(runLocal(1, "start " + node)).contains("already running");
        assertThat(runLocal(1, "kill mars-1")).contains("unknown node [mars-1]");
        assertThat(runLocal(1, "cut mars")).contains("unknown region [mars]");
        runLocal(0, "pause " + node);
        waitFor("a stopped process").until(() -> readProcessState(firstPid).startsWith("T"));
        runLocal(0, "resume " + node);
        waitFor("a resumed process").until(() -> !readProcessState(firstPid).startsWith("T"));
        assertThat(runLocal(2, "slow " + node)).contains("--cpu", "--disk");
        assertThat(runLocal(1, "slow " + node + " --cpu 0")).contains("expected a CPU ratio above 0");
        runLocal(0, "slow " + node + " --disk 1mb");
        runLocal(0, "slow " + node + " --cpu 0.1");
        waitFor("a throttled process").until(() -> readProcessState(firstPid).startsWith("T"));
        runLocal(0, "resume " + node);
        waitFor("an unthrottled process")
                .during(Duration.ofSeconds(1))
                .until(() -> !readProcessState(firstPid).startsWith("T"));
        runLocal(0, "kill " + node);
        assertThat(listRunningProcesses()).noneMatch(process -> process.pid() == firstPid);

        Path leftover = Files.createFile(Path.of(readEndpoints().getNode(node).dataDir(), "leftover"));
        runLocal(0, "start " + node + " --wipe");
        assertThat(leftover).doesNotExist();
        assertThat(listRunningProcesses())
                .anyMatch(process ->
                        process.pid() == readEndpoints().getNode(node).pid());
        LocalCluster.attach(directory).awaitGreen(TestCluster.TIMEOUT);
    }

    private void refuseWrongDataDirectories() throws Exception {
        List<String> arguments = List.of(
                "node",
                "--config=" + directory.resolve("cluster.yaml"),
                "--name=us-west-1",
                "--data-dir=" + readEndpoints().getNode("us-west-2").dataDir());
        assertThat(runTidemark(1, arguments)).contains("in use by another process");
        runLocal(0, "kill us-west-2");
        assertThat(runTidemark(1, arguments)).contains("belongs to node [us-west-2]");
    }

    private static JsonNode fetchItem(RestTarget target) throws IOException {
        return target.executeWithRetries(RestRequest.create("GET", "/items/_doc/1"), TestCluster.TIMEOUT)
                .requireJson();
    }

    private Endpoints readEndpoints() {
        return Endpoints.readFile(directory.resolve("endpoints.json"));
    }

    private List<ProcessHandle> listRunningProcesses() {
        return ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains(directory.toString()))
                .toList();
    }

    private static String readProcessState(long pid) throws IOException {
        String status = Files.readString(Path.of("/proc", Long.toString(pid), "stat"));
        return status.substring(status.lastIndexOf(')') + 2);
    }

    private String runLocal(int expectedExitCode, String commandLine) throws IOException, InterruptedException {
        List<String> arguments = new ArrayList<>(List.of(("local " + commandLine).split(" ")));
        arguments.addAll(List.of("--dir", directory.toString()));
        return runTidemark(expectedExitCode, arguments);
    }

    private static String runTidemark(int expectedExitCode, List<String> arguments)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("../bin/tidemark"));
        command.addAll(arguments);
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor())
                .as("exit code of %s, which printed:%n%s", command, output)
                .isEqualTo(expectedExitCode);
        return output;
    }
}
