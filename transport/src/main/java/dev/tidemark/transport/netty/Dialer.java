package dev.tidemark.transport.netty;

import dev.tidemark.core.catalog.MemberVersions;
import dev.tidemark.transport.Lane;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one outbound connection open from its first use on, by dialing again whenever it closes. Thread-safe. */
final class Dialer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Dialer.class);
    private static final long MIN_BACKOFF_MILLIS = 20;
    private static final long MAX_BACKOFF_MILLIS = 1_000;

    private final Handshake handshake;
    private final MemberVersions versions;
    private final @Nullable TransportTls tls;
    private final boolean remote;
    private final EventLoop loop;
    private final Supplier<Optional<InetSocketAddress>> addressResolver;
    private final Supplier<Connection> connectionFactory;

    /** Null before the first use and between attempts. */
    private volatile @Nullable Connection connection;

    private volatile @Nullable HeartbeatHandler heartbeats;
    private volatile boolean started;
    private volatile boolean outcomePending = true;

    // Confined to the loop.
    private @Nullable Duration heartbeatTimeout;
    private long backoffMillis = MIN_BACKOFF_MILLIS;
    private String lastRefusal = "";
    private @Nullable Future<?> redialTimer;

    /** {@code addressResolver} may block. It returns empty for a node that has left the cluster. */
    Dialer(
            Handshake handshake,
            MemberVersions versions,
            @Nullable TransportTls tls,
            boolean remote,
            EventLoop loop,
            Supplier<Optional<InetSocketAddress>> addressResolver,
            Supplier<Connection> connectionFactory) {
        this.handshake = handshake;
        this.versions = versions;
        this.tls = tls;
        this.remote = remote;
        this.loop = loop;
        this.addressResolver = addressResolver;
        this.connectionFactory = connectionFactory;
    }

    /** Returns the connection, which may still be in its handshake, or null while the peer is unreachable. */
    @Nullable
    Connection acquireConnection() {
        if (!started) {
            startAttempt();
        }
        return connection;
    }

    /** As {@link #acquireConnection}, but starts no attempt. */
    @Nullable
    Connection getConnection() {
        return connection;
    }

    /** Ends the backoff, because the peer is known to be up. */
    void redialNow() {
        if (started) {
            startAttempt();
        }
    }

    /** Returns whether the first attempt to connect has neither succeeded nor failed yet. */
    boolean isOutcomePending() {
        return outcomePending;
    }

    boolean isResponsive() {
        HeartbeatHandler current = heartbeats;
        return current != null && current.isResponsive();
    }

    void startMonitoring(Duration timeout) {
        acquireConnection();
        executeOnLoop(() -> {
            heartbeatTimeout = timeout;
            HeartbeatHandler current = heartbeats;
            if (current != null) {
                current.startMonitoring(timeout);
            }
        });
    }

    private synchronized void startAttempt() {
        if (connection != null || loop.isShuttingDown()) {
            return;
        }
        Connection attempt = connectionFactory.get();
        connection = attempt;
        started = true;
        // A name lookup can block for seconds, which would stop the heartbeats of other connections.
        Thread.startVirtualThread(() -> {
            Optional<InetSocketAddress> address = addressResolver.get().filter(resolved -> !resolved.isUnresolved());
            if (!executeOnLoop(
                    () -> address.ifPresentOrElse(to -> connectSocket(attempt, to), () -> endAttempt(attempt)))) {
                attempt.discardQueue();
            }
        });
    }

    private boolean isLocalLiveLane() {
        return !remote && handshake.lane() == Lane.LIVE;
    }

    private void connectSocket(Connection attempt, InetSocketAddress address) {
        long startNanos = System.nanoTime();
        ChannelFuture connected = new Bootstrap()
                .group(loop)
                .channel(Sockets.getChannelType())
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Sockets.selectCongestionControl(channel, handshake.lane(), remote);
                        Handshake.initializeChannel(channel, tls).whenComplete((answer, failure) -> {
                            if (failure == null) {
                                completeHandshake(attempt, channel, answer, startNanos);
                            } else if (tls != null
                                    && (failure instanceof DecoderException ? failure.getCause() : failure)
                                            instanceof SSLException cause) {
                                abortHandshake(
                                        channel,
                                        cause instanceof NotSslRecordException
                                                ? "it does not use TLS"
                                                : "TLS: " + tls.describeFailure(handshake, cause));
                            }
                        });
                    }
                })
                .connect(address);
        Channel channel = connected.channel();
        connected.addListener(_ -> {
            if (connected.isSuccess()) {
                channel.closeFuture().addListener(_ -> endAttempt(attempt));
                Handshake.writeText(channel, handshake.toText());
            } else {
                endAttempt(attempt);
            }
        });
    }

    private void completeHandshake(Connection attempt, Channel channel, String answer, long startNanos) {
        OptionalInt buildNumber = Handshake.parseAcceptance(answer);
        if (buildNumber.isEmpty()) {
            abortHandshake(channel, answer);
            return;
        }

        try {
            // Only the handshake's text has been written so far: the queued frames wait for attachChannel.
            TransportTls.verifyPeerName(channel, handshake.destinationNode());
        } catch (SSLException e) {
            abortHandshake(channel, String.valueOf(e.getMessage()));
            return;
        }
        if (!answer.isEmpty()) {
            versions.observeBuildNumber(handshake.destinationNode(), buildNumber.getAsInt());
        }
        VersionGate gate = new VersionGate(versions, handshake.destinationNode(), buildNumber.getAsInt());
        Optional<String> refusal = gate.findRefusal();
        if (refusal.isPresent()) {
            abortHandshake(channel, refusal.get());
            return;
        }
        lastRefusal = "";
        backoffMillis = MIN_BACKOFF_MILLIS;
        // A live lane inside a region has no stripes to choose from, and on a busy host the limit halves its
        // throughput.
        if (!isLocalLiveLane()) {
            Sockets.limitKernelBacklog(channel);
        }
        HeartbeatHandler handler = HeartbeatHandler.createForDialer(attempt, System.nanoTime() - startNanos);
        channel.pipeline().addLast(handler);
        attempt.attachChannel(channel, gate);
        if (heartbeatTimeout != null) {
            handler.startMonitoring(heartbeatTimeout);
            LOGGER.info("Connected to node [{}]", handshake.destinationNode());
        }
        heartbeats = handler;
        outcomePending = false;
    }

    private void abortHandshake(Channel channel, String reason) {
        if (!reason.equals(lastRefusal)) {
            LOGGER.warn(
                    "Cannot connect to node [{}] at {}: {}",
                    handshake.destinationNode(),
                    channel.remoteAddress(),
                    reason);
        }
        lastRefusal = reason;
        channel.close();
    }

    private void endAttempt(Connection attempt) {
        if (heartbeats != null && heartbeatTimeout != null && !loop.isShuttingDown()) {
            LOGGER.info("Lost the connection to node [{}]", handshake.destinationNode());
        }
        heartbeats = null;
        outcomePending = false;
        connection = null;
        attempt.discardQueue();
        if (redialTimer != null) {
            redialTimer.cancel(false);
        }
        if (!loop.isShuttingDown()) {
            redialTimer = loop.schedule(this::startAttempt, backoffMillis, TimeUnit.MILLISECONDS);
            backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
        }
    }

    private boolean executeOnLoop(Runnable task) {
        try {
            loop.execute(task);
            return true;
        } catch (RejectedExecutionException shutdown) {
            return false;
        }
    }
}
