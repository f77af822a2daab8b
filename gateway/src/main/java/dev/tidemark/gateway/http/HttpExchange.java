package dev.tidemark.gateway.http;

import dev.tidemark.core.ApiException;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.transport.netty.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One request, from its header to its response. The methods run on the connection's I/O thread; {@link #getResponse}
 * completes on any thread, and never exceptionally.
 */
final class HttpExchange {
    /** A larger body is decompressed and parsed on a worker thread. */
    private static final int MAX_INLINE_BODY_BYTES = 8 * 1024;

    /** A bulk's sources are only copied, which up to this size costs less than waking a worker. */
    private static final int MAX_INLINE_WRITE_BYTES = 64 * 1024;

    /** A socket's receive window takes a body of this size at once. The rest of a larger one may arrive only after a pause. */
    private static final int MAX_KERNEL_DATED_BYTES = 32 * 1024;

    private static final Set<String> CONTENT_ENCODINGS = Set.of("identity", "gzip", "x-gzip", "deflate");
    private static final Set<String> MEDIA_TYPES = Set.of(
            "application/json",
            "application/x-ndjson",
            "application/vnd.opensearch+json",
            "application/vnd.opensearch+x-ndjson");

    /** Filtering a response of this size can take seconds, for which no bulk should wait. */
    private static final int MIN_SLOW_FILTER_BYTES = 64 << 10;

    /** What the exchanges of one server share. */
    record Environment(
            AccessControl accessControl,
            RouteTable routes,
            RequestBudget budget,
            long maxRequestBytes,
            Executor workers,
            Executor readWorkers,
            Duration filterTimeout) {}

    /** A request that passed the checks on its header and has not started. */
    private record Admission(
            RequestTarget target,
            Route route,
            String encoding,
            RequestBudget.Reservation reservation,
            BodyBuffer body) {}

    private final Environment environment;
    private final HttpRequest head;
    private final Channel channel;
    private final RequestArrival arrival;
    private final AtomicReference<Duration> filterTimeout;
    private final long startNanos = System.nanoTime();
    private final CompletableFuture<RestResponse> response = new CompletableFuture<>();
    private final CompletableFuture<Void> disconnection = new CompletableFuture<>();
    private ResponseFormat format = ResponseFormat.PLAIN;
    private RequestBudget.@Nullable Reservation reservation;
    private @Nullable Admission admission;
    private Access access = Access.READ;
    private long receivedBytes;
    private long socketDelayNanos;
    private boolean exclusive;
    private boolean received;
    private boolean authenticated;

    HttpExchange(
            Environment environment, HttpRequest head, Channel channel, Map<String, Long> changeSeqNosByIndexName) {
        arrival = new RequestArrival(startNanos, changeSeqNosByIndexName);
        this.channel = channel;
        this.environment = environment;
        this.head = head;
        filterTimeout = new AtomicReference<>(environment.filterTimeout());
        try {
            if (head.decoderResult().isSuccess()) {
                admitRequest();
            }
        } catch (ApiException e) {
            rejectRequest(RestResponse.ofError(e));
        }
    }

    private void admitRequest() {
        Access role = environment.accessControl().authenticateRequest(head);
        authenticated = !AccessControl.isPublic(head);
        RequestTarget target = RequestTarget.parse(head.uri());
        format = ResponseFormat.parse(head, target.parameters());
        Route route = environment.routes().findRoute(head.method().name(), target);
        if (route == null) {
            rejectRequest(
                    environment.routes().describeMissingRoute(head.method().name(), target));
            return;
        }
        access = route.access();
        exclusive = route.exclusive();
        AccessControl.checkRole(role, route);
        RouteTable.checkParameters(route, target);
        long contentLength = HttpUtil.isTransferEncodingChunked(head) ? -1 : HttpUtil.getContentLength(head, 0L);
        BodyBuffer.checkSize(contentLength, environment.maxRequestBytes());
        String encoding =
                head.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity").toLowerCase(Locale.ROOT);
        if (!CONTENT_ENCODINGS.contains(encoding)) {
            throw new ApiException(
                    415, "illegal_argument_exception", "Content-Encoding [" + encoding + "] is not supported");
        }
        reservation = environment.budget().admitRequest(Math.max(contentLength, 0));
        BodyBuffer body = new BodyBuffer(reservation, environment.maxRequestBytes(), contentLength);
        admission = new Admission(target, route, encoding, reservation, body);
    }

    HttpRequest getHead() {
        return head;
    }

    Access getAccess() {
        return access;
    }

    boolean isExclusive() {
        return exclusive;
    }

    RequestArrival getArrival() {
        return arrival;
    }

    long getStartNanos() {
        return startNanos;
    }

    long getReceivedBytes() {
        return receivedBytes;
    }

    boolean isAuthenticated() {
        return authenticated;
    }

    boolean isReceived() {
        return received;
    }

    CompletableFuture<RestResponse> getResponse() {
        return response;
    }

    /** Discards {@code chunk} if the request has been rejected. */
    void receiveContent(ByteBuf chunk, boolean last, PauseDetector pauseDetector) {
        receivedBytes += chunk.readableBytes();
        received = last;
        if (access != Access.READ) {
            updateArrival(pauseDetector);
        }
        try {
            if (admission != null) {
                admission.body().appendBytes(chunk);
            }
        } catch (ApiException e) {
            rejectRequest(RestResponse.ofError(e));
        }
    }

    /** A request arrives with its last byte, less the time for which a pause has kept it in the socket. */
    private void updateArrival(PauseDetector pauseDetector) {
        boolean mayHaveWaited = pauseDetector.hasBacklog();
        if (mayHaveWaited && receivedBytes > MAX_KERNEL_DATED_BYTES) {
            socketDelayNanos = Math.max(socketDelayNanos, pauseDetector.readMaxDelayNanos());
        }
        if (received) {
            long lastByteDelayNanos =
                    mayHaveWaited || access == Access.ADMIN ? readLastByteDelayNanos(pauseDetector) : 0;
            arrival.setNanoTime(System.nanoTime() - Math.max(socketDelayNanos, lastByteDelayNanos));
        }
    }

    /** If the kernel does not date the bytes, they count as having waited for the whole of a recent pause. */
    private long readLastByteDelayNanos(PauseDetector pauseDetector) {
        return Sockets.readTimeSinceReceive(channel).map(Duration::toNanos).orElseGet(pauseDetector::readMaxDelayNanos);
    }

    /** Answers a request whose handler has not started. */
    void rejectRequest(RestResponse rejection) {
        admission = null;
        releaseBudget();
        response.complete(format.formatResponse(rejection, _ -> {}, () -> {}));
    }

    /** Starts the handler if the request is complete, and neither started nor rejected. */
    void maybeStartHandler() {
        Admission admitted = admission;
        if (admitted == null || !received) {
            return;
        }
        try {
            // The key may have been revoked while the body arrived, or while earlier requests of the connection ran.
            environment.accessControl().authorizeRequest(head, admitted.route());
        } catch (ApiException e) {
            authenticated = false;
            rejectRequest(RestResponse.ofError(e));
            return;
        }
        admission = null;
        if (admitted.body().getLength() <= (access == Access.WRITE ? MAX_INLINE_WRITE_BYTES : MAX_INLINE_BODY_BYTES)
                && admitted.encoding().equals("identity")) {
            runHandler(admitted);
        } else {
            environment.workers().execute(() -> runHandler(admitted));
        }
    }

    private void runHandler(Admission admitted) {
        CompletableFuture<RestResponse> result;
        try {
            result = callHandler(admitted);
            if (access == Access.READ) {
                // A read can wait for writes that follow the revocation of its key.
                result = result.thenApply(value -> {
                    environment.accessControl().authorizeRequest(head, admitted.route());
                    return value;
                });
            }
        } catch (RuntimeException | StackOverflowError e) {
            result = CompletableFuture.failedFuture(e);
        }
        RequestBudget.Reservation share = admitted.reservation();
        result.whenComplete((value, failure) -> {
            RestResponse plain = reserveResponse(
                    share, failure == null ? value : RestResponse.ofError(RestResponse.toApiException(failure)));
            if (format.changesBody(plain)) {
                long deadlineNanos = System.nanoTime()
                        + Objects.requireNonNull(filterTimeout.get()).toNanos();
                boolean isSlowRead = access == Access.READ
                        && !format.filters().isEmpty()
                        && plain.body().length >= MIN_SLOW_FILTER_BYTES;
                CompletableFuture.supplyAsync(
                                () -> formatResponse(share, plain, deadlineNanos),
                                isSlowRead ? environment.readWorkers() : environment.workers())
                        .exceptionally(formatFailure -> plain)
                        .thenAccept(response::complete);
            } else {
                response.complete(plain);
            }
        });
    }

    /** If the formatted body does not fit, a read fails. Another request has taken effect, so it gets {@code plain}. */
    private RestResponse formatResponse(RequestBudget.Reservation share, RestResponse plain, long deadlineNanos) {
        RestResponse result;
        try {
            result = format.formatResponse(plain, share::reserveBytes, () -> checkFilterDeadline(deadlineNanos));
        } catch (ApiException e) {
            result = access == Access.READ && plain.status() < 400 ? RestResponse.ofError(e) : plain;
        }
        share.setBytes(result.body().length);
        return result;
    }

    private void checkFilterDeadline(long deadlineNanos) {
        if (disconnection.isDone()) {
            throw ApiException.unavailable("the connection is closed");
        }
        if (System.nanoTime() - deadlineNanos > 0) {
            throw new ApiException(
                    504, "timeout_exception", "[filter_path] exceeded the read timeout; use fewer patterns with [**]");
        }
    }

    /** A read has no effect, so a response that does not fit is dropped: its client may never collect it. */
    private RestResponse reserveResponse(RequestBudget.Reservation share, RestResponse result) {
        RestResponse reserved = result;
        if (access == Access.READ) {
            try {
                share.setBytes(0);
                share.reserveBytes(result.body().length);
            } catch (ApiException e) {
                reserved = RestResponse.ofError(e);
            }
        }
        share.setBytes(reserved.body().length);
        return reserved;
    }

    private CompletableFuture<RestResponse> callHandler(Admission admitted) {
        BodyBuffer body = admitted.body();
        if (body.getLength() > 0 && !admitted.encoding().equals("identity")) {
            body = body.decompressBody(admitted.encoding());
        }
        if (body.getLength() > 0) {
            if (!admitted.route().acceptsBody()) {
                throw ApiException.illegalArgument("request [" + head.method() + " "
                        + admitted.target().path() + "] does not support having a body");
            }
            // A web page can send any other type, or none, to a loopback port without a CORS preflight.
            String contentType = head.headers().get(HttpHeaderNames.CONTENT_TYPE, "");
            if (!MEDIA_TYPES.contains(contentType.split(";", 2)[0].strip().toLowerCase(Locale.ROOT))) {
                String problem = contentType.isEmpty() ? "is missing" : "[" + contentType + "] is not supported";
                return CompletableFuture.completedFuture(
                        RestResponse.ofProtocolError(406, "Content-Type header " + problem));
            }
        }
        RestRequest request = new RestRequest(
                environment.accessControl(),
                head,
                admitted.target(),
                admitted.route(),
                body.toByteArray(),
                admitted.reservation(),
                disconnection,
                channel,
                arrival,
                filterTimeout);
        return admitted.route().handler().handleRequest(request);
    }

    /** Answers a request that has outlasted the server's drain timeout. Its handler ends as after a disconnection. */
    void failAtStop() {
        admission = null;
        response.complete(
                RestResponse.ofError(ApiException.unavailable("this gateway has stopped before the request ended"
                        + (access == Access.READ ? "" : "; it may have taken effect"))));
        disconnection.complete(null);
    }

    /** Reports that the connection is closed. A running handler keeps its share of the budget until it ends. */
    void abortRequest() {
        if (admission != null) {
            rejectRequest(RestResponse.ofError(ApiException.unavailable("the connection is closed")));
        }
        disconnection.complete(null);
        response.thenRun(this::releaseBudget);
    }

    void releaseBudget() {
        if (reservation != null) {
            reservation.releaseBytes();
        }
    }
}
