package dev.tidemark.transport.netty;

import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.settings.TransportSettings;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.netty.NettyTransport.Identity;
import dev.tidemark.transport.tls.CertificateExpiry;
import dev.tidemark.transport.tls.NodeCertificate;
import dev.tidemark.transport.tls.SecurityDirectory;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dials and accepts the connections of one node. Frames leave on connections that this node dialed, except that a
 * response returns on the connection of its request. Thread-safe.
 */
final class Connections {
    private static final Logger LOGGER = LoggerFactory.getLogger(Connections.class);
    private static final long PRIME_INTERVAL_NANOS = Duration.ofMillis(150).toNanos();

    /** The control lane has a thread of its own, so that decoding large frames does not delay heartbeats. */
    record Threads(EventLoopGroup control, EventLoopGroup data) {}

    private final Identity identity;
    private final Membership membership;
    private final Threads threads;
    private final Connection.Limits limits;
    private final Connection.Listener listener;
    private final MeterRegistry metrics;
    private final int wanConnectionCount;
    private final int timerScale;
    private final @Nullable TransportTls tls;
    private final Duration heartbeatTimeout;
    private final Duration wanHeartbeatTimeout;
    private final Map<String, Peer> peers = new ConcurrentHashMap<>();
    private volatile long primedNanos = System.nanoTime();

    /** Guarded by this. */
    private final Map<Lane, Integer> lastThreadByLane = new EnumMap<>(Lane.class);

    Connections(
            Identity identity,
            Membership membership,
            Settings settings,
            Threads threads,
            Connection.Limits limits,
            Connection.Listener listener,
            MeterRegistry metrics) {
        this.identity = identity;
        this.membership = membership;
        this.threads = threads;
        this.limits = limits;
        this.listener = listener;
        this.metrics = metrics;
        Optional<NodeCertificate> certificate =
                NodeCertificate.loadCertificate(settings, identity.node().name());
        tls = certificate.map(TransportTls::new).orElse(null);
        Gauge.builder(
                        "tidemark.tls.certificate.remaining.seconds",
                        () -> certificate
                                .map(NodeCertificate::getRemainingSeconds)
                                .orElse(Double.POSITIVE_INFINITY))
                .register(metrics);
        wanConnectionCount = settings.get(TransportSettings.WAN_CONNECTION_COUNT);
        timerScale = settings.get(CoreSettings.TIMER_SCALE);
        heartbeatTimeout = settings.get(TransportSettings.HEARTBEAT_TIMEOUT);
        wanHeartbeatTimeout = settings.get(TransportSettings.WAN_HEARTBEAT_TIMEOUT);
    }

    void bindListener(InetSocketAddress address) {
        ChannelFuture bound = new ServerBootstrap()
                .group(threads.control())
                .channel(Sockets.getServerChannelType())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Handshake.initializeChannel(channel, tls).thenAccept(text -> answerHandshake(channel, text));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new UncheckedIOException(
                    "cannot listen on " + address.getHostString() + ":" + address.getPort() + ": " + bound.cause(),
                    new IOException(bound.cause()));
        }
    }

    /** Returns null for a node that {@link Membership#findDialableNode} does not find. */
    @Nullable
    Peer findPeer(String name) {
        Peer peer = peers.get(name);
        return peer != null
                ? peer
                : membership
                        .findDialableNode(name)
                        .map(node -> peers.computeIfAbsent(name, _ -> createPeer(node)))
                        .orElse(null);
    }

    /** Primes at most one connection of this node per interval, so that the padding never fills a link's queue. */
    void primeLiveLane(String name, long bytesPerSecond) {
        Peer peer = peers.get(name);
        if (peer != null
                && System.nanoTime() - primedNanos >= PRIME_INTERVAL_NANOS
                && peer.warmCongestionWindow(bytesPerSecond)) {
            primedNanos = System.nanoTime();
        }
    }

    private Peer createPeer(NodeSpec node) {
        boolean remote = isRemote(node);
        return new Peer(
                remote,
                remote ? wanConnectionCount : 1,
                (remote ? wanHeartbeatTimeout : heartbeatTimeout).multipliedBy(timerScale),
                lane -> new Dialer(
                        new Handshake(identity.clusterId(), identity.node().name(), node.name(), lane),
                        membership.getVersions(),
                        tls,
                        remote,
                        selectThread(lane),
                        () -> resolveAddress(node.name()),
                        () -> createConnection(node.name(), lane)));
    }

    /**
     * Each lane rotates by itself. One rotation for all would put a lane on one thread if the counts share a factor.
     */
    private synchronized EventLoop selectThread(Lane lane) {
        if (lane == Lane.CONTROL) {
            return threads.control().next();
        }
        List<EventExecutor> loops = new ArrayList<>();
        threads.data().forEach(loops::add);
        Integer previous = lastThreadByLane.get(lane);
        int index = (previous == null ? lastThreadByLane.size() : previous + 1) % loops.size();
        lastThreadByLane.put(lane, index);
        return (EventLoop) loops.get(index);
    }

    private boolean isRemote(NodeSpec node) {
        return !node.region().equals(identity.node().region());
    }

    private Optional<InetSocketAddress> resolveAddress(String name) {
        String localRegion = identity.node().region();
        return membership
                .findDialableNode(name)
                // A node that joins at run time cannot draw unencrypted traffic off the machine.
                .filter(node -> tls != null || SecurityDirectory.isLoopback(node.host()))
                .map(node ->
                        new InetSocketAddress(node.host(), node.proxyPorts().getOrDefault(localRegion, node.port())));
    }

    private Connection createConnection(String peerName, Lane lane) {
        String region = membership
                .getTopology()
                .findNode(peerName)
                .map(NodeSpec::region)
                .orElse("unknown");
        String laneName = lane.name().toLowerCase(Locale.ROOT);
        return new Connection(
                peerName,
                lane,
                limits,
                listener,
                metrics.counter("tidemark.transport.sent.bytes", "lane", laneName, "peer_region", region));
    }

    boolean usesTls() {
        return tls != null;
    }

    List<CertificateExpiry> listExpiringCertificates() {
        return tls == null
                ? List.of()
                : tls.listExpiringCertificates().stream()
                        .filter(expiry ->
                                membership.getTopology().findNode(expiry.node()).isPresent())
                        .toList();
    }

    private void answerHandshake(Channel channel, String text) {
        Handshake handshake;
        VersionGate gate;
        try {
            handshake = Handshake.parseAndVerify(
                    text, identity.clusterId(), identity.node().name());
            TransportTls.verifyPeerName(channel, handshake.sourceNode());
            membership.getVersions().observeBuildNumber(handshake.sourceNode(), handshake.buildNumber());
            gate = new VersionGate(membership.getVersions(), handshake.sourceNode(), handshake.buildNumber());
            gate.findRefusal().ifPresent(refusal -> {
                throw new IllegalArgumentException(refusal);
            });
        } catch (IllegalArgumentException | SSLPeerUnverifiedException e) {
            LOGGER.debug("Refused a connection from {}: {}", channel.remoteAddress(), e.getMessage());
            Handshake.writeText(channel, String.valueOf(e.getMessage())).addListener(ChannelFutureListener.CLOSE);
            return;
        }
        if (handshake.lane() == Lane.CONTROL) {
            prepareReturnConnections(handshake.sourceNode());
            acceptConnection(channel, handshake, gate);
        } else {
            // The peer sends nothing before the answer, so no frame is in the pipeline while it changes threads.
            channel.deregister()
                    .addListener(_ -> selectThread(handshake.lane())
                            .register(channel)
                            .addListener(registered -> {
                                if (registered.isSuccess() && channel.isActive()) {
                                    acceptConnection(channel, handshake, gate);
                                }
                            }));
        }
    }

    private void acceptConnection(Channel channel, Handshake handshake, VersionGate gate) {
        Peer peer = peers.get(handshake.sourceNode());
        if (peer != null) {
            peer.redialNow();
        }
        if (handshake.lane() == Lane.LIVE) {
            Sockets.raiseReceiveWindow(channel);
        }
        membership
                .getTopology()
                .findNode(handshake.sourceNode())
                .ifPresent(node -> Sockets.selectCongestionControl(channel, handshake.lane(), isRemote(node)));
        Connection connection = createConnection(handshake.sourceNode(), handshake.lane());
        channel.pipeline().addLast(HeartbeatHandler.createForAcceptor(connection));
        Handshake.writeText(channel, Handshake.formatAcceptance());
        connection.attachChannel(channel, gate);
    }

    /** A relay of another region may subscribe here at any failover, which should not wait for handshakes. */
    private void prepareReturnConnections(String peerName) {
        Optional<NodeSpec> node = membership.getTopology().findNode(peerName);
        Peer peer = findPeer(peerName);
        if (peer != null
                && node.filter(spec -> isRemote(spec) && spec.hasRole(Role.RELAY))
                        .isPresent()) {
            peer.preconnect(Lane.CONTROL);
            peer.preconnect(Lane.LIVE);
        }
    }
}
