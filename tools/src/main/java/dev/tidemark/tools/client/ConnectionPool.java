package dev.tidemark.tools.client;

import dev.tidemark.transport.netty.Sockets;
import dev.tidemark.transport.tls.SecurityDirectory;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * Keep-alive connections to one gateway, each with at most one request in flight. All state is confined to one event
 * loop; {@link #submit} and {@link #close} may be called from any thread.
 */
final class ConnectionPool {
    private static final int MAX_QUEUED_REQUESTS = 50_000;
    private static final int MAX_RESPONSE_BYTES = 512 << 20;
    private static final int CONNECT_TIMEOUT_MILLIS = 3_000;

    /**
     * A TLS handshake costs as much as dozens of requests. After a stall, a connection for each overdue request would
     * prolong the stall, so connections are opened at this interval once a burst of them has been used.
     */
    private static final long CONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private static final int CONNECT_BURST_COUNT = 32;

    private final EventLoop loop;
    private final URI gateway;
    private final int port;
    private final String pathPrefix;
    private final @Nullable SslContext sslContext;
    private final @Nullable String authorization;
    private final int connectionLimit;
    private final ConnectionPolicy policy;
    private final ArrayDeque<Connection> idleConnections = new ArrayDeque<>();
    private final SequencedSet<Exchange> queuedExchanges = new LinkedHashSet<>();
    private int connectionCount;
    private int connectingCount;
    private long responseCount;
    private long nextConnectNanos = System.nanoTime() - CONNECT_BURST_COUNT * CONNECT_INTERVAL_NANOS;
    private boolean connectScheduled;
    private boolean closed;

    ConnectionPool(EventLoop loop, URI gateway, Credentials credentials, int connectionLimit, ConnectionPolicy policy) {
        boolean secure = "https".equals(gateway.getScheme());
        if (gateway.getHost() == null
                || gateway.getUserInfo() != null
                || gateway.getQuery() != null
                || gateway.getFragment() != null
                || !(secure || "http".equals(gateway.getScheme()))) {
            throw new IllegalArgumentException("expected a URL such as http://127.0.0.1:9200, got "
                    + (gateway.toString().matches(".*[@?#].*")
                            ? "one with [@], [?] or [#]; pass the API key in TIDEMARK_API_KEY"
                            : "[" + gateway + "]"));
        }
        this.loop = loop;
        this.gateway = gateway;
        this.port = gateway.getPort() >= 0 ? gateway.getPort() : secure ? 443 : 80;
        this.pathPrefix = gateway.getRawPath().replaceAll("/+$", "");
        this.sslContext = secure ? getSslContext(credentials) : null;
        boolean confidential = secure || SecurityDirectory.isLoopback(gateway.getHost());
        this.authorization = credentials.apiKey() == null || !confidential ? null : "Bearer " + credentials.apiKey();
        this.connectionLimit = connectionLimit;
        this.policy = policy;
    }

    private static SslContext getSslContext(Credentials credentials) {
        SslContext configured = credentials.sslContext();
        return configured != null ? configured : Credentials.createSslContext(null);
    }

    /** Calls exactly one of the two callbacks. */
    void submit(
            RestRequest request,
            long deadlineNanos,
            Consumer<RestResponse> onResponse,
            Consumer<RequestFailedException> onFailure) {
        Exchange exchange = new Exchange(request, deadlineNanos, onResponse, onFailure);
        try {
            loop.execute(() -> startExchange(exchange));
        } catch (RejectedExecutionException e) {
            exchange.failRequest("the client is closed");
        }
    }

    void close() {
        loop.execute(() -> {
            closed = true;
            failQueuedExchanges("the client is closed");
        });
    }

    private void startExchange(Exchange exchange) {
        if (closed || queuedExchanges.size() >= MAX_QUEUED_REQUESTS) {
            exchange.failRequest(
                    closed ? "the client is closed" : MAX_QUEUED_REQUESTS + " requests are already queued");
            return;
        }
        if (exchange.sendDeadlineNanos - System.nanoTime() <= 0) {
            exchange.failUnsentRequest();
            return;
        }
        exchange.scheduleExpiry(exchange.sendDeadlineNanos);
        // A gateway soon closes a connection that has carried no request, which could race with its first one.
        Connection oldest = idleConnections.peekFirst();
        Connection connection =
                oldest != null && !oldest.used ? idleConnections.pollFirst() : idleConnections.pollLast();
        if (connection != null) {
            connection.writeRequest(exchange);
        } else {
            queuedExchanges.add(exchange);
            connectIfNeeded();
        }
    }

    private void connectIfNeeded() {
        while (!connectScheduled
                && !closed
                && connectionCount < connectionLimit
                && connectingCount < queuedExchanges.size()
                && (policy.reconnects() || connectingCount < CONNECT_BURST_COUNT)) {
            long nowNanos = System.nanoTime();
            long delayNanos = Math.max(nextConnectNanos - nowNanos, -CONNECT_BURST_COUNT * CONNECT_INTERVAL_NANOS);
            if (delayNanos > 0 && !policy.reconnects()) {
                connectScheduled = true;
                loop.schedule(
                        () -> {
                            connectScheduled = false;
                            connectIfNeeded();
                        },
                        delayNanos,
                        TimeUnit.NANOSECONDS);
            } else {
                nextConnectNanos = nowNanos + delayNanos + CONNECT_INTERVAL_NANOS;
                openConnection();
            }
        }
    }

    private void openConnection() {
        connectionCount++;
        connectingCount++;
        long earlierResponseCount = responseCount;
        new Bootstrap()
                .group(loop)
                .channel(Sockets.getChannelType())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (sslContext != null) {
                            channel.pipeline().addLast(sslContext.newHandler(channel.alloc(), gateway.getHost(), port));
                        }
                        channel.pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                                        new Connection(channel));
                    }
                })
                .connect(gateway.getHost(), port)
                .addListener((ChannelFutureListener) connected -> {
                    SslHandler tls = connected.isSuccess()
                            ? connected.channel().pipeline().get(SslHandler.class)
                            : null;
                    Future<?> established = tls == null ? connected : tls.handshakeFuture();
                    established.addListener(
                            result -> finishConnect(connected.channel(), result, responseCount > earlierResponseCount));
                });
    }

    /** While the gateway is {@code responding} on other connections, the queued requests wait for those. */
    private void finishConnect(Channel channel, Future<?> result, boolean responding) {
        connectingCount--;
        Connection connection = result.isSuccess() ? channel.pipeline().get(Connection.class) : null;
        if (connection == null) {
            connectionCount--;
            // Only handshakes are rate-limited: requests to a gateway that refuses connections must fail without delay.
            nextConnectNanos -= CONNECT_INTERVAL_NANOS;
            String reason = result.isSuccess() ? "connection closed" : describeCause(result.cause());
            if (policy.reconnects() && !queuedExchanges.isEmpty()) {
                queuedExchanges.removeFirst().failRequest(reason);
            } else if (!responding) {
                failQueuedExchanges(reason);
            }
        } else {
            connection.releaseConnection();
            channel.closeFuture().addListener(ignored -> connection.handleClose());
        }
        connectIfNeeded();
    }

    private void failQueuedExchanges(String reason) {
        List.copyOf(queuedExchanges).forEach(exchange -> exchange.failRequest(reason));
        queuedExchanges.clear();
    }

    private static String describeCause(Throwable cause) {
        if (cause instanceof SSLHandshakeException) {
            Throwable detail = cause.getCause() != null ? cause.getCause() : cause;
            return "TLS handshake failed: " + detail.getMessage()
                    + ". Check that --ca-cert or TIDEMARK_CA_CERT names the cluster's ca.crt.";
        }
        return cause.getMessage() == null ? cause.toString() : cause.getMessage();
    }

    private final class Exchange {
        final RestRequest request;
        final long deadlineNanos;
        final long sendDeadlineNanos;
        final Consumer<RestResponse> onResponse;
        final Consumer<RequestFailedException> onFailure;

        @Nullable
        Future<?> timer;

        /** Set before the first byte is written, so a failure with no connection is known to be unsent. */
        @Nullable
        Connection connection;

        long sentNanos;
        boolean failed;

        Exchange(
                RestRequest request,
                long deadlineNanos,
                Consumer<RestResponse> onResponse,
                Consumer<RequestFailedException> onFailure) {
            this.request = request;
            this.deadlineNanos = deadlineNanos;
            Duration sendTimeout = policy.sendTimeout();
            sendDeadlineNanos = sendTimeout == null
                    ? deadlineNanos
                    : deadlineNanos
                            - Math.max(0, request.timeout().minus(sendTimeout).toNanos());
            this.onResponse = onResponse;
            this.onFailure = onFailure;
        }

        void scheduleExpiry(long expiryNanos) {
            timer = loop.schedule(this::expireRequest, expiryNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }

        /**
         * Unless the policy reconnects, the connection gets the whole timeout from the send. In a backlog every request expires just
         * after its send, so closing then would leave no connection to drain the backlog.
         */
        void expireRequest() {
            Connection sender = connection;
            if (sender == null) {
                queuedExchanges.remove(this);
                failUnsentRequest();
            } else if (deadlineNanos - System.nanoTime() > 0) {
                scheduleExpiry(deadlineNanos);
            } else {
                String reason = describeTimeout();
                failRequest(reason);
                long delayNanos =
                        policy.reconnects() ? 0 : sentNanos + request.timeout().toNanos() - System.nanoTime();
                timer = loop.schedule(() -> sender.abortConnection(reason), delayNanos, TimeUnit.NANOSECONDS);
            }
        }

        void failUnsentRequest() {
            failRequest(
                    sendDeadlineNanos == deadlineNanos ? describeTimeout() : "no connection within the send timeout");
        }

        private String describeTimeout() {
            return "timeout after " + request.timeout().toMillis() + " ms";
        }

        void cancelTimer() {
            if (timer != null) {
                timer.cancel(false);
            }
        }

        void failRequest(String reason) {
            cancelTimer();
            if (!failed) {
                failed = true;
                onFailure.accept(new RequestFailedException(gateway, request, connection != null, reason));
            }
        }
    }

    private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
        private final Channel channel;
        private @Nullable Exchange current;
        private boolean used;

        Connection(Channel channel) {
            this.channel = channel;
        }

        void writeRequest(Exchange exchange) {
            current = exchange;
            used = true;
            exchange.connection = this;
            RestRequest request = exchange.request;
            FullHttpRequest message = new DefaultFullHttpRequest(
                    HttpVersion.HTTP_1_1,
                    HttpMethod.valueOf(request.method()),
                    pathPrefix + request.path(),
                    Unpooled.wrappedBuffer(request.body()));
            message.headers().set(HttpHeaderNames.HOST, gateway.getRawAuthority());
            message.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, request.body().length);
            if (request.body().length > 0) {
                message.headers().set(HttpHeaderNames.CONTENT_TYPE, request.contentType());
            }
            if (authorization != null) {
                message.headers().set(HttpHeaderNames.AUTHORIZATION, authorization);
            }
            exchange.sentNanos = System.nanoTime();
            channel.writeAndFlush(message, channel.voidPromise());
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
            Exchange exchange = current;
            if (exchange == null || message.decoderResult().isFailure()) {
                abortConnection("malformed or truncated HTTP response");
                return;
            }
            current = null;
            responseCount++;
            exchange.cancelTimer();
            RestResponse response = new RestResponse(
                    gateway,
                    message.status().code(),
                    message.headers(),
                    ByteBufUtil.getBytes(message.content()),
                    exchange.sentNanos,
                    System.nanoTime());
            if (HttpUtil.isKeepAlive(message) && channel.isActive()) {
                releaseConnection();
            } else {
                channel.close();
            }
            if (!exchange.failed) {
                exchange.onResponse.accept(response);
            }
        }

        void releaseConnection() {
            if (!queuedExchanges.isEmpty()) {
                writeRequest(queuedExchanges.removeFirst());
            } else if (used) {
                idleConnections.addLast(this);
            } else {
                idleConnections.addFirst(this);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            abortConnection(describeCause(cause));
        }

        void abortConnection(String reason) {
            Exchange exchange = current;
            current = null;
            idleConnections.remove(this);
            channel.close();
            if (exchange != null) {
                exchange.failRequest(reason);
            }
        }

        void handleClose() {
            connectionCount--;
            abortConnection("connection closed");
            connectIfNeeded();
        }
    }
}
