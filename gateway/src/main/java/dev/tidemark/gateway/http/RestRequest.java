package dev.tidemark.gateway.http;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.config.Units;
import dev.tidemark.protocol.access.Access;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/** A routed request with its complete, decompressed body. Thread-safe. */
public final class RestRequest {
    /** The heap for what each byte of JSON adds to a tree. A branch would be mispredicted at most of these characters. */
    private static final int[] TREE_BYTES_BY_CHARACTER = IntStream.range(0, 256)
            .map(character -> switch (character) {
                case '{' -> 160;
                case '[', ':', ',' -> 80;
                default -> 0;
            })
            .toArray();

    /** Longer timeouts are shortened, so that a deadline in nanoseconds cannot overflow. */
    private static final Duration MAX_DURATION = Duration.ofDays(365);

    private final AccessControl accessControl;
    private final HttpRequest head;
    private final RequestTarget target;
    private final Route route;
    private final byte[] body;
    private final RequestBudget.Reservation reservation;
    private final CompletableFuture<Void> disconnection;
    private final Channel channel;
    private final RequestArrival arrival;
    private final AtomicReference<Duration> filterTimeout;

    RestRequest(
            AccessControl accessControl,
            HttpRequest head,
            RequestTarget target,
            Route route,
            byte[] body,
            RequestBudget.Reservation reservation,
            CompletableFuture<Void> disconnection,
            Channel channel,
            RequestArrival arrival,
            AtomicReference<Duration> filterTimeout) {
        this.filterTimeout = filterTimeout;
        this.accessControl = accessControl;
        this.head = head;
        this.target = target;
        this.route = route;
        this.body = body;
        this.reservation = reservation;
        this.disconnection = disconnection;
        this.channel = channel;
        this.arrival = arrival;
    }

    /** Returns the value of a path variable of the route, such as {@code "{id}"}, or null if the route lacks it. */
    public @Nullable String findPathVariable(String variable) {
        int position = route.segments().indexOf(variable);
        return position < 0 ? null : target.segments().get(position);
    }

    public Route getRoute() {
        return route;
    }

    public String getPathVariable(String variable) {
        return target.segments().get(route.segments().indexOf(variable));
    }

    /** Returns the one index that the path names. */
    public String getIndexName() {
        return checkSingleIndex(getPathVariable("{index}"));
    }

    public @Nullable String findIndexName() {
        String indexName = findPathVariable("{index}");
        return indexName == null ? null : checkSingleIndex(indexName);
    }

    public static String checkSingleIndex(String indexName) {
        if (indexName.indexOf(',') >= 0 || indexName.indexOf('*') >= 0) {
            throw ApiException.illegalArgument(
                    "index lists and wildcards are not supported, expected one index name, got [" + indexName + "]");
        }
        return indexName;
    }

    /** Returns the current role of the request's key, or throws status 401 or 403 if it no longer allows the request. */
    public Access authorizeRequest() {
        return accessControl.authorizeRequest(head, route);
    }

    public String findKeyName() {
        return accessControl.findKeyName(head);
    }

    /** Parses every occurrence of a parameter and of a header. {@code parser} throws {@link IllegalArgumentException}. */
    public <T> List<T> parseAllValues(String parameterName, String headerName, Function<String, T> parser) {
        List<T> values = new ArrayList<>();
        for (Map.Entry<String, String> pair : target.queryPairs()) {
            if (pair.getKey().equals(parameterName)) {
                values.add(parseValue(parameterName, pair.getValue(), parser));
            }
        }
        head.headers()
                .valueStringIterator(headerName)
                .forEachRemaining(text -> values.add(parseValue(headerName, text, parser)));
        return values;
    }

    public @Nullable String findHeader(String name) {
        return head.headers().get(name);
    }

    public Map<String, String> getParameters() {
        return target.parameters();
    }

    /** Returns null if the parameter is absent. {@code parser} throws {@link IllegalArgumentException}. */
    public <T> @Nullable T findParameter(String name, Function<String, T> parser) {
        String text = target.parameters().get(name);
        return text == null ? null : parseValue(name, text, parser);
    }

    public <T> T getParameter(String name, Function<String, T> parser, T defaultValue) {
        T value = findParameter(name, parser);
        return value == null ? defaultValue : value;
    }

    public boolean getBoolean(String name, boolean defaultValue) {
        return getParameter(name, RestRequest::parseBoolean, defaultValue);
    }

    public Duration getDuration(String name, Duration defaultValue) {
        Duration duration = getParameter(name, Units::parseDuration, defaultValue);
        return duration.compareTo(MAX_DURATION) > 0 ? MAX_DURATION : duration;
    }

    /** Converts the {@link IllegalArgumentException} of {@code parser} to a 400 that names the parameter. */
    public static <T> T parseValue(String name, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw ApiException.illegalArgument(
                    "failed to parse [" + name + "] with value [" + text + "]: " + e.getMessage());
        }
    }

    public static boolean parseBoolean(String text) {
        return switch (text) {
            case "", "true" -> true;
            case "false" -> false;
            default -> throw new IllegalArgumentException("only [true] or [false] are allowed");
        };
    }

    public byte[] getBody() {
        return body;
    }

    public byte[] getRequiredBody() {
        if (body.length == 0) {
            throw new ApiException(400, "parse_exception", "request body is required");
        }
        return body;
    }

    /** Parses the body as a JSON object. An absent body is an empty object. */
    public ObjectNode parseBodyObject() {
        if (body.length == 0) {
            return Json.MAPPER.createObjectNode();
        }
        reserveMemoryForTree();
        try {
            if (Json.MAPPER.readTree(body) instanceof ObjectNode object) {
                return object;
            }
        } catch (JacksonException e) {
            throw new ApiException(
                    400, "parse_exception", "failed to parse the request body: " + e.getOriginalMessage());
        }
        throw new ApiException(400, "parse_exception", "the request body must be a JSON object");
    }

    /** Counts memory that the handler is about to use against the gateway's budget, or throws status 413 or 429. */
    public void reserveMemory(long byteCount) {
        reservation.reserveBytes(byteCount);
    }

    /** Counts this request as a low-priority write until the result is run, or throws an {@link ApiException} of status 429. */
    public Runnable reserveLowPriorityShare() {
        return reservation.reserveLowPriorityShare();
    }

    /** Reserves an upper bound of the heap for the body as a JSON tree, which can be 40 times its size. */
    public void reserveMemoryForTree() {
        reserveMemory(estimateTreeBytes(body));
    }

    public static long estimateTreeBytes(byte[] body) {
        long byteCount = 3L * body.length;
        for (byte character : body) {
            byteCount += TREE_BYTES_BY_CHARACTER[Byte.toUnsignedInt(character)];
        }
        return byteCount;
    }

    /** Cancels {@code future} if the client closes its connection first, and returns it. */
    public <T> CompletableFuture<T> cancelOnDisconnect(CompletableFuture<T> future) {
        disconnection.thenRun(() -> future.cancel(false));
        return future;
    }

    /**
     * Completes on the I/O thread, once {@link #isDisconnected} reflects a close that preceded this call. After a pause of the process, a
     * request and the close that abandoned it wait in the socket together.
     */
    public CompletableFuture<Void> pollConnection() {
        CompletableFuture<Void> polled = new CompletableFuture<>();
        // Netty polls its sockets between a task and any task that this one schedules.
        channel.eventLoop().execute(() -> {
            var _ = channel.eventLoop().schedule(() -> polled.complete(null), 1, TimeUnit.MILLISECONDS);
        });
        return polled;
    }

    /** As {@link #pollConnection}, but fails if the connection is closed. */
    public CompletableFuture<Void> confirmConnection() {
        return pollConnection().thenRun(() -> {
            if (isDisconnected()) {
                throw ApiException.unavailable("the connection is closed");
            }
        });
    }

    public RequestArrival getArrival() {
        return arrival;
    }

    /** Sets the time within which {@code filter_path} must be applied to the response. */
    public void setFilterTimeout(Duration timeout) {
        filterTimeout.set(timeout);
    }

    public boolean isDisconnected() {
        return disconnection.isDone();
    }
}
