package dev.tidemark.channel.readpoint;

import dev.tidemark.channel.uplink.CommitProbe;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.channel.uplink.RelayAdmission;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.LogMembership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.config.VotingSet;
import dev.tidemark.core.record.Tick;
import dev.tidemark.protocol.home.CatalogResponse;
import dev.tidemark.protocol.home.CommitPosition;
import dev.tidemark.protocol.home.GetCatalogRequest;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.simulator.SimulatedDisk;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** One region with the real read-point classes, fed by a scripted home and scripted replicas of one shard. */
final class SimulatedRegion {
    static final String REGION = "eu";
    static final List<String> RELAYS = List.of("relay-1", "relay-2", "relay-3");
    static final List<String> LEAF_RELAYS = List.of("relay-4", "relay-5");
    static final List<String> INDEX_NODES = List.of("index-1", "index-2");
    static final List<String> GATEWAYS = List.of("gateway-1", "gateway-2");
    static final ShardId SHARD = new ShardId(1, 1, 0);

    final Simulation simulation;

    /** The relays without an entry have no acknowledgement marker. */
    final Map<String, SimulatedDisk> ackMarkerDisks = new HashMap<>();

    final SimulatedNetwork network;
    Catalog catalog;

    /** The time at which each tick, by number, was committed. */
    final List<Long> commitNanoTimes = new ArrayList<>(List.of(0L, 0L));

    final Set<String> stalledIndexNodes = new HashSet<>();
    final Map<String, LinkStatus> linksByRelay = new HashMap<>();
    final Map<String, RelayObserver> observersByRelay = new HashMap<>();
    final Set<String> stalledRelays = new HashSet<>();
    final Map<String, RegionLink.View> views = new TreeMap<>();
    final List<RegionStatus> reportedStatuses = new ArrayList<>();
    final Map<String, Long> reportedPointSeqNos = new HashMap<>();
    final Set<String> failedDiskNodes = new HashSet<>();
    List<String> reportedDownNodes = List.of();
    List<History.Position> heldPositions = List.of();
    boolean lacksGatewayReports;
    final Map<String, SimulatedDisk> indexDisks = new TreeMap<>();

    /** The catalogs after the first, which differ only in the topology. */
    private final List<Catalog> laterCatalogs = new ArrayList<>();

    boolean writing = true;
    boolean connected = true;
    boolean answersProbes = true;
    boolean admitsRelays = true;
    History homeHistory = new History(List.of(new History.Epoch(7, 1)));
    List<String> homeRegions = List.of("us", REGION);
    History.Epoch replicaEpoch;
    private long receivedTickNumber = 1;

    SimulatedRegion(long seed) {
        this(new Simulation(seed));
    }

    SimulatedRegion(Simulation simulation) {
        List<NodeSpec> nodes = new ArrayList<>();
        RELAYS.forEach(name -> nodes.add(createNode(name, Role.RELAY)));
        INDEX_NODES.forEach(name -> nodes.add(createNode(name, Role.INDEX)));
        GATEWAYS.forEach(name -> nodes.add(createNode(name, Role.GATEWAY)));
        LEAF_RELAYS.forEach(name -> nodes.add(createNode(name, Role.RELAY)));
        Topology topology = new Topology("us", nodes);
        catalog = Catalog.create(1, homeHistory, topology, List.of(createIndex(1, 1)), Settings.DEFAULTS);
        this.simulation = simulation;
        network = new SimulatedNetwork(simulation, topology);
        simulation.createLoop().schedulePeriodically(Duration.ofMillis(100), () -> {
            receivedTickNumber = connected ? getCommittedTick().number() : receivedTickNumber;
            if (writing) {
                commitNanoTimes.add(simulation.getNanoTime());
            }
        });
        INDEX_NODES.forEach(this::startIndexNode);
    }

    static Tick createTick(long number) {
        return new Tick(10 * number, number, 1);
    }

    static IndexMetadata createIndex(int generationNumber, int shardCount) {
        Generation generation = new Generation(
                generationNumber,
                1,
                new Layout(shardCount, 1, false, "{}", "{}"),
                Generation.Source.HOME,
                Map.of(
                        REGION,
                        IntStream.range(0, shardCount)
                                .mapToObj(_ -> INDEX_NODES)
                                .toList()));
        return new IndexMetadata(1, "listings", List.of(generation), Map.of(REGION, generationNumber), null);
    }

    Tick getCommittedTick() {
        return createTick(commitNanoTimes.size() - 1);
    }

    Catalog getLatestCatalog() {
        return laterCatalogs.isEmpty() ? catalog : laterCatalogs.getLast();
    }

    VotingSet getVotingSet() {
        return getLatestCatalog().topology().getVotingSet(REGION);
    }

    void replaceRelay(String oldRelay, String newRelay) {
        commitVotingSet(version -> getVotingSet().replaceRelay(oldRelay, newRelay, version));
    }

    void commitVotingSet(LongFunction<VotingSet> factory) {
        commitTopology(seqNo -> new Topology(
                "us",
                catalog.topology().nodes(),
                Map.of(),
                Map.of(REGION, factory.apply(seqNo)),
                LogMembership.DEFAULT,
                List.of()));
    }

    void commitTopology(LongFunction<Topology> factory) {
        commitNanoTimes.add(simulation.getNanoTime());
        long seqNo = getCommittedTick().seqNo() - 1;
        laterCatalogs.add(
                Catalog.create(seqNo, catalog.history(), factory.apply(seqNo), catalog.indexes(), Settings.DEFAULTS));
    }

    private Stream<Catalog> streamReceivedCatalogs() {
        return laterCatalogs.stream()
                .filter(later -> later.seqNo() < createTick(receivedTickNumber).seqNo());
    }

    void startRelay(String name, SimulatedDisk disk) {
        startRelay(name, disk, Settings.DEFAULTS);
    }

    void startRelay(String name, SimulatedDisk disk, Settings settings) {
        RoleContext context = network.startRole(name, Role.RELAY, settings);

        ReadPointService service = ReadPointService.start(
                context,
                disk,
                new AckMarkerStorage(ackMarkerDisks.get(name), simulation::getNanoTime),
                task -> context.loop()
                        .schedule(Duration.ofMillis(context.random().nextInt(8)), task),
                createHomeClient(context),
                () -> linksByRelay.getOrDefault(name, new LinkStatus(null, null, List.of(), 0, 0, 0, 0, false)));
        service.reportDiskFailure(() -> failedDiskNodes.contains(name));
        observersByRelay.put(name, service);
        service.onCatalog(catalog);
        context.loop().schedulePeriodically(Duration.ofMillis(context.random().nextInt(5, 40)), () -> {
            if (!stalledRelays.contains(name)) {
                streamReceivedCatalogs().forEach(later -> {
                    context.membership().observeCatalog(later);
                    service.onCatalog(later);
                });
                service.onSyncedTick(createTick(receivedTickNumber));
            }
        });
    }

    ExchangeClient startGateway(String name) {
        return new ExchangeClient(network.startRole(name, Role.GATEWAY, Settings.DEFAULTS));
    }

    /** Starts a gateway that has served {@code point} of the current catalog. */
    void startWitness(String name, Tick point) {
        GatewayWitness.start(network.startRole(name, Role.GATEWAY, Settings.DEFAULTS))
                .createPointCheck()
                .accept(point, catalog);
    }

    void startIndexNode(String name) {
        RoleContext context = network.startRole(name, Role.INDEX, Settings.DEFAULTS);
        RegionLink link = RelayRegionLink.start(
                context,
                indexDisks.computeIfAbsent(name, _ -> new SimulatedDisk()),
                Runnable::run,
                () -> true,
                () -> new DiskUsage(0, 0, 0).withFailed(failedDiskNodes.contains(name)),
                view -> views.put(name, view));
        context.loop().schedulePeriodically(Duration.ofMillis(context.random().nextInt(5, 60)), () -> {
            streamReceivedCatalogs().forEach(context.membership()::observeCatalog);
            if (!stalledIndexNodes.contains(name)) {
                List<Tick> ticks = LongStream.rangeClosed(Math.max(1, receivedTickNumber - 3), receivedTickNumber)
                        .mapToObj(SimulatedRegion::createTick)
                        .toList();
                link.updateReplica(new ReplicaStatus(
                        SHARD,
                        ReplicaStatus.Phase.STREAMING,
                        ticks,
                        ticks.getLast().seqNo(),
                        0,
                        0,
                        0,
                        0,
                        null,
                        replicaEpoch));
            }
        });
    }

    private HomeClient createHomeClient(RoleContext context) {
        return new HomeClient() {
            @Override
            public <R> CompletableFuture<R> callLeader(
                    Lane lane, Request<R> request, boolean idempotent, Duration timeout) {
                CompletableFuture<R> response = new CompletableFuture<>();
                if (request instanceof RegionReport report) {
                    reportedStatuses.add(report.status());
                    if (connected && report.pointRecovered()) {
                        reportedPointSeqNos.put(REGION, report.status().point().seqNo());
                    }
                    reportedDownNodes = report.downNodes();
                    heldPositions = report.heldPositions();
                    lacksGatewayReports = report.lacksGatewayReports();
                }
                if (connected
                        && admitsRelays
                        && request instanceof RelayAdmission admission
                        && admission.version() == getVotingSet().version()) {
                    commitVotingSet(
                            version -> new VotingSet(version, getVotingSet().voters(), null));
                } else if (connected && answersProbes && request instanceof CommitProbe) {
                    CommitPosition position = new CommitPosition(
                            getCommittedTick().seqNo(), homeHistory, Map.copyOf(reportedPointSeqNos), homeRegions);
                    context.loop()
                            .schedule(
                                    Duration.ofMillis(120),
                                    () -> response.complete(
                                            request.getResponseType().cast(position)));
                } else if (connected && request instanceof GetCatalogRequest) {
                    response.complete(request.getResponseType().cast(new CatalogResponse(getLatestCatalog(), 0)));
                } else {
                    response.completeExceptionally(ApiException.unavailable("home is unreachable"));
                }
                return response;
            }

            @Override
            public void setRouteToHome(List<String> via) {}
        };
    }

    private static NodeSpec createNode(String name, Role role) {
        return new NodeSpec(name, REGION, List.of(role), "localhost", 0, 0, 0, Map.of());
    }
}
