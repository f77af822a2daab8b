package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.index.ShardViews;
import dev.tidemark.transport.Acknowledgement;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import dev.tidemark.transport.simulation.SimulatedNetwork;
import dev.tidemark.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScatterSessionTest {
    private static final List<String> INDEX_NODES = List.of("a", "b");
    private static final Topology TOPOLOGY = new Topology(
            "eu",
            Stream.of("a", "b", "gateway")
                    .map(name -> new NodeSpec(name, "eu", List.of(Role.values()), "127.0.0.1", 1, 2, 3, Map.of()))
                    .toList());

    record ShardRequest() implements Request<Acknowledgement> {
        @Override
        public Class<Acknowledgement> getResponseType() {
            return Acknowledgement.class;
        }
    }

    @ParameterizedTest
    @CsvSource({"a, 0", "b, 0", "a, 1000", "b, 1000"})
    void retriesSoonIfOneReplicaIsPausedAndTheOtherLacksTheTick(String pausedNode, int pausedMillis) {
        Simulation simulation = new Simulation(1);
        SimulatedNetwork network = new SimulatedNetwork(simulation, TOPOLOGY);
        for (String node : INDEX_NODES) {
            RoleContext index = network.startRole(node, Role.INDEX, Settings.DEFAULTS);
            index.endpoint()
                    .onRequest(
                            ShardRequest.class,
                            index.loop(),
                            (_, _) -> CompletableFuture.failedFuture(new ApiException(
                                    ShardViews.TICK_NOT_HELD_STATUS, "tick_not_held_exception", "no reader")));
        }
        RoleContext context = network.startRole("gateway", Role.GATEWAY, Settings.DEFAULTS);
        SlowCallMonitor monitor = new SlowCallMonitor(context);
        monitor.start();
        simulation.runFor(Duration.ofSeconds(1));
        network.getProcess(pausedNode).pause();
        simulation.runFor(Duration.ofMillis(pausedMillis));

        Generation generation = new Generation(
                1, 1, new Layout(1, 1, false, "{}", "{}"), Generation.Source.HOME, Map.of("eu", List.of(INDEX_NODES)));
        IndexMetadata index = new IndexMetadata(1, "items", List.of(generation), Map.of("eu", 1), null);
        Catalog catalog = new Catalog(1, History.EMPTY, TOPOLOGY, List.of(index), Settings.DEFAULTS);
        AtomicBoolean retried = new AtomicBoolean();
        new ScatterSession(context, new ReplicaRouter(context), monitor, 5, catalog, () -> retried.set(true))
                .scatter(index.listShards(generation), _ -> new ShardRequest())
                .whenComplete((_, failure) -> retried.compareAndSet(
                        false, failure != null && failure.getCause() instanceof ReplicaUnavailableException));
        simulation.runFor(Duration.ofMillis(100));
        assertThat(retried).isTrue();
    }
}
