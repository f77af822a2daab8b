package dev.tidemark.rig.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * With the default timers, every read succeeds with a lag of at most 3 s from the first moment of one fault.
 * {@link FreshnessChecker} compares each reported lag with the times at which home committed the writes.
 */
class FailoverLagTest {
    private static final long MAX_LAG_MS = 3_000;
    private static final Duration FAULT_DURATION = Duration.ofSeconds(8);
    private static final Duration READ_INTERVAL = Duration.ofMillis(50);

    enum NodeFault {
        KILL,
        PAUSE,
        ISOLATION
    }

    private final SimulatedCluster cluster = new SimulatedCluster(1, createScenario(), Defect.NONE);
    private final Partitions partitions = new Partitions(cluster.getNetwork());
    private final List<SimulatedNode> unaffectedNodes = new ArrayList<>(cluster.listNodes());

    @BeforeEach
    void startCluster() {
        Workload workload = new Workload(cluster);
        cluster.startNodes();
        cluster.getSimulation().runFor(Duration.ofSeconds(1));
        workload.createIndex(Workload.MAIN_INDEX, Workload.formatSettings(2, 1));
        cluster.getSimulation().runFor(Duration.ofSeconds(1));
        workload.startClients();
        cluster.getSimulation().runFor(Duration.ofSeconds(3));
    }

    @ParameterizedTest
    @EnumSource
    void boundsTheLagWhenTheLeaderFails(NodeFault fault) {
        injectFault(fault, getLeader());

        assertReadsStayFresh();
    }

    @ParameterizedTest
    @EnumSource
    void boundsTheLagWhenTheWanRelayFails(NodeFault fault) {
        List<SimulatedNode> wanRelays = cluster.listNodes("eu").stream()
                .filter(node -> cluster.listNodes("home")
                        .contains(cluster.getNode(node.findLink().orElseThrow().parentNode())))
                .toList();
        assertThat(wanRelays).hasSize(1);
        injectFault(fault, wanRelays.getFirst());

        assertReadsStayFresh();
    }

    @Test
    void boundsTheLagWhenTheLinkToHomeFails() {
        partitions.addPartition(cluster.listNodes("eu"), cluster.listNodes("home"), false);

        assertReadsStayFresh();
    }

    @Test
    void boundsTheLagWhenARegionReachesOnlyAMinorityLogNode() {
        List<SimulatedNode> majority = new ArrayList<>(cluster.listNodes("home"));
        SimulatedNode follower = majority.remove((majority.indexOf(getLeader()) + 1) % majority.size());
        partitions.addPartition(List.of(follower), majority, false);
        partitions.addPartition(cluster.listNodes("eu"), majority, false);
        unaffectedNodes.remove(follower);

        assertReadsStayFresh();
    }

    private void injectFault(NodeFault fault, SimulatedNode node) {
        unaffectedNodes.remove(node);
        switch (fault) {
            case KILL -> node.killProcess(node.getDisks());
            case PAUSE -> node.getProcess().pause();
            case ISOLATION -> partitions.addPartition(List.of(node), unaffectedNodes, false);
        }
    }

    private void assertReadsStayFresh() {
        long deadlineNanos = cluster.getSimulation().getNanoTime()
                + Duration.ofMillis(MAX_LAG_MS).toNanos();
        List<CompletableFuture<ReadResult<GatewayNode.IndexScan>>> reads = new ArrayList<>();
        for (long step = 0; step < FAULT_DURATION.dividedBy(READ_INTERVAL); step++) {
            SimulatedCluster.listGateways(unaffectedNodes)
                    .forEach(gateway -> reads.add(gateway.readIndex(Workload.MAIN_INDEX, FreshnessDemand.NONE)));
            cluster.getSimulation().runFor(READ_INTERVAL);
        }

        for (CompletableFuture<ReadResult<GatewayNode.IndexScan>> read : reads) {
            assertThat(cluster.awaitResult(read)).as("%s", read).containsInstanceOf(ReadResult.Success.class);
            assertThat(read.resultNow().point().lagMs()).isLessThanOrEqualTo(MAX_LAG_MS);
        }
        assertThat(cluster.getCheckers().points().getPoint("eu").seqNo())
                .as("the point includes writes from after the failover")
                .isGreaterThan(cluster.getHistory().getLastWriteSeqNoBefore(deadlineNanos) + 1);
    }

    private SimulatedNode getLeader() {
        return cluster.getNode(cluster.getLogGroup().findLeader().orElseThrow());
    }

    private static Scenario createScenario() {
        List<NodeSpec> nodes = new ArrayList<>();
        SizedRegion.addNodes(nodes, "home", "node", 3, List.of(Role.values()));
        for (String region : List.of("eu", "ap")) {
            SizedRegion.addNodes(nodes, region, "node", 3, List.of(Role.RELAY, Role.INDEX, Role.GATEWAY));
        }
        return new Scenario(new Topology("home", nodes), Settings.DEFAULTS, List.of());
    }
}
