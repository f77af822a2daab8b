package dev.tidemark.gateway.write;

import dev.tidemark.gateway.http.RestRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Drops the writes of a client that has closed its connection while they waited, and may have written newer ones elsewhere. */
final class ConnectionCheck {
    private ConnectionCheck() {}

    /** Calls {@code sender} at once unless {@code request} has waited, because the check takes a millisecond. */
    static <T> CompletableFuture<T> sendUnlessAbandoned(
            RestRequest request, Executor workers, Supplier<CompletableFuture<T>> sender) {
        return request.getArrival().isDelayed()
                ? request.confirmConnection().thenComposeAsync(_ -> sender.get(), workers)
                : sender.get();
    }
}
