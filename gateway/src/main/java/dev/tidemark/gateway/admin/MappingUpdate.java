package dev.tidemark.gateway.admin;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.Rebuild;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Settings;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.gateway.region.RegionWaiter;
import dev.tidemark.mapping.DefinitionUpdate;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.mapping.MappingChanges;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.protocol.home.BeginRebuildRequest;
import dev.tidemark.protocol.home.CatalogChangeSender;
import dev.tidemark.protocol.home.CatalogResponse;
import dev.tidemark.protocol.home.GetCatalogRequest;
import dev.tidemark.protocol.home.GetRebuildRequest;
import dev.tidemark.protocol.home.UpdateDefinitionRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** {@code PUT /{index}/_mapping}, which adds fields in place, or else by a rebuild. It is acknowledged once this region serves them, and every region applies its {@code _source} filter. */
record MappingUpdate(
        HomeCalls home, RegionWaiter waiter, IndexRoutes indexRoutes, Settings settings, Executor workers) {
    CompletableFuture<RestResponse> addMappings(RestRequest request) {
        CatalogChangeSender.Arrival arrival =
                home.changeSender().recordArrival(request.getArrival().readDelay());
        ObjectNode additions = request.parseBodyObject();
        Duration timeout = home.getTimeout(request);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        ObjectNode response = Json.MAPPER.createObjectNode();
        return home.callIdempotent(request, new GetCatalogRequest())
                .thenComposeAsync(
                        current -> {
                            Supplier<CompletableFuture<Boolean>> rebuilder =
                                    () -> beginRebuild(request, current, additions, arrival)
                                            .thenCompose(begun -> {
                                                if (begun.catalog().seqNo()
                                                        != current.catalog().seqNo()) {
                                                    response.put("rebuild_generation", getTargetNumber(begun, request));
                                                }
                                                return awaitMappings(request, begun.catalog(), timeout);
                                            });
                            if (!appliesInPlace(current.catalog(), request.getIndexName(), additions)) {
                                return rebuilder.get();
                            }
                            return home.callOnce(
                                            request,
                                            new UpdateDefinitionRequest(
                                                    request.getIndexName(), "{}", request.getBody()),
                                            arrival)
                                    .thenCompose(updated -> indexRoutes.awaitCatalog(request, updated, timeout))
                                    // A document with one of the fields may have been written since the check.
                                    .exceptionallyComposeAsync(
                                            failure -> Futures.unwrapFailure(failure) instanceof ApiException error
                                                            && error.getType()
                                                                    .equals(DefinitionUpdate.REBUILD_REQUIRED_TYPE)
                                                    ? rebuilder.get()
                                                    : CompletableFuture.failedFuture(failure),
                                            workers);
                        },
                        workers)
                .thenCompose(served -> served && additions.has(StoredDocuments.SOURCE_FIELD)
                        ? awaitSourceFilter(request, Duration.ofNanos(deadlineNanos - System.nanoTime()))
                        : CompletableFuture.completedFuture(served))
                .thenApply(served -> RestResponse.ofJson(200, response.put("acknowledged", served)));
    }

    private static int getTargetNumber(CatalogResponse begun, RestRequest request) {
        return begun.catalog()
                .getIndex(request.getIndexName())
                .getTargetGeneration()
                .publicNumber();
    }

    /** Returns whether every region hides the fields within {@code timeout}. One that is cut off would return them after it reconnects. */
    private CompletableFuture<Boolean> awaitSourceFilter(RestRequest request, Duration timeout) {
        Supplier<CompletableFuture<Boolean>> probe = () -> home.callIdempotent(
                        request, new GetRebuildRequest(request.getIndexName()))
                .handle((status, failure) -> failure == null
                        ? status.exposingRegions().isEmpty()
                        // An index without a rebuild has the filter of its creation.
                        : Futures.unwrapFailure(failure) instanceof ApiException error && error.getStatus() == 404);
        return request.cancelOnDisconnect(waiter.pollUntil(probe, Boolean::booleanValue, timeout));
    }

    private boolean appliesInPlace(Catalog catalog, String indexName, ObjectNode additions) {

        try {
            var _ = new DefinitionUpdate(Json.MAPPER.missingNode(), additions, settings)
                    .applyTo(catalog.getIndex(indexName));
            return true;
        } catch (ApiException _) {
            // The rebuild reports invalid mappings, and a conflict with one that is running.
            return false;
        }
    }

    /** Returns a catalog in which the index's target generation has {@code additions}. If it has them already, no rebuild begins. */
    private CompletableFuture<CatalogResponse> beginRebuild(
            RestRequest request, CatalogResponse current, ObjectNode additions, CatalogChangeSender.Arrival arrival) {
        IndexMetadata index = current.catalog().getIndex(request.getIndexName());
        Layout layout = index.getTargetGeneration().layout();
        ObjectNode mappings =
                MappingChanges.addMappings(layout, additions, settings.get(CoreSettings.MAX_NESTING_DEPTH));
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

        return home.callOnce(
                request, new BeginRebuildRequest(index.name(), body, index.getTargetDefinitionSeqNo()), arrival);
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
                .filter(served -> {
                    Generation active = served.getActiveGeneration(point.region());
                    Generation target = index.getTargetGeneration();
                    return active.layout().mappingsJson().equals(target.layout().mappingsJson())
                            || (active.number() == target.number()
                                    && served.changes().definitionSeqNo()
                                            > index.changes().definitionSeqNo());
                })
                .isPresent();
    }
}
