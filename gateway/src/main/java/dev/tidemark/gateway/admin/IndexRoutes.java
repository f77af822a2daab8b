package dev.tidemark.gateway.admin;

import static dev.tidemark.gateway.admin.HomeCalls.TIMEOUT_PARAMETERS;
import static dev.tidemark.gateway.region.ReadProtocol.FRESHNESS_PARAMETERS;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.mapping.Layouts;
import dev.tidemark.gateway.http.Access;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.gateway.read.RegionReader;
import dev.tidemark.gateway.region.ReadProtocol;
import dev.tidemark.gateway.region.RegionWaiter;
import dev.tidemark.home.api.CatalogResponse;
import dev.tidemark.home.api.CreateIndexRequest;
import dev.tidemark.home.api.DeleteIndexRequest;
import dev.tidemark.home.api.RefreshRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints that create, describe, refresh and delete indexes. */
public final class IndexRoutes {
    private final HomeCalls home;
    private final RegionReader reader;
    private final RegionWaiter waiter;
    private final ReadProtocol protocol;

    public IndexRoutes(HomeCalls home, RegionReader reader, RegionWaiter waiter, ReadProtocol protocol) {
        this.home = home;
        this.reader = reader;
        this.waiter = waiter;
        this.protocol = protocol;
    }

    public List<Route> listRoutes() {
        BiConsumer<ObjectNode, Layout> mappings =
                (body, layout) -> body.set("mappings", Layouts.renderMappings(layout));
        BiConsumer<ObjectNode, Layout> settings =
                (body, layout) -> body.set("settings", Layouts.renderSettings(layout));
        BiConsumer<ObjectNode, Layout> aliases = (body, _) -> body.putObject("aliases");
        return List.of(
                Route.of("PUT /{index}", Access.ADMIN, TIMEOUT_PARAMETERS, this::createIndex)
                        .withBody(),
                Route.of(
                        "DELETE /{index}",
                        Access.ADMIN,
                        Route.addParameters(TIMEOUT_PARAMETERS, "ignore_unavailable"),
                        this::deleteIndex),
                createDescribeRoute(
                        "GET|HEAD /{index}", aliases.andThen(mappings).andThen(settings)),
                createDescribeRoute("GET /{index}/_mapping", mappings),
                createDescribeRoute("GET /{index}/_settings", settings),
                createDescribeRoute("GET /_all", aliases.andThen(mappings).andThen(settings)),
                createDescribeRoute("GET /_mapping", mappings),
                createDescribeRoute("GET /_settings", settings),
                createDescribeRoute("GET /_all/_mapping", mappings),
                createDescribeRoute("GET /_all/_settings", settings),
                Route.of("PUT|POST /{index}/_mapping", Access.ADMIN, TIMEOUT_PARAMETERS, IndexRoutes::refuseChange)
                        .withBody(),
                Route.of("POST|GET /{index}/_refresh", Access.READ, Set.of("timeout"), this::refreshIndexes),
                Route.of("POST|GET /_all/_refresh", Access.READ, Set.of("timeout"), this::refreshIndexes),
                Route.of("POST|GET /_refresh", Access.READ, Set.of("timeout"), this::refreshIndexes));
    }

    private static CompletableFuture<RestResponse> refuseChange(RestRequest request) {
        throw ApiException.illegalArgument(
                "[_mapping] changes only by a rebuild: POST /" + request.getIndexName() + "/_rebuild");
    }

    /** The index exists once home has answered; {@code shards_acknowledged} tells whether this region serves it. */
    private CompletableFuture<RestResponse> createIndex(RestRequest request) {
        String indexName = request.getPathVariable("{index}");
        Duration timeout = home.getTimeout(request);
        request.parseBodyObject();
        return home.callOnce(request, new CreateIndexRequest(indexName, request.getBody()))
                .thenCompose(created -> awaitCatalog(request, created, timeout))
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
    private CompletableFuture<Boolean> awaitCatalog(RestRequest request, CatalogResponse change, Duration timeout) {
        return request.cancelOnDisconnect(waiter.awaitWatermark(
                        change.tickSeqNo(), change.catalog().history().getLastEpochId(), timeout))
                .handle((_, failure) -> failure == null);
    }

    /** Describes the generation that answers in this region, so it also works while home is unreachable. */
    private Route createDescribeRoute(String signature, BiConsumer<ObjectNode, Layout> renderer) {
        return Route.of(signature, Access.READ, FRESHNESS_PARAMETERS, request -> {
            String indexName = request.findIndexName();
            return request.cancelOnDisconnect(reader.read(
                            protocol.parseDemand(request),
                            session -> CompletableFuture.completedFuture(
                                    RegionWaiter.selectIndexes(session.getCatalog(), indexName))))
                    .thenApply(result -> describeIndexes(result, indexName, renderer));
        });
    }

    private static RestResponse describeIndexes(
            ReadResult<List<IndexMetadata>> result,
            @Nullable String indexName,
            BiConsumer<ObjectNode, Layout> renderer) {
        ReadPoint point = result.point();
        RestResponse response = switch (result) {
            case ReadResult.Failure<List<IndexMetadata>> failure -> RestResponse.ofError(failure.error());
            case ReadResult.Success<List<IndexMetadata>> success -> {
                ObjectNode body = Json.MAPPER.createObjectNode();
                for (IndexMetadata index : success.value()) {
                    renderer.accept(
                            body.putObject(index.name()),
                            index.getActiveGeneration(point.region()).layout());
                }
                yield RestResponse.ofJson(200, body);
            }
        };
        int generation = point.catalog()
                .findIndex(indexName == null ? "" : indexName)
                .map(index -> index.getActiveGeneration(point.region()).number())
                .orElse(0);
        return ReadProtocol.addHeaders(response, point, generation);
    }

    private CompletableFuture<RestResponse> refreshIndexes(RestRequest request) {
        String indexName = request.findIndexName();
        Duration timeout = home.getTimeout(request);
        return home.callIdempotent(request, new RefreshRequest())
                .thenCompose(commit -> request.cancelOnDisconnect(
                        waiter.awaitWatermark(commit.seqNo(), commit.history().getLastEpochId(), timeout)))
                .thenApply(point -> {
                    int shardCount = RegionWaiter.selectIndexes(point.catalog(), indexName).stream()
                            .mapToInt(index -> index.getActiveGeneration(point.region())
                                    .layout()
                                    .shardCount())
                            .sum();
                    ObjectNode body = Json.MAPPER.createObjectNode();
                    body.putObject("_shards")
                            .put("total", shardCount)
                            .put("successful", shardCount)
                            .put("failed", 0);
                    return RestResponse.ofJson(200, body);
                });
    }
}
