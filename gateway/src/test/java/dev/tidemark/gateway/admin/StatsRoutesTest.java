package dev.tidemark.gateway.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.gateway.admin.StatsRoutes.Replica;
import dev.tidemark.protocol.shard.ShardStatsRequest;
import dev.tidemark.protocol.shard.ShardStatsRequest.ShardStats;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StatsRoutesTest {
    private static final ShardId SHARD = new ShardId(1, 1, 0);
    private static final ShardStats STATS = new ShardStats(SHARD, 10, 0, 100);

    @Test
    void measuresTheSourceOfAMoveWhileItsTargetHasNoCopy() {
        Simulation simulation = new Simulation(1);
        SimulatedNetwork network = new SimulatedNetwork(
                simulation,
                new Topology(
                        "eu",
                        Stream.of("source", "target")
                                .map(name -> new NodeSpec(
                                        name, "eu", List.of(Role.INDEX, Role.GATEWAY), "", 0, 0, 0, Map.of()))
                                .toList()));
        Map.of("source", List.of(STATS), "target", List.<ShardStats>of()).forEach((node, stats) -> {
            RoleContext context = network.startRole(node, Role.INDEX, Settings.DEFAULTS);
            context.endpoint()
                    .onRequest(
                            ShardStatsRequest.class,
                            context.loop(),
                            (_, _) -> CompletableFuture.completedFuture(new ShardStatsRequest.StatsList(stats)));
        });
        StatsRoutes routes =
                new StatsRoutes(network.startRole("target", Role.GATEWAY, Settings.DEFAULTS), null, Runnable::run);
        Replica placed = new Replica(null, SHARD, "target", false, null);

        CompletableFuture<List<Replica>> replicas = routes.measureReplicas(List.of(placed));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(replicas.resultNow()).containsExactly(placed, new Replica(null, SHARD, "source", true, STATS));
    }
}
