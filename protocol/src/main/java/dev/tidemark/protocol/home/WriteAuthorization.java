package dev.tidemark.protocol.home;

import java.util.concurrent.CompletableFuture;

/** Tells a {@link WriteSender} whether a request may still execute. Called from any thread. */
public interface WriteAuthorization {
    /** Throws an {@code ApiException} of a 4xx status once the request must be neither transmitted nor executed. */
    void authorizeRequest();

    /** Returns whether every client of the request is still connected. Only then is its {@link WriteLease} renewed. */
    default boolean isAwaited() {
        return true;
    }

    /** Completes once {@link #isAwaited} reflects every close that reached this host before the call. */
    default CompletableFuture<Void> pollConnections() {
        return CompletableFuture.allOf();
    }
}
