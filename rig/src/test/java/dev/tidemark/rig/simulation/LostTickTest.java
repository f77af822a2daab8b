package dev.tidemark.rig.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Home is restored from a backup. Of the later writes, the distant region has published none, but one relay and the replicas hold them. */
class LostTickTest {
    private static final int MAX_DELAY_MS = 6_000;

    private SimulatedCluster cluster;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("lost.tick.seeds", 10));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void regionFollowsHomeWithoutTheWritesThatItNeverPublished(long seed) {
        startCluster(seed);
        Workload workload = new Workload(cluster);
        workload.startClients();
        cluster.getSimulation().runFor(Duration.ofSeconds(3));
        Partitions partitions = new Partitions(cluster.getNetwork());
        List<SimulatedNode> laggingRelays = new ArrayList<>(listNodes("eu-relay"));
        SimulatedNode currentRelay = laggingRelays.remove(cluster.getRandom().nextInt(3));
        // The home region would publish the lost writes, and then need a re-seed.
        listNodes("home-reader").forEach(cluster::removeNode);
        Runnable reconnectLaggingRelays = partitions.addPartition(laggingRelays, cluster.listNodes(), false);
        int backupEntryCount = cluster.getHistory().getEntryCount();
        long backupSeqNo = cluster.getHistory().getState().seqNo();
        if (cluster.getRandom().nextBoolean()) {
            workload.setReplicaCount(Workload.MAIN_INDEX, 2);
        }
        cluster.getSimulation().runFor(Duration.ofSeconds(4));

        listNodes("home-log").forEach(node -> node.killProcess(node.createEmptyDisks()));
        assertThat(currentRelay.findLink().orElseThrow().syncedSeqNo()).isGreaterThan(backupSeqNo);
        Runnable reconnectCurrentRelay = partitions.addPartition(List.of(currentRelay), laggingRelays, false);
        reconnectLaggingRelays.run();
        // A replica that reopens the point receives later records too, so that must end while the checkers still know
        // them.
        cluster.getSimulation().runFor(Duration.ofSeconds(8));
        // Replicas that reach the lagging relays offer them the lost ticks. Otherwise the current relay proposes those
        // on its return.
        Runnable reconnectIndexNodes = partitions.addPartition(
                cluster.getRandom().nextBoolean() ? listNodes("eu-index") : List.of(), laggingRelays, false);
        restoreHome(backupEntryCount);
        assertThat(cluster.waitUntil(
                        () -> laggingRelays.stream()
                                .allMatch(relay ->
                                        relay.findLink().orElseThrow().syncedSeqNo() > History.SKIPPED_SEQ_NO_COUNT),
                        Convergence.TIMEOUT))
                .as(cluster::describeState)
                .isTrue();
        cluster.getSimulation().runFor(Duration.ofMillis(cluster.getRandom().nextInt(MAX_DELAY_MS)));
        reconnectCurrentRelay.run();
        cluster.getSimulation().runFor(Duration.ofMillis(cluster.getRandom().nextInt(MAX_DELAY_MS)));
        reconnectIndexNodes.run();

        new ProgressCheck(cluster, workload, listNodes("home-log"), "the restore").awaitProgress();
    }

    private void restoreHome(int backupEntryCount) {
        cluster.getHistory()
                .restoreBackup(
                        backupEntryCount,
                        cluster.getRandom().nextLong(),
                        cluster.getSimulation().getNanoTime());
        for (SimulatedNode node : listNodes("home-log")) {
            node.getDisks().storedEntryCount = cluster.getHistory().getEntryCount();
            node.startProcess();
        }
    }

    private void startCluster(long seed) {
        List<NodeSpec> nodes = new ArrayList<>();
        SizedRegion.addNodes(nodes, "home", "log", 3, List.of(Role.LOG));
        SizedRegion.addNodes(nodes, "home", "reader", 3, List.of(Role.RELAY, Role.INDEX, Role.GATEWAY));
        SizedRegion.addNodes(nodes, SizedRegion.NAME, "relay", 3, List.of(Role.RELAY));
        SizedRegion.addNodes(nodes, SizedRegion.NAME, "index", 2, List.of(Role.INDEX, Role.GATEWAY));
        Scenario scenario = new Scenario(new Topology("home", nodes), new Settings(Map.of()), List.of());
        cluster = new SimulatedCluster(seed, scenario, Defect.NONE);
        new SizedRegion(2, 0, 2, 1 + (int) (seed % 2)).startCluster(cluster);
    }

    private List<SimulatedNode> listNodes(String namePrefix) {
        return cluster.listNodes().stream()
                .filter(node -> node.getSpec().name().startsWith(namePrefix))
                .toList();
    }
}
