package dev.tidemark.home.leader;

import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A gateway's route to a {@link SimulatedHome}, which adds {@code oneWayDelay} in each direction. */
record DelayedRoute(SimulatedHome home, Duration oneWayDelay) implements HomeClient {
    @Override
    public <R> CompletableFuture<R> callLeader(Lane lane, Request<R> request, boolean idempotent, Duration timeout) {
        return startDelay()
                .thenCompose(_ -> home.send(request))
                .thenCompose(response -> startDelay().thenApply(_ -> response));
    }

    private CompletableFuture<Boolean> startDelay() {
        CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
        home.simulation.schedule(oneWayDelay.toNanos(), () -> elapsed.complete(true));
        return elapsed;
    }

    @Override
    public void setRouteToHome(List<String> via) {}
}
