package dev.tidemark.gateway.admin;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.gateway.read.RegionReader;
import dev.tidemark.gateway.region.RegionWaiter;
import dev.tidemark.gateway.region.ShardHealth;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.transport.RoleContext;
import dev.tidemark.transport.tls.CertificateExpiry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Reports the health of this gateway's region. */
public final class HealthRoutes {
    /** A region whose lag is higher does not keep the replication promise, so its replicas are not current. */
    private static final long MAX_GREEN_LAG_MS = 3_000;

    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
    private static final Set<String> PARAMETERS =
            Route.addParameters(HomeCalls.TIMEOUT_PARAMETERS, "wait_for_status", "level");
    private static final ShardHealth NO_SHARDS = new ShardHealth(0, 0, 0, 0, 0);

    private enum Status {
        GREEN,
        YELLOW,
        RED;

        static Status parse(String text) {
            if (!text.matches("(?i)green|yellow|red")) {
                throw new IllegalArgumentException("expected [green], [yellow] or [red]");
            }
            return valueOf(text.toUpperCase(Locale.ROOT));
        }
    }

    /** @param problems why the status is not green */
    private record Health(
            Status status,
            ShardHealth shards,
            List<String> unavailableNodes,
            List<String> problems,
            List<String> warnings) {
        static Health ofRed(String problem) {
            return new Health(Status.RED, NO_SHARDS, List.of(), List.of(problem), List.of());
        }
    }

    private final RoleContext context;
    private final RegionReader reader;
    private final RegionWaiter waiter;

    public HealthRoutes(RoleContext context, RegionReader reader, RegionWaiter waiter) {
        this.context = context;
        this.reader = reader;
        this.waiter = waiter;
    }

    public List<Route> listRoutes() {
        return List.of(
                new ReadinessRoute(context, reader, waiter).createRoute(),
                Route.of("GET /_cluster/health", Access.READ, PARAMETERS, this::getHealth),
                Route.of("GET /_cluster/health/{index}", Access.READ, PARAMETERS, this::getHealth));
    }

    private CompletableFuture<RestResponse> getHealth(RestRequest request) {
        String indexName = request.findIndexName();
        if (!request.getParameters().getOrDefault("level", "cluster").equals("cluster")) {
            throw ApiException.illegalArgument("parameter [level] supports only the value [cluster]");
        }
        Status expected = request.getParameter("wait_for_status", Status::parse, Status.RED);
        return request.cancelOnDisconnect(waiter.pollUntil(
                        () -> assessRegion(indexName),
                        health -> health.status().compareTo(expected) <= 0,
                        request.getDuration("timeout", DEFAULT_TIMEOUT)))
                .thenApply(health -> formatHealth(health, health.status().compareTo(expected) > 0));
    }

    private CompletableFuture<Health> assessRegion(@Nullable String indexName) {
        RegionStatus status = reader.findRegionStatus().orElse(null);
        if (status == null) {
            return CompletableFuture.completedFuture(Health.ofRed("no relay of the region answers"));
        }
        return waiter.fetchReadPoint()
                .thenCompose(point -> assessShards(point, status, indexName))
                .exceptionally(failure ->
                        Health.ofRed(RestResponse.toApiException(failure).getReason()));
    }

    /** The status may be older than {@code point}, and omits readers, so a read confirms that a shard cannot answer. */
    private CompletableFuture<Health> assessShards(ReadPoint point, RegionStatus status, @Nullable String indexName) {
        List<IndexMetadata> indexes = RegionWaiter.selectIndexes(point.catalog(), indexName);
        ShardHealth shards = ShardHealth.countReplicas(indexes, status);
        CompletableFuture<Boolean> available = shards.isAvailable()
                ? CompletableFuture.completedFuture(true)
                : waiter.limitProbe(reader.probeShards(indexName));
        return available.thenApply(answered ->
                assessReplicas(point, status, indexes, answered ? shards.withAllShardsAvailable() : shards));
    }

    private Health assessReplicas(
            ReadPoint point, RegionStatus status, List<IndexMetadata> indexes, ShardHealth shards) {
        List<String> problems = new ArrayList<>();
        if (!shards.isAvailable()) {
            problems.add((shards.shardCount() - shards.availableShardCount()) + " shards have no replica that answers");
        }
        if (shards.currentCount() < shards.getReplicaCount()) {
            problems.add((shards.getReplicaCount() - shards.currentCount()) + " replicas are not current");
        }
        int unprotectedCount = ShardHealth.countShardsWithoutStandby(
                indexes,
                status,
                ShardHealth.countTicks(MAX_GREEN_LAG_MS, context.settings().get(CoreSettings.TICK_INTERVAL)));
        if (unprotectedCount > 0) {
            problems.add(unprotectedCount + " shards have no second copy that could take over within "
                    + MAX_GREEN_LAG_MS + "ms");
        }
        PlacementHealth placement = new PlacementHealth(point.catalog().topology(), status.region(), indexes);
        List<String> awaitedNodes = status.unavailableNodes().stream()
                .filter(node -> !placement.isReplaced(node))
                .toList();
        if (!awaitedNodes.isEmpty()) {
            problems.add("nodes " + awaitedNodes + " are down or recovering");
        }
        if (!status.link().copyingRelays().isEmpty()) {
            problems.add("nodes " + status.link().copyingRelays() + " are copying the retained log from a peer");
        }
        Long lagMs = point.lagMs();
        if (lagMs == null || lagMs > MAX_GREEN_LAG_MS || point.stale()) {
            problems.add("the lag is " + (lagMs == null ? "unknown" : lagMs + "ms"));
        }
        if (status.link().historyMismatch()) {
            problems.add("the history of home conflicts with the history of this region");
        }
        if (context.endpoint().listExpiringCertificates().stream().anyMatch(CertificateExpiry::hasPassed)) {
            problems.add("TLS certificates have expired, so nodes cannot reconnect; see [warnings]");
        }
        Status level = problems.isEmpty() ? Status.GREEN : Status.YELLOW;
        List<String> warnings = new ArrayList<>(placement.listWarnings());
        if (point.catalog().writeHold() != null) {
            level = Status.RED;
            problems.add(ReadPoint.WRITE_HOLD_REASON);
            warnings.add(WriteHold.DESCRIPTION);
        }
        return new Health(
                shards.isAvailable() ? level : Status.RED, shards, status.unavailableNodes(), problems, warnings);
    }

    private RestResponse formatHealth(Health health, boolean timedOut) {
        String region = context.node().region();
        List<NodeSpec> nodes = context.getTopology().nodes().stream()
                .filter(node -> node.region().equals(region)
                        && !health.unavailableNodes().contains(node.name()))
                .toList();
        ShardHealth shards = health.shards();
        int replicaCount = shards.getReplicaCount();
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("cluster_name", ClusterRoutes.CLUSTER_NAME)
                .put("region", region)
                .put("status", health.status().name().toLowerCase(Locale.ROOT))
                .put("timed_out", timedOut)
                .put("number_of_nodes", nodes.size())
                .put(
                        "number_of_data_nodes",
                        nodes.stream().filter(node -> node.hasRole(Role.INDEX)).count())
                .put("active_primary_shards", shards.availableShardCount())
                .put("active_shards", shards.currentCount())
                .put("relocating_shards", 0)
                .put("initializing_shards", shards.recoveringCount())
                .put("unassigned_shards", shards.missingCount())
                .put("delayed_unassigned_shards", 0)
                .put("number_of_pending_tasks", 0)
                .put("number_of_in_flight_fetch", 0)
                .put("task_max_waiting_in_queue_millis", 0)
                .put(
                        "active_shards_percent_as_number",
                        replicaCount == 0 ? 100.0 : 100.0 * shards.currentCount() / replicaCount);
        ArrayNode problems = body.putArray("problems");
        health.problems().forEach(problems::add);
        boolean awaitsFirstCatalog = health.status() == Status.RED
                && context.membership().getSnapshot().seqNo() == 0;
        if (awaitsFirstCatalog) {
            problems.add(
                    "this node has received no catalog from home; if the cluster is new, run 'tidemark bootstrap'");
        }
        ArrayNode warnings = body.putArray("warnings");
        context.endpoint().listExpiringCertificates().stream()
                .map(CertificateExpiry::formatWarning)
                .forEach(warnings::add);
        health.warnings().forEach(warnings::add);
        ClusterVersion clusterVersion = context.membership().getVersions().getRequiredVersion();
        body.put("cluster_version", clusterVersion.getLabel());
        if (clusterVersion != ClusterVersion.LATEST && !awaitsFirstCatalog) {
            warnings.add("the cluster version stays " + clusterVersion.getLabel()
                    + " until every member has started with a build of version " + ClusterVersion.LATEST.getLabel()
                    + "; see [upgrade_awaits] in GET /_cluster/nodes");
        }
        return RestResponse.ofJson(timedOut ? 408 : 200, body);
    }
}
