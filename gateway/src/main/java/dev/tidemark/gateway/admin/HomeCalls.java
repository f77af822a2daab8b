package dev.tidemark.gateway.admin;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.gateway.http.RequestArrival;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.protocol.home.CatalogChange;
import dev.tidemark.protocol.home.CatalogChangeSender;
import dev.tidemark.protocol.home.CatalogResponse;
import dev.tidemark.protocol.home.CreateIndexRequest;
import dev.tidemark.protocol.home.GetCatalogRequest;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.RestoreIndexRequest;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Calls the leader on behalf of an administrative request, within that request's timeout. */
public record HomeCalls(HomeClient home, CatalogChangeSender changeSender, Duration defaultTimeout) {
    static final Set<String> TIMEOUT_PARAMETERS = Set.of("timeout", "cluster_manager_timeout", "master_timeout");

    static final String MAX_SEQ_NO_PARAMETER = "if_max_seq_no";

    Duration getTimeout(RestRequest request) {
        return request.getDuration("timeout", defaultTimeout);
    }

    /** A client that has disconnected may go on to other changes, so its {@code change} is not sent any more. */
    CompletableFuture<CatalogResponse> callOnce(RestRequest request, CatalogChange change) {
        return callOnce(
                request, change, changeSender.recordArrival(request.getArrival().readDelay()));
    }

    CompletableFuture<CatalogResponse> callOnce(
            RestRequest request, CatalogChange change, CatalogChangeSender.Arrival arrival) {
        Duration timeout = getLeaderTimeout(request);
        Long ifMaxSeqNo = request.getParameters().containsKey(MAX_SEQ_NO_PARAMETER)
                ? request.getParameter(MAX_SEQ_NO_PARAMETER, Long::valueOf, 0L)
                : null;
        CatalogChangeSender.Arrival pipelinedArrival =
                arrival.raiseKnownSeqNo(request.getArrival().getPrecedingChangeSeqNo(change.listTargetNames()));
        return request.confirmConnection()
                .thenCompose(_ -> request.cancelOnDisconnect(changeSender.sendChange(
                        change, timeout, pipelinedArrival, ifMaxSeqNo, request::authorizeRequest)))
                .thenApply(response -> {
                    recordChange(request.getArrival(), change, response.catalog());
                    return response;
                });
    }

    /** Home has checked {@code change} against its own arrival, so its indexes are those that later requests of the pipeline mean. */
    private static void recordChange(RequestArrival arrival, CatalogChange change, Catalog catalog) {
        Stream<IndexMetadata> indexes = switch (change) {
            case CreateIndexRequest creation -> catalog.findIndex(creation.indexName()).stream();
            case RestoreIndexRequest _ -> Stream.of(findRestoredIndex(catalog));
            default -> change.listTargetNames().stream().flatMap(name -> catalog.findIndex(name).stream());
        };
        indexes.flatMap(index -> Stream.concat(Stream.of(index.name()), index.aliases().stream()))
                .forEach(name -> arrival.recordChange(name, catalog.seqNo()));
    }

    /** For reads only: a transmission may reach the leader after the response. */
    <R> CompletableFuture<R> callIdempotent(RestRequest request, Request<R> call) {
        // A catalog can have megabytes, which must not delay heartbeats.
        Lane lane = call instanceof GetCatalogRequest ? Lane.REQUEST : Lane.CONTROL;
        return home.callLeader(lane, call, true, getLeaderTimeout(request), request::authorizeRequest);
    }

    /** Returns the index that the record of {@code catalog} has restored. */
    static IndexMetadata findRestoredIndex(Catalog catalog) {
        return catalog.indexes().stream()
                .filter(index -> index.restoreSeqNo() == catalog.seqNo())
                .findFirst()
                .orElseThrow();
    }

    private Duration getLeaderTimeout(RestRequest request) {
        return request.getDuration(
                "cluster_manager_timeout", request.getDuration("master_timeout", getTimeout(request)));
    }
}
