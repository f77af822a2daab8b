package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static dev.tidemark.cli.TestCluster.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterSpec;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Kills nodes before, during and after cutovers. Two indexes are rebuilt together: one changes continuously, and the
 * other has documents that only a complete generation holds. The run crosses a multiple of 2^32 in {@code seq_no}.
 */
class CutoverIT {
    private static final String REMOTE = "us-west";
    private static final List<String> INDEXES = List.of("stable", "changing");

    /** The time from the cutover request to the kills. With a negative one, the kills precede the request. */
    private static final List<Integer> KILL_DELAYS_MILLIS = List.of(0, 60, 200, -1, 20, 120, 500);

    /** 21 rounds combine every node with every delay. A round takes about a minute on two cores. */
    private static final int ROUND_COUNT = Integer.getInteger("tidemark.cutover.rounds", 4);

    /** Above every position that a leader takes from the wall clock, so that no jump of positions skips it. */
    private static final long BOUNDARY_SEQ_NO = (1L << 52) + (1L << 32);

    private static final long FIRST_SEQ_NO = BOUNDARY_SEQ_NO - 1500;

    @Test
    void oneCompleteGenerationAlwaysServesAndNoRegionReverts() throws Exception {
        LocalClusterSpec.Builder spec = LocalClusterSpec.builder()
                .regionCount(2)
                .indexNodeCount(4)
                .setting("log.first_seq_no", Long.toString(FIRST_SEQ_NO));
        AtomicBoolean stopped = new AtomicBoolean();
        try (TestCluster cluster = TestCluster.start("cutover", spec);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            ModelIndex stable = new ModelIndex(cluster, "stable");
            stable.verifyRegions();
            assertThat(cluster.fetchWatermark("stable")).isLessThan(BOUNDARY_SEQ_NO);
            Future<?> reader = executor.submit(() -> readUntilStopped(cluster, stable, stopped));
            try (CheckedLoad load = new CheckedLoad(cluster, "changing", HOME)) {
                for (int round = 0; round < ROUND_COUNT && !reader.isDone(); round++) {
                    runRound(cluster, stable, load, round);
                }
                runCanaryWithRollback(cluster, stable, load);
                load.stopAndVerify();
            } finally {
                stopped.set(true);
            }
            reader.get();
            stable.verifyRegions();
            assertThat(cluster.fetchWatermark("stable")).isGreaterThan(BOUNDARY_SEQ_NO);
            for (String index : INDEXES) {
                cluster.verifyReplicas(index);
            }
        }
    }

    private static void runRound(TestCluster cluster, ModelIndex stable, CheckedLoad load, int round)
            throws IOException, InterruptedException {
        LocalCluster processes = cluster.getProcesses();
        String body = "{\"settings\": {\"number_of_shards\": %d}, \"cutover\": \"manual\"}".formatted(3 - round % 2);
        for (String index : INDEXES) {
            cluster.execute(HOME, "POST", "/" + index + "/_rebuild", body);
        }
        stable.changeDocuments(5);
        awaitRebuildState(cluster, "ready");
        // The relay that pulls the WAN copy, a gateway, and a node that is only an index node.
        List<String> remoteNodes = List.of(cluster.findWanRelay(REMOTE), REMOTE + "-2", REMOTE + "-4");
        List<String> killedNodes = List.of(remoteNodes.get(round % remoteNodes.size()), cluster.findLeader());
        int delayMillis = KILL_DELAYS_MILLIS.get(round % KILL_DELAYS_MILLIS.size());
        if (delayMillis >= 0) {
            requestCutovers(cluster);
            Thread.sleep(delayMillis);
        }
        killedNodes.forEach(processes::killNode);
        if (delayMillis < 0) {
            requestCutovers(cluster);
        }
        load.awaitProgress();
        killedNodes.forEach(node -> processes.startNode(node, false));
        awaitRebuildState(cluster, "active");
        processes.awaitGreen(TestCluster.TIMEOUT);
        for (String region : cluster.listRegions()) {
            assertThat(cluster.executeWithRetries(region, "GET", "/stable/_count", "")
                            .requiredAt("/_replication/generation")
                            .asInt())
                    .isEqualTo(round + 2);
        }
    }

    private static void runCanaryWithRollback(TestCluster cluster, ModelIndex stable, CheckedLoad load)
            throws IOException {
        int previousGeneration = ROUND_COUNT + 1;
        for (String index : INDEXES) {
            cluster.execute(
                    HOME,
                    "POST",
                    "/" + index + "/_rebuild",
                    "{\"settings\": {\"number_of_shards\": 1}, \"cutover\": \"manual\"}");
        }
        awaitRebuildState(cluster, "ready");
        assertPreview(cluster, previousGeneration + 1);
        switchCanary(cluster);
        stable.changeDocuments(5);
        load.awaitProgress();
        rollBackCanary(cluster, previousGeneration + 2);
        switchCanary(cluster);
        stable.changeDocuments(5);
        load.awaitProgress();
        assertPreview(cluster, previousGeneration + 2);

        for (String index : INDEXES) {
            cluster.execute(HOME, "POST", "/" + index + "/_rebuild/_rollback", "");
        }
        awaitRebuildState(cluster, "active");
        for (String region : cluster.listRegions()) {
            JsonNode count = cluster.execute(region, "GET", "/stable/_count", "");
            assertThat(count.requiredAt("/_replication/generation").asInt()).isEqualTo(previousGeneration + 4);
            assertThat(count.requiredAt("/_shards/total").asInt()).isGreaterThan(1);
        }
    }

    private static void switchCanary(TestCluster cluster) throws IOException {
        for (String index : INDEXES) {
            cluster.execute(HOME, "POST", "/" + index + "/_rebuild/_cutover?region=" + REMOTE, "");
        }
        for (String index : INDEXES) {
            waitFor("the canary of " + index)
                    .until(() -> cluster.execute(REMOTE, "GET", "/" + index + "/_count", "")
                                    .requiredAt("/_shards/total")
                                    .asInt()
                            == 1);
        }
    }

    private static void rollBackCanary(TestCluster cluster, int expectedGeneration) throws IOException {
        for (String index : INDEXES) {
            JsonNode result =
                    cluster.executeWithRetries(HOME, "POST", "/" + index + "/_rebuild/_rollback?region=" + REMOTE, "");
            assertThat(result.required("generation").asInt()).isEqualTo(expectedGeneration);
            cluster.executeWithRetries(REMOTE, "POST", "/" + index + "/_refresh", "");
            JsonNode count = cluster.executeWithRetries(REMOTE, "GET", "/" + index + "/_count", "");
            assertThat(count.requiredAt("/_replication/generation").asInt()).isEqualTo(expectedGeneration);
            assertThat(count.requiredAt("/_shards/total").asInt()).isGreaterThan(1);
        }
    }

    private static void assertPreview(TestCluster cluster, int generation) throws IOException {
        String path = "/stable/_count?freshness_timeout=30s&min_watermark=" + cluster.fetchWatermark("stable");
        JsonNode served = cluster.executeWithRetries(REMOTE, "GET", path, "");
        JsonNode preview = cluster.executeWithRetries(REMOTE, "GET", path + "&generation=" + generation, "");
        assertThat(preview.required("count")).isEqualTo(served.required("count"));
        assertThat(preview.required("_shards")).isNotEqualTo(served.required("_shards"));
        assertThat(preview.requiredAt("/_replication/generation").asInt()).isEqualTo(generation);
        assertThat(preview.requiredAt("/_replication/preview").asBoolean()).isTrue();
        assertThat(served.required("_replication").has("preview")).isFalse();
    }

    private static void requestCutovers(TestCluster cluster) throws IOException {
        for (String index : INDEXES) {
            cluster.executeWithRetries(HOME, "POST", "/" + index + "/_rebuild/_cutover", "");
        }
    }

    private static void awaitRebuildState(TestCluster cluster, String state) {
        for (String index : INDEXES) {
            waitFor("the rebuild of " + index)
                    .untilAsserted(
                            () -> assertThat(cluster.executeWithRetries(HOME, "GET", "/" + index + "/_rebuild", "")
                                            .required("state")
                                            .asString())
                                    .isEqualTo(state));
        }
    }

    private static Void readUntilStopped(TestCluster cluster, ModelIndex index, AtomicBoolean stopped)
            throws IOException, InterruptedException {
        while (!stopped.get()) {
            for (String region : cluster.listRegions()) {
                index.checkMonotonicRead(region);
            }
            Thread.sleep(100);
        }
        return null;
    }
}
