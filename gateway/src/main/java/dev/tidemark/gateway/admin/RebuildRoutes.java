package dev.tidemark.gateway.admin;

import static dev.tidemark.gateway.admin.HomeCalls.TIMEOUT_PARAMETERS;

import dev.tidemark.core.Json;
import dev.tidemark.gateway.http.Access;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.home.api.AbortRebuildRequest;
import dev.tidemark.home.api.AllowCutoverRequest;
import dev.tidemark.home.api.BeginRebuildRequest;
import dev.tidemark.home.api.GetRebuildRequest;
import dev.tidemark.home.api.RebuildStatus;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints that start, report, cut over and abort rebuilds. */
public final class RebuildRoutes {
    private final HomeCalls home;

    public RebuildRoutes(HomeCalls home) {
        this.home = home;
    }

    public List<Route> listRoutes() {
        return List.of(
                Route.of("POST /{index}/_rebuild", Access.ADMIN, TIMEOUT_PARAMETERS, this::beginRebuild)
                        .withBody(),
                Route.of("GET /{index}/_rebuild", Access.READ, TIMEOUT_PARAMETERS, this::getRebuild),
                Route.of("DELETE /{index}/_rebuild", Access.ADMIN, TIMEOUT_PARAMETERS, this::abortRebuild),
                Route.of(
                        "POST /{index}/_rebuild/_cutover",
                        Access.ADMIN,
                        Route.addParameters(TIMEOUT_PARAMETERS, "region"),
                        this::allowCutover));
    }

    private CompletableFuture<RestResponse> beginRebuild(RestRequest request) {
        String indexName = request.getIndexName();
        request.parseBodyObject();
        return home.callOnce(request, new BeginRebuildRequest(indexName, request.getBody()))
                .thenApply(begun -> begun.catalog().getIndex(indexName).getTargetGeneration())
                .thenApply(generation -> RestResponse.ofJson(
                        202, Json.MAPPER.createObjectNode().put("generation", generation.number())));
    }

    private CompletableFuture<RestResponse> abortRebuild(RestRequest request) {
        return home.callOnce(request, new AbortRebuildRequest(request.getIndexName()))
                .thenApply(_ -> RestResponse.ofAcknowledgement());
    }

    private CompletableFuture<RestResponse> allowCutover(RestRequest request) {
        String region = request.getParameters().get("region");
        return home.callIdempotent(request, new AllowCutoverRequest(request.getIndexName(), region))
                .thenApply(_ -> RestResponse.ofAcknowledgement());
    }

    private CompletableFuture<RestResponse> getRebuild(RestRequest request) {
        return home.callIdempotent(request, new GetRebuildRequest(request.getIndexName()))
                .thenApply(RebuildRoutes::formatStatus);
    }

    private static RestResponse formatStatus(RebuildStatus status) {
        ObjectNode body = Json.MAPPER.createObjectNode().put("generation", status.generation());
        putState(body, status.state(), status);
        ObjectNode regions = body.putObject("regions");
        status.regions()
                .forEach((region, progress) -> putState(regions.putObject(region), progress.state(), status)
                        .put("documents_done", progress.documentsDone())
                        .put("documents_total", progress.documentsTotal())
                        .put("eta_ms", progress.etaMs()));
        return RestResponse.ofJson(200, body);
    }

    private static ObjectNode putState(ObjectNode target, RebuildStatus.State state, RebuildStatus status) {
        target.put("state", state.name().toLowerCase(Locale.ROOT));
        return state == RebuildStatus.State.FAILED ? target.put("error", status.error()) : target;
    }
}
