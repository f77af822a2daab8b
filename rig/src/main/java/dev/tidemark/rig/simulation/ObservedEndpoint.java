package dev.tidemark.rig.simulation;

import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Message;
import dev.tidemark.transport.Request;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/** Applies a defect to what one role sends, shows the result to the checkers, and detects failures with a delay. */
final class ObservedEndpoint implements Endpoint {
    private static final long MAX_DETECTION_DELAY_NANOS = Duration.ofMillis(400).toNanos();

    private record CachedLiveness(boolean responsive, long expiryNanos) {}

    private final Endpoint delegate;
    private final Simulation simulation;
    private final Defect defect;
    private final Checkers checkers;
    private final Map<String, CachedLiveness> livenessByNode = new HashMap<>();

    ObservedEndpoint(Endpoint delegate, SimulatedCluster cluster) {
        this.delegate = delegate;
        simulation = cluster.getSimulation();
        defect = cluster.getDefect();
        checkers = cluster.getCheckers();
    }

    @Override
    public Address getAddress() {
        return delegate.getAddress();
    }

    @Override
    public void send(Address destination, Lane lane, Message message) {
        checkers.bulk().checkLane(getAddress(), destination, defect.replaceLane(lane), message);
        delegate.send(destination, lane, (Message) defect.replaceMessage(message));
    }

    @Override
    @SuppressWarnings("unchecked") // A defect keeps the type of a request.
    public <R> CompletableFuture<R> call(Address destination, Lane lane, Request<R> request, Duration timeout) {
        checkers.bulk().checkLane(getAddress(), destination, defect.replaceLane(lane), request);
        CompletableFuture<R> response =
                delegate.call(destination, lane, (Request<R>) defect.replaceMessage(request), timeout);
        checkers.bulk().checkBudget(getAddress(), request, response);
        return response;
    }

    @Override
    public <M extends Message> void onMessage(Class<M> type, Executor executor, BiConsumer<Address, M> handler) {
        delegate.onMessage(type, executor, handler);
    }

    @Override
    public <R, Q extends Request<R>> void onRequest(
            Class<Q> type, Executor executor, BiFunction<Address, Q, CompletableFuture<R>> handler) {
        delegate.onRequest(
                type,
                executor,
                (sender, request) -> handler.apply(sender, request).thenApply(response -> {
                    R sent = request.getResponseType().cast(defect.replaceMessage(response));
                    checkers.checkResponse(getAddress(), request, sent);
                    return sent;
                }));
    }

    @Override
    public boolean isResponsive(String node) {
        return pollLiveness(node, MAX_DETECTION_DELAY_NANOS);
    }

    @Override
    public boolean isReachable(String node) {
        return pollLiveness(node, 10 * MAX_DETECTION_DELAY_NANOS);
    }

    private boolean pollLiveness(String node, long maxDelayNanos) {
        CachedLiveness liveness = livenessByNode.get(node);
        long nowNanos = simulation.getNanoTime();
        if (liveness == null || liveness.expiryNanos() <= nowNanos) {
            liveness = new CachedLiveness(delegate.isResponsive(node), Long.MAX_VALUE);
        }
        // A node that returns answers the pending pings at once, whatever their rate.
        long delayNanos = liveness.responsive() ? maxDelayNanos : MAX_DETECTION_DELAY_NANOS;
        if (liveness.expiryNanos() > nowNanos + delayNanos) {
            liveness = new CachedLiveness(
                    liveness.responsive(), nowNanos + simulation.getRandom().nextLong(delayNanos));
            livenessByNode.put(node, liveness);
        }
        return liveness.responsive();
    }
}
