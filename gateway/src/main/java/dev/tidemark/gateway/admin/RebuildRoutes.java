package dev.tidemark.gateway.admin;

import static dev.tidemark.gateway.admin.HomeCalls.TIMEOUT_PARAMETERS;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.home.AbortRebuildRequest;
import dev.tidemark.protocol.home.AllowCutoverRequest;
import dev.tidemark.protocol.home.BeginRebuildRequest;
import dev.tidemark.protocol.home.CatalogChange;
import dev.tidemark.protocol.home.CatalogChangeSender;
import dev.tidemark.protocol.home.DryRunRequest;
import dev.tidemark.protocol.home.EstimateRebuildRequest;
import dev.tidemark.protocol.home.GetCatalogRequest;
import dev.tidemark.protocol.home.GetRebuildRequest;
import dev.tidemark.protocol.home.PauseRebuildRequest;
import dev.tidemark.protocol.home.RebuildOptions;
import dev.tidemark.protocol.home.RebuildStatus;
import dev.tidemark.protocol.home.ReleaseGenerationRequest;
import dev.tidemark.protocol.home.RollBackRebuildRequest;
import dev.tidemark.protocol.home.RollBackRegionRequest;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints that start, report, pause, cut over and abort rebuilds. */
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
                        this::allowCutover),
                Route.of(
                        "POST /{index}/_rebuild/_pause",
                        Access.ADMIN,
                        Route.addParameters(TIMEOUT_PARAMETERS, "region"),
                        request -> setPaused(request, true)),
                Route.of(
                        "POST /{index}/_rebuild/_resume",
                        Access.ADMIN,
                        Route.addParameters(TIMEOUT_PARAMETERS, "region"),
                        request -> setPaused(request, false)),
                Route.of(
                        "POST /{index}/_rebuild/_rollback",
                        Access.ADMIN,
                        Route.addParameters(TIMEOUT_PARAMETERS, "region", RebuildOptions.CONFIRMED_FIELDS_KEY),
                        this::rollBackRebuild),
                Route.of(
                        "DELETE /{index}/_rebuild/_previous",
                        Access.ADMIN,
                        TIMEOUT_PARAMETERS,
                        this::releaseGeneration),
                Route.of(
                                "POST /{index}/_rebuild/_dry_run",
                                Access.ADMIN,
                                Route.addParameters(TIMEOUT_PARAMETERS, "cursor"),
                                this::checkRebuild)
                        .withBody());
    }

    private CompletableFuture<RestResponse> beginRebuild(RestRequest request) {
        request.parseBodyObject();
        return changeGeneration(
                request,
                new BeginRebuildRequest(request.getIndexName(), request.getBody()),
                IndexMetadata::getTargetGeneration);
    }

    private CompletableFuture<RestResponse> rollBackRebuild(RestRequest request) {
        String region = request.getParameters().get("region");
        boolean confirmsSourceChange = request.getParameter(
                RebuildOptions.CONFIRMED_FIELDS_KEY,
                names -> List.of(names.split(",", -1)).contains(StoredDocuments.SOURCE_FIELD),
                false);
        return region == null
                ? changeGeneration(
                        request,
                        new RollBackRebuildRequest(request.getIndexName(), confirmsSourceChange),
                        IndexMetadata::getTargetGeneration)
                : changeGeneration(
                        request,
                        new RollBackRegionRequest(request.getIndexName(), region, confirmsSourceChange),
                        index -> index.getActiveGeneration(region));
    }

    private CompletableFuture<RestResponse> changeGeneration(
            RestRequest request, CatalogChange change, Function<IndexMetadata, Generation> resultSelector) {
        String indexName = request.getIndexName();
        return home.callOnce(request, change)
                .thenApply(changed -> resultSelector.apply(changed.catalog().getIndex(indexName)))
                .thenApply(generation -> RestResponse.ofJson(
                        202, Json.MAPPER.createObjectNode().put("generation", generation.publicNumber())));
    }

    private CompletableFuture<RestResponse> releaseGeneration(RestRequest request) {
        return home.callOnce(request, new ReleaseGenerationRequest(request.getIndexName()))
                .thenApply(_ -> RestResponse.ofAcknowledgement());
    }

    private CompletableFuture<RestResponse> checkRebuild(RestRequest request) {
        request.parseBodyObject();
        long startHash = Integer.toUnsignedLong(request.getParameter("cursor", Integer::parseUnsignedInt, 0));
        return home.callIdempotent(request, new DryRunRequest(request.getIndexName(), request.getBody(), startHash))
                .thenApply(page -> {
                    ObjectNode body = Json.MAPPER.createObjectNode();
                    page.fieldChanges().forEach(body.putObject("field_changes")::put);
                    page.fieldsToConfirm().forEach(body.putArray(RebuildOptions.CONFIRMED_FIELDS_KEY)::add);
                    body.put("documents_checked", page.documentCount());
                    ArrayNode rejected = body.putArray("rejected");
                    page.errorsById()
                            .forEach((id, reason) ->
                                    rejected.addObject().put("_id", id).put("reason", reason));
                    body.put("cursor", page.endHash() == HashRange.HASH_COUNT ? null : Long.toString(page.endHash()));
                    return body;
                })
                .thenCompose(
                        body -> startHash == 0 ? addEstimates(request, body) : CompletableFuture.completedFuture(body))
                .thenApply(body -> RestResponse.ofJson(200, body));
    }

    private CompletableFuture<ObjectNode> addEstimates(RestRequest request, ObjectNode body) {
        return home.callIdempotent(request, new GetCatalogRequest())
                .thenCompose(current -> current.catalog().clusterVersion().hasRebuildControls()
                        ? home.callIdempotent(
                                request, new EstimateRebuildRequest(request.getIndexName(), request.getBody()))
                        : CompletableFuture.completedFuture(new EstimateRebuildRequest.Result(Map.of())))
                .thenApply(result -> {
                    ObjectNode regions = body.putObject("regions");
                    result.regions()
                            .forEach((region, estimate) -> regions.putObject(region)
                                    .put("method", estimate.method().name().toLowerCase(Locale.ROOT))
                                    .put("estimated_bytes", estimate.byteCount())
                                    .put("estimated_seconds", estimate.seconds()));
                    return body;
                });
    }

    private CompletableFuture<RestResponse> abortRebuild(RestRequest request) {
        return home.callOnce(request, new AbortRebuildRequest(request.getIndexName()))
                .thenApply(_ -> RestResponse.ofAcknowledgement());
    }

    private CompletableFuture<RestResponse> allowCutover(RestRequest request) {
        String region = request.getParameters().get("region");
        return home.callOnce(request, new AllowCutoverRequest(request.getIndexName(), region))
                .thenApply(_ -> RestResponse.ofAcknowledgement());
    }

    /** A leader of release 0.5.0 could not decode the change, so the cluster version is checked first. */
    private CompletableFuture<RestResponse> setPaused(RestRequest request, boolean paused) {
        CatalogChangeSender.Arrival arrival =
                home.changeSender().recordArrival(request.getArrival().readDelay());
        PauseRebuildRequest change = new PauseRebuildRequest(
                request.getIndexName(), request.getParameters().get("region"), paused);
        return home.callIdempotent(request, new GetCatalogRequest())
                .thenCompose(current -> {
                    RebuildOptions.checkPauseSupported(current.catalog());
                    return home.callOnce(request, change, arrival);
                })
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
