package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static dev.tidemark.cli.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.Credentials;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;

/** Changes one running cluster step by step, under a load that tolerates no failed request. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("latency")
class MembershipIT {
    private static final String INDEX = "listings";
    private static final String REMOTE = "us-west";

    /** The jars that {@code .ci/build-previous-release} has built, or empty. */
    private static final String PREVIOUS_CLASS_PATH = Optional.ofNullable(System.getenv("TIDEMARK_PREVIOUS_HOME"))
            .map(directory -> Path.of(directory, "lib", "*").toAbsolutePath().toString())
            .orElse("");

    private static TestCluster cluster;
    private static LocalCluster processes;
    private static CheckedLoad load;
    private static Path configFile;
    private static String initialConfig;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(
                "membership", LocalClusterSpec.builder().regionCount(2).initialClassPath(PREVIOUS_CLASS_PATH));
        processes = cluster.getProcesses();
        configFile = processes.getDirectory().resolve("cluster.yaml");
        initialConfig = Files.readString(configFile);
        load = new CheckedLoad(cluster, INDEX, REMOTE);
        load.awaitProgress();
    }

    @AfterEach
    void assertNoFailedRequest() {
        load.awaitProgress();
        assertThat(load.drainFailures()).isEmpty();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (TestCluster _ = cluster;
                CheckedLoad runningLoad = load) {
            runningLoad.stopAndVerify();
        }
    }

    /** The order of the nodes leaves both builds in each region during the rebuild. */
    @Test
    @Order(0)
    void upgradesEveryNodeInTurnFromThePreviousRelease() throws IOException {
        if (PREVIOUS_CLASS_PATH.isEmpty()) {
            System.err.println("TIDEMARK_PREVIOUS_HOME is not set: the rolling upgrade starts from the current build");
        }
        assertPreviousReleaseNodeCount(6);
        ModelIndex mixedIndex = new ModelIndex(cluster, "mixed");
        List.of("us-east-1", "us-west-2", "us-east-2").forEach(MembershipIT::restartNode);

        assertPreviousReleaseNodeCount(3);
        runCommand("rebuild --index mixed --shards 3 --source home", getUrlOption());
        mixedIndex.changeDocuments(5);
        mixedIndex.verifyRegions();
        List.of("us-west-1", "us-east-3").forEach(MembershipIT::restartNode);
        if (!PREVIOUS_CLASS_PATH.isEmpty()) {
            awaitClusterVersion(ClusterVersion.V0_5, "us-west-3");
            JsonNode nodeList = cluster.execute(HOME, "GET", "/_cluster/nodes", "");
            assertThat(nodeList.at("/nodes/us-west-3/build_version").asString()).isEqualTo("0.5");
        }
        restartNode("us-west-3");

        assertPreviousReleaseNodeCount(0);
        awaitClusterVersion(ClusterVersion.LATEST);
        mixedIndex.changeDocuments(5);
        mixedIndex.verifyRegions();
        cluster.verifyReplicas(INDEX);
        cluster.execute(HOME, "DELETE", "/mixed", "");
        if (!PREVIOUS_CLASS_PATH.isEmpty()) {
            assertPreviousReleaseIsRefused();
        }
    }

    private static void awaitClusterVersion(ClusterVersion version, String... awaitedNodes) {
        TestCluster.waitFor("cluster version " + version).untilAsserted(() -> {
            JsonNode nodeList = cluster.execute(HOME, "GET", "/_cluster/nodes", "");
            assertThat(nodeList.path("cluster_version").asString()).isEqualTo(version.getLabel());
            assertThat(nodeList.path("upgrade_awaits"))
                    .extracting(JsonNode::asString)
                    .containsExactly(awaitedNodes);
            JsonNode health = cluster.execute(HOME, "GET", "/_cluster/health", "");
            assertThat(health.path("cluster_version").asString()).isEqualTo(version.getLabel());
            assertThat(health.path("warnings")).hasSize(version == ClusterVersion.LATEST ? 0 : 1);
        });
    }

    private static void assertPreviousReleaseIsRefused() {
        String node = "us-west-9";
        runLocalCommand("add " + node + " --region us-west --roles relay,index");
        processes.killNode(node);
        assertThatThrownBy(() -> processes.startNode(node, false, PREVIOUS_CLASS_PATH))
                .hasMessageContaining("node.owner has format version");

        processes.startNode(node, true, PREVIOUS_CLASS_PATH);
        TestCluster.waitFor("the refusal of node " + node)
                .until(() -> Files.readString(processes.getLogFile(node))
                        .contains("node [" + node + "] runs a build of version 0.5; upgrade that node"));
        runLocalCommand("remove " + node);
    }

    @Test
    @Order(1)
    void refusesInvalidChanges() throws IOException {
        Map<RestRequest, String> reasons = Map.of(
                RestRequest.create("POST", "/_cluster/nodes/us-west-1/_drain"), "at least 3 with role [relay]",
                RestRequest.create("POST", "/_cluster/nodes/us-east-1/_drain"), "at least 3 with role [log]",
                RestRequest.create("DELETE", "/_cluster/nodes/us-west-1"), "only a drained node",
                RestRequest.create("POST", "/_cluster/nodes/us-west-1/_revoke"), "is a member",
                RestRequest.create("POST", "/_cluster/nodes/a%20b/_revoke"), "invalid node name",
                RestRequest.create("DELETE", "/_cluster/regions/us-east"), "is the home region",
                RestRequest.create("POST", "/_cluster/nodes", "{\"nodes\": [{\"name\": \"x\"}]}"), "missing key",
                RestRequest.create("PUT", "/listings/_settings", "{\"number_of_shards\": 2}"), "only by a rebuild",
                RestRequest.create("PUT", "/listings/_settings", "{\"number_of_replicas\": -1}"), "must be between");
        for (Map.Entry<RestRequest, String> entry : reasons.entrySet()) {
            RestResponse response = cluster.getTarget(REMOTE).execute(entry.getKey());
            assertThat(response.status()).as(response.describe()).isEqualTo(400);
            assertThat(response.describe()).contains(entry.getValue());
        }
    }

    @Test
    @Order(2)
    void changesTheReplicaCountWithoutARebuild() throws IOException {
        for (int replicaCount : List.of(0, 2, 1)) {
            runClusterCommand("replicas " + INDEX + " " + replicaCount);
            TestCluster.waitFor(replicaCount + " replicas")
                    .untilAsserted(() -> assertThat(fetchNodes())
                            .extracting(node -> node.path("replica_count").asInt())
                            .containsOnly(replicaCount + 1));
            load.awaitProgress();
            processes.awaitGreen(TIMEOUT);
        }
        JsonNode settings = cluster.execute(REMOTE, "GET", "/" + INDEX + "/_settings", "");
        assertThat(settings.at("/listings/settings/index/number_of_replicas").asString())
                .isEqualTo("1");
        JsonNode count = cluster.execute(REMOTE, "GET", "/" + INDEX + "/_count", "");
        assertThat(count.at("/_replication/generation").asInt()).isEqualTo(1);
    }

    @Test
    @Order(3)
    void addsAndRemovesARegion() throws IOException {
        runLocalCommand("add-region eu");
        runClusterCommand("add-region eu", "--config=" + configFile);
        processes.awaitGreen(TIMEOUT);
        try (RestClient client = new RestClient(1, Credentials.NONE)) {
            RestTarget target =
                    client.openTarget(processes.getEndpoints().getRegion("eu").gateways());
            target.execute(RestRequest.create("POST", "/" + INDEX + "/_refresh"))
                    .requireJson();
        }
        runClusterCommand("nodes");
        runCommand("verify", getUrlOption());

        runClusterCommand("remove-region eu");
        load.awaitProgress();
        assertThat(cluster.fetchReplicationStatus().path("regions").propertyNames())
                .containsExactly(HOME, REMOTE);
        assertThat(List.of("eu-1", "eu-2", "eu-3")).allMatch(processes::isRunning);
        runLocalCommand("remove eu-1 eu-2 eu-3");
    }

    /** The old node has every role and keeps running, so each of its roles must be replaced and none may interfere. */
    @Test
    @Order(4)
    void replacesARunningNodeOfEveryRole() throws IOException {
        String leader = cluster.findLeader();
        runLocalCommand("add us-east-4 --region us-east --roles log,relay,index,gateway");
        assertThat(runClusterCommand("replace " + leader + " us-east-4", "--config=" + configFile))
                .contains("safe to stop");
        load.awaitProgress();
        runLocalCommand("remove " + leader);
        cluster.refreshTargets();
        processes.awaitGreen(TIMEOUT);

        JsonNode nodes = fetchNodes();
        assertThat(nodes.has(leader)).isFalse();
        assertThat(nodes.at("/us-east-4/voting_relay").asBoolean()).isTrue();
        assertThat(nodes.at("/us-east-4/replica_count").asInt()).isEqualTo(2);
    }

    @Test
    @Order(5)
    void replacesADeadNodeByALeafRelay() throws IOException {
        runLocalCommand("add us-west-4 --region us-west --roles relay,index");
        runClusterCommand("add us-west-4", "--config=" + configFile);
        TestCluster.waitFor("a replica to move to the leaf relay")
                .until(() -> fetchNodes().at("/us-west-4/replica_count").asInt() == 1);
        load.awaitProgress();
        processes.awaitGreen(TIMEOUT);
        assertThat(fetchNodes().at("/us-west-4/voting_relay").asBoolean()).isFalse();

        processes.killNode("us-west-1");
        runClusterCommand("remove us-west-1");
        runLocalCommand("remove us-west-1");
        processes.awaitGreen(TIMEOUT);
        assertThat(fetchNodes().at("/us-west-4/voting_relay").asBoolean()).isTrue();
    }

    /** The original nodes restart with the original file, which names two nodes that are gone and none that is new. */
    @Test
    @Order(6)
    void restartsEveryNodeInTurnWithAnOutdatedFile() throws IOException {
        String currentConfig = Files.readString(configFile);
        for (NodeSpec node : processes.getTopology().nodes()) {
            Files.writeString(configFile, initialConfig.contains(node.name()) ? initialConfig : currentConfig);
            restartNode(node.name());
        }
    }

    private static void restartNode(String node) {
        runLocalCommand("stop " + node);
        runLocalCommand("start " + node);
        processes.awaitGreen(TIMEOUT);
        assertThat(load.drainFailures()).as("during the restart of %s", node).isEmpty();
    }

    private static void assertPreviousReleaseNodeCount(int expectedCount) {
        if (!PREVIOUS_CLASS_PATH.isEmpty()) {
            assertThat(ProcessHandle.current().descendants().flatMap(process -> process.info().commandLine().stream()))
                    .filteredOn(commandLine -> commandLine.contains(PREVIOUS_CLASS_PATH))
                    .hasSize(expectedCount);
        }
    }

    private static JsonNode fetchNodes() throws IOException {
        return cluster.execute(REMOTE, "GET", "/_cluster/nodes", "").required("nodes");
    }

    private static String getUrlOption() {
        return "--url=" + processes.getEndpoints().getRegion(REMOTE).gateways().getFirst();
    }

    private static String runClusterCommand(String words, String... options) {
        List<String> arguments = new ArrayList<>(List.of(options));
        arguments.add(getUrlOption());
        if (words.matches("(remove|replace) .*")) {
            arguments.add("--timeout=" + TIMEOUT.toSeconds() + "s");
        }
        return runCommand("cluster " + words, arguments.toArray(String[]::new));
    }

    private static void runLocalCommand(String words) {
        runCommand("local " + words, "--dir=" + processes.getDirectory());
    }

    private static String runCommand(String words, String... options) {
        return ToolCommandsIT.runCommand(0, words, options);
    }
}
