package dev.tidemark.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.MemberVersions;
import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Message;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Connects transports to each other, and to sockets that send the handshakes of earlier releases. */
@Timeout(60)
class VersionGateTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final int READ_TIMEOUT_MILLIS = 20_000;
    private static final Address ADDRESS_B = new Address("b", Role.RELAY);

    record EmptyMessage() implements Message {}

    private record Node(Endpoint endpoint, MemberVersions versions) {}

    private final List<NettyTransport> transports = new ArrayList<>();
    private Topology topology;
    private Node nodeA;

    @BeforeEach
    void startFirstNode() throws IOException {
        try (ServerSocket a = new ServerSocket(0, 1, LOOPBACK);
                ServerSocket b = new ServerSocket(0, 1, LOOPBACK);
                ServerSocket c = new ServerSocket(0, 1, LOOPBACK)) {
            topology = new Topology("home", List.of(createSpec("a", a), createSpec("b", b), createSpec("c", c)));
        }
        nodeA = startNode("a");
    }

    @AfterEach
    void closeTransports() {
        transports.forEach(NettyTransport::close);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            V0_3 | REQUEST    | .*requires version 0.5, but node .b. runs a build of version 0.2.*
            V0_3 | REQUEST 1  | .*requires version 0.5, but node .b. runs a build of version 0.3.*
            V0_4 | REQUEST 2  | .*runs a build of version 0.4; a rolling upgrade .* starts from cluster version 0.5.*
            V0_4 | REQUEST 3  | accepted [0-9]+
            V0_5 | REQUEST 3  | accepted [0-9]+
            V0_6 | REQUEST 3  | .*requires version 0.6, but node .b. runs a build of version 0.5; upgrade that node
            V0_6 | REQUEST 4  | accepted [0-9]+
            V0_6 | REQUEST 99 | accepted [0-9]+
            """)
    void answersAHandshakeByItsBuildNumber(ClusterVersion requiredVersion, String suffix, String expectedPattern)
            throws IOException {
        nodeA.versions().raiseRequiredVersion(requiredVersion);
        try (Socket socket = dialNodeA(suffix)) {
            assertThat(new String(readFrame(socket).body(), UTF_8)).matches(expectedPattern);
        }
    }

    @Test
    void closesAConnectionFromThePreviousReleaseAfterTheRaise() throws IOException {
        try (Socket socket = dialNodeA("REQUEST 3")) {
            assertThat(readFrame(socket).body()).asString(UTF_8).startsWith("accepted");
            writeFrame(socket, Frame.PING);
            assertThat(readFrame(socket).kind()).isEqualTo(Frame.Kind.PONG);
            assertThat(nodeA.versions().findBuildNumber("b")).contains(3);

            nodeA.versions().raiseRequiredVersion(ClusterVersion.V0_6);
            writeFrame(socket, Frame.PING);

            assertOnlyHeartbeatsUntilClosed(socket);
        }
    }

    @Test
    void sendsNothingToThePreviousReleaseAfterTheRaise() throws IOException {
        assertSendingEndsAfter(() -> nodeA.versions().raiseRequiredVersion(ClusterVersion.V0_6));
    }

    @Test
    void raisesTheRequiredVersionOfEachHopBeforeAMessageArrives() throws Exception {
        Node nodeB = startNode("b");
        Node nodeC = startNode("c");
        var versionsAtDelivery = new LinkedBlockingQueue<ClusterVersion>();
        nodeC.endpoint()
                .onMessage(
                        EmptyMessage.class,
                        Runnable::run,
                        (_, _) -> versionsAtDelivery.add(nodeC.versions().getRequiredVersion()));

        for (ClusterVersion version : ClusterVersion.values()) {
            nodeA.versions().raiseRequiredVersion(version);
            nodeA.endpoint().send(new Address("c", Role.RELAY, List.of("b")), Lane.REQUEST, new EmptyMessage());

            assertThat(versionsAtDelivery.take()).isEqualTo(version);
            assertThat(nodeB.versions().getRequiredVersion()).isEqualTo(version);
        }
    }

    /** Accepts connections as release 0.5.0 does. */
    private void assertSendingEndsAfter(Runnable event) throws IOException {
        try (ServerSocket listener = new ServerSocket(topology.getNode("b").port(), 1, LOOPBACK)) {
            listener.setSoTimeout(READ_TIMEOUT_MILLIS);
            nodeA.endpoint().send(ADDRESS_B, Lane.CONTROL, new EmptyMessage());
            try (Socket establishedSocket = listener.accept()) {
                acceptHandshake(establishedSocket);
                assertThat(readFrame(establishedSocket).kind()).isEqualTo(Frame.Kind.MESSAGE);
                event.run();
                nodeA.endpoint().send(ADDRESS_B, Lane.CONTROL, new EmptyMessage());
                assertOnlyHeartbeatsUntilClosed(establishedSocket);
            }
            try (Socket redialedSocket = listener.accept()) {
                nodeA.endpoint().send(ADDRESS_B, Lane.CONTROL, new EmptyMessage());
                acceptHandshake(redialedSocket);
                assertOnlyHeartbeatsUntilClosed(redialedSocket);
            }
        }
    }

    private static void assertOnlyHeartbeatsUntilClosed(Socket socket) {
        assertThatThrownBy(() -> {
                    for (int frameCount = 0; frameCount < 3; frameCount++) {
                        assertThat(readFrame(socket).kind()).isIn(Frame.Kind.PING, Frame.Kind.PONG);
                    }
                })
                .isInstanceOf(EOFException.class);
    }

    private static void acceptHandshake(Socket socket) throws IOException {
        assertThat(readFrame(socket).kind()).isEqualTo(Frame.Kind.HANDSHAKE);
        writeFrame(socket, Frame.createUnrouted(Frame.Kind.HANDSHAKE, "accepted 3".getBytes(UTF_8)));
    }

    private Socket dialNodeA(String handshakeSuffix) throws IOException {
        Socket socket = new Socket(LOOPBACK, topology.getNode("a").port());
        writeFrame(
                socket,
                Frame.createUnrouted(
                        Frame.Kind.HANDSHAKE, ("tidemark/5/5-5 cluster b a " + handshakeSuffix).getBytes(UTF_8)));
        return socket;
    }

    private static void writeFrame(Socket socket, Frame frame) throws IOException {
        ByteBuf buffer = Unpooled.buffer();
        frame.writeTo(buffer);
        socket.getOutputStream().write(ByteBufUtil.getBytes(buffer));
    }

    private static Frame readFrame(Socket socket) throws IOException {
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        EmbeddedChannel codec = new EmbeddedChannel(new FrameDecoder());
        try {
            while (codec.inboundMessages().isEmpty()) {
                codec.writeInbound(
                        Unpooled.buffer().writeByte(new DataInputStream(socket.getInputStream()).readByte()));
            }
            return codec.readInbound();
        } finally {
            codec.finishAndReleaseAll();
        }
    }

    private static NodeSpec createSpec(String name, ServerSocket socket) {
        return new NodeSpec(name, "home", List.of(Role.RELAY), "127.0.0.1", socket.getLocalPort(), 0, 0, Map.of());
    }

    private Node startNode(String name) {
        Membership membership = new Membership(topology);
        NettyTransport transport = NettyTransport.start(
                new NettyTransport.Identity("cluster", topology.getNode(name)),
                membership,
                Settings.DEFAULTS,
                new SimpleMeterRegistry());
        transports.add(transport);
        return new Node(transport.getEndpoint(Role.RELAY), membership.getVersions());
    }
}
