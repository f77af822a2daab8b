package dev.tidemark.gateway.admin;

import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.catalog.DeletedIndex;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.home.GetCatalogRequest;
import dev.tidemark.protocol.home.PurgeIndexRequest;
import dev.tidemark.protocol.home.RestoreIndexRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints that list, restore and purge deleted indexes. */
record DeletedIndexRoutes(HomeCalls home, IndexRoutes indexes) {
    List<Route> listRoutes() {
        return List.of(
                createRoute("GET /_deleted_indices", this::listIndexes),
                createRoute("POST /_deleted_indices/{uuid}/_restore", this::restoreIndex)
                        .withBody(),
                createRoute("DELETE /_deleted_indices/{uuid}", this::purgeIndex));
    }

    private static Route createRoute(String signature, Route.Handler handler) {
        return Route.of(signature, Access.ADMIN, HomeCalls.TIMEOUT_PARAMETERS, handler);
    }

    private CompletableFuture<RestResponse> listIndexes(RestRequest request) {
        return home.callIdempotent(request, new GetCatalogRequest()).thenApply(response -> {
            ObjectNode body = Json.MAPPER.createObjectNode();
            ArrayNode entries = body.putArray("indices");
            for (DeletedIndex deleted : response.catalog().deletedIndexes()) {
                Instant deletedAt = Instant.ofEpochMilli(deleted.deletedAtMillis());
                entries.addObject()
                        .put("index", deleted.index().name())
                        .put("uuid", response.catalog().getUniqueUuid(deleted))
                        .put("deleted_at", deletedAt.toString())
                        .put(
                                "expires_at",
                                deletedAt.plusMillis(deleted.retentionMillis()).toString());
            }
            return RestResponse.ofJson(200, body);
        });
    }

    private CompletableFuture<RestResponse> restoreIndex(RestRequest request) {
        String uuid = request.getPathVariable("{uuid}");
        Duration timeout = home.getTimeout(request);
        JsonObjectReader body =
                new JsonObjectReader(request.parseBodyObject(), "restore", "illegal_argument_exception");
        RestoreIndexRequest change = new RestoreIndexRequest(uuid, body.findShortString("index"));
        body.rejectUnreadKeys();
        return home.callOnce(request, change)
                .thenCompose(restored -> indexes.awaitNewIndex(
                        request, HomeCalls.findRestoredIndex(restored.catalog()).name(), restored, timeout));
    }

    private CompletableFuture<RestResponse> purgeIndex(RestRequest request) {
        String uuid = request.getPathVariable("{uuid}");
        return home.callOnce(request, new PurgeIndexRequest(uuid)).thenApply(_ -> RestResponse.ofAcknowledgement());
    }
}
