package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static dev.tidemark.cli.TestCluster.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.Role;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.RestRequest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.awaitility.core.ConditionTimeoutException;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Loses nodes and a zone under load, with no operator. Zone {@code a} has no gateway, and two nodes with the other roles. */
class ZonesIT {
    private static final String INDEX = "listings";
    private static final String FIRST_NODE = "us-east-1";
    private static final String SPARE_NODE = "us-east-4";

    private TestCluster cluster;

    @Test
    void replacesLostNodesAndUsesThemAgainWhenTheyReturn() throws IOException {
        cluster = TestCluster.start(
                "zones", LocalClusterSpec.builder().regionCount(1).zoneCount(3));
        try (TestCluster _ = cluster;
                CheckedLoad load = new CheckedLoad(cluster, INDEX, HOME)) {
            LocalCluster processes = cluster.getProcesses();
            processes.addNode(SPARE_NODE, HOME, "a", List.of(Role.LOG, Role.RELAY, Role.INDEX));
            ToolCommandsIT.runCommand(
                    0,
                    "cluster add " + SPARE_NODE,
                    "--config=" + processes.getDirectory().resolve("cluster.yaml"),
                    "--url="
                            + processes
                                    .getEndpoints()
                                    .getRegion(HOME)
                                    .gateways()
                                    .getFirst());
            assertThat(processes.getEndpoints().getNode(FIRST_NODE).zone()).isEqualTo("a");
            assertThat(fetchNode(SPARE_NODE).path("zone").asString()).isEqualTo("a");
            waitUntilUsed(SPARE_NODE);
            cluster.execute(
                    HOME, "PUT", "/_cluster/settings", "{\"persistent\": {\"placement.replace_after\": \"1s\"}}");

            processes.killNode(FIRST_NODE);
            waitUntilReplaced(FIRST_NODE, SPARE_NODE);
            processes.startNode(FIRST_NODE, false);
            waitUntilUsed(FIRST_NODE);
            assertThat(fetchNode(FIRST_NODE).path("spare_log_node").asBoolean()).isTrue();

            processes.killNode(SPARE_NODE);
            waitUntilReplaced(SPARE_NODE, FIRST_NODE);

            processes.killNode(FIRST_NODE);
            waitUntilAsserted("two copies of each shard outside zone a", () -> {
                assertThat(fetchNode(FIRST_NODE).path("replica_count").asInt()).isZero();
                assertThat(fetchHealth().path("problems"))
                        .map(JsonNode::asString)
                        .containsExactly("nodes [" + FIRST_NODE + "] are down or recovering");
            });
            processes.startNode(SPARE_NODE, true);
            waitUntilReplaced(FIRST_NODE, SPARE_NODE);

            load.awaitProgress();
            assertThat(load.drainFailures())
                    .as("failed searches")
                    .noneMatch(failure -> failure.contains(" GET ") && !failure.contains("took longer"));
            load.stopAndVerify();
        }
    }

    private void waitUntilReplaced(String lostNode, String successor) {
        waitUntilAsserted("the replacement of " + lostNode, () -> {
            JsonNode health = fetchHealth();
            assertThat(health.path("problems")).isEmpty();
            assertThat(health.path("warnings").toString())
                    .contains("nodes [" + lostNode + "] are lost")
                    .doesNotContain("zone");
            assertThat(fetchNode(lostNode).path("lost").asBoolean()).isTrue();
            assertThat(fetchNode(successor).path("voting_relay").asBoolean()).isTrue();
            assertThat(fetchNode(successor).path("spare_log_node").asBoolean()).isFalse();
        });
    }

    private void waitUntilUsed(String node) {
        waitUntilAsserted("replicas on " + node, () -> {
            assertThat(fetchNode(node).path("replica_count").asInt()).isPositive();
            assertThat(fetchHealth().path("problems")).isEmpty();
        });
    }

    /** The message of a timeout has the health, the votes and the placement, because CI keeps no logs. */
    private void waitUntilAsserted(String description, ThrowingRunnable assertion) {
        try {
            waitFor(description).untilAsserted(assertion);
        } catch (ConditionTimeoutException e) {
            throw new AssertionError(
                    Stream.of("/_cluster/health", "/_cluster/nodes", "/_cat/shards?v")
                            .map(this::describeResponse)
                            .collect(Collectors.joining("\n", e.getMessage() + "\n", "")),
                    e);
        }
    }

    private String describeResponse(String path) {
        try {
            return "GET " + path + ": "
                    + new String(
                            cluster.getTarget(HOME)
                                    .execute(RestRequest.create("GET", path))
                                    .body(),
                            StandardCharsets.UTF_8);
        } catch (IOException e) {
            return "GET " + path + ": " + e;
        }
    }

    private JsonNode fetchNode(String node) throws IOException {
        return cluster.executeWithRetries(HOME, "GET", "/_cluster/nodes", "").requiredAt("/nodes/" + node);
    }

    private JsonNode fetchHealth() throws IOException {
        return cluster.execute(HOME, "GET", "/_cluster/health", "");
    }
}
