package dev.tidemark.gateway.region;

import dev.tidemark.core.Json;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.search.ReadOperations;
import dev.tidemark.gateway.search.ReadResponse;
import dev.tidemark.gateway.tasks.SearchTasks;
import dev.tidemark.protocol.access.Access;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints that search and get documents. {@link ReadOperations} checks their parameters and bodies. */
public final class ReadRoutes {

    private interface BodyRead {
        CompletableFuture<ReadResponse> executeRead(
                ReadOperations operations,
                @Nullable String indexName,
                Map<String, String> parameters,
                byte[] body,
                FreshnessDemand demand,
                LongConsumer memoryReserver);
    }

    private interface DocumentRead {
        CompletableFuture<ReadResponse> executeRead(
                String indexName,
                String id,
                Map<String, String> parameters,
                FreshnessDemand demand,
                LongConsumer memoryReserver);
    }

    private final ReadOperations operations;
    private final ReadProtocol protocol;
    private final SearchTasks tasks;

    public ReadRoutes(ReadOperations operations, ReadProtocol protocol, SearchTasks tasks) {
        this.tasks = tasks;
        this.operations = operations;
        this.protocol = protocol;
    }

    public List<Route> listRoutes() {
        List<Route> routes = new ArrayList<>();
        for (String prefix : List.of("GET|POST /{index}/", "GET|POST /", "GET|POST /_all/")) {
            routes.add(createBodyRoute(prefix + "_search", ReadOperations::search));
            routes.add(createBodyRoute(prefix + "_count", ReadOperations::count));
            routes.add(createBodyRoute(prefix + "_mget", ReadOperations::multiGet));
            routes.add(createBodyRoute(prefix + "_msearch", ReadOperations::multiSearch));
        }
        routes.add(createDocumentRoute("GET|HEAD /{index}/_doc/{id}", operations::getDocument));
        routes.add(createDocumentRoute("GET|HEAD /{index}/_source/{id}", operations::getSource));
        routes.add(
                Route.of("GET|POST /{index}/_explain/{id}", Access.READ, Route.CHECKED_BY_HANDLER, this::explainScore)
                        .withBody());
        routes.add(Route.of(
                        "POST /{index}/_search/point_in_time",
                        Access.READ,
                        Route.CHECKED_BY_HANDLER,
                        request -> formatResponse(
                                request,
                                operations.openPointInTime(
                                        request.getIndexName(),
                                        selectParameters(request),
                                        protocol.parseDemand(request))))
                // The high-level REST client repeats the parameters in a body, which OpenSearch ignores too.
                .withBody());
        routes.add(Route.of(
                        "DELETE /_search/point_in_time",
                        Access.READ,
                        Set.of(),
                        request -> operations
                                .closePointsInTime(request.parseBodyObject())
                                .thenApply(body -> RestResponse.ofJson(200, body)))
                .withBody());
        for (String path : List.of(" /_search/scroll", " /_search/scroll/{scroll_id}")) {
            routes.add(Route.of(
                            "GET|POST" + path,
                            Access.READ,
                            Route.addParameters(
                                    ReadProtocol.FRESHNESS_PARAMETERS, "scroll", "scroll_id", "rest_total_hits_as_int"),
                            request -> executeRead(
                                    request,
                                    client -> client.continueScroll(
                                            parseScrollRequest(request),
                                            protocol.parseDemand(request),
                                            request::reserveMemory)))
                    .withBody());
            routes.add(Route.of(
                            "DELETE" + path,
                            Access.READ,
                            Set.of("scroll_id"),
                            request -> operations
                                    .closeScrolls(parseScrollRequest(request))
                                    .thenApply(body -> RestResponse.ofJson(200, body)))
                    .withBody());
        }
        return routes;
    }

    private static ObjectNode parseScrollRequest(RestRequest request) {
        ObjectNode merged = Json.MAPPER.valueToTree(selectParameters(request));
        Optional.ofNullable(request.findPathVariable("{scroll_id}")).ifPresent(id -> merged.put("scroll_id", id));
        return merged.setAll(request.parseBodyObject());
    }

    private CompletableFuture<RestResponse> explainScore(RestRequest request) {
        request.reserveMemoryForTree();
        return formatResponse(
                request,
                operations.explainScore(
                        request.getIndexName(),
                        request.getPathVariable("{id}"),
                        selectParameters(request),
                        request.getBody(),
                        protocol.parseDemand(request),
                        request::reserveMemory));
    }

    private Route createBodyRoute(String signature, BodyRead read) {
        return Route.of(signature, Access.READ, Route.CHECKED_BY_HANDLER, request -> {
                    request.reserveMemoryForTree();
                    return executeRead(
                            request,
                            client -> read.executeRead(
                                    client,
                                    request.findIndexName(),
                                    selectParameters(request),
                                    request.getBody(),
                                    protocol.parseDemand(request),
                                    request::reserveMemory));
                })
                .withBody();
    }

    private Route createDocumentRoute(String signature, DocumentRead read) {
        return Route.of(
                signature,
                Access.READ,
                Route.CHECKED_BY_HANDLER,
                request -> formatResponse(
                        request,
                        read.executeRead(
                                request.getIndexName(),
                                request.getPathVariable("{id}"),
                                selectParameters(request),
                                protocol.parseDemand(request),
                                request::reserveMemory)));
    }

    private static Map<String, String> selectParameters(RestRequest request) {
        if (request.getParameters().isEmpty()) {
            return Map.of();
        }
        Map<String, String> parameters = new HashMap<>(request.getParameters());
        parameters.keySet().removeAll(Route.COMMON_PARAMETERS);
        parameters.keySet().removeAll(ReadProtocol.FRESHNESS_PARAMETERS);
        return parameters;
    }

    /** Executes a read that may be a search, with the role of the request's key. */
    private CompletableFuture<RestResponse> executeRead(
            RestRequest request, Function<ReadOperations, CompletableFuture<ReadResponse>> starter) {
        AtomicReference<@Nullable String> indexName = new AtomicReference<>();
        CompletableFuture<ReadResponse> read =
                starter.apply(operations.withRole(request::authorizeRequest).withIndexListener(indexName::set));
        return tasks.trackRead(request, indexName.get(), request.cancelOnDisconnect(read))
                .thenApply(response -> convertResponse(request, response));
    }

    private static CompletableFuture<RestResponse> formatResponse(
            RestRequest request, CompletableFuture<ReadResponse> read) {
        return request.cancelOnDisconnect(read).thenApply(response -> convertResponse(request, response));
    }

    private static RestResponse convertResponse(RestRequest request, ReadResponse response) {
        Optional.ofNullable(response.remainingTime()).ifPresent(request::setFilterTimeout);
        return ReadProtocol.addHeaders(
                RestResponse.ofJson(response.status(), response.body()), response.point(), response.generation());
    }
}
