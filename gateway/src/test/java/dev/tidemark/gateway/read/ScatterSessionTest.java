package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.channel.uplink.LinkStatus;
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
import dev.tidemark.core.record.Tick;
import dev.tidemark.index.ShardViews;
import dev.tidemark.transport.Acknowledgement;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import dev.tidemark.transport.simulation.SimulatedNetwork;
import dev.tidemark.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScatterSessionTest {
    private static final List<String> INDEX_NODES = List.of("a", "b");
    private static final Topology TOPOLOGY = new Topology(
            "eu",
            Stream.of("a", "b", "gateway")
                    .map(name -> new NodeSpec(name, "eu", List.of(Role.values()), "127.0.0.1", 1, 2, 3, Map.of()))
                    .toList());

    private static final Generation GENERATION = new Generation(
            1, 1, new Layout(1, 1, false, "{}", "{}"), Generation.Source.HOME, Map.of("eu", List.of(INDEX_NODES)));
    private static final IndexMetadata INDEX =
            new IndexMetadata(1, "items", List.of(GENERATION), Map.of("eu", 1), null);
    private static final Catalog CATALOG = new Catalog(1, History.EMPTY, TOPOLOGY, List.of(INDEX), Settings.DEFAULTS);

    record ShardRequest() implements Request<Acknowledgement> {
        @Override
        public Class<Acknowledgement> getResponseType() {
            return Acknowledgement.class;
        }
    }

    @Test
    void avoidsASlowReplicaUntilItIsFastAgain() {
        Simulation simulation = new Simulation(1);
        SimulatedNetwork network = new SimulatedNetwork(simulation, TOPOLOGY);
        Map<String, Integer> delayMillis = new HashMap<>(Map.of("a", 1, "b", 30));
        List<String> calledNodes = new ArrayList<>();
        for (String node : INDEX_NODES) {
            startIndexNode(network, node, () -> {
                calledNodes.add(node);
                return delayMillis.getOrDefault(node, 1);
            });
        }
        RoleContext context = network.startRole("gateway", Role.GATEWAY, Settings.DEFAULTS);
        ScatterSession session = new ScatterSession(
                context, new ReplicaRouter(context), new SlowCallMonitor(context), 5, CATALOG, () -> {});
        context.loop()
                .schedulePeriodically(
                        Duration.ofMillis(1),
                        () -> session.scatter(INDEX.listShards(GENERATION), _ -> new ShardRequest()));
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(Collections.frequency(calledNodes, "b")).isBetween(1, calledNodes.size() / 100);

        delayMillis.remove("b");
        simulation.runFor(Duration.ofSeconds(3));
        calledNodes.clear();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(Collections.frequency(calledNodes, "b")).isGreaterThan(calledNodes.size() / 3);
    }

    @Test
    void warmsUpARestartedReplicaWithoutDelayingAnyRead() {
        Simulation simulation = new Simulation(1);
        SimulatedNetwork network = new SimulatedNetwork(simulation, TOPOLOGY);
        List<String> calledNodes = new ArrayList<>();
        AtomicInteger coldCallCount = new AtomicInteger();
        for (String node : INDEX_NODES) {
            startIndexNode(network, node, () -> {
                calledNodes.add(node);
                return node.equals("b") && coldCallCount.getAndDecrement() > 0 ? 100 : 1;
            });
        }
        RoleContext context = network.startRole("gateway", Role.GATEWAY, Settings.DEFAULTS);
        ReplicaRouter router = new ReplicaRouter(context);
        List<String> currentNodes = new ArrayList<>(INDEX_NODES);
        context.loop()
                .schedulePeriodically(Duration.ofMillis(100), () -> router.updateStatus(createStatus(currentNodes)));
        ScatterSession session =
                new ScatterSession(context, router, new SlowCallMonitor(context), 5, CATALOG, () -> {});
        List<Duration> latencies = new ArrayList<>();
        context.loop().schedulePeriodically(Duration.ofMillis(1), () -> {
            long startNanos = context.loop().getNanoTime();
            session.scatter(INDEX.listShards(GENERATION), _ -> new ShardRequest())
                    .thenRun(() -> latencies.add(Duration.ofNanos(context.loop().getNanoTime() - startNanos)));
        });
        simulation.runFor(Duration.ofSeconds(1));
        currentNodes.remove("b");
        simulation.runFor(Duration.ofSeconds(3));

        coldCallCount.set(30);
        currentNodes.add("b");
        simulation.runFor(Duration.ofSeconds(6));
        assertThat(Collections.max(latencies)).isLessThan(Duration.ofMillis(50));
        calledNodes.clear();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(calledNodes).hasSizeLessThan(1_050);
        assertThat(Collections.frequency(calledNodes, "b")).isGreaterThan(calledNodes.size() / 3);
    }

    @Test
    void rejectsReadsWithoutCallsWhileAllReplicasAreFull() {
        Simulation simulation = new Simulation(1);
        SimulatedNetwork network = new SimulatedNetwork(simulation, TOPOLOGY);
        AtomicInteger nodeRejectionCount = new AtomicInteger();
        for (String node : INDEX_NODES) {
            RoleContext index = network.startRole(node, Role.INDEX, Settings.DEFAULTS);
            Queue<CompletableFuture<Acknowledgement>> queue = new ArrayDeque<>();
            index.endpoint().onRequest(ShardRequest.class, index.loop(), (_, _) -> {
                CompletableFuture<Acknowledgement> response = new CompletableFuture<>();
                if (queue.size() < 200) {
                    queue.add(response);
                } else {
                    nodeRejectionCount.incrementAndGet();
                    response.completeExceptionally(ApiException.rejected("full"));
                }
                return response;
            });
            index.loop()
                    .schedulePeriodically(
                            Duration.ofMillis(2),
                            () -> Optional.ofNullable(queue.poll())
                                    .ifPresent(response -> response.complete(new Acknowledgement())));
        }
        RoleContext context = network.startRole("gateway", Role.GATEWAY, Settings.DEFAULTS);
        ScatterSession session = new ScatterSession(
                context, new ReplicaRouter(context), new SlowCallMonitor(context), 5, CATALOG, () -> {});
        AtomicInteger successCount = new AtomicInteger();
        // The two nodes answer 1,000 calls a second, which is a quarter of this rate.
        context.loop()
                .schedulePeriodically(
                        Duration.ofNanos(250_000),
                        () -> session.scatter(INDEX.listShards(GENERATION), _ -> new ShardRequest())
                                .thenRun(successCount::incrementAndGet));
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(successCount).hasValueGreaterThan(9_900);
        assertThat(nodeRejectionCount).hasValueBetween(1, 300);
    }

    private static void startIndexNode(SimulatedNetwork network, String node, IntSupplier delayMillis) {
        RoleContext index = network.startRole(node, Role.INDEX, Settings.DEFAULTS);
        index.endpoint().onRequest(ShardRequest.class, index.loop(), (_, _) -> {
            CompletableFuture<Acknowledgement> response = new CompletableFuture<>();
            index.loop()
                    .schedule(
                            Duration.ofMillis(delayMillis.getAsInt()), () -> response.complete(new Acknowledgement()));
            return response;
        });
    }

    private static RegionStatus createStatus(List<String> currentNodes) {
        ReplicaStatus replica = new ReplicaStatus(
                INDEX.listShards(GENERATION).getFirst(), ReplicaStatus.State.FOLLOWING, List.of(), 0, 0, 0, 0, 0, null);
        Map<String, List<ReplicaStatus>> replicas = new TreeMap<>();
        currentNodes.forEach(node -> replicas.put(node, List.of(replica)));
        LinkStatus link = new LinkStatus(null, null, List.of(), 5, 0, 0, 0, false);
        return new RegionStatus("eu", "a", Tick.ZERO, 0L, Map.of(), link, replicas, List.of());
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

        AtomicBoolean retried = new AtomicBoolean();
        new ScatterSession(context, new ReplicaRouter(context), monitor, 5, CATALOG, () -> retried.set(true))
                .scatter(INDEX.listShards(GENERATION), _ -> new ShardRequest())
                .whenComplete((_, failure) -> retried.compareAndSet(
                        false, failure != null && failure.getCause() instanceof ReplicaUnavailableException));
        simulation.runFor(Duration.ofMillis(100));
        assertThat(retried).isTrue();
    }
}
