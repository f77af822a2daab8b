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
    private static final long POINT_SEQ_NO = 42;
    private static final ShardStats STATS = new ShardStats(SHARD, 10, 0, 100, false, false);
    private static final ShardStats LAGGING_STATS = new ShardStats(SHARD, 9, 0, 90, true, false);
    private static final ShardStats REPLAYING_STATS = new ShardStats(SHARD, 3, 0, 30, true, true);

    @Test
    void measuresTheSourceOfAMoveWhileItsTargetHasNoCopy() {
        assertThat(measureReplicas(Map.of("source", List.of(STATS), "target", List.of()), "target"))
                .containsExactly(createReplica("target", false, null), createReplica("source", true, STATS));
    }

    @Test
    void measuresTheSourceOfAMoveWhileItsTargetReplaysTheLog() {
        assertThat(measureReplicas(Map.of("source", List.of(STATS), "target", List.of(REPLAYING_STATS)), "target"))
                .containsExactly(createReplica("target", false, null), createReplica("source", true, STATS));
    }

    @Test
    void omitsTheStatsOfAReplayingReplicaIfAnotherIsCurrent() {
        assertThat(measureReplicas(Map.of("a", List.of(REPLAYING_STATS), "b", List.of(STATS)), "a", "b"))
                .containsExactly(createReplica("a", false, null), createReplica("b", true, STATS));
    }

    @Test
    void reportsALaggingReplicaButNotAsThePrimary() {
        assertThat(measureReplicas(Map.of("a", List.of(LAGGING_STATS), "b", List.of(STATS)), "a", "b"))
                .containsExactly(createReplica("a", false, LAGGING_STATS), createReplica("b", true, STATS));
    }

    @Test
    void omitsTheStatsOfAShardWhoseCopiesAreAllBeforeTheReadPoint() {
        assertThat(measureReplicas(
                        Map.of("source", List.of(LAGGING_STATS), "target", List.of(LAGGING_STATS)), "target"))
                .containsExactly(createReplica("target", false, null));
    }

    @Test
    void measuresAReplicaAtTheReadPointBeforeItsRecoveringFlagIsCleared() {
        ShardStats stats = new ShardStats(SHARD, 10, 0, 100, false, true);

        assertThat(measureReplicas(Map.of("a", List.of(stats)), "a")).containsExactly(createReplica("a", true, stats));
    }

    private static Replica createReplica(String node, boolean primary, ShardStats stats) {
        return new Replica(null, SHARD, node, primary, stats);
    }

    private static List<Replica> measureReplicas(Map<String, List<ShardStats>> statsByNode, String... placedNodes) {
        Simulation simulation = new Simulation(1);
        SimulatedNetwork network = new SimulatedNetwork(
                simulation,
                new Topology(
                        "eu",
                        statsByNode.keySet().stream()
                                .sorted()
                                .map(name -> new NodeSpec(
                                        name, "eu", List.of(Role.INDEX, Role.GATEWAY), "", 0, 0, 0, Map.of()))
                                .toList()));
        statsByNode.forEach((node, stats) -> {
            RoleContext context = network.startRole(node, Role.INDEX, Settings.DEFAULTS);
            context.endpoint().onRequest(ShardStatsRequest.class, context.loop(), (_, request) -> {
                assertThat(request.pointSeqNo()).isEqualTo(POINT_SEQ_NO);
                return CompletableFuture.completedFuture(new ShardStatsRequest.StatsList(stats));
            });
        });
        StatsRoutes routes = new StatsRoutes(
                network.startRole(placedNodes[0], Role.GATEWAY, Settings.DEFAULTS), null, Runnable::run);

        CompletableFuture<List<Replica>> replicas = routes.measureReplicas(
                Stream.of(placedNodes)
                        .map(node -> createReplica(node, false, null))
                        .toList(),
                POINT_SEQ_NO);
        simulation.runFor(Duration.ofSeconds(1));
        return replicas.resultNow();
    }
}
