package dev.tidemark.rig.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestartAfterCutoverTest {
    /** Home is idle after the cutover, so no relay stores that it was published. */
    @Test
    void pointAdvancesWithoutAShardOfTheNewGeneration() {
        SimulatedCluster cluster = new SizedRegion(3, 1, 1, 1).startCluster(1, Defect.NONE);
        Workload workload = new Workload(cluster);
        workload.beginRebuild(
                Workload.MAIN_INDEX, "\"settings\":{\"number_of_shards\":3,\"number_of_replicas\":0}", "home", "auto");
        cluster.getSimulation().runFor(Duration.ofSeconds(5));
        PublishedPoints points = cluster.getCheckers().points();
        long cutoverSeqNo = points.getPoint(SizedRegion.NAME).seqNo();
        assertThat(cluster.getHistory().listActiveShards(SizedRegion.NAME, cutoverSeqNo))
                .hasSize(3);

        List<SimulatedNode> nodes = cluster.listNodes(SizedRegion.NAME);
        nodes.forEach(new DiskFaults(cluster)::cutPower);
        workload.startClients();
        cluster.getSimulation().runFor(Duration.ofSeconds(1));
        nodes.stream().filter(node -> !node.getSpec().name().endsWith("-3")).forEach(SimulatedNode::startProcess);
        // Two relays without acknowledgement markers wait for this long before they vote.
        cluster.getSimulation().runFor(Duration.ofSeconds(31));
        assertThat(cluster.waitUntil(
                        () -> points.getPoint(SizedRegion.NAME).seqNo() > cutoverSeqNo, Duration.ofSeconds(10)))
                .isTrue();
    }
}
