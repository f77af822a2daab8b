package dev.tidemark.rig.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** With the default timers, every read on another node succeeds with a lag of at most 3 s while any one node is slow. */
class SlowNodeLagTest {
    private static final long MAX_LAG_MS = 3_000;
    private static final Duration FAULT_DURATION = Duration.ofSeconds(8);
    private static final Duration READ_INTERVAL = Duration.ofMillis(100);
    private static final SizedRegion REGION = new SizedRegion(2, 2, 2, 2);

    @ParameterizedTest
    @EnumSource
    void boundsTheLagWhileAnyNodeIsSlow(Slowdown slowdown) {
        for (SimulatedNode node : REGION.startCluster(1, Defect.NONE).listNodes()) {
            assertReadsStayFresh(slowdown, node.getSpec().name());
        }
    }

    private static void assertReadsStayFresh(Slowdown slowdown, String slowNode) {
        SimulatedCluster cluster = REGION.startLoadedCluster(1, Defect.NONE);
        List<SimulatedNode> otherNodes = new ArrayList<>(cluster.listNodes());
        otherNodes.remove(cluster.getNode(slowNode));
        slowdown.applyTo(cluster, cluster.getNode(slowNode));

        List<CompletableFuture<ReadResult<GatewayNode.IndexScan>>> reads = new ArrayList<>();
        for (long step = 0; step < FAULT_DURATION.dividedBy(READ_INTERVAL); step++) {
            SimulatedCluster.listGateways(otherNodes)
                    .forEach(gateway -> reads.add(gateway.readIndex(Workload.MAIN_INDEX, FreshnessDemand.NONE)));
            cluster.getSimulation().runFor(READ_INTERVAL);
        }

        for (CompletableFuture<ReadResult<GatewayNode.IndexScan>> read : reads) {
            assertThat(cluster.awaitResult(read))
                    .as("%s with slow node %s", read, slowNode)
                    .containsInstanceOf(ReadResult.Success.class);
            assertThat(read.resultNow().point().lagMs())
                    .as("lagMs with slow node %s", slowNode)
                    .isLessThanOrEqualTo(MAX_LAG_MS);
        }
    }
}
