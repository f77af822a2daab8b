package dev.tidemark.rig.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.protocol.home.CreateIndexRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A distant region of a given size, with one role per node, the default timers and no batching of reads, beside a home of three nodes. */
record SizedRegion(int indexNodeCount, int gatewayCount, int shardCount, int copyCount) {
    static final String NAME = "eu";

    /** Returns the cluster once its index exists. */
    SimulatedCluster startCluster(long seed, Defect defect) {
        return startCluster(createCluster(seed, defect, Map.of("search.batch_interval", "0ms")));
    }

    SimulatedCluster createCluster(long seed, Defect defect, Map<String, String> settings) {
        List<NodeSpec> nodes = new ArrayList<>();
        addNodes(nodes, "home", "node", 3, List.of(Role.LOG, Role.RELAY, Role.INDEX, Role.GATEWAY));
        addNodes(nodes, NAME, "relay", 3, List.of(Role.RELAY));
        addNodes(nodes, NAME, "index", indexNodeCount, List.of(Role.INDEX));
        addNodes(nodes, NAME, "gateway", gatewayCount, List.of(Role.GATEWAY));
        return new SimulatedCluster(
                seed, new Scenario(new Topology("home", nodes), new Settings(settings), List.of()), defect);
    }

    SimulatedCluster startCluster(SimulatedCluster cluster) {
        cluster.startNodes();
        cluster.getSimulation().runFor(Duration.ofSeconds(1));
        String body = "{\"settings\":{\"number_of_shards\":" + shardCount + ",\"number_of_replicas\":" + (copyCount - 1)
                + "}}";
        GatewayNode gateway = SimulatedCluster.listGateways(cluster.listNodes()).getFirst();
        assertThat(cluster.awaitResult(
                        gateway.callHome(new CreateIndexRequest(Workload.MAIN_INDEX, body.getBytes(UTF_8)))))
                .isPresent();
        return cluster;
    }

    /** Returns the cluster once it has run under the workload for some time. */
    SimulatedCluster startLoadedCluster(long seed, Defect defect) {
        SimulatedCluster cluster = startCluster(seed, defect);
        new Workload(cluster).startClients();
        cluster.getSimulation().runFor(Duration.ofSeconds(3));
        return cluster;
    }

    static void addNodes(List<NodeSpec> nodes, String region, String kind, int count, List<Role> roles) {
        for (int number = 1; number <= count; number++) {
            nodes.add(new NodeSpec(region + "-" + kind + "-" + number, region, roles, "", 0, 0, 0, Map.of()));
        }
    }
}
