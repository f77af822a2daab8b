package dev.tidemark.home.consensus.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.resources.ThreadResources;
import dev.tidemark.core.runtime.AckMarkerDirectory;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.home.TestPorts;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.MemberStatus;
import dev.tidemark.home.consensus.MemberStatus.MemberStatusRequest;
import dev.tidemark.home.consensus.ReplicatedLog;
import dev.tidemark.home.consensus.ratis.RatisMember;
import dev.tidemark.home.consensus.ratis.RatisShutdown;
import dev.tidemark.protocol.home.BootstrapRequest;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import dev.tidemark.transport.TopologyGossip;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** Log nodes log0, log1, ... in one process, on real gRPC and real files. It remembers every acknowledged value. */
public final class LogCluster implements AutoCloseable {
    public record Node(String name, ReplicatedLog log, ListStateMachine state, RoleContext context) {}

    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    public final Map<String, String> settings = new HashMap<>();

    boolean hasAckMarkers;

    private final Path directory;
    private final Map<String, String> regionsByNode;
    private final List<NodeSpec> specs = new ArrayList<>();
    private final List<NodeSpec> relaySpecs = new ArrayList<>();
    private final Map<String, RaftPortProxy> proxies = new ConcurrentHashMap<>();
    private final Map<String, Node> nodes = new ConcurrentSkipListMap<>();
    private final Map<String, InProcessEndpoint> endpoints = new ConcurrentHashMap<>();
    private final Set<String> isolatedNodes = ConcurrentHashMap.newKeySet();
    private final Set<Set<String>> cutLinks = ConcurrentHashMap.newKeySet();
    private volatile Set<String> separatedNodes = Set.of();
    private final List<ListStateMachine> stateMachines = new CopyOnWriteArrayList<>();
    private final Set<Long> acknowledgedValues = ConcurrentHashMap.newKeySet();
    private final AtomicLong lastValue = new AtomicLong();
    private final ThreadEventLoop roleLoop = new ThreadEventLoop("test-role");

    public LogCluster(Path directory, int nodeCount) throws IOException {
        this(directory, nodeCount, Map.of());
    }

    /** A node that {@code regionsByNode} omits is in the home region. */
    LogCluster(Path directory, int nodeCount, Map<String, String> regionsByNode) throws IOException {
        this.regionsByNode = regionsByNode;
        this.directory = directory;
        for (int i = 0; i < nodeCount; i++) {
            addNodeSpec("log" + i);
        }
    }

    public static ConditionFactory await() {
        return Awaitility.await().atMost(TIMEOUT).pollDelay(Duration.ZERO).pollInterval(Duration.ofMillis(10));
    }

    /** Asserts that {@code condition} holds for several election timeouts. */
    public static void assertRemainsTrue(Callable<Boolean> condition) {
        await().atMost(Duration.ofSeconds(10)).during(Duration.ofSeconds(2)).until(condition);
    }

    void addNodeSpec(String name) throws IOException {
        RaftPortProxy proxy = new RaftPortProxy(
                sender -> !isReachable(sender, name),
                sender -> proxies.containsKey(sender) && getProxy(sender).isRefusing());
        proxies.put(name, proxy);
        specs.add(createSpec(name, proxy.getPort()));
    }

    void removeNodeSpec(String name) {
        specs.removeIf(spec -> spec.name().equals(name));
    }

    public Topology getTopology() {
        return new Topology(
                "home", Stream.concat(specs.stream(), relaySpecs.stream()).toList());
    }

    /** Starts a relay of another region, which only gossips the topology of the returned membership. */
    Membership startRemoteRelay(String name) {
        NodeSpec spec = new NodeSpec(name, "remote", List.of(Role.RELAY), "127.0.0.1", 0, 0, 0, Map.of());
        relaySpecs.add(spec);
        RoleContext context = createContext(spec, settings);
        TopologyGossip.start(context, new FileDisk(getDirectory(name)));
        return context.membership();
    }

    private RoleContext createContext(NodeSpec spec, Map<String, String> nodeSettings) {
        InProcessEndpoint endpoint = new InProcessEndpoint(
                new Address(spec.name(), spec.roles().getFirst()),
                peer -> Optional.ofNullable(endpoints.get(peer)).filter(_ -> isReachable(spec.name(), peer)));
        endpoints.put(spec.name(), endpoint);
        return new RoleContext(
                spec,
                new Membership(getTopology()),
                new Settings(nodeSettings),
                endpoint,
                roleLoop,
                new SplittableRandom(1),
                new SimpleMeterRegistry(),
                ThreadResources.createStandalone());
    }

    /** Starts every node that is down, bootstraps them if none has ever run, and waits until all have recovered. */
    public void startAll() throws IOException {
        boolean newCluster = specs.stream()
                .allMatch(spec -> !endpoints.containsKey(spec.name()) && Files.notExists(getLogDirectory(spec.name())));
        for (NodeSpec spec : specs) {
            if (!nodes.containsKey(spec.name())) {
                startNode(spec.name());
            }
        }
        if (newCluster) {
            bootstrapGroup(specs.getFirst().name(), true);
        }
        await().until(() -> nodes.values().stream().allMatch(node -> node.log().isRecovered()));
    }

    /** Returns the HTTP status of the first answer other than 503. */
    int bootstrapGroup(String name, boolean firstHistory) {
        return await().until(() -> sendBootstrap(name, firstHistory), status -> status != 503);
    }

    int sendBootstrap(String name, boolean firstHistory) {
        return getNode(name)
                .context()
                .endpoint()
                .call(new Address(name, Role.LOG), Lane.CONTROL, new BootstrapRequest(firstHistory), TIMEOUT)
                .handle((_, failure) ->
                        failure == null ? 200 : ((ApiException) Futures.unwrapFailure(failure)).getStatus())
                .join();
    }

    public Node startNode(String name) throws IOException {
        int port = TestPorts.reservePort();

        Map<String, String> nodeSettings = new HashMap<>(settings);
        if (hasAckMarkers) {
            nodeSettings.put(
                    AckMarkerDirectory.PATH.key(),
                    getDirectory(name + "-ack-marker").toString());
        }
        RoleContext context = createContext(createSpec(name, port), nodeSettings);
        ListStateMachine state = new ListStateMachine(getDirectory(name).resolve("state"));
        stateMachines.add(state);
        Node node = new Node(name, RaftReplicatedLog.start(context, getLogDirectory(name), state), state, context);
        getProxy(name).setTargetPort(port);
        nodes.put(name, node);
        return node;
    }

    public void stopNode(String name) {
        getNode(name).log().close();
        getProxy(name).setTargetPort(0);
        nodes.remove(name);
        endpoints.remove(name);
    }

    /** Stops the node without letting it reach another. */
    public void killNode(String name) {
        isolateNode(name);
        getProxy(name).setTargetPort(0);
        stopNode(name);
        isolatedNodes.remove(name);
    }

    public void killAll() {
        isolatedNodes.addAll(nodes.keySet());
        nodes.keySet().forEach(name -> getProxy(name).setTargetPort(0));
        nodes.keySet().stream()
                .map(name -> CompletableFuture.runAsync(() -> stopNode(name), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
        healPartition();
    }

    public void isolateNode(String name) {
        isolatedNodes.add(name);
    }

    public void stallConnections(String name) {
        getProxy(name).stallConnections();
    }

    /** Lets {@code names} reach only each other. */
    void separateNodes(Set<String> names) {
        separatedNodes = names;
    }

    void cutLink(String node, String otherNode) {
        cutLinks.add(Set.of(node, otherNode));
    }

    void reconnectNode(String name) {
        isolatedNodes.remove(name);
    }

    public void healPartition() {
        cutLinks.clear();
        separatedNodes = Set.of();
        isolatedNodes.clear();
    }

    public Node getNode(String name) {
        return Objects.requireNonNull(nodes.get(name), name);
    }

    public Optional<RatisMember> findMember(String name) {
        return ((MemberSupervisor) RatisShutdown.readField(getNode(name).log(), "supervisor")).findMember();
    }

    public List<Node> listNodes() {
        return List.copyOf(nodes.values());
    }

    /** Returns a leader that is not isolated. */
    public Optional<Node> findLeader() {
        return nodes.values().stream()
                .filter(node -> node.state().ledTerm != 0 && !isolatedNodes.contains(node.name()))
                .findFirst();
    }

    public Node awaitLeader() {
        return await().until(this::findLeader, Optional::isPresent).orElseThrow();
    }

    public List<String> listFollowers() {
        String leader = awaitLeader().name();
        return nodes.keySet().stream().filter(name -> !name.equals(leader)).toList();
    }

    public MemberStatus getStatus(String name) {
        Callable<MemberStatus> request = () -> getNode(name)
                .context()
                .endpoint()
                .call(new Address(name, Role.LOG), Lane.CONTROL, new MemberStatusRequest(Map.of()), TIMEOUT)
                .join()
                .status();
        return await().ignoreExceptions().until(request, Objects::nonNull);
    }

    public MemberId getMemberId(String name) {
        return getStatus(name).identity().id();
    }

    /** Appends the next value, padded to {@code byteCount}. */
    public CompletableFuture<Long> appendValue(Node leader, long term, int byteCount) {
        long value = lastValue.incrementAndGet();
        return leader.log()
                .append(term, ByteBuffer.allocate(byteCount).putLong(value).array())
                .thenApply(index -> {
                    acknowledgedValues.add(value);
                    return index;
                });
    }

    /** Appends {@code count} pipelined values, and starts again until all of one attempt are acknowledged. */
    public void writeValues(int count, int byteCount) {
        await().ignoreExceptions().until(() -> {
            Node leader = awaitLeader();
            long term = leader.state().ledTerm;
            Stream<CompletableFuture<Long>> appends =
                    Stream.generate(() -> appendValue(leader, term, byteCount)).limit(count);
            CompletableFuture.allOf(appends.toArray(CompletableFuture<?>[]::new))
                    .get(30, TimeUnit.SECONDS);
            return true;
        });
    }

    /** Waits until every running node holds the same list, in append order, with every acknowledged value. */
    public void assertConverged() {
        writeValues(1, 8);
        await().untilAsserted(() -> {
            List<Long> expected = awaitLeader().state().listValues();
            assertThat(expected).isSorted();
            assertThat(Set.copyOf(expected).containsAll(acknowledgedValues)).isTrue();
            for (Node node : nodes.values()) {
                assertThat(node.state().listValues()).as(node.name()).isEqualTo(expected);
                assertThat(node.log().isRecovered()).as(node.name()).isTrue();
            }
        });
    }

    Path getDirectory(String name) {
        return directory.resolve(name);
    }

    Path getLogDirectory(String name) {
        return getDirectory(name).resolve("log");
    }

    /** Returns the files of the node's log directory whose names match {@code regex}, sorted by path. */
    List<Path> listLogFiles(String name, String regex) throws IOException {
        try (Stream<Path> paths = Files.walk(getLogDirectory(name))) {
            return paths.filter(path -> String.valueOf(path.getFileName()).matches(regex))
                    .sorted()
                    .toList();
        }
    }

    public void wipeDisk(String name) throws IOException {
        IOUtils.rm(getDirectory(name));
    }

    /** Replaces the directory {@code destination} with a copy of {@code source}. Either may name a node. */
    void copyDisk(String source, String destination) throws IOException {
        wipeDisk(destination);
        try (Stream<Path> paths = Files.walk(getDirectory(source))) {
            for (Path path : paths.toList()) {
                Files.copy(
                        path,
                        getDirectory(destination).resolve(getDirectory(source).relativize(path)));
            }
        }
    }

    @Override
    public void close() throws IOException {
        killAll();
        roleLoop.close();
        IOUtils.close(proxies.values());
        assertThat(stateMachines).flatMap(state -> state.violations).isEmpty();
    }

    private boolean isReachable(String source, String destination) {
        return source.equals(destination)
                || !(separatedNodes.contains(source) != separatedNodes.contains(destination)
                        || cutLinks.contains(Set.of(source, destination))
                        || isolatedNodes.contains(source)
                        || isolatedNodes.contains(destination));
    }

    public RaftPortProxy getProxy(String name) {
        return Objects.requireNonNull(proxies.get(name));
    }

    private NodeSpec createSpec(String name, int raftPort) {
        return new NodeSpec(
                name,
                regionsByNode.getOrDefault(name, "home"),
                List.of(Role.LOG),
                "127.0.0.1",
                0,
                raftPort,
                0,
                Map.of());
    }
}
