package dev.tidemark.gateway.read;

import dev.tidemark.channel.readpoint.LaggingReplica;
import dev.tidemark.channel.readpoint.RegionProtocol.CatalogRequest;
import dev.tidemark.channel.readpoint.RegionProtocol.RegionStatusRequest;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.RegisterProtocol.Exchange;
import dev.tidemark.channel.readpoint.RegisterProtocol.RegisterValue;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.channel.uplink.RoutingHomeClient;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.config.VotingSet;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.TransportSettings;
import dev.tidemark.protocol.shard.ShardGetRequest;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.Acknowledgement;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The real read path of some gateways, between simulated relays and index nodes. */
final class SimulatedReadRegion {
    static final long EPOCH_ID = 7;
    private static final List<String> RELAYS = List.of("relay-1", "relay-2", "relay-3");
    private static final Duration MAX_QUEUE_DELAY = Duration.ofMillis(200);

    record ShardRequest(long watermark, boolean laterRound) implements Request<Acknowledgement> {
        @Override
        public Class<Acknowledgement> getResponseType() {
            return Acknowledgement.class;
        }
    }

    /** An index node with one queue, which refuses first rounds that would wait too long. */
    static final class IndexNode {
        /** The time for which a call occupies the queue. */
        Duration serviceTime = Duration.ZERO;
        /** The further time until its response. */
        IntSupplier delayMillis = () -> 1;

        LongPredicate holdsTick = _ -> true;
        boolean reporting = true;
        /** If not 0, every call fails with this status. */
        int errorStatus;

        int callCount;
        int rejectionCount;
        private long idleNanos;

        private CompletableFuture<Acknowledgement> handleRequest(EventLoop loop, ShardRequest request) {
            callCount++;
            if (errorStatus != 0) {
                throw new ApiException(errorStatus, "test_exception", "the call failed");
            }
            if (!holdsTick.test(request.watermark())) {
                throw new ApiException(ShardSearchRequest.TICK_NOT_HELD_STATUS, "tick_not_held_exception", "no reader");
            }
            long queueNanos = idleNanos == 0 ? 0 : Math.max(0, idleNanos - loop.getNanoTime());
            if (queueNanos > MAX_QUEUE_DELAY.toNanos() && !request.laterRound()) {
                rejectionCount++;
                throw ApiException.rejected("overloaded");
            }
            idleNanos = loop.getNanoTime() + queueNanos + serviceTime.toNanos();
            return loop.createDelay(serviceTime
                            .plusNanos(request.laterRound() ? 0 : queueNanos)
                            .plusMillis(delayMillis.getAsInt()))
                    .thenApply(_ -> new Acknowledgement());
        }
    }

    final Simulation simulation = new Simulation(1);
    final SimulatedNetwork network;
    final List<Duration> latencies = new ArrayList<>();
    final List<Integer> failureStatuses = new ArrayList<>();
    /** Whether the relays know which replicas lack the point. */
    boolean namesLaggingReplicas = true;

    int roundCount = 1;
    RoundLimits<Acknowledgement> roundLimits = RoundLimits.createUnlimited();

    /** The relay that reaches no index node. */
    String cutRelay = "";

    /** The nodes that still report, although the topology lacks them. */
    final List<String> removedNodes = new ArrayList<>();

    private final Map<String, IndexNode> indexNodes = new TreeMap<>();
    private final List<RegionReader> readers = new ArrayList<>();
    private final Map<String, Long> pauseNanosByNode = new HashMap<>();
    private final Generation generation;
    private final IndexMetadata index;
    private final EventLoop clientLoop;
    private Tick point = new Tick(1, 1, 1);
    private Catalog catalog;

    /** {@code placement} has the index nodes of each shard. */
    SimulatedReadRegion(int gatewayCount, List<List<String>> placement) {
        placement.forEach(nodes -> nodes.forEach(node -> indexNodes.put(node, new IndexNode())));
        List<String> gateways = IntStream.range(0, gatewayCount)
                .mapToObj(number -> "gateway-" + number)
                .toList();
        Topology topology = new Topology(
                "eu",
                Stream.of(RELAYS, indexNodes.keySet(), gateways)
                        .flatMap(Collection::stream)
                        .distinct()
                        .map(name -> new NodeSpec(
                                name,
                                "eu",
                                RELAYS.contains(name)
                                        ? List.of(Role.LOG, Role.RELAY)
                                        : Stream.of(Role.GATEWAY, Role.INDEX)
                                                .filter(role -> role == Role.GATEWAY
                                                        ? gateways.contains(name)
                                                        : indexNodes.containsKey(name))
                                                .toList(),
                                "127.0.0.1",
                                1,
                                2,
                                3,
                                Map.of()))
                        .toList());
        network = new SimulatedNetwork(simulation, topology);
        clientLoop = network.getProcess("client");
        generation = new Generation(
                1,
                1,
                new Layout(placement.size(), 1, false, "{}", "{}"),
                Generation.Source.HOME,
                Map.of("eu", placement));
        index = new IndexMetadata(1, "items", List.of(generation), Map.of("eu", 1), null);
        catalog =
                Catalog.create(1, History.EMPTY.appendEpoch(EPOCH_ID, 1), topology, List.of(index), Settings.DEFAULTS);
        RELAYS.forEach(this::startRelay);
        indexNodes.forEach((name, node) -> {
            RoleContext context = network.startRole(name, Role.INDEX, Settings.DEFAULTS);
            context.endpoint()
                    .onRequest(
                            ShardRequest.class,
                            context.loop(),
                            (_, request) -> node.handleRequest(context.loop(), request));
            context.endpoint()
                    .onRequest(
                            ShardGetRequest.class,
                            context.loop(),
                            (_, request) -> node.handleRequest(
                                            context.loop(), new ShardRequest(request.watermark(), false))
                                    .thenApply(_ -> new ShardGetRequest.FoundDocuments(List.of())));
        });
        for (String gateway : gateways) {
            RoleContext context = delayFailureDetection(network.startRole(gateway, Role.GATEWAY, Settings.DEFAULTS));
            readers.add(RegionReadExecutor.start(context, new RoutingHomeClient(context), context.loop()));
        }
        clientLoop.schedulePeriodically(Duration.ofMillis(50), () -> point = new Tick(point.seqNo() + 1, 1, 1));
        simulation.runFor(Duration.ofSeconds(1));
    }

    /** The simulated network knows of a pause at once; a real gateway only after ten heartbeat timeouts, or one after it asks {@code isResponsive}. */
    private RoleContext delayFailureDetection(RoleContext context) {
        long timeoutNanos =
                context.settings().get(TransportSettings.HEARTBEAT_TIMEOUT).toNanos();
        Map<String, Long> queryNanosByNode = new HashMap<>();
        Endpoint endpoint = (Endpoint) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Endpoint.class}, (_, method, arguments) -> {
                    if (List.of("isResponsive", "isReachable").contains(method.getName())) {
                        String node = (String) arguments[0];
                        long nowNanos = clientLoop.getNanoTime();
                        if (method.getName().equals("isResponsive")) {
                            queryNanosByNode.putIfAbsent(node, nowNanos);
                        }
                        Long pauseNanos = pauseNanosByNode.get(node);
                        boolean monitored = nowNanos - queryNanosByNode.getOrDefault(node, nowNanos) >= timeoutNanos;
                        if (pauseNanos != null && nowNanos - pauseNanos < (monitored ? 1 : 10) * timeoutNanos) {
                            return true;
                        }
                    }
                    return method.invoke(context.endpoint(), arguments);
                });
        return new RoleContext(
                context.node(),
                context.membership(),
                context.settings(),
                endpoint,
                context.loop(),
                context.random(),
                context.metrics(),
                context.resources());
    }

    void pauseNode(String node, Duration duration) {
        pauseNanosByNode.put(node, clientLoop.getNanoTime());
        network.getProcess(node).pause();
        simulation.schedule(duration.toNanos(), network.getProcess(node)::resume);
    }

    RegionReader getReader() {
        return readers.getFirst();
    }

    IndexNode getNode(String name) {
        return Objects.requireNonNull(indexNodes.get(name));
    }

    /** Returns the first catalog of another history, which repeats the positions from the beginning. */
    Catalog replaceHistory(@Nullable WriteHold hold) {
        catalog = Catalog.create(
                        1, History.EMPTY.appendEpoch(EPOCH_ID + 1, 1), catalog.topology(), List.of(), Settings.DEFAULTS)
                .withWriteHold(hold);
        point = new Tick(1, 1, 1);
        return catalog;
    }

    /** Moves the point to a new catalog with a re-seed, and returns that. */
    Catalog reseed() {
        catalog = catalog.withHistory(catalog.history().withReseedSeqNo(point.seqNo() + 1));
        setWriteHold(null);
        return catalog;
    }

    /** Moves the point to a new catalog with {@code hold}. */
    void setWriteHold(@Nullable WriteHold hold) {
        catalog = catalog.withSeqNo(point.seqNo() + 1).withWriteHold(hold);
        point = new Tick(catalog.seqNo() + 1, point.number() + 1, catalog.seqNo());
    }

    private void startRelay(String name) {
        RoleContext relay = network.startRole(name, Role.RELAY, Settings.DEFAULTS);
        relay.endpoint()
                .onRequest(CatalogRequest.class, relay.loop(), (_, _) -> CompletableFuture.completedFuture(catalog));
        relay.endpoint()
                .onRequest(
                        RegionStatusRequest.class,
                        relay.loop(),
                        (_, _) -> CompletableFuture.completedFuture(createStatus(name)));
        relay.endpoint()
                .onRequest(
                        Exchange.class,
                        relay.loop(),
                        (_, _) -> CompletableFuture.completedFuture(new RegisterValue(
                                name,
                                point,
                                Map.of(),
                                VotingSet.UNKNOWN,
                                false,
                                true,
                                0L,
                                listLaggingReplicas(),
                                catalog.history().getLastEpochId())));
    }

    private List<LaggingReplica> listLaggingReplicas() {
        return index.listShards(generation).stream()
                .flatMap(shard -> generation.listReplicaNodes("eu", shard.shardNumber()).stream()
                        .filter(node ->
                                namesLaggingReplicas && !getNode(node).holdsTick.test(point.seqNo()))
                        .map(node -> new LaggingReplica(node, shard)))
                .toList();
    }

    private RegionStatus createStatus(String relay) {
        Map<String, List<ReplicaStatus>> replicas = new TreeMap<>();
        for (ShardId shard : index.listShards(generation)) {
            for (String node : generation.listReplicaNodes("eu", shard.shardNumber())) {
                if (getNode(node).reporting) {
                    replicas.computeIfAbsent(node, _ -> new ArrayList<>())
                            .add(new ReplicaStatus(
                                    shard, ReplicaStatus.Phase.STREAMING, List.of(point), 0, 0, 0, 0, 0, null));
                }
            }
        }
        LinkStatus link = new LinkStatus(null, null, List.of(), 5, 0, 0, 0, false);
        removedNodes.forEach(node -> replicas.put(node, List.of()));
        return new RegionStatus("eu", relay, point, 0L, Map.of(), link, replicas, List.of())
                .withoutNodes(relay.equals(cutRelay) ? List.copyOf(indexNodes.keySet()) : List.of());
    }

    /** Starts reads on random gateways, evenly spaced in time, until the returned timer is cancelled. */
    EventLoop.Timer startReads(int readsPerSecond) {
        return clientLoop.schedulePeriodically(Duration.ofSeconds(1).dividedBy(readsPerSecond), this::startRead);
    }

    RegionStatus getGatewayStatus() {
        return readers.getFirst().findRegionStatus().orElseThrow();
    }

    void startRead() {
        long startNanos = clientLoop.getNanoTime();
        readers.get(simulation.getRandom().nextInt(readers.size()))
                .read(FreshnessDemand.NONE, session -> runRounds(session, 0))
                .thenAccept(result -> {
                    if (result instanceof ReadResult.Failure<Void> failure) {
                        failureStatuses.add(failure.error().getStatus());
                    } else {
                        latencies.add(Duration.ofNanos(clientLoop.getNanoTime() - startNanos));
                    }
                });
    }

    private CompletableFuture<Void> runRounds(ReadSession session, int round) {
        return round == roundCount
                ? CompletableFuture.allOf()
                : session.scatter(
                                index.listShards(generation),
                                round > 0,
                                _ -> new ShardRequest(session.getWatermark(), round > 0),
                                roundLimits)
                        .thenCompose(_ -> runRounds(session, round + 1));
    }

    /** Resets the results and counts, and runs for {@code duration}. */
    void measureFor(Duration duration) {
        latencies.clear();
        failureStatuses.clear();
        indexNodes.values().forEach(node -> {
            node.callCount = 0;
            node.rejectionCount = 0;
        });
        simulation.runFor(duration);
    }
}
