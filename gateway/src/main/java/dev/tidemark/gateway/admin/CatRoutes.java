package dev.tidemark.gateway.admin;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.gateway.read.RegionReader;
import dev.tidemark.gateway.region.IndexExpression;
import dev.tidemark.gateway.region.ReadProtocol;
import dev.tidemark.gateway.region.ShardHealth;
import dev.tidemark.gateway.search.ReadOperations;
import dev.tidemark.protocol.access.Access;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code _cat/indices} endpoint: a table of the indexes as this region serves them. */
public final class CatRoutes {
    private static final List<String> COLUMNS =
            List.of("health", "status", "index", "uuid", "pri", "rep", "docs.count");
    private static final Set<String> PARAMETERS =
            Route.addParameters(CatTable.PARAMETERS, ReadProtocol.FRESHNESS_PARAMETERS.toArray(String[]::new));

    private final RegionReader reader;
    private final ReadProtocol protocol;
    private final ReadOperations reads;

    public CatRoutes(RegionReader reader, ReadProtocol protocol, ReadOperations reads) {
        this.reader = reader;
        this.protocol = protocol;
        this.reads = reads;
    }

    public List<Route> listRoutes() {
        return List.of(
                Route.of("GET /_cat/indices", Access.READ, PARAMETERS, this::listIndexes),
                Route.of("GET /_cat/indices/{pattern}", Access.READ, PARAMETERS, this::listIndexes));
    }

    private CompletableFuture<RestResponse> listIndexes(RestRequest request) {
        CatTable format = CatTable.parseFormat(request, COLUMNS);
        IndexExpression expression = IndexExpression.parseRequest(request, "{pattern}");
        return reader.read(protocol.parseDemand(request), _ -> CompletableFuture.completedFuture(true))
                .thenCompose(result -> {
                    ReadPoint point = result.point();
                    if (result instanceof ReadResult.Failure<Boolean> failure) {
                        return CompletableFuture.completedFuture(
                                ReadProtocol.addHeaders(RestResponse.ofError(failure.error()), point, 0));
                    }
                    List<IndexMetadata> indexes = expression.selectIndexes(point.catalog());
                    // The indexes are counted one after the other, so that many do not fill the search queues.
                    CompletableFuture<ArrayNode> table =
                            CompletableFuture.completedFuture(Json.MAPPER.createArrayNode());
                    for (IndexMetadata index : indexes) {
                        table = table.thenCompose(
                                rows -> describeIndex(index, point.region()).thenApply(rows::add));
                    }
                    return table.thenApply(format::formatRows);
                });
    }

    private CompletableFuture<ObjectNode> describeIndex(IndexMetadata index, String region) {
        String health = reader.findRegionStatus()
                .map(status -> ShardHealth.countReplicas(List.of(index), status))
                .filter(ShardHealth::isAvailable)
                .map(shards -> shards.currentCount() < shards.getReplicaCount() ? "yellow" : "green")
                .orElse("red");
        Layout layout = index.getActiveGeneration(region).layout();
        ObjectNode row = Json.MAPPER
                .createObjectNode()
                .put("health", health)
                .put("status", "open")
                .put("index", index.name())
                .put("uuid", index.getUuid())
                .put("pri", Integer.toString(layout.shardCount()))
                .put("rep", Integer.toString(layout.replicaCount()))
                .putNull("docs.count");
        return health.equals("red")
                ? CompletableFuture.completedFuture(row)
                : reads.count(index.name(), Map.of(), new byte[0], FreshnessDemand.NONE, _ -> {})
                        .thenApply(response -> response.status() == 200
                                ? row.put(
                                        "docs.count",
                                        Json.MAPPER
                                                .readTree(response.body())
                                                .get("count")
                                                .asString())
                                : row);
    }
}
