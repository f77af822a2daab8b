package dev.tidemark.gateway.admin;

import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.protocol.home.CatalogChange;
import dev.tidemark.protocol.home.CatalogChangeSender;
import dev.tidemark.protocol.home.CatalogResponse;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Calls the leader on behalf of an administrative request, within that request's timeout. */
public record HomeCalls(HomeClient home, CatalogChangeSender changeSender, Duration defaultTimeout) {
    static final Set<String> TIMEOUT_PARAMETERS = Set.of("timeout", "cluster_manager_timeout", "master_timeout");

    static final String MAX_SEQ_NO_PARAMETER = "if_max_seq_no";

    Duration getTimeout(RestRequest request) {
        return request.getDuration("timeout", defaultTimeout);
    }

    /** A client that has disconnected may go on to other changes, so its {@code change} is not sent any more. */
    CompletableFuture<CatalogResponse> callOnce(RestRequest request, CatalogChange change) {
        return callOnce(request, change, changeSender.recordArrival(request.readSocketDelay()));
    }

    CompletableFuture<CatalogResponse> callOnce(
            RestRequest request, CatalogChange change, CatalogChangeSender.Arrival arrival) {
        Duration timeout = getLeaderTimeout(request);
        Long ifMaxSeqNo = request.getParameters().containsKey(MAX_SEQ_NO_PARAMETER)
                ? request.getParameter(MAX_SEQ_NO_PARAMETER, Long::valueOf, 0L)
                : null;
        return request.confirmConnection()
                .thenCompose(
                        _ -> request.cancelOnDisconnect(changeSender.sendChange(change, timeout, arrival, ifMaxSeqNo)));
    }

    /** For reads only: a transmission may reach the leader after the response. */
    <R> CompletableFuture<R> callIdempotent(RestRequest request, Request<R> call) {
        return home.callLeader(Lane.CONTROL, call, true, getLeaderTimeout(request));
    }

    private Duration getLeaderTimeout(RestRequest request) {
        return request.getDuration(
                "cluster_manager_timeout", request.getDuration("master_timeout", getTimeout(request)));
    }
}
