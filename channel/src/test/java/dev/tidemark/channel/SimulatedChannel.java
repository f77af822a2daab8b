package dev.tidemark.channel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.backfill.BackfillChunk;
import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.channel.backfill.PacedBackfillRequest.TimedChunk;
import dev.tidemark.channel.client.RelayChannelClient;
import dev.tidemark.channel.readpoint.RelayObserver;
import dev.tidemark.channel.relay.RelayRole;
import dev.tidemark.channel.source.HomeChannel;
import dev.tidemark.channel.stream.SendRateMonitor.SendRateProbe;
import dev.tidemark.channel.stream.StreamMessages.BlockSymbol;
import dev.tidemark.channel.stream.StreamMessages.Frame;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.Tick;
import dev.tidemark.simulator.FaultyDisk;
import dev.tidemark.simulator.ShapedLink;
import dev.tidemark.simulator.SimulatedDisk;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Log nodes {@code home-1} to 3, and in each given region {@code REGION-index} and relays {@code REGION-1} and up, or
 * {@code home-relay-1} and up.
 */
public final class SimulatedChannel {
    public final Simulation simulation;
    public final SimulatedNetwork network;
    public final Topology topology;
    private final Settings settings;
    private final Map<String, FaultyDisk> disks = new TreeMap<>();
    private final Map<String, HomeChannel> logNodes = new TreeMap<>();
    private final Map<String, RelayRole> relays = new TreeMap<>();
    private final Map<String, Tick> syncedTicks = new TreeMap<>();
    private final Map<String, RelayChannelClient> clients = new TreeMap<>();
    private final Map<String, MeterRegistry> relayMetrics = new TreeMap<>();
    private final Map<String, Membership> relayMemberships = new TreeMap<>();
    private Duration diskLatency = Duration.ofMillis(2);
    private final Map<String, Duration> diskLatencies = new TreeMap<>();
    private final Map<String, Duration> frameDelays = new TreeMap<>();
    private final Map<String, ShapedLink> localLinks = new TreeMap<>();

    /** The result of every exchange. The relays have no registers, so by default none succeeds. */
    public CompletableFuture<Tick> readPoint = CompletableFuture.failedFuture(new IllegalStateException("no majority"));

    private final Set<String> staleStores = new TreeSet<>();
    private String leader = "home-1";
    private TestHistory history;
    private ShapedLink link;
    private long minRetainedSeqNo = Long.MAX_VALUE;

    public SimulatedChannel(long seed, Map<String, String> settings, int relayCount, String... regions) {
        this(seed, settings, List.of("home", "home", "home"), relayCount, regions);
    }

    /** Has one log node for each element of {@code logRegions}, named by that region and its one-based index. */
    public SimulatedChannel(
            long seed, Map<String, String> settings, List<String> logRegions, int relayCount, String... regions) {
        List<NodeSpec> nodes = new ArrayList<>();
        IntStream.rangeClosed(1, logRegions.size())
                .forEach(i -> nodes.add(createNode(logRegions.get(i - 1), "" + i, Role.LOG)));
        for (String region : regions) {
            String prefix = region.equals("home") ? "relay-" : "";
            IntStream.rangeClosed(1, relayCount).forEach(i -> nodes.add(createNode(region, prefix + i, Role.RELAY)));
            nodes.add(createNode(region, "index", Role.INDEX));
        }
        this.settings = new Settings(settings);
        topology = new Topology("home", nodes);
        simulation = new Simulation(seed);
        network = new SimulatedNetwork(simulation, topology);
        network.setPayloadSizer(SimulatedChannel::getPayloadBytes);
        history = new TestHistory(topology, seed, (1L << 31) - 500);
    }

    public ShapedLink shapeLink(double megabitsPerSecond) {
        link = createLink(megabitsPerSecond);
        return link;
    }

    /** Limits all streams of {@code relay} inside its region together. Call it before the relay starts. */
    public ShapedLink shapeLocalStreams(String relay, double megabitsPerSecond) {
        return localLinks.computeIfAbsent(relay, _ -> createLink(megabitsPerSecond));
    }

    private ShapedLink createLink(double megabitsPerSecond) {
        return new ShapedLink(simulation, megabitsPerSecond, SimulatedChannel::getPayloadBytes);
    }

    private static int getPayloadBytes(Object payload) {
        return switch (payload) {
            case Frame frame -> frame.batch().payload().length;
            case TimedChunk timed -> timed.chunk().payload().length;
            case SendRateProbe probe -> probe.padding().length;
            case BlockSymbol symbol -> symbol.data().length;
            default -> 0;
        };
    }

    /** Starts every log node and relay, and waits until the relays are current. */
    public SimulatedChannel startNodes() {
        listServerNodes().forEach(this::startNode);
        waitUntil(() -> relays.keySet().stream().allMatch(this::isCurrent), Duration.ofSeconds(5));
        simulation.runFor(Duration.ofSeconds(1));
        return this;
    }

    public List<String> listServerNodes() {
        return topology.nodes().stream()
                .filter(node -> !node.hasRole(Role.INDEX))
                .map(NodeSpec::name)
                .toList();
    }

    public void startNode(String node) {
        if (topology.getNode(node).hasRole(Role.LOG)) {
            startLogNode(node, channel -> history.listBatches().forEach(channel::appendBatch));
            return;
        }
        RoleContext direct = network.startRole(node, Role.RELAY, settings);
        RoleContext context =
                localLinks.containsKey(node) ? localLinks.get(node).wrapLocalStreams(direct) : direct;
        relayMemberships.put(node, context.membership());
        relayMetrics.put(node, new SimpleMeterRegistry());
        ((CompositeMeterRegistry) context.metrics()).add(relayMetrics.get(node));
        relays.put(
                node,
                RelayRole.start(context, getDisk(node), createDiskExecutor(context), (_, _) -> new Observer(node)));
    }

    /** Kills the process and loses its unsynced bytes. */
    public void killNode(String node) {
        network.getProcess(node).kill();
        logNodes.remove(node);
        disks.put(node, new FaultyDisk(getDisk(node).getDelegate().copyAfterPowerLoss(simulation.getRandom())));
    }

    public void wipeDisk(String node) {
        disks.remove(node);
    }

    /** Restarts home empty, with another history. */
    public void replaceHistory(TestHistory replacement) {
        history = replacement;
        for (String node : topology.listLogNodes()) {
            killNode(node);
            wipeDisk(node);
            startNode(node);
        }
    }

    public FaultyDisk getDisk(String node) {
        return disks.computeIfAbsent(node, _ -> new FaultyDisk(new SimulatedDisk()));
    }

    public TestHistory getHistory() {
        return history;
    }

    /** Gives {@code relay} the topology of {@code catalog}, as gossip does. */
    public void announceTopology(String relay, Catalog catalog) {
        relayMemberships
                .get(relay)
                .offerSnapshot(new Membership.Snapshot(catalog.seqNo(), catalog.history(), catalog.topology()));
    }

    public LinkStatus getLink(String relay) {
        return relays.get(relay).getLinkStatus();
    }

    public boolean isCopyingRetainedLog(String logNode) {
        return logNodes.get(logNode).isCopyingRetainedLog();
    }

    public int countSubscriptions(String relay) {
        return (int) relayMetrics
                .get(relay)
                .get("tidemark.channel.subscriptions")
                .gauge()
                .value();
    }

    public long getSyncedSeqNo(String relay) {
        return syncedTicks.getOrDefault(relay, Tick.ZERO).seqNo();
    }

    public boolean isCurrent(String relay) {
        return getLink(relay).receivedSeqNo() == history.getHeadSeqNo();
    }

    /** Delays the frames of {@code logNode}, but not its statuses. */
    public void setFrameDelay(String logNode, Duration delay) {
        frameDelays.put(logNode, delay);
    }

    /** Makes {@code logNode} refuse backfill requests, while its channel stays current. */
    public void makeStoreStale(String logNode) {
        staleStores.add(logNode);
    }

    public void setDiskLatency(Duration latency) {
        diskLatency = latency;
    }

    public void setDiskLatency(String node, Duration latency) {
        diskLatencies.put(node, latency);
    }

    public void setMinRetainedSeqNo(long seqNo) {
        minRetainedSeqNo = seqNo;
    }

    /** Silently drops all traffic between {@code region} and each of {@code others}. */
    public void cutLinks(String region, String... others) {
        List<String> otherRegions = List.of(others);
        network.setPartition((from, to) -> {
            String source = topology.getNode(from).region();
            String destination = topology.getNode(to).region();
            return (source.equals(region) && otherRegions.contains(destination))
                    || (destination.equals(region) && otherRegions.contains(source));
        });
    }

    public void healLinks() {
        network.setPartition((_, _) -> false);
    }

    /** Leaves {@code logNode} running without further batches, as in a minority. */
    public void stopCommits(String logNode) {
        logNodes.remove(logNode);
    }

    /** Makes {@code logNode} the only leader, in a new epoch. */
    public void electLeader(String logNode) {
        leader = logNode;
        logNodes.forEach((node, channel) -> channel.setLeader(node.equals(leader)));
        commitBatch(history.addCatalog(Settings.DEFAULTS));
    }

    public void commitBatch(Batch batch) {
        logNodes.values().forEach(logNode -> logNode.appendBatch(batch));
    }

    /** Commits a small batch every 20 ms, with a tick every 100 ms. */
    public void runWrites(Duration duration) {
        for (long i = 1; i <= duration.toMillis() / 20; i++) {
            commitBatch(history.addDocuments(5, 100, i % 5 == 0));
            simulation.runFor(Duration.ofMillis(20));
        }
    }

    public void waitUntil(BooleanSupplier condition, Duration timeout) {
        assertThat(simulation.runUntil(condition, timeout))
                .as(() -> "head " + history.getHeadSeqNo() + ", links "
                        + relays.keySet().stream()
                                .map(relay -> relay + "=" + getLink(relay))
                                .toList())
                .isTrue();
    }

    /** Subscribes a shard of {@code region} from the start of the history. */
    public CheckedShard subscribeShard(String region, int shardNumber, int shardCount) {
        RelayChannelClient client = clients.computeIfAbsent(
                region, _ -> RelayChannelClient.start(network.startRole(region + "-index", Role.INDEX, settings)));
        ShardFilter filter = new ShardFilter(TestHistory.INDEX_ID, 1, HashRange.ofShard(shardNumber, shardCount));
        return new CheckedShard(history, client, filter);
    }

    /** Starts a log node whose store has come from a snapshot, so that its channel begins at the head. */
    public void startLogNodeAtHead(String node) {
        List<Batch> batches = history.listBatches();
        Tick tick = batches.reversed().stream()
                .map(Batch::tick)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
        Catalog catalog = batches.reversed().stream()
                .flatMap(batch -> batch.findCatalog().stream())
                .findFirst()
                .orElseThrow();
        startLogNode(node, channel -> channel.resetLog(new Checkpoint(tick, catalog), history.getHeadSeqNo()));
    }

    private void startLogNode(String node, Consumer<HomeChannel> recovery) {
        RoleContext direct = wrapWithFrameDelay(network.startRole(node, Role.LOG, settings));
        RoleContext context = link == null ? direct : link.wrapContext(direct);
        HomeChannel channel = new HomeChannel(context, getDisk(node), createDiskExecutor(context), () -> {});
        channel.setLeader(node.equals(leader));
        recovery.accept(channel);
        logNodes.put(node, channel);
        context.endpoint().onRequest(BackfillRequest.class, context.loop(), (_, request) -> {
            if (staleStores.contains(node)) {
                throw ApiException.unavailable("the store of [" + node + "] is stale");
            }
            byte[] compressed = new byte[request.maxBytes() * 2 / 5];
            return CompletableFuture.completedFuture(new BackfillChunk(request.range(), 0, History.EMPTY, compressed));
        });
    }

    private RoleContext wrapWithFrameDelay(RoleContext context) {
        InvocationHandler handler = (_, method, arguments) -> {
            Duration delay = frameDelays.get(context.node().name());
            if (delay != null && arguments != null && arguments[arguments.length - 1] instanceof Frame frame) {
                context.loop().schedule(delay, () -> context.endpoint().send((Address) arguments[0], Lane.LIVE, frame));
                return null;
            }
            return method.invoke(context.endpoint(), arguments);
        };
        Endpoint endpoint = (Endpoint)
                Proxy.newProxyInstance(Endpoint.class.getClassLoader(), new Class<?>[] {Endpoint.class}, handler);
        return new RoleContext(
                context.node(),
                context.membership(),
                settings,
                endpoint,
                context.loop(),
                context.random(),
                context.metrics(),
                context.resources());
    }

    private Executor createDiskExecutor(RoleContext context) {
        return task -> context.loop()
                .schedule(diskLatencies.getOrDefault(context.node().name(), diskLatency), task);
    }

    private static NodeSpec createNode(String region, String suffix, Role role) {
        return new NodeSpec(region + "-" + suffix, region, List.of(role), "127.0.0.1", 0, 0, 0, Map.of());
    }

    private final class Observer implements RelayObserver {
        private final String node;
        private long catalogSeqNo;
        private long tickSeqNo;

        Observer(String node) {
            this.node = node;
        }

        @Override
        public CompletableFuture<Tick> fetchReadPoint() {
            return readPoint;
        }

        @Override
        public void onCatalog(Catalog catalog) {
            assertThat(catalog.seqNo()).isGreaterThanOrEqualTo(catalogSeqNo);
            catalogSeqNo = catalog.seqNo();
        }

        @Override
        public void onSyncedTick(Tick tick) {
            assertThat(tick.catalogSeqNo()).isLessThanOrEqualTo(catalogSeqNo);
            assertThat(tick.seqNo()).isGreaterThanOrEqualTo(tickSeqNo);
            tickSeqNo = tick.seqNo();
            syncedTicks.put(node, tick);
        }

        @Override
        public long getMinRetainedSeqNo() {
            return minRetainedSeqNo;
        }
    }
}
