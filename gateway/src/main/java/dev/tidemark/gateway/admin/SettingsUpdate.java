package dev.tidemark.gateway.admin;

import dev.tidemark.core.Json;
import dev.tidemark.core.config.Settings;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.protocol.home.CatalogChange;
import dev.tidemark.protocol.home.UpdateDefinitionRequest;
import dev.tidemark.protocol.home.UpdateIndexSettingsRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ObjectNode;

/** {@code PUT /{index}/_settings}. A change is acknowledged once this region serves it. */
record SettingsUpdate(HomeCalls home, IndexRoutes indexRoutes, Settings settings) {
    CompletableFuture<RestResponse> updateSettings(RestRequest request) {
        String indexName = request.getIndexName();
        Duration timeout = home.getTimeout(request);
        String changesJson = Layouts.parseSettingChanges(request.parseBodyObject(), settings);
        ObjectNode changes = (ObjectNode) Json.MAPPER.readTree(changesJson);
        CatalogChange change = changes.has("analysis")
                ? new UpdateDefinitionRequest(indexName, changesJson, new byte[0])
                : new UpdateIndexSettingsRequest(indexName, changesJson);
        return home.callOnce(request, change)
                .thenCompose(updated -> indexRoutes.awaitCatalog(request, updated, timeout))
                .thenApply(served ->
                        RestResponse.ofJson(200, Json.MAPPER.createObjectNode().put("acknowledged", served)));
    }
}
