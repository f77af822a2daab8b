package dev.tidemark.gateway.admin;

import dev.tidemark.channel.uplink.HomeClient;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Calls the leader on behalf of an administrative request, within that request's timeout. */
public record HomeCalls(HomeClient home, Duration defaultTimeout) {
    static final Set<String> TIMEOUT_PARAMETERS = Set.of("timeout", "cluster_manager_timeout", "master_timeout");

    Duration getTimeout(RestRequest request) {
        return request.getDuration("timeout", defaultTimeout);
    }

    <R> CompletableFuture<R> callOnce(RestRequest request, Request<R> call) {
        return home.callLeader(Lane.REQUEST, call, false, getLeaderTimeout(request));
    }

    <R> CompletableFuture<R> callIdempotent(RestRequest request, Request<R> call) {
        return home.callLeader(Lane.CONTROL, call, true, getLeaderTimeout(request));
    }

    private Duration getLeaderTimeout(RestRequest request) {
        return request.getDuration(
                "cluster_manager_timeout", request.getDuration("master_timeout", getTimeout(request)));
    }
}
