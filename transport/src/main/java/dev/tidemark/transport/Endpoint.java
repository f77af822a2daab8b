package dev.tidemark.transport;

import dev.tidemark.transport.tls.CertificateExpiry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/**
 * The network as one role of one node uses it. Thread-safe and non-blocking. Delivery is best effort and unordered:
 * a message is dropped when its connection is down or a bounded queue is full. A node may address itself.
 */
public interface Endpoint {
    Address getAddress();

    void send(Address destination, Lane lane, Message message);

    /**
     * Sends {@code request}; the response returns on the same lane and route. The future completes on a transport thread.
     * It fails with the handler's {@code ApiException} (status 500 for any other exception), or with {@link
     * CallException} after {@code timeout}, or as soon as the connection to the first hop is lost or a full queue
     * drops the response.
     */
    <R> CompletableFuture<R> call(Address destination, Lane lane, Request<R> request, Duration timeout);

    /** Registers the one handler for {@code type}. It receives the sender's address and runs on {@code executor}. */
    <M extends Message> void onMessage(Class<M> type, Executor executor, BiConsumer<Address, M> handler);

    /** Registers the one handler for {@code type}. It receives the sender's address and runs on {@code executor}. */
    <R, Q extends Request<R>> void onRequest(
            Class<Q> type, Executor executor, BiFunction<Address, Q, CompletableFuture<R>> handler);

    /**
     * Returns whether {@code node} has recently answered a heartbeat on a direct connection. It turns false for a
     * dead, paused or partitioned node within about 150 ms inside a region and 500 ms between regions. The first call
     * starts the heartbeats. The result is a routing hint that no safety property may depend on.
     */
    boolean isResponsive(String node);

    /**
     * As {@link #isResponsive}, for a caller that asks about hundreds of nodes. Unless that method is called too, the node gets a tenth of
     * the heartbeats, so a pause or a partition is detected ten times later. A closed connection is detected at once.
     */
    default boolean isReachable(String node) {
        return isResponsive(node);
    }

    /** Extends {@link #isBlocked} to the one thread of {@code loop}, which must be idle, until that thread ends. */
    default void watchLoop(Executor loop) {}

    /** Returns whether a thread of this node's transport is blocked. The node then counts as paused for all others. */
    default boolean isBlocked() {
        return false;
    }

    /**
     * Prepares the idle live lane to {@code node}, of another region, for a stream of {@code bytesPerSecond} that may
     * start at any moment. Each call does at most a small step, so call it periodically. It only affects speed.
     */
    default void primeLiveLane(String node, long bytesPerSecond) {}

    /** Returns the TLS certificates, of this node and of those that it has connected with, that expire soon or have expired. */
    default List<CertificateExpiry> listExpiringCertificates() {
        return List.of();
    }
}
