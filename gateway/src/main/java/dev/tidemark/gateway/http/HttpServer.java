package dev.tidemark.gateway.http;

import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.resources.MemoryPool;
import dev.tidemark.core.resources.NodeMemory;
import dev.tidemark.core.runtime.Threads;
import dev.tidemark.core.settings.GatewaySettings;
import dev.tidemark.core.settings.SearchSettings;
import dev.tidemark.transport.netty.Sockets;
import dev.tidemark.transport.tls.NodeCertificate;
import dev.tidemark.transport.tls.SecurityDirectory;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Serves routes over HTTP/1.1, with bounded connections, requests and memory. */
public final class HttpServer implements AutoCloseable {
    private static final int MAX_HEADER_BYTES = 16 * 1024;

    private static final long KEY_RELOAD_INTERVAL_SECONDS = 1;

    private static final Duration IDLE_CLOSE_DELAY = Duration.ofSeconds(1);
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(15);

    private final ChannelGroup listeners = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final EventLoopGroup ioThreads;
    private final Map<EventExecutor, PauseDetector> pauseDetectors = new HashMap<>();

    /** An overloaded I/O thread would accept connections so late that their clients have already given up. */
    private final EventLoopGroup acceptorThread;

    /** Has a thread of its own, so that no request can delay the revocation of a key. */
    private final ScheduledExecutorService keyReloader = Threads.createScheduledPool("api-key-reloader", 1);

    private final AtomicInteger connectionCount = new AtomicInteger();
    private final int maxConnectionCount;
    private final HttpExchange.Environment environment;
    private final HttpConnection.Timeouts timeouts;
    private final HttpMetrics metrics;
    private final @Nullable SslContext sslContext;
    private final int port;
    private volatile boolean stopping;

    /**
     * Starts listening, with TLS and API keys if {@code settings} has a security directory. {@code workers} parses
     * large bodies, and {@code readWorkers} filters large responses of reads; the request budget bounds their queues.
     */
    public HttpServer(
            String nodeName,
            InetSocketAddress address,
            List<Route> routes,
            Settings settings,
            NodeMemory memory,
            Executor workers,
            Executor readWorkers,
            MeterRegistry registry) {
        RequestBudget budget = new RequestBudget(
                memory.getAccount(MemoryPool.HTTP_REQUESTS),
                memory.getHeapPressure(),
                settings.get(GatewaySettings.MAX_REQUEST_COUNT));
        long maxRequestBytes = Math.min(settings.get(CoreSettings.MAX_REQUEST_BYTES), Integer.MAX_VALUE - 8);
        sslContext = NodeCertificate.loadCertificate(settings, nodeName)
                .map(NodeCertificate::createHttpContext)
                .orElse(null);
        AccessControl accessControl = new AccessControl(SecurityDirectory.fromSettings(settings)
                .map(SecurityDirectory::getApiKeyHashFile)
                .orElse(null));
        environment = new HttpExchange.Environment(
                accessControl,
                new RouteTable(routes),
                budget,
                maxRequestBytes,
                workers,
                readWorkers,
                settings.get(SearchSettings.TIMEOUT));
        timeouts = new HttpConnection.Timeouts(
                settings.get(GatewaySettings.IDLE_TIMEOUT), settings.get(GatewaySettings.TRANSFER_TIMEOUT));
        maxConnectionCount = settings.get(GatewaySettings.MAX_CONNECTION_COUNT);
        metrics = new HttpMetrics(registry);
        Gauge.builder("tidemark.http.connections", connectionCount::get).register(registry);
        Gauge.builder("tidemark.http.inflight.requests", budget::getRequestCount)
                .register(registry);
        Gauge.builder("tidemark.http.inflight.bytes", budget::getUsedBytes).register(registry);
        ioThreads = Sockets.createEventLoopGroup(
                "http-io", Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8));
        ioThreads.forEach(ioThread -> pauseDetectors.put(ioThread, new PauseDetector(ioThread)));
        acceptorThread = Sockets.createEventLoopGroup("http-acceptor", 1);
        port = bindSocket(address);
        if (sslContext != null) {
            var _ = keyReloader.scheduleWithFixedDelay(
                    accessControl::reloadKeys,
                    KEY_RELOAD_INTERVAL_SECONDS,
                    KEY_RELOAD_INTERVAL_SECONDS,
                    TimeUnit.SECONDS);
        }
    }

    private int bindSocket(InetSocketAddress address) {
        ChannelFuture binding = new ServerBootstrap()
                .group(acceptorThread, ioThreads)
                .channel(Sockets.getServerChannelType())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        acceptConnection(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            close();
            String message = "cannot listen for HTTP on " + address + ": "
                    + binding.cause().getMessage();
            throw new UncheckedIOException(message, new IOException(binding.cause()));
        }
        listeners.add(binding.channel());
        return ((InetSocketAddress) binding.channel().localAddress()).getPort();
    }

    private void acceptConnection(SocketChannel channel) {
        channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
        if (connectionCount.incrementAndGet() > maxConnectionCount) {
            channel.close();
            return;
        }
        if (sslContext != null) {
            channel.pipeline().addLast(new TlsDetector(sslContext));
        }
        connections.add(channel);
        PauseDetector pauseDetector = Objects.requireNonNull(pauseDetectors.get(channel.eventLoop()));
        HttpDecoderConfig decoderConfig = new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_HEADER_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(64 * 1024);
        channel.pipeline()
                .addLast(
                        new HttpRequestDecoder(decoderConfig),
                        new HttpResponseEncoder(),
                        new HttpConnection(environment, timeouts, metrics, pauseDetector, () -> stopping));
    }

    public int getPort() {
        return port;
    }

    /**
     * Refuses new connections, and ends each open one with its next response. Closing an idle connection races with the
     * client's next request, so that waits until no connection has ended for a while: the clients have then
     * stopped taking connections from their pools.
     */
    @Override
    public void close() {
        stopping = true;
        listeners.close().awaitUninterruptibly();
        acceptorThread.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
        long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
        while (!connections.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            int previousCount = connections.size();
            connections.newCloseFuture().awaitUninterruptibly(IDLE_CLOSE_DELAY.toMillis());
            if (connections.size() == previousCount) {
                connections.forEach(
                        channel -> channel.pipeline().fireUserEventTriggered(HttpConnection.Event.CLOSE_IF_IDLE));
            }
        }
        connections.forEach(channel -> channel.pipeline().fireUserEventTriggered(HttpConnection.Event.FAIL_REQUESTS));
        connections.newCloseFuture().awaitUninterruptibly(IDLE_CLOSE_DELAY.toMillis());
        keyReloader.shutdown();
        ioThreads.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
