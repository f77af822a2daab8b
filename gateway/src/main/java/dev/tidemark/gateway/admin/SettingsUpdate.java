package dev.tidemark.gateway.admin;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.config.Settings;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.mapping.DeletedRetention;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.mapping.SlowLogThresholds;
import dev.tidemark.protocol.home.CatalogChange;
import dev.tidemark.protocol.home.CatalogResponse;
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
        boolean affectsSearches = changes.has("analysis") || changes.has(SlowLogThresholds.ROOT_KEY);
        CompletableFuture<CatalogResponse> response = affectsSearches || DeletedRetention.isSetIn(changesJson)
                ? home.callOnceForCatalog(request, catalog -> createChange(indexName, changes, catalog))
                : home.callOnce(request, new UpdateIndexSettingsRequest(indexName, changesJson));
        return response.thenCompose(updated -> indexRoutes.awaitCatalog(request, updated, timeout))
                .thenApply(served ->
                        RestResponse.ofJson(200, Json.MAPPER.createObjectNode().put("acknowledged", served)));
    }

    /** A leader of release 0.3.0 would store any setting unchecked. */
    private static CatalogChange createChange(String indexName, ObjectNode changes, Catalog catalog) {
        DeletedRetention.checkSupported(changes.toString(), catalog);
        boolean upgraded = catalog.supports(ClusterVersion.V0_4);
        if (!changes.has("analysis")) {
            return new UpdateIndexSettingsRequest(
                    indexName, (upgraded ? changes : changes.without(SlowLogThresholds.ROOT_KEY)).toString());
        }
        if (!upgraded) {
            throw ApiException.illegalArgument("until the cluster has version " + ClusterVersion.V0_4.getLabel()
                    + ", [index.analysis] changes only by a rebuild: POST /{index}/_rebuild");
        }
        return new UpdateDefinitionRequest(indexName, changes.toString(), new byte[0]);
    }
}
