package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static dev.tidemark.cli.TestCluster.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.Role;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.rig.wan.WanCommand;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Loses, isolates and moves the home region of a cluster with log nodes in three regions, under load. */
class LogRegionsIT {
    private static final String NEAR = "us-west";
    private static final List<String> OTHER_REGIONS = List.of(NEAR, "eu");

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(
                "log-regions",
                LocalClusterSpec.builder().regionCount(3).logRegionCount(3).setting("stale_after", "5s"));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void keepsEverySavedWriteWhenHomeIsDestroyedAndReturnsEmpty() throws IOException {
        LocalCluster processes = cluster.getProcesses();
        List<String> homeNodes = processes.getTopology().listNodes(HOME, Role.RELAY);
        try (CheckedLoad load = new CheckedLoad(cluster, "destroyed", NEAR)) {
            waitUntilLeaderIsIn(HOME);
            load.awaitProgress();
            assertThat(fetchReplicationStatus()
                            .requiredAt("/regions/us-west/parent")
                            .asString())
                    .isEqualTo(NEAR);

            processes.cutRegion(HOME);
            long lossNanos = System.nanoTime();
            cluster.execute(NEAR, "PUT", "/created-without-home", "");
            assertThat(Duration.ofNanos(System.nanoTime() - lossNanos)).isLessThan(TestCluster.MAX_LAG);
            homeNodes.forEach(processes::killNode);
            processes.heal();
            load.awaitProgress(OTHER_REGIONS);
            assertThat(load.drainFailures())
                    .as("failures of writes")
                    .allMatch(failure -> failure.contains(" GET ") || failure.contains("took longer"));

            homeNodes.forEach(node -> processes.startNode(node, true));
            waitUntilLeaderIsIn(HOME);
            load.awaitProgress();
            load.stopAndVerify();
        }
        cluster.verifyReplicas("destroyed");
    }

    @Test
    void refusesWritesAndServesStaleReadsInAHomeThatCannotSend() throws IOException {
        try (CheckedLoad load = new CheckedLoad(cluster, "isolated", NEAR)) {
            waitUntilLeaderIsIn(HOME);
            load.awaitProgress();
            cluster.getProcesses().cutOneWay(HOME, WanCommand.ANY_REGION);
            try {
                load.awaitProgress(OTHER_REGIONS);
                RestResponse refusal =
                        cluster.getTarget(HOME).execute(RestRequest.create("PUT", "/isolated/_doc/refused", "{}"));
                assertThat(refusal.describe()).contains("503", "no majority of the log nodes answers");
                waitFor("the stale label")
                        .until(() -> cluster.execute(HOME, "GET", "/isolated/_count", "")
                                .requiredAt("/_replication/stale")
                                .asBoolean());
            } finally {
                cluster.getProcesses().heal();
            }
            waitUntilLeaderIsIn(HOME);
            load.awaitProgress();
            load.stopAndVerify();
        }
    }

    @Test
    void movesHomeAndBackWithoutAFailedRequest() throws IOException {
        try (CheckedLoad load = new CheckedLoad(cluster, "moved", HOME)) {
            for (String region : List.of(NEAR, HOME)) {
                cluster.execute(HOME, "POST", "/_cluster/regions/" + region + "/_move_home", "");
                waitUntilLeaderIsIn(region);
                assertThat(fetchReplicationStatus().required("home").asString()).isEqualTo(region);
                load.awaitProgress();
            }
            assertThat(load.drainFailures()).isEmpty();
            load.stopAndVerify();
        }
    }

    private static JsonNode fetchReplicationStatus() throws IOException {
        return cluster.executeWithRetries(NEAR, "GET", "/_replication", "");
    }

    private static void waitUntilLeaderIsIn(String region) {
        waitFor("a leader in " + region)
                .until(() ->
                        fetchReplicationStatus().required("leader").asString().startsWith(region));
    }
}
