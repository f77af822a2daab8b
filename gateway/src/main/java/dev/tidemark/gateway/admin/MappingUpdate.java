package dev.tidemark.gateway.admin;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.Rebuild;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.gateway.region.RegionWaiter;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.mapping.MappingChanges;
import dev.tidemark.protocol.home.BeginRebuildRequest;
import dev.tidemark.protocol.home.CatalogChangeSender;
import dev.tidemark.protocol.home.CatalogResponse;
import dev.tidemark.protocol.home.GetCatalogRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** {@code PUT /{index}/_mapping}, which adds fields by a rebuild. It is acknowledged once this region serves them. */
record MappingUpdate(HomeCalls home, RegionWaiter waiter, int maxNestingDepth, Executor workers) {
    CompletableFuture<RestResponse> addMappings(RestRequest request) {
        CatalogChangeSender.Arrival arrival =
                home.changeSender().recordArrival(request.getArrival().readDelay());
        ObjectNode additions = request.parseBodyObject();
        Duration timeout = home.getTimeout(request);
        return home.callIdempotent(request, new GetCatalogRequest())
                .thenComposeAsync(current -> beginRebuild(request, current, additions, arrival), workers)
                .thenCompose(begun -> awaitMappings(request, begun.catalog(), timeout))
                .thenApply(served ->
                        RestResponse.ofJson(200, Json.MAPPER.createObjectNode().put("acknowledged", served)));
    }

    /** Returns a catalog in which the index's target generation has {@code additions}. If it has them already, no rebuild begins. */
    private CompletableFuture<CatalogResponse> beginRebuild(
            RestRequest request, CatalogResponse current, ObjectNode additions, CatalogChangeSender.Arrival arrival) {
        IndexMetadata index = current.catalog().getIndex(request.getIndexName());
        Layout layout = index.getTargetGeneration().layout();
        ObjectNode mappings = MappingChanges.addMappings(layout, additions, maxNestingDepth);
        if (mappings.equals(Layouts.renderMappings(layout))) {
            return CompletableFuture.completedFuture(current);
        }
        if (index.findRetainedGeneration().isPresent()) {
            throw new ApiException(
                    409,
                    "rebuild_conflict_exception",
                    "index [" + index.name()
                            + "] retains a generation for a rollback, which a change of its mapping would delete; DELETE /"
                            + index.name() + "/_rebuild/_previous releases it");
        }
        List<String> unreleasedRegions = index.listUnreleasedRegions();
        if (!unreleasedRegions.isEmpty()) {
            throw new ApiException(
                    409,
                    "rebuild_conflict_exception",
                    "index [" + index.name() + "] waits for a manual cutover in " + unreleasedRegions);
        }
        byte[] body =
                Json.MAPPER.writeValueAsBytes(Json.MAPPER.createObjectNode().set("mappings", mappings));
        long beginSeqNo = index.getTargetGeneration().beginSeqNo();
        return home.callOnce(request, new BeginRebuildRequest(index.name(), body, beginSeqNo), arrival);
    }

    /** Returns whether this region serves the target mappings of {@code begun} within {@code timeout}. Fails once it never will. */
    private CompletableFuture<Boolean> awaitMappings(RestRequest request, Catalog begun, Duration timeout) {
        IndexMetadata index = begun.getIndex(request.getIndexName());
        Predicate<ReadPoint> isSettled =
                point -> servesMappings(point, index) || findFailure(point.catalog(), begun, index) != null;
        return request.cancelOnDisconnect(waiter.pollUntil(waiter::fetchReadPoint, isSettled, timeout))
                .handle((point, readFailure) -> {
                    if (readFailure != null || servesMappings(point, index)) {
                        return readFailure == null;
                    }
                    ApiException failure = findFailure(point.catalog(), begun, index);
                    if (failure != null) {
                        throw failure;
                    }
                    return false;
                });
    }

    /** Returns an error if {@code current} follows {@code begun}, and has discarded the target generation of its {@code index}. */
    private static @Nullable ApiException findFailure(Catalog current, Catalog begun, IndexMetadata index) {
        if (current.seqNo() <= begun.seqNo()
                || !current.history().containsEpoch(begun.history().getLastEpochId())) {
            return null;
        }
        IndexMetadata currentIndex = current.findIndex(index.id()).orElse(null);
        if (currentIndex == null) {
            return ApiException.indexNotFound(index.name());
        }
        Generation target = index.getTargetGeneration();
        // A region can skip the target, and switch to a later generation that has the same mappings.
        if (currentIndex.findGeneration(target.number()).isPresent()
                || currentIndex.getNewestActiveGeneration().number() > target.number()) {
            return null;
        }
        String reason = "the mapping of index [" + index.name() + "] is unchanged, because the rebuild to generation "
                + target.publicNumber();
        Rebuild rebuild = currentIndex.rebuild();
        return rebuild != null
                        && rebuild.state() == Rebuild.State.FAILED
                        && rebuild.generation() == target.publicNumber()
                ? ApiException.illegalArgument(reason + " has failed: " + rebuild.error())
                : new ApiException(409, "rebuild_conflict_exception", reason + " was aborted, rolled back or replaced");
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
