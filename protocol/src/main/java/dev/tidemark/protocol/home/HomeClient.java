package dev.tidemark.protocol.home;

import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends requests to the home log's leader from any region. Thread-safe. */
public interface HomeClient {
    /**
     * The status of the {@code ApiException} with which a log node declines a request, unexecuted, because it is not
     * the leader. The reason is the name of the presumed leader, or empty.
     */
    int NOT_LEADER_STATUS = 421;

    /** Marks a request whose caller can resolve an unknown outcome, so that it need not wait long for an unresponsive leader. */
    interface Resendable {}

    /**
     * Finds the leader and calls it. The request is sent again only if it certainly was not executed, or if {@code
     * idempotent}. Fails with the leader's {@code ApiException}, or with status 503 or 504 if the outcome is unknown.
     * If no log node has been reachable for some seconds, the cause of that 503 is a {@link java.net.NoRouteToHostException}.
     */
    <R> CompletableFuture<R> callLeader(Lane lane, Request<R> request, boolean idempotent, Duration timeout);

    /**
     * As {@link #callLeader(Lane, Request, boolean, Duration)}, but runs {@code authorization} before each transmission, and fails with the
     * {@code ApiException} that it throws. A client that transmits more than once overrides this.
     */
    default <R> CompletableFuture<R> callLeader(
            Lane lane, Request<R> request, boolean idempotent, Duration timeout, Runnable authorization) {
        return CompletableFuture.runAsync(authorization, Runnable::run)
                .thenCompose(_ -> callLeader(lane, request, idempotent, timeout));
    }

    /** Sets the relays through which home is reached while the leader is not responsive directly, nearest first. */
    void setRouteToHome(List<String> via);

    /** Makes calls wait for a log node again. After a cut, this node's connections may reopen later than the relays'. */
    default void restartRouteTimeout() {}
}
