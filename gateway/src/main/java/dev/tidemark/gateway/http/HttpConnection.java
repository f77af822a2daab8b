package dev.tidemark.gateway.http;

import dev.tidemark.core.ApiException;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.transport.SendBatch;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * One client connection, confined to its I/O thread. Pipelined reads run concurrently, any other request runs alone,
 * and responses leave in request order, one at a time.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final int MAX_PIPELINE_DEPTH = 32;
    private static final long NANOS_PER_BYTE_AT_MINIMUM_RATE = TimeUnit.SECONDS.toNanos(1) / (64 * 1024);

    /** The timeouts of a connection. */
    record Timeouts(Duration idle, Duration transfer) {}

    enum Event {
        CLOSE_IF_IDLE,
        FAIL_REQUESTS
    }

    private final BooleanSupplier serverStopping;
    private final HttpExchange.Environment environment;
    private final Timeouts timeouts;
    private final HttpMetrics metrics;
    private final PauseDetector pauseDetector;
    private final Map<String, Long> changeSeqNosByIndexName = new ConcurrentHashMap<>();
    private final ArrayDeque<HttpExchange> exchanges = new ArrayDeque<>(2);

    /** The exchange whose body is arriving. It may already have been answered with a rejection. */
    private @Nullable HttpExchange receiving;

    private @Nullable Future<?> timeoutCheck;
    private boolean continueExpected;
    private boolean writing;
    private boolean closing;
    private boolean authenticated;
    private long writeDeadlineNanos;
    private long idleSinceNanos = System.nanoTime();

    HttpConnection(
            HttpExchange.Environment environment,
            Timeouts timeouts,
            HttpMetrics metrics,
            PauseDetector pauseDetector,
            BooleanSupplier serverStopping) {
        this.pauseDetector = pauseDetector;
        this.serverStopping = serverStopping;
        this.environment = environment;
        this.timeouts = timeouts;
        this.metrics = metrics;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        long interval = Math.max(
                Math.min(timeouts.idle().toMillis(), timeouts.transfer().toMillis()) / 4, 10);
        timeoutCheck = context.executor()
                .scheduleWithFixedDelay(() -> checkTimeouts(context), interval, interval, TimeUnit.MILLISECONDS);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (timeoutCheck != null) {
            timeoutCheck.cancel(false);
        }
        abandonExchanges();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event == Event.CLOSE_IF_IDLE && exchanges.isEmpty()) {
            context.close();
        } else if (event == Event.FAIL_REQUESTS) {
            exchanges.forEach(HttpExchange::failAtStop);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.atLevel(cause instanceof IOException || cause.getCause() instanceof SSLException ? Level.DEBUG : Level.WARN)
                .setCause(cause)
                .log("Closing the HTTP connection from {}", context.channel().remoteAddress());
        context.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (closing) {
            return;
        }
        if (message instanceof HttpRequest head) {
            HttpExchange previous = exchanges.peekLast();
            if (previous != null && previous.getAccess() != Access.READ) {
                // The kernel dates only the last bytes in the socket, which may be those of this later request.
                previous.getArrival().lowerNanoTime(pauseDetector.readEarliestArrivalNanos());
            }
            HttpExchange opened = new HttpExchange(environment, head, context.channel(), changeSeqNosByIndexName);
            receiving = opened;
            authenticated |= opened.isAuthenticated();
            exchanges.add(opened);
            continueExpected = HttpUtil.is100ContinueExpected(head);
            opened.getResponse()
                    .thenRun(() -> SendBatch.submitTask(context.executor(), () -> advanceExchanges(context)));
        }
        HttpExchange exchange = receiving;
        if (exchange == null) {
            return;
        }
        if (message.decoderResult().isFailure()) {
            HttpUtil.setKeepAlive(exchange.getHead(), false);
            exchange.rejectRequest(RestResponse.ofError(ApiException.illegalArgument(
                    "malformed HTTP request: " + message.decoderResult().cause().getMessage())));
        } else if (message instanceof HttpContent content) {
            continueExpected = false;
            exchange.receiveContent(content.content(), message instanceof LastHttpContent, pauseDetector);
            receiving = exchange.isReceived() ? null : exchange;
        }
        if (exchange.isReceived()
                && (exchange.getAccess() == Access.ADMIN
                        || (exchange.getAccess() == Access.WRITE && pauseDetector.hasBacklog()))) {
            // Its arrival is final once the rest of this read has been decoded.
            context.executor().execute(() -> advanceExchanges(context));
        } else {
            advanceExchanges(context);
        }
    }

    private void advanceExchanges(ChannelHandlerContext context) {
        for (HttpExchange exchange : exchanges) {
            if (!exchange.isExclusive() || exchange.equals(exchanges.peek())) {
                exchange.maybeStartHandler();
            }
            if (exchange.isExclusive()) {
                break;
            }
        }
        HttpExchange first = exchanges.peek();
        if (first != null && !writing) {
            if (first.getResponse().isDone()) {
                writeResponse(context, first);
            } else if (continueExpected && first.equals(receiving)) {
                continueExpected = false;
                context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            }
        }
        context.channel().config().setAutoRead(exchanges.size() < MAX_PIPELINE_DEPTH);
    }

    private void writeResponse(ChannelHandlerContext context, HttpExchange exchange) {
        RestResponse response = exchange.getResponse().join();
        // Without a 100 response, the client may or may not send the body, so the next request cannot be found.
        boolean keepAlive = exchange.isAuthenticated()
                && HttpUtil.isKeepAlive(exchange.getHead())
                && !(continueExpected && exchange.equals(receiving))
                && !(serverStopping.getAsBoolean() && exchanges.size() == 1);
        long now = System.nanoTime();
        metrics.recordResponse(exchange.getAccess(), response.status(), now - exchange.getStartNanos());
        writing = true;
        writeDeadlineNanos = computeTransferDeadline(now, response.body().length);
        context.writeAndFlush(encodeResponse(exchange.getHead(), response, keepAlive))
                .addListener(result -> {
                    writing = false;
                    idleSinceNanos = System.nanoTime();
                    exchanges.remove(exchange);
                    exchange.releaseBudget();
                    if (!keepAlive || !result.isSuccess()) {
                        closeConnection(context, result.isSuccess() && !exchange.isReceived());
                    } else if (exchanges.isEmpty()) {
                        changeSeqNosByIndexName.clear();
                    } else {
                        context.executor().execute(() -> advanceExchanges(context));
                    }
                });
    }

    private static FullHttpResponse encodeResponse(HttpRequest head, RestResponse response, boolean keepAlive) {
        FullHttpResponse encoded = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.status()),
                head.method().equals(HttpMethod.HEAD)
                        ? Unpooled.EMPTY_BUFFER
                        : Unpooled.wrappedBuffer(response.body()));
        HttpHeaders headers = encoded.headers()
                .add(HttpHeaderNames.CONTENT_TYPE, response.contentType())
                .addInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length);
        for (Map.Entry<String, String> header : response.headers()) {
            headers.add(header.getKey(), header.getValue());
        }
        if (response.status() == HttpResponseStatus.UNAUTHORIZED.code()) {
            headers.add(
                    HttpHeaderNames.WWW_AUTHENTICATE, List.of("Basic realm=\"Tidemark\"", "Bearer realm=\"Tidemark\""));
        }
        String opaqueId = head.headers().get("X-Opaque-Id");
        if (opaqueId != null) {
            headers.add("X-Opaque-Id", opaqueId);
        }
        if (!keepAlive || !head.protocolVersion().isKeepAliveDefault()) {
            headers.add(HttpHeaderNames.CONNECTION, keepAlive ? "keep-alive" : "close");
        }
        return encoded;
    }

    /** Closing a socket with unread input resets it, which can discard the response before the client reads it. */
    private void closeConnection(ChannelHandlerContext context, boolean inputPending) {
        abandonExchanges();
        if (inputPending && context.channel() instanceof DuplexChannel channel) {
            channel.shutdownOutput();
            channel.config().setAutoRead(true);
            context.executor().schedule(() -> context.close(), 2, TimeUnit.SECONDS);
        } else {
            context.close();
        }
    }

    private void abandonExchanges() {
        closing = true;
        receiving = null;
        while (!exchanges.isEmpty()) {
            exchanges.remove().abortRequest();
        }
    }

    private void checkTimeouts(ChannelHandlerContext context) {
        long now = System.nanoTime();
        HttpExchange exchange = receiving;
        if (writing) {
            if (now - writeDeadlineNanos > 0) {
                context.close();
            }
        } else if (exchange != null && (exchanges.isEmpty() || exchange.equals(exchanges.peek()))) {
            long startNanos = Math.max(exchange.getStartNanos(), idleSinceNanos);
            if (now - computeTransferDeadline(startNanos, exchange.getReceivedBytes()) > 0) {
                expireRequest(context, exchange);
            }
        } else if (exchanges.isEmpty()) {
            // Until it has sent a whole header with a valid key, a client holds a connection only briefly.
            long timeoutNanos = timeouts.idle().toNanos();
            if (now - idleSinceNanos
                    > (authenticated
                            ? timeoutNanos
                            : Math.min(timeoutNanos, timeouts.transfer().toNanos()))) {
                context.close();
            }
        }
    }

    private void expireRequest(ChannelHandlerContext context, HttpExchange exchange) {
        if (exchanges.isEmpty()) {
            context.close();
            return;
        }
        HttpUtil.setKeepAlive(exchange.getHead(), false);
        exchange.rejectRequest(RestResponse.ofError(new ApiException(
                408, "request_timeout_exception", "the request body did not arrive within [http.transfer_timeout]")));
    }

    private long computeTransferDeadline(long startNanos, long byteCount) {
        return startNanos + timeouts.transfer().toNanos() + byteCount * NANOS_PER_BYTE_AT_MINIMUM_RATE;
    }
}
