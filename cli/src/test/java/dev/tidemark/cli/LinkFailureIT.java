package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static dev.tidemark.cli.TestCluster.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.RestRequest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Cuts WAN links silently, under load. */
class LinkFailureIT {
    private static final String NEAR = "us-west";
    private static final String FAR = "eu";

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(
                "link-failure", LocalClusterSpec.builder().regionCount(3).setting("stale_after", "5s"));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @AfterEach
    void healLinks() {
        cluster.getProcesses().heal();
    }

    @ParameterizedTest
    @ValueSource(strings = {"both", "from-home", "to-home"})
    void replicatesAndWritesThroughAnotherRegionWhileTheLinkToHomeIsCut(String direction) throws IOException {
        try (CheckedLoad load = new CheckedLoad(cluster, "detour-" + direction, FAR)) {
            waitUntilParentIs(HOME);
            load.awaitProgress();
            switch (direction) {
                case "from-home" -> cluster.getProcesses().cutOneWay(HOME, FAR);
                case "to-home" -> cluster.getProcesses().cutOneWay(FAR, HOME);
                default -> cluster.getProcesses().cutLink(HOME, FAR);
            }
            waitUntilParentIs(NEAR);
            load.awaitProgress();
            cluster.executeWithRetries(FAR, "GET", "/detour-" + direction + "/_count?max_lag=3s", "");

            cluster.getProcesses().heal();
            waitUntilParentIs(HOME);
            load.awaitProgress();
            load.stopAndVerify();
        }
    }

    @Test
    void answersAsStaleWhileCutOffAndCatchesUpAfterTheHeal() throws IOException {
        try (CheckedLoad load = new CheckedLoad(cluster, "isolated", HOME)) {
            load.awaitProgress();
            cluster.getProcesses().cutRegion(FAR);
            load.awaitProgress(List.of(HOME, NEAR));
            waitFor("the stale label")
                    .until(() -> fetchReplicationLabel().required("stale").asBoolean());
            RestRequest demand = RestRequest.create("GET", "/isolated/_count?max_lag=2s");
            assertThat(cluster.getTarget(FAR).execute(demand).status()).isEqualTo(412);

            cluster.getProcesses().heal();
            load.awaitProgress();
            waitFor("the end of the stale label")
                    .until(() -> !fetchReplicationLabel().required("stale").asBoolean());
            load.stopAndVerify();
        }
    }

    private static JsonNode fetchReplicationLabel() throws IOException {
        return cluster.execute(FAR, "GET", "/isolated/_count", "").required("_replication");
    }

    private static void waitUntilParentIs(String parent) {
        waitFor("the parent of " + FAR).untilAsserted(() -> {
            JsonNode region =
                    cluster.fetchReplicationStatus().required("regions").path(FAR);
            assertThat(region.path("parent").asString("")).as("%s", region).isEqualTo(parent);
            assertThat(region.path("state").asString("")).as("%s", region).isEqualTo("live");
        });
    }
}
