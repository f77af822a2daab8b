package dev.tidemark.gateway.admin;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.mapping.Layouts;
import dev.tidemark.core.mapping.MappingChanges;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.gateway.region.RegionWaiter;
import dev.tidemark.home.api.BeginRebuildRequest;
import dev.tidemark.home.api.CatalogChangeSender;
import dev.tidemark.home.api.GetCatalogRequest;
import dev.tidemark.home.catalog.CatalogEditor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import tools.jackson.databind.node.ObjectNode;

/** {@code PUT /{index}/_mapping}, which adds fields by a rebuild. It is acknowledged once this region serves them. */
record MappingUpdate(HomeCalls home, RegionWaiter waiter, int maxNestingDepth, Executor workers) {
    CompletableFuture<RestResponse> addMappings(RestRequest request) {
        CatalogChangeSender.Arrival arrival = home.changeSender().recordArrival();
        ObjectNode additions = request.parseBodyObject();
        Duration timeout = home.getTimeout(request);
        return home.callIdempotent(request, new GetCatalogRequest())
                .thenComposeAsync(
                        response -> beginRebuild(
                                request, response.catalog().getIndex(request.getIndexName()), additions, arrival),
                        workers)
                .thenCompose(index -> {
                    Predicate<ReadPoint> isServed = point -> servesMappings(point, index);
                    return request.cancelOnDisconnect(waiter.pollUntil(waiter::fetchReadPoint, isServed, timeout))
                            .handle((point, failure) -> failure == null && isServed.test(point));
                })
                .thenApply(served ->
                        RestResponse.ofJson(200, Json.MAPPER.createObjectNode().put("acknowledged", served)));
    }

    /** Returns the index with a target generation that has {@code additions}. If it has them already, no rebuild begins. */
    private CompletableFuture<IndexMetadata> beginRebuild(
            RestRequest request, IndexMetadata index, ObjectNode additions, CatalogChangeSender.Arrival arrival) {
        Layout layout = index.getTargetGeneration().layout();
        ObjectNode mappings = MappingChanges.addMappings(layout, additions, maxNestingDepth);
        if (mappings.equals(Layouts.renderMappings(layout))) {
            return CompletableFuture.completedFuture(index);
        }
        if (index.findRetainedGeneration().isPresent()) {
            throw new ApiException(
                    409,
                    "rebuild_conflict_exception",
                    "index [" + index.name()
                            + "] retains a generation for a rollback, which a change of its mapping would delete; DELETE /"
                            + index.name() + "/_rebuild/_previous releases it");
        }
        List<String> unreleasedRegions = CatalogEditor.listUnreleasedRegions(index);
        if (!unreleasedRegions.isEmpty()) {
            throw new ApiException(
                    409,
                    "rebuild_conflict_exception",
                    "index [" + index.name() + "] waits for a manual cutover in " + unreleasedRegions);
        }
        byte[] body =
                Json.MAPPER.writeValueAsBytes(Json.MAPPER.createObjectNode().set("mappings", mappings));
        long beginSeqNo = index.getTargetGeneration().beginSeqNo();
        return home.callOnce(request, new BeginRebuildRequest(index.name(), body, beginSeqNo), arrival)
                .thenApply(begun -> begun.catalog().getIndex(index.name()));
    }

    private static boolean servesMappings(ReadPoint point, IndexMetadata index) {
        return point.catalog()
                .findIndex(index.id())
                .map(served ->
                        served.getActiveGeneration(point.region()).layout().mappingsJson())
                .filter(index.getTargetGeneration().layout().mappingsJson()::equals)
                .isPresent();
    }
}
