package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static dev.tidemark.cli.TestCluster.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.Role;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterSpec;
import java.io.IOException;
import java.util.List;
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
            waitFor("two copies of each shard outside zone a").untilAsserted(() -> {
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
        waitFor("the replacement of " + lostNode).untilAsserted(() -> {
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
        waitFor("replicas on " + node).untilAsserted(() -> {
            assertThat(fetchNode(node).path("replica_count").asInt()).isPositive();
            assertThat(fetchHealth().path("problems")).isEmpty();
        });
    }

    private JsonNode fetchNode(String node) throws IOException {
        return cluster.executeWithRetries(HOME, "GET", "/_cluster/nodes", "").requiredAt("/nodes/" + node);
    }

    private JsonNode fetchHealth() throws IOException {
        return cluster.execute(HOME, "GET", "/_cluster/health", "");
    }
}
