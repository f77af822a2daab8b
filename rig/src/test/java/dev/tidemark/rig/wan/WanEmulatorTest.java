package dev.tidemark.rig.wan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.rig.wan.WanCommand.Action;
import dev.tidemark.transport.Acknowledgement;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.CallException;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.netty.NettyTransport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs two transports through the emulator. */
@Timeout(90)
class WanEmulatorTest {
    private static final Duration ROUND_TRIP = Duration.ofMillis(200);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    record UploadRequest(byte[] bytes) implements Request<Acknowledgement> {
        @Override
        public Class<Acknowledgement> getResponseType() {
            return Acknowledgement.class;
        }
    }

    private final List<AutoCloseable> resources = new ArrayList<>();
    private final AtomicInteger receivedCount = new AtomicInteger();
    private int controlPort;
    private Endpoint client;

    @BeforeEach
    void startNetwork() throws IOException {
        int[] ports = findFreePorts(4);
        controlPort = ports[0];
        resources.add(WanEmulator.start(() -> new WanSpec(
                controlPort,
                List.of(new WanSpec.Link("east", "west", ROUND_TRIP.toNanos() / 1_000, 0)),
                List.of(new WanSpec.Route(ports[1], "east", "west", ports[2])))));
        List<Role> roles = List.of(Role.INDEX);
        Topology topology = new Topology(
                "east",
                List.of(
                        new NodeSpec("client", "east", roles, "127.0.0.1", ports[3], 0, 0, Map.of()),
                        new NodeSpec("server", "west", roles, "127.0.0.1", ports[2], 0, 0, Map.of("east", ports[1]))));
        client = startNode(topology, "client");
        startNode(topology, "server").onRequest(UploadRequest.class, Runnable::run, (_, _) -> {
            receivedCount.incrementAndGet();
            return CompletableFuture.completedFuture(new Acknowledgement());
        });
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void delaysEveryRoundTrip() {
        upload(Lane.REQUEST, 1).join();
        long startNanos = System.nanoTime();
        upload(Lane.REQUEST, 1).join();
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(ROUND_TRIP);
    }

    @ParameterizedTest
    @CsvSource({"0.05, 0", "0, 20000"})
    void addsARoundTripForALoss(double packetRatio, long queueMicros) throws IOException {
        upload(Lane.REQUEST, 1).join();
        new WanCommand(Action.LIMIT, "west", "east", false, 40_000_000).sendTo(controlPort);
        new WanCommand(Action.LOSE, "east", "west", true, 0, new WanCommand.Loss(packetRatio, queueMicros))
                .sendTo(controlPort);
        long startNanos = System.nanoTime();
        upload(Lane.REQUEST, 600_000).join();
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(ROUND_TRIP.multipliedBy(2));
    }

    @Test
    void sharesTheCapAmongConnectionsAndKeepsHeartbeatsFlowing() throws IOException {
        new WanCommand(Action.LIMIT, "west", "east", false, 40_000_000).sendTo(controlPort);
        upload(Lane.CONTROL, 1).join();
        await().until(() -> client.isResponsive("server"));
        long startNanos = System.nanoTime();
        CompletableFuture<Void> uploads = CompletableFuture.allOf(IntStream.range(0, 100)
                .mapToObj(i -> upload(i % 2 == 0 ? Lane.LIVE : Lane.BULK, 150_000))
                .toArray(CompletableFuture<?>[]::new));
        await().atMost(TIMEOUT).failFast(() -> !client.isResponsive("server")).until(uploads::isDone);
        uploads.join();
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(3));
    }

    @Test
    void reconnectsEveryLaneAfterASilentCut() throws IOException {
        for (Lane lane : Lane.values()) {
            upload(lane, 1).join();
        }
        await().until(() -> client.isResponsive("server"));
        receivedCount.set(0);
        new WanCommand(Action.CUT, "west", WanCommand.ANY_REGION, false, 0).sendTo(controlPort);
        CompletableFuture<Acknowledgement> lostUpload = upload(Lane.REQUEST, 1);
        await().until(() -> !client.isResponsive("server"));
        assertThat(catchThrowable(lostUpload::join).getCause())
                .isInstanceOf(CallException.class)
                .hasMessageContaining("lost the connection");
        assertThat(receivedCount).hasValue(0);

        new WanCommand(Action.HEAL, "east", "west", false, 0).sendTo(controlPort);
        await().until(() -> client.isResponsive("server"));
        for (Lane lane : Lane.values()) {
            await().ignoreExceptions().until(() -> upload(lane, 1).join() != null);
        }
    }

    @Test
    void deliversTheOtherDirectionDuringAOneWayCut() throws IOException {
        upload(Lane.REQUEST, 1).join();
        new WanCommand(Action.CUT, "west", "east", true, 0).sendTo(controlPort);
        CompletableFuture<Acknowledgement> upload = upload(Lane.REQUEST, 1);
        await().until(() -> receivedCount.get() == 2);
        await().during(ROUND_TRIP.multipliedBy(2)).until(() -> !upload.isDone());
        new WanCommand(Action.HEAL, "east", "west", false, 0).sendTo(controlPort);
        upload.join();
    }

    private CompletableFuture<Acknowledgement> upload(Lane lane, int byteCount) {
        return client.call(new Address("server", Role.INDEX), lane, new UploadRequest(new byte[byteCount]), TIMEOUT);
    }

    private Endpoint startNode(Topology topology, String name) {
        NettyTransport transport = NettyTransport.start(
                new NettyTransport.Identity("cluster", topology.getNode(name)),
                new Membership(topology),
                Settings.DEFAULTS,
                new SimpleMeterRegistry());
        resources.addFirst(transport);
        return transport.getEndpoint(Role.INDEX);
    }

    private static int[] findFreePorts(int count) throws IOException {
        List<ServerSocket> sockets = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        }
        for (ServerSocket socket : sockets) {
            socket.close();
        }
        return sockets.stream().mapToInt(ServerSocket::getLocalPort).toArray();
    }
}
