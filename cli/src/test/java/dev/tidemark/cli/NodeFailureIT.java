package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static dev.tidemark.cli.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.Role;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Stops nodes under load, with channel messages reordered, duplicated and dropped. Home's nodes have every role. */
class NodeFailureIT {
    private static final String REMOTE = "us-west";

    private static TestCluster cluster;
    private static LocalCluster processes;
    private static int indexCount;
    private CheckedLoad load;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(
                "node-failure",
                LocalClusterSpec.builder()
                        .regionCount(2)
                        .indexNodeCount(4)
                        .setting("channel.reorder_ratio", "0.1")
                        .setting("channel.duplicate_ratio", "0.1")
                        .setting("channel.drop_ratio", "0.01"));
        processes = cluster.getProcesses();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void startLoad() throws IOException {
        load = new CheckedLoad(cluster, "listings-" + indexCount++, HOME);
        load.awaitProgress();
    }

    @AfterEach
    void verifyLoad() throws IOException {
        try (var _ = load) {
            processes.awaitGreen(TIMEOUT);
            load.awaitProgress();
            load.stopAndVerify();
        }
    }

    @Test
    void survivesAKilledLeader() throws IOException {
        OutdatedSnapshots snapshots = new OutdatedSnapshots(cluster, "surviving-snapshots");
        String leader = cluster.findLeader();
        processes.killNode(leader);
        load.awaitProgress();
        assertThat(cluster.findLeader()).isNotEqualTo(leader);
        assertThat(snapshots.readSnapshots(cluster.getTarget(HOME))).containsOnly(200);
        processes.startNode(leader, false);
        for (RestTarget gateway : cluster.listGatewayTargets(HOME)) {
            assertThat(snapshots.readSnapshots(gateway)).containsOnly(200);
        }
        cluster.executeWithRetries(HOME, "DELETE", "/surviving-snapshots?ignore_unavailable", "");
    }

    /** A write that ran twice would skip a version. */
    @Test
    void executesEveryWriteOnceThroughAKilledLeader() throws Exception {
        String leader = cluster.findLeader();
        cluster.createIndex("counters", "{}");
        AtomicBoolean writing = new AtomicBoolean(true);
        List<Future<?>> writers = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < 64; i++) {
                String path = "/counters/_doc/" + i;
                writers.add(executor.submit(() -> {
                    for (long version = 1; writing.get(); version++) {
                        assertThat(cluster.execute(REMOTE, "PUT", path, "{}")
                                        .required("_version")
                                        .asLong())
                                .isEqualTo(version);
                    }
                    return null;
                }));
            }
            try {
                load.awaitProgress();
                restartNode(leader, false);
            } finally {
                writing.set(false);
            }
        }
        for (Future<?> writer : writers) {
            writer.get();
        }
        cluster.execute(HOME, "DELETE", "/counters", "");
    }

    @Test
    void survivesAPausedLeader() throws IOException {
        load.awaitProgressDuringPause(cluster.findLeader());
    }

    @Test
    void replacesASlowLeaderWithoutAFailedWrite() throws IOException {
        cluster.createIndex("slow-leader", "{}");
        String leader = cluster.findLeader();
        AtomicLong expectedVersion = new AtomicLong();
        processes.limitCpu(leader, 0.33);
        try {
            TestCluster.waitFor("another leader").atMost(Duration.ofSeconds(20)).until(() -> {
                assertThat(cluster.execute(REMOTE, "PUT", "/slow-leader/_doc/1", "{}")
                                .required("_version")
                                .asLong())
                        .isEqualTo(expectedVersion.incrementAndGet());
                return !cluster.findLeader().equals(leader);
            });
        } finally {
            processes.resumeNode(leader);
        }
        assertThat(processes.getLogFile(leader)).content().contains("because it is slower than");
        cluster.execute(HOME, "DELETE", "/slow-leader", "");
    }

    @Test
    void survivesTheKillOfTheRelayThatPullsTheWanCopy() throws IOException, InterruptedException {
        restartNode(cluster.findWanRelay(REMOTE), false);
    }

    @Test
    void survivesAKilledIndexNode() {
        restartNode(processes.getTopology().listNodes(REMOTE, Role.INDEX).getLast(), false);
    }

    @Test
    void replacesAWipedRelayAndIndexNode() {
        restartNode(processes.getTopology().listVotingRelays(REMOTE).get(1), true);
    }

    /** Killing another log node afterwards leaves the wiped one as part of every majority. */
    @Test
    void replacesAWipedLogNode() throws IOException {
        String wipedNode = cluster.findLeader();
        restartNode(wipedNode, true);
        processes.awaitGreen(TIMEOUT);
        List<String> otherNodes = processes.getTopology().listLogNodes().stream()
                .filter(node -> !node.equals(wipedNode))
                .toList();
        restartNode(otherNodes.getFirst(), false);
    }

    @Test
    void recoversAfterEveryNodeIsKilled() throws IOException {
        OutdatedSnapshots snapshots = new OutdatedSnapshots(cluster, "lost-snapshots");
        processes.getEndpoints().nodes().keySet().forEach(processes::killNode);
        processes.getEndpoints().nodes().keySet().forEach(node -> processes.startNode(node, false));
        assertThat(snapshots.readSnapshots(cluster.getTarget(HOME))).containsOnly(404);
        cluster.executeWithRetries(HOME, "DELETE", "/lost-snapshots?ignore_unavailable", "");
    }

    @Test
    void resumesWithTwoOfThreeLogNodesAndRelays() throws IOException {
        List<String> deadNodes = List.of(
                processes.getTopology().listLogNodes().getFirst(),
                processes.getTopology().listVotingRelays(REMOTE).getFirst());
        cluster.createIndex("majority", "{}");
        cluster.execute(REMOTE, "PUT", "/majority/_doc/1?refresh", "{}");
        processes.cutRegion(REMOTE);
        processes.getEndpoints().nodes().keySet().forEach(processes::killNode);
        processes.getEndpoints().nodes().keySet().stream()
                .filter(node -> !deadNodes.contains(node))
                // The acknowledgement markers of the relays expire, and only the cut-off region depends on them.
                .sorted(Comparator.comparing(node ->
                        !processes.getTopology().listVotingRelays(REMOTE).contains(node)))
                .forEach(node -> processes.startNode(node, false));
        try {
            cluster.executeWithRetries(HOME, "PUT", "/majority/_doc/2?refresh", "{}");
            assertThat(cluster.executeWithRetries(HOME, "GET", "/majority/_count", "")
                            .required("count")
                            .asInt())
                    .isEqualTo(2);
            assertThat(cluster.executeWithRetries(REMOTE, "GET", "/majority/_count", "")
                            .required("count")
                            .asInt())
                    .isEqualTo(1);
        } finally {
            processes.heal();
            deadNodes.forEach(node -> processes.startNode(node, false));
        }
    }

    private void restartNode(String node, boolean wipe) {
        processes.killNode(node);
        load.awaitProgress();
        processes.startNode(node, wipe);
    }
}
