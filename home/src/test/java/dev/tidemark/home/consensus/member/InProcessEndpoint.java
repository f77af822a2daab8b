package dev.tidemark.home.consensus.member;

import dev.tidemark.core.Json;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.CallException;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Message;
import dev.tidemark.transport.Request;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/** An endpoint that calls its peers' handlers directly, with serialized copies of the messages. */
final class InProcessEndpoint implements Endpoint {
    private final Address address;
    private final Function<String, Optional<InProcessEndpoint>> findReachablePeer;
    private final Map<Class<?>, BiFunction<Address, Object, CompletableFuture<?>>> handlers = new ConcurrentHashMap<>();

    InProcessEndpoint(Address address, Function<String, Optional<InProcessEndpoint>> findReachablePeer) {
        this.address = address;
        this.findReachablePeer = findReachablePeer;
    }

    @Override
    public Address getAddress() {
        return address;
    }

    @Override
    public void send(Address destination, Lane lane, Message message) {
        var _ = deliverPayload(destination, message);
    }

    @Override
    public <R> CompletableFuture<R> call(Address destination, Lane lane, Request<R> request, Duration timeout) {
        return deliverPayload(destination, request)
                .thenApply(response -> copyRecord(response, request.getResponseType()))
                .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public <M extends Message> void onMessage(Class<M> type, Executor executor, BiConsumer<Address, M> handler) {
        handlers.put(
                type,
                (sender, message) ->
                        CompletableFuture.runAsync(() -> handler.accept(sender, copyRecord(message, type)), executor));
    }

    @Override
    public <R, Q extends Request<R>> void onRequest(
            Class<Q> type, Executor executor, BiFunction<Address, Q, CompletableFuture<R>> handler) {
        handlers.put(
                type,
                (sender, request) -> CompletableFuture.completedFuture(copyRecord(request, type))
                        .thenComposeAsync(copy -> handler.apply(sender, copy), executor));
    }

    @Override
    public boolean isResponsive(String node) {
        return findReachablePeer.apply(node).isPresent();
    }

    private CompletableFuture<?> deliverPayload(Address destination, Object payload) {
        return findReachablePeer
                .apply(destination.node())
                .map(peer -> peer.handlers.get(payload.getClass()))
                .<CompletableFuture<?>>map(handler -> handler.apply(address, payload))
                .orElseGet(() -> CompletableFuture.failedFuture(new CallException("unreachable", false)));
    }

    private static <T> T copyRecord(Object value, Class<T> type) {
        return Json.BINARY_MAPPER.readValue(Json.BINARY_MAPPER.writeValueAsBytes(value), type);
    }
}
