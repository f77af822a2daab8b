package dev.tidemark.transport.netty;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.CallException;
import dev.tidemark.transport.ChannelMessage;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.SendBatch;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
class NettyTransportTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    record EchoRequest(byte[] bytes) implements Request<EchoResponse> {
        @Override
        public Class<EchoResponse> getResponseType() {
            return EchoResponse.class;
        }
    }

    record EchoResponse(byte[] bytes, Address sender) {}

    record NumberedMessage(int number) implements ChannelMessage {}

    private final Map<String, NettyTransport> transports = new HashMap<>();
    private Topology topology;
    private Settings settings = Settings.DEFAULTS;

    @BeforeEach
    void createTopology() throws IOException {
        try (ServerSocket a = new ServerSocket(0, 1, LOOPBACK);
                ServerSocket b = new ServerSocket(0, 1, LOOPBACK);
                ServerSocket c = new ServerSocket(0, 1, LOOPBACK)) {
            topology = new Topology(
                    "home", List.of(createNode("a", "home", a), createNode("b", "home", b), createNode("c", "far", c)));
        }
    }

    @AfterEach
    void closeTransports() {
        transports.values().forEach(NettyTransport::close);
    }

    @Test
    void answersConcurrentCallsOnEveryLaneAndNode() {
        Endpoint client = startEchoNode("a");
        startEchoNode("b");
        startEchoNode("c");
        for (String node : List.of("a", "b", "c")) {
            for (Lane lane : Lane.values()) {
                List<CompletableFuture<EchoResponse>> responses = IntStream.range(0, 2_000)
                        .mapToObj(i -> client.call(getAddress(node), lane, new EchoRequest(new byte[i]), TIMEOUT))
                        .toList();
                for (int i = 0; i < responses.size(); i++) {
                    assertThat(responses.get(i).join().bytes()).hasSize(i);
                }
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"REQUEST", "CONTROL"})
    void countsAsPausedWhileAThreadIsBlocked(Lane lane) {
        Endpoint client = startNode("a");
        Endpoint server = startEchoNode("b");
        CompletableFuture<Void> release = new CompletableFuture<>();
        server.onMessage(NumberedMessage.class, Runnable::run, (_, _) -> release.join());
        client.call(getAddress("b"), lane, new EchoRequest(new byte[1]), TIMEOUT)
                .join();
        await().atMost(TIMEOUT).until(() -> client.isResponsive("b") && server.isResponsive("a"));

        try {
            client.send(getAddress("b"), lane, new NumberedMessage(1));
            await().atMost(TIMEOUT)
                    .until(() -> !client.isResponsive("b") && !server.isResponsive("a") && server.isBlocked());
        } finally {
            release.complete(null);
        }
        await().atMost(TIMEOUT).until(() -> client.isResponsive("b") && server.isResponsive("a"));
    }

    @Test
    void sendsFrequentHeartbeatsOnlyToANodeWhoseResponsivenessIsQueried() {
        Endpoint client = startNode("a");
        CompletableFuture<Void> release = new CompletableFuture<>();
        List<String> nodes = List.of("b", "c");
        for (String node : nodes) {
            startEchoNode(node).onMessage(NumberedMessage.class, Runnable::run, (_, _) -> release.join());
            client.call(getAddress(node), Lane.CONTROL, new EchoRequest(new byte[1]), TIMEOUT)
                    .join();
            assertThat(client.isReachable(node)).isTrue();
        }

        try {
            nodes.forEach(node -> client.send(getAddress(node), Lane.CONTROL, new NumberedMessage(1)));
            await().atMost(TIMEOUT).until(() -> !client.isResponsive("b"));
            assertThat(client.isReachable("b")).isFalse();
            assertThat(client.isReachable("c")).isTrue();
            await().atMost(TIMEOUT).until(() -> !client.isReachable("c"));
            assertThat(client.isResponsive("c")).isFalse();
        } finally {
            release.complete(null);
        }
        await().atMost(TIMEOUT).until(() -> nodes.stream().allMatch(client::isReachable));
    }

    @Test
    void carriesTheLargestClientRequestAndRefusesLargerFrames() {
        Endpoint client = startNode("a");
        startEchoNode("b");
        byte[] bytes = new byte[100 << 20];
        new Random(1).nextBytes(bytes);
        assertThat(Arrays.mismatch(
                        callEcho(client, getAddress("b"), bytes).join().bytes(), bytes))
                .isNegative();
        assertThat(getFailure(callEcho(client, getAddress("b"), new byte[140 << 20])))
                .isInstanceOfSatisfying(
                        ApiException.class, e -> assertThat(e.getStatus()).isEqualTo(413));
    }

    @Test
    void forwardsAlongTheRouteAndReportsTheReverseRoute() {
        Endpoint client = startEchoNode("a");
        startNode("b");
        startEchoNode("c");
        for (List<String> via : List.of(List.of("b"), List.of("a", "b"), List.of("b", "c"), List.of("a"))) {
            for (String node : List.of("c", "a")) {
                EchoResponse response = callEcho(client, new Address(node, Role.RELAY, via), new byte[1])
                        .join();
                assertThat(response.sender()).isEqualTo(new Address("a", Role.RELAY, via.reversed()));
            }
        }
    }

    @Test
    void reportsCallsThatNoHandlerReceivedAsUndelivered() {
        Endpoint client = startNode("a");
        startNode("b");
        for (Address destination : List.of(
                getAddress("a"),
                getAddress("b"),
                getAddress("c"),
                getAddress("unknown"),
                new Address("c", Role.RELAY, List.of("b")))) {
            assertCallFails(callEcho(client, destination, new byte[0]), false);
        }
    }

    @Test
    void reportsATimeoutBeforeTheHandshakeAsUndelivered() throws IOException {
        Endpoint client = startNode("a");
        try (var _ = new ServerSocket(topology.getNode("b").port(), 10, LOOPBACK)) {
            EchoRequest request = new EchoRequest(new byte[0]);
            assertCallFails(client.call(getAddress("b"), Lane.REQUEST, request, Duration.ofMillis(50)), false);
            await().until(() -> !client.isResponsive("b"));
        }
    }

    @Test
    void reportsTimeoutsAndLostConnectionsAsPossiblyDelivered() {
        Endpoint client = startNode("a");
        Queue<EchoRequest> received = new ConcurrentLinkedQueue<>();
        startNode("b").onRequest(EchoRequest.class, Runnable::run, (_, request) -> {
            received.add(request);
            return new CompletableFuture<>();
        });
        EchoRequest request = new EchoRequest(new byte[0]);
        CompletableFuture<EchoResponse> pending =
                client.call(getAddress("b"), Lane.REQUEST, request, Duration.ofHours(1));
        await().until(() -> received.size() == 1);
        assertCallFails(client.call(getAddress("b"), Lane.REQUEST, request, Duration.ofSeconds(1)), true);
        transports.remove("b").close();
        assertCallFails(pending, true);
    }

    @Test
    void passesApiExceptionsThroughAndMapsOthersTo500() {
        Endpoint client = startNode("a");
        startNode("b").onRequest(EchoRequest.class, Runnable::run, (_, request) -> {
            throw request.bytes().length == 0 ? ApiException.indexNotFound("x") : new IllegalStateException("bug");
        });
        assertThat(((ApiException) getFailure(callEcho(client, getAddress("b"), new byte[0]))).toError())
                .isEqualTo(ApiException.indexNotFound("x").toError());
        assertThat(((ApiException) getFailure(callEcho(client, getAddress("b"), new byte[1]))).getStatus())
                .isEqualTo(500);
    }

    @Test
    void shedsRequestsBeyondTheInboundLimitUntilTheExecutorCatchesUp() {
        settings = new Settings(Map.of("transport.max_inbound_bytes", "1mb"));
        Endpoint client = startNode("a");
        Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
        startNode("b").onRequest(EchoRequest.class, tasks::add, NettyTransportTest::echo);
        CompletableFuture<EchoResponse> accepted = callEcho(client, getAddress("b"), new byte[1 << 20]);
        assertCallFails(callEcho(client, getAddress("b"), new byte[1]), false);
        tasks.remove().run();
        accepted.join();
        callEcho(client, getAddress("b"), new byte[1]);
        await().until(() -> tasks.size() == 1);
    }

    @Test
    void boundsTheQueueOfAConnectionThatDoesNotDrain() throws IOException {
        settings = new Settings(Map.of("transport.max_outbound_bytes", "1mb"));
        Endpoint client = startNode("a");
        try (var _ = new ServerSocket(topology.getNode("b").port(), 10, LOOPBACK)) {
            callEcho(client, getAddress("b"), new byte[1 << 20]);
            assertThat(getFailure(callEcho(client, getAddress("b"), new byte[1])))
                    .hasMessageContaining("is full");
        }
    }

    @Test
    void failsACallWhoseResponseMeetsAFullQueueAndDeliversSmallOnes() {
        settings = new Settings(Map.of("transport.max_outbound_bytes", "1mb"));
        Endpoint client = startNode("a");
        List<CompletableFuture<EchoResponse>> results = new CopyOnWriteArrayList<>();
        startNode("b").onRequest(EchoRequest.class, Runnable::run, (sender, request) -> {
            if (request.bytes().length > 0) {
                return echo(sender, request);
            }
            results.add(new CompletableFuture<>());
            return results.getLast();
        });
        List<Integer> sizes = List.of(2 << 20, 2 << 20, 10);
        List<CompletableFuture<EchoResponse>> calls = sizes.stream()
                .map(_ -> callEcho(client, getAddress("b"), new byte[0]))
                .toList();
        // One connection carries the calls in order, so the handler has returned for the others.
        callEcho(client, getAddress("b"), new byte[1]).join();

        SendBatch.runBatched(() -> {
            for (int i = 0; i < sizes.size(); i++) {
                results.get(i).complete(new EchoResponse(new byte[sizes.get(i)], getAddress("a")));
            }
        });

        assertThat(calls.getFirst().join().bytes()).hasSize(2 << 20);
        assertThat(getFailure(calls.get(1))).isInstanceOfSatisfying(CallException.class, failure -> {
            assertThat(failure.isResponseDropped()).isTrue();
            assertThat(failure.isPossiblyDelivered()).isTrue();
        });
        assertThat(calls.getLast().join().bytes()).hasSize(10);
    }

    @Test
    void doesNotQueueASmallRequestBehindALargeOneBetweenRegions() throws IOException {
        settings = new Settings(Map.of("transport.max_outbound_bytes", "1mb"));
        Endpoint client = startNode("a");
        try (var _ = new ServerSocket(topology.getNode("c").port(), 10, LOOPBACK)) {
            callEcho(client, getAddress("c"), new byte[1 << 20]);
            var small = client.call(getAddress("c"), Lane.REQUEST, new EchoRequest(new byte[1]), Duration.ofMillis(50));
            assertThat(getFailure(callEcho(client, getAddress("c"), new byte[1 << 20])))
                    .hasMessageContaining("is full");
            assertThat(getFailure(small)).hasMessageNotContaining("is full");
        }
    }

    @Test
    void refusesANodeOfAnotherCluster() {
        Endpoint client = startNode("a");
        startNode("b", "other-cluster").onRequest(EchoRequest.class, Runnable::run, NettyTransportTest::echo);
        assertCallFails(callEcho(client, getAddress("b"), new byte[0]), false);
    }

    @Test
    void closesAConnectionThatSpeaksAnotherProtocol() throws IOException {
        startNode("a");
        try (Socket socket = new Socket(LOOPBACK, topology.getNode("a").port())) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void detectsAStoppedNodeAndReconnectsAfterItsRestart() {
        Endpoint client = startNode("a");
        startEchoNode("b");
        callEcho(client, getAddress("b"), new byte[0]).join();
        await().until(() -> client.isResponsive("b"));
        transports.remove("b").close();
        await().until(() -> !client.isResponsive("b"));
        startEchoNode("b");
        await().until(() -> client.isResponsive("b"));
        await().ignoreExceptions()
                .until(() -> callEcho(client, getAddress("b"), new byte[0]).join() != null);
    }

    @Test
    void injectsFaultsIntoChannelMessagesOnEveryHop() {
        settings = new Settings(
                Map.of("channel.drop_ratio", "0.5", "channel.duplicate_ratio", "0.1", "channel.reorder_ratio", "0.1"));
        Endpoint client = startNode("a");
        startNode("b");
        Queue<Integer> received = new ConcurrentLinkedQueue<>();
        startNode("c").onMessage(NumberedMessage.class, Runnable::run, (_, message) -> received.add(message.number()));
        Address destination = new Address("c", Role.RELAY, List.of("b"));
        IntStream.range(0, 10_000).forEach(i -> client.send(destination, Lane.CONTROL, new NumberedMessage(i)));
        // Two hops deliver about 26% of the messages; one hop would deliver 50%.
        await().atMost(TIMEOUT).during(Duration.ofMillis(500)).until(() -> received.size() > 2_500);
        List<Integer> numbers = new ArrayList<>(received);
        assertThat(Set.copyOf(numbers).size()).isBetween(2_000, 3_200).isLessThan(numbers.size());
        assertThat(numbers).isNotEqualTo(numbers.stream().sorted().toList());
    }

    private static NodeSpec createNode(String name, String region, ServerSocket socket) {
        return new NodeSpec(name, region, List.of(Role.RELAY), "127.0.0.1", socket.getLocalPort(), 0, 0, Map.of());
    }

    private Endpoint startNode(String name) {
        return startNode(name, "cluster");
    }

    private Endpoint startNode(String name, String clusterId) {
        NettyTransport.Identity identity = new NettyTransport.Identity(clusterId, topology.getNode(name));
        NettyTransport transport =
                NettyTransport.start(identity, new Membership(topology), settings, new SimpleMeterRegistry());
        transports.put(name, transport);
        return transport.getEndpoint(Role.RELAY);
    }

    private Endpoint startEchoNode(String name) {
        Endpoint endpoint = startNode(name);
        endpoint.onRequest(EchoRequest.class, Runnable::run, NettyTransportTest::echo);
        return endpoint;
    }

    private static CompletableFuture<EchoResponse> echo(Address sender, EchoRequest request) {
        return completedFuture(new EchoResponse(request.bytes(), sender));
    }

    private static Address getAddress(String node) {
        return new Address(node, Role.RELAY);
    }

    private static CompletableFuture<EchoResponse> callEcho(Endpoint client, Address destination, byte[] bytes) {
        return client.call(destination, Lane.REQUEST, new EchoRequest(bytes), TIMEOUT);
    }

    private static Throwable getFailure(CompletableFuture<?> future) {
        return catchThrowable(future::join).getCause();
    }

    private static void assertCallFails(CompletableFuture<?> future, boolean possiblyDelivered) {
        assertThat(getFailure(future))
                .isInstanceOfSatisfying(
                        CallException.class,
                        e -> assertThat(e.isPossiblyDelivered()).isEqualTo(possiblyDelivered));
    }
}
