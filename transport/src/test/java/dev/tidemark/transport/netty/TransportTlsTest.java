package dev.tidemark.transport.netty;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.CallException;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.tls.CertificateAuthority;
import dev.tidemark.transport.tls.CertificateExpiry;
import dev.tidemark.transport.tls.NodeCertificate;
import dev.tidemark.transport.tls.SecurityDirectory;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.OpenSsl;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TransportTlsTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    record EchoRequest(byte[] bytes) implements Request<byte[]> {
        @Override
        public Class<byte[]> getResponseType() {
            return byte[].class;
        }
    }

    @TempDir
    Path directory;

    private final List<NettyTransport> transports = new ArrayList<>();
    private final AtomicInteger handledCount = new AtomicInteger();
    private final EventLoopGroup threads = Sockets.createEventLoopGroup("test", 1);
    private Topology topology;
    private Settings clusterSettings;

    @BeforeEach
    void createCluster() throws IOException {
        try (ServerSocket a = new ServerSocket(0, 1, LOOPBACK);
                ServerSocket b = new ServerSocket(0, 1, LOOPBACK)) {
            topology = new Topology("a", List.of(createNode("a", a), createNode("b", b)));
        }
        clusterSettings = issueCertificates("cluster");
    }

    @AfterEach
    void closeTransports() {
        transports.forEach(NettyTransport::close);
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void carriesLargeFramesOnEveryLaneWithBoringSsl() {
        assertThat(OpenSsl.versionString()).isEqualTo("BoringSSL");
        Endpoint client = startNode("a", clusterSettings);
        startNode("b", clusterSettings);
        byte[] bytes = new byte[3 << 20];
        new Random(1).nextBytes(bytes);
        for (Lane lane : Lane.values()) {
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> callEcho(client, "b", lane, new byte[1]).join().length == 1);
            assertThat(callEcho(client, "b", lane, bytes).join()).isEqualTo(bytes);
        }
    }

    @Test
    void refusesForeignCertificateInBothDirections() throws IOException {
        Settings foreignSettings = issueCertificates("foreign");
        // The foreign node trusts the cluster, so every refusal is the cluster's.
        Files.write(
                directory.resolve("foreign/ca.crt"),
                Files.readAllBytes(directory.resolve("cluster/ca.crt")),
                StandardOpenOption.APPEND);
        Endpoint member = startNode("a", clusterSettings);
        Endpoint foreign = startNode("b", foreignSettings);
        assertUndelivered(foreign, "a");
        assertUndelivered(member, "b");
    }

    @Test
    void reportsACertificateOnBothNodesBeforeAndAfterItExpires() throws IOException {
        CertificateAuthority authority =
                CertificateAuthority.openAuthority(new SecurityDirectory(directory.resolve("cluster")), "cluster");
        authority.issueCertificate("a", List.of(), CertificateAuthority.NODE_VALIDITY);
        Endpoint client = startNode("a", clusterSettings);
        assertThat(client.listExpiringCertificates()).isEmpty();

        Endpoint server = startNode("b", clusterSettings);
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> callEcho(client, "b", Lane.CONTROL, new byte[1]).join().length == 1);

        assertThat(client.listExpiringCertificates())
                .isEqualTo(server.listExpiringCertificates())
                .map(CertificateExpiry::formatWarning)
                .singleElement()
                .asString()
                .contains("node [b] expires at", "init --renew");
        assertThat(new CertificateExpiry("b", Instant.EPOCH).formatWarning())
                .contains("node [b] expired at 1970-01-01");
    }

    /** The transport knows a request by this name. */
    record TopologyRequest() implements Request<Boolean> {
        @Override
        public Class<Boolean> getResponseType() {
            return Boolean.class;
        }
    }

    @Test
    void refusesARemovedNodeOnOpenConnectionsUntilItIsAddedAgain() {
        Membership membership = new Membership(topology);
        Endpoint member = startNode("a", clusterSettings, membership);
        member.onRequest(TopologyRequest.class, Runnable::run, (_, _) -> completedFuture(true));
        Endpoint removed = startNode("b", clusterSettings);
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> callEcho(removed, "a", Lane.CONTROL, new byte[1]).join().length == 1
                        && callEcho(member, "b", Lane.CONTROL, new byte[1]).join().length == 1);

        await().atMost(TIMEOUT).until(() -> member.isResponsive("b"));

        Topology reduced = topology.withNodes(List.of(topology.getNode("a"))).withRemovedNodes(List.of("b"));
        membership.offerSnapshot(new Membership.Snapshot(1, History.EMPTY, reduced));
        handledCount.set(0);
        assertThat(member.isResponsive("b") || member.isReachable("b")).isFalse();
        assertUndelivered(removed, "a");
        assertUndelivered(member, "b");
        assertThat(removed.call(new Address("a", Role.RELAY), Lane.CONTROL, new TopologyRequest(), TIMEOUT)
                        .join())
                .isTrue();

        membership.offerSnapshot(new Membership.Snapshot(
                2, History.EMPTY, reduced.withNodes(topology.nodes()).grantAccess(List.of("b"))));
        assertThat(callEcho(removed, "a", Lane.CONTROL, new byte[1]).join()).hasSize(1);
    }

    @Test
    void refusesNodeWithoutTlsInBothDirections() {
        Endpoint member = startNode("a", clusterSettings);
        Endpoint plaintext = startNode("b", Settings.DEFAULTS);
        assertUndelivered(plaintext, "a");
        assertUndelivered(member, "b");
    }

    @Test
    void refusesDialerThatClaimsAnotherName() throws InterruptedException {
        startNode("a", clusterSettings);
        TransportTls tls = loadTls("c");
        CompletableFuture<String> answer = new CompletableFuture<>();
        Channel channel = new Bootstrap()
                .group(threads)
                .channel(Sockets.getChannelType())
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel opened) {
                        Handshake.initializeChannel(opened, tls).thenAccept(answer::complete);
                    }
                })
                .connect(LOOPBACK, topology.getNode("a").port())
                .sync()
                .channel();
        Handshake.writeText(channel, new Handshake("cluster", "b", "a", Lane.CONTROL).toText());
        assertThat(answer.join()).isEqualTo("the certificate is that of node [c], expected [b]");
    }

    @Test
    void sendsNothingToAcceptorWithAnotherName() throws InterruptedException {
        TransportTls tls = loadTls("c");
        AtomicInteger acceptedCount = new AtomicInteger();
        new ServerBootstrap()
                .group(threads)
                .channel(Sockets.getServerChannelType())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Handshake.initializeChannel(channel, tls).thenRun(() -> {
                            acceptedCount.incrementAndGet();
                            Handshake.writeText(channel, "");
                        });
                    }
                })
                .bind(LOOPBACK, topology.getNode("b").port())
                .sync();
        Endpoint member = startNode("a", clusterSettings);
        await().atMost(TIMEOUT).until(() -> {
            assertUndelivered(member, "b");
            return acceptedCount.get() > 0;
        });
    }

    private void assertUndelivered(Endpoint client, String node) {
        for (Lane lane : Lane.values()) {
            assertThatThrownBy(callEcho(client, node, lane, new byte[1])::join)
                    .cause()
                    .isInstanceOfSatisfying(
                            CallException.class,
                            e -> assertThat(e.isPossiblyDelivered()).isFalse());
        }
        assertThat(handledCount).hasValue(0);
    }

    private Settings issueCertificates(String name) throws IOException {
        SecurityDirectory files = new SecurityDirectory(directory.resolve(name));
        CertificateAuthority authority = CertificateAuthority.openAuthority(files, "cluster");
        for (String node : List.of("a", "b", "c")) {
            authority.issueCertificate(node, List.of("127.0.0.1"), Duration.ofDays(1));
        }
        return new Settings(Map.of("security.directory", files.root().toString()));
    }

    private TransportTls loadTls(String node) {
        return new TransportTls(
                NodeCertificate.loadCertificate(clusterSettings, node).orElseThrow());
    }

    private Endpoint startNode(String name, Settings settings) {
        return startNode(name, settings, new Membership(topology));
    }

    private Endpoint startNode(String name, Settings settings, Membership membership) {
        NettyTransport transport = NettyTransport.start(
                new NettyTransport.Identity("cluster", topology.getNode(name)),
                membership,
                settings,
                new SimpleMeterRegistry());
        transports.add(transport);
        Endpoint endpoint = transport.getEndpoint(Role.RELAY);
        endpoint.onRequest(EchoRequest.class, Runnable::run, (_, request) -> {
            handledCount.incrementAndGet();
            return completedFuture(request.bytes());
        });
        return endpoint;
    }

    private static CompletableFuture<byte[]> callEcho(Endpoint client, String node, Lane lane, byte[] bytes) {
        return client.call(new Address(node, Role.RELAY), lane, new EchoRequest(bytes), TIMEOUT);
    }

    private static NodeSpec createNode(String name, ServerSocket socket) {
        return new NodeSpec(name, "a", List.of(Role.RELAY), "127.0.0.1", socket.getLocalPort(), 0, 0, Map.of());
    }
}
