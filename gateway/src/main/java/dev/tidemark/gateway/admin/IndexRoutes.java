package dev.tidemark.gateway.admin;

import static dev.tidemark.gateway.admin.HomeCalls.TIMEOUT_PARAMETERS;
import static dev.tidemark.gateway.region.ReadProtocol.FRESHNESS_PARAMETERS;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Settings;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.gateway.read.RegionReader;
import dev.tidemark.gateway.region.IndexExpression;
import dev.tidemark.gateway.region.ReadProtocol;
import dev.tidemark.gateway.region.RegionWaiter;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.mapping.Schema;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.home.CatalogResponse;
import dev.tidemark.protocol.home.CreateIndexRequest;
import dev.tidemark.protocol.home.DeleteIndexRequest;
import dev.tidemark.protocol.home.RefreshRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints that create, describe, refresh and delete indexes. */
public final class IndexRoutes {
    /** These parameters select among several indexes, or set how long the cluster state is awaited. A request for one index ignores them. */
    private static final Set<String> COMMON_PARAMETERS = Route.addParameters(
            TIMEOUT_PARAMETERS,
            "ignore_unavailable",
            "expand_wildcards",
            "allow_no_indices",
            "ignore_throttled",
            "local");

    /** Clients send them with their default value, false, which is the only one supported. */
    private static final List<String> DISABLED_PARAMETERS = List.of("flat_settings", "include_defaults");

    /** Describes the indexes that a request names, as {@code region} serves them. */
    interface CatalogRenderer {
        RestResponse renderIndexes(RestRequest request, String region, List<IndexMetadata> indexes);
    }

    private final HomeCalls home;
    private final RegionReader reader;
    private final RegionWaiter waiter;
    private final ReadProtocol protocol;
    private final Settings settings;
    private final Executor workers;

    public IndexRoutes(
            HomeCalls home,
            RegionReader reader,
            RegionWaiter waiter,
            ReadProtocol protocol,
            Settings settings,
            Executor workers) {
        this.workers = workers;
        this.settings = settings;
        this.home = home;
        this.reader = reader;
        this.waiter = waiter;
        this.protocol = protocol;
    }

    public List<Route> listRoutes() {
        List<Route> routes = new ArrayList<>(new AliasRoutes(home, this).listRoutes());
        routes.addAll(new DeletedIndexRoutes(home, this).listRoutes());
        routes.addAll(List.of(
                Route.of(
                                "PUT /{index}",
                                Access.ADMIN,
                                Route.addParameters(TIMEOUT_PARAMETERS, "wait_for_active_shards"),
                                this::createIndex)
                        .withBody(),
                Route.of(
                        "DELETE /{index}",
                        Access.ADMIN,
                        Route.addParameters(COMMON_PARAMETERS, HomeCalls.MAX_SEQ_NO_PARAMETER),
                        this::deleteIndex),
                createDescribeRoute("GET|HEAD /{index}", "aliases", "mappings", "settings"),
                createCatalogRoute(
                        "GET /{index}/_rebuild/_mapping",
                        Access.READ,
                        (_, region, indexes) -> describeTargetMappings(region, indexes)),
                createDescribeRoute("GET /_all", "aliases", "mappings", "settings"),
                createRoute(
                                "PUT /{index}/_settings",
                                Access.ADMIN,
                                Set.of(),
                                new SettingsUpdate(home, this, settings)::updateSettings)
                        .withBody(),
                createRoute(
                                "PUT|POST /{index}/_mapping",
                                Access.ADMIN,
                                Set.of(),
                                new MappingUpdate(home, waiter, this, settings, workers)::addMappings)
                        .withBody()));
        for (String prefix : List.of("/{index}/", "/_all/", "/")) {
            routes.add(createDescribeRoute("GET " + prefix + "_mapping", "mappings"));
            routes.add(createDescribeRoute("GET " + prefix + "_settings", "settings"));
            routes.add(createRoute("POST|GET " + prefix + "_refresh", Access.READ, Set.of(), this::refreshIndexes)
                    .withExclusiveExecution());
            // Saved writes are already durable, and every shard merges whenever its policy finds a merge due.
            for (String operation : List.of("_flush", "_forcemerge")) {
                routes.add(createCatalogRoute(
                        "POST " + prefix + operation,
                        Access.WRITE,
                        (_, region, indexes) -> describeShardCounts(region, indexes)));
            }
        }
        // A request may define analysis components, which only an administrator may make a node run.
        routes.add(createCatalogRoute(
                        "GET|POST /{index}/_analyze",
                        Access.ADMIN,
                        (request, region, indexes) -> AnalyzeOperation.analyzeTexts(
                                request,
                                Schema.of(getOnlyIndex(request, indexes)
                                        .getActiveGeneration(region)
                                        .layout())))
                .withBody());
        routes.add(createCatalogRoute(
                        "GET|POST /_analyze",
                        Access.ADMIN,
                        (request, _, _) ->
                                AnalyzeOperation.analyzeTexts(request, Schema.of(new Layout(1, 0, false, "{}", "{}"))))
                .withBody());
        return routes;
    }

    private static IndexMetadata getOnlyIndex(RestRequest request, List<IndexMetadata> selectedIndexes) {
        String indexName = request.getIndexName();
        return selectedIndexes.stream().findFirst().orElseThrow(() -> ApiException.indexNotFound(indexName));
    }

    private static Route createRoute(String signature, Access access, Set<String> parameters, Route.Handler handler) {
        Set<String> accepted = new HashSet<>(parameters);
        accepted.addAll(COMMON_PARAMETERS);
        accepted.addAll(DISABLED_PARAMETERS);
        return Route.of(signature, access, accepted, request -> {
            for (String name : DISABLED_PARAMETERS) {
                if (request.getBoolean(name, false)) {
                    throw ApiException.illegalArgument("parameter [" + name + "] supports only the value [false]");
                }
            }
            return handler.handleRequest(request);
        });
    }

    private CompletableFuture<RestResponse> createIndex(RestRequest request) {
        String indexName = request.getPathVariable("{index}");
        Duration timeout = home.getTimeout(request);
        request.parseBodyObject();
        return home.callOnce(request, new CreateIndexRequest(indexName, request.getBody()))
                .thenCompose(created -> awaitNewIndex(request, indexName, created, timeout));
    }

    /** The index exists once home has answered; {@code shards_acknowledged} tells whether this region serves it. */
    CompletableFuture<RestResponse> awaitNewIndex(
            RestRequest request, String indexName, CatalogResponse created, Duration timeout) {
        return request.cancelOnDisconnect(waiter.awaitSearchable(
                        indexName,
                        created.tickSeqNo(),
                        created.catalog().history().getLastEpochId(),
                        timeout))
                .handle((_, failure) -> failure == null)
                .thenApply(visible -> RestResponse.ofJson(
                        200,
                        Json.MAPPER
                                .createObjectNode()
                                .put("acknowledged", true)
                                .put("shards_acknowledged", visible)
                                .put("index", indexName)));
    }

    private CompletableFuture<RestResponse> deleteIndex(RestRequest request) {
        Duration timeout = home.getTimeout(request);
        boolean ignoreUnavailable = request.getBoolean("ignore_unavailable", false);
        return home.callOnce(request, new DeleteIndexRequest(request.getIndexName()))
                .thenCompose(deleted -> awaitCatalog(request, deleted, timeout))
                .handle((visible, failure) -> {
                    ApiException error = failure == null ? null : RestResponse.toApiException(failure);
                    if (error != null && !(ignoreUnavailable && error.getStatus() == 404)) {
                        throw error;
                    }
                    return RestResponse.ofJson(
                            200, Json.MAPPER.createObjectNode().put("acknowledged", error != null || visible));
                });
    }

    /** Returns whether this region's read point reached the catalog within {@code timeout}. */
    CompletableFuture<Boolean> awaitCatalog(RestRequest request, CatalogResponse change, Duration timeout) {
        return request.cancelOnDisconnect(waiter.awaitWatermark(
                        change.tickSeqNo(), change.catalog().history().getLastEpochId(), timeout))
                .handle((_, failure) -> failure == null);
    }

    private Route createDescribeRoute(String signature, String... sections) {
        return createCatalogRoute(signature, Access.READ, (_, region, indexes) -> {
            ObjectNode body = Json.MAPPER.createObjectNode();
            for (IndexMetadata index : indexes) {
                Layout layout = index.getActiveGeneration(region).layout();
                ObjectNode description = body.putObject(index.name());
                description
                        .set("aliases", AliasRoutes.renderAliases(index, index.aliases()))
                        .set("mappings", Layouts.renderMappings(layout))
                        .set("settings", Layouts.renderSettings(layout))
                        .retain(sections);
            }
            return RestResponse.ofJson(200, body);
        });
    }

    /** For {@code load}, whose values the target generation indexes even if {@code region} does not serve it yet. */
    private static RestResponse describeTargetMappings(String region, List<IndexMetadata> indexes) {
        ObjectNode body = Json.MAPPER.createObjectNode();
        for (IndexMetadata index : indexes) {
            body.putObject(index.name())
                    .set(
                            "mappings",
                            Layouts.renderMappings(
                                    index.getActiveGeneration(region).layout()))
                    .set(
                            "target_mappings",
                            Layouts.renderMappings(index.getTargetGeneration().layout()));
        }
        return RestResponse.ofJson(200, body);
    }

    /** Reads the catalog at this region's read point, so it also works while home is unreachable. */
    Route createCatalogRoute(String signature, Access access, CatalogRenderer renderer) {
        return createRoute(signature, access, FRESHNESS_PARAMETERS, request -> {
            IndexExpression expression = IndexExpression.parseRequest(request, "{index}");
            return request.cancelOnDisconnect(reader.read(
                            protocol.parseDemand(request),
                            session ->
                                    CompletableFuture.completedFuture(expression.selectIndexes(session.getCatalog()))))
                    .thenApplyAsync(result -> describeIndexes(result, request, renderer), workers);
        });
    }

    private static RestResponse describeIndexes(
            ReadResult<List<IndexMetadata>> result, RestRequest request, CatalogRenderer renderer) {
        String indexName = request.findPathVariable("{index}");
        ReadPoint point = result.point();
        RestResponse response = switch (result) {
            case ReadResult.Failure<List<IndexMetadata>> failure -> RestResponse.ofError(failure.error());
            case ReadResult.Success<List<IndexMetadata>> success ->
                renderer.renderIndexes(request, point.region(), success.value());
        };
        int generation = point.catalog()
                .findIndex(indexName == null ? "" : indexName)
                .map(index -> index.getActiveGeneration(point.region()).publicNumber())
                .orElse(0);
        return ReadProtocol.addHeaders(response, point, generation);
    }

    private CompletableFuture<RestResponse> refreshIndexes(RestRequest request) {
        String indexName = request.findIndexName();
        Duration timeout = home.getTimeout(request);
        return home.callIdempotent(request, new RefreshRequest())
                .thenCompose(commit -> request.cancelOnDisconnect(waiter.awaitSearchable(
                        indexName, commit.seqNo(), commit.history().getLastEpochId(), timeout)))
                .thenApply(point ->
                        describeShardCounts(point.region(), RegionWaiter.selectIndexes(point.catalog(), indexName)));
    }

    private static RestResponse describeShardCounts(String region, List<IndexMetadata> indexes) {
        int shardCount = indexes.stream()
                .mapToInt(index -> index.getActiveGeneration(region).layout().shardCount())
                .sum();
        ObjectNode body = Json.MAPPER.createObjectNode();
        body.putObject("_shards")
                .put("total", shardCount)
                .put("successful", shardCount)
                .put("failed", 0);
        return RestResponse.ofJson(200, body);
    }
}
