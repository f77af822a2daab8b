package dev.tidemark.gateway.admin;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.gateway.monitoring.ByteCountPolicy;
import dev.tidemark.gateway.region.IndexExpression;
import dev.tidemark.gateway.region.RegionWaiter;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.protocol.shard.ShardStatsRequest;
import dev.tidemark.protocol.shard.ShardStatsRequest.ShardStats;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.RamUsageEstimator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints {@code _stats} and {@code _cat/shards}: the sizes of the replicas that serve this region, and the list of those that it builds. */
public record StatsRoutes(RoleContext context, RegionWaiter waiter, Executor workers) {
    private static final List<String> COLUMNS =
            List.of("index", "shard", "prirep", "state", "docs", "store", "ip", "node");
    private static final List<String> METRICS = List.of("docs", "store");
    private static final List<String> BYTE_UNITS = List.of("b", "kb", "mb", "gb", "tb", "pb");
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    /** All replicas are equal. The first of a shard that has reached the read point counts as its primary. */
    record Replica(
            IndexMetadata index,
            ShardId shard,
            String node,
            boolean primary,
            @Nullable ShardStats stats) {}

    public List<Route> listRoutes() {
        List<Route> routes = new ArrayList<>();
        for (String path : List.of("/_stats", "/_stats/{metric}")) {
            for (String prefix : List.of("", "/_all", "/{pattern}")) {
                routes.add(Route.of("GET " + prefix + path, Access.READ, Set.of(), this::describeStats));
            }
        }
        for (String path : List.of("/_cat/shards", "/_cat/shards/{pattern}")) {
            routes.add(Route.of("GET " + path, Access.READ, CatTable.PARAMETERS, this::listShards));
        }
        return routes;
    }

    private CompletableFuture<RestResponse> describeStats(RestRequest request) {
        String metric = Objects.requireNonNullElse(request.findPathVariable("{metric}"), "_all");
        List<String> metrics = metric.equals("_all") ? METRICS : List.of(metric.split(",", -1));
        if (!METRICS.containsAll(metrics)) {
            throw ApiException.illegalArgument("expected metrics among " + METRICS + ", got [" + metric + "]");
        }
        Access role = request.authorizeRequest();
        return fetchReplicas(request, false).thenApply(replicas -> {
            ObjectNode body = Json.MAPPER.createObjectNode();
            body.putObject("_shards")
                    .put("total", replicas.size())
                    .put("successful", sumStats(replicas, _ -> 1))
                    .put("failed", 0);
            addSums(body.putObject("_all"), replicas, metrics, role);
            ObjectNode indices = body.putObject("indices");
            replicas.stream()
                    .collect(
                            Collectors.groupingBy(replica -> replica.index().name(), TreeMap::new, Collectors.toList()))
                    .forEach((name, group) -> addSums(
                            indices.putObject(name)
                                    .put("uuid", group.getFirst().index().getUuid()),
                            group,
                            metrics,
                            role));
            return RestResponse.ofJson(200, body);
        });
    }

    private static void addSums(ObjectNode parent, List<Replica> replicas, List<String> requestedMetrics, Access role) {
        boolean allowsSize =
                replicas.stream().allMatch(replica -> ByteCountPolicy.allowsIndexSize(role, replica.index()));
        List<String> metrics = requestedMetrics.stream()
                .filter(metric -> allowsSize || !metric.equals("store"))
                .toList();
        parent.set(
                "primaries",
                renderSums(replicas.stream().filter(Replica::primary).toList()).retain(metrics));
        parent.set("total", renderSums(replicas).retain(metrics));
    }

    private static ObjectNode renderSums(List<Replica> replicas) {
        ObjectNode sums = Json.MAPPER.createObjectNode();
        sums.putObject("docs")
                .put("count", sumStats(replicas, ShardStats::documentCount))
                .put("deleted", sumStats(replicas, ShardStats::deletedCount));
        sums.putObject("store")
                .put("size_in_bytes", sumStats(replicas, ShardStats::diskBytes))
                .put("reserved_in_bytes", 0);

        return sums;
    }

    private static long sumStats(List<Replica> replicas, ToLongFunction<ShardStats> value) {
        return replicas.stream()
                .map(Replica::stats)
                .filter(Objects::nonNull)
                .mapToLong(value)
                .sum();
    }

    private CompletableFuture<RestResponse> listShards(RestRequest request) {
        CatTable format = CatTable.parseFormat(request, COLUMNS);
        String unit = request.getParameters().get("bytes");
        if (unit != null && !BYTE_UNITS.contains(unit)) {
            throw ApiException.illegalArgument("[bytes] must be one of " + BYTE_UNITS + ", got [" + unit + "]");
        }
        Access role = request.authorizeRequest();
        return fetchReplicas(request, true).thenApply(replicas -> {
            ArrayNode rows = Json.MAPPER.createArrayNode();
            for (Replica replica : replicas) {
                ShardStats stats = replica.stats();
                String missingState = context.endpoint().isResponsive(replica.node()) ? "INITIALIZING" : "UNASSIGNED";
                String state = stats == null ? missingState : "STARTED";
                Generation active =
                        replica.index().getActiveGeneration(context.node().region());
                rows.addObject()
                        .put("index", replica.index().name())
                        .put("shard", Integer.toString(replica.shard().shardNumber()))
                        .put("prirep", replica.primary() ? "p" : "r")
                        .put("state", replica.shard().generation() == active.number() ? state : "REBUILDING")
                        .put("docs", stats == null ? null : Long.toString(stats.documentCount()))
                        .put(
                                "store",
                                stats == null || !ByteCountPolicy.allowsIndexSize(role, replica.index())
                                        ? null
                                        : formatBytes(stats.diskBytes(), unit))
                        .put(
                                "ip",
                                context.getTopology()
                                        .findNode(replica.node())
                                        .map(NodeSpec::host)
                                        .orElse(null))
                        .put("node", replica.node());
            }
            return format.formatRows(rows);
        });
    }

    private static String formatBytes(long byteCount, @Nullable String unit) {
        return unit == null
                ? RamUsageEstimator.humanReadableUnits(byteCount)
                        .replace(" bytes", "b")
                        .replace(" ", "")
                        .toLowerCase(Locale.ROOT)
                : Long.toString(byteCount >> (10 * BYTE_UNITS.indexOf(unit)));
    }

    private CompletableFuture<List<Replica>> fetchReplicas(RestRequest request, boolean includesRebuilds) {
        IndexExpression expression = IndexExpression.parseRequest(request, "{pattern}");
        return waiter.fetchReadPoint()
                .thenComposeAsync(
                        point -> {
                            List<Replica> placed = new ArrayList<>();
                            List<Replica> building = new ArrayList<>();
                            for (IndexMetadata index : expression.selectIndexes(point.catalog())) {
                                placed.addAll(listReplicas(index, index.getActiveGeneration(point.region())));
                                if (includesRebuilds
                                        && index.listBuildingRegions().contains(point.region())) {
                                    building.addAll(listReplicas(index, index.getNextGeneration(point.region())));
                                }
                            }
                            return measureReplicas(placed, point.tick().seqNo())
                                    .thenApply(measured -> Stream.concat(measured.stream(), building.stream())
                                            .toList());
                        },
                        workers);
    }

    private List<Replica> listReplicas(IndexMetadata index, Generation generation) {
        return index.listShards(generation).stream()
                .flatMap(shard -> generation.listReplicaNodes(context.node().region(), shard.shardNumber()).stream()
                        .map(node -> new Replica(index, shard, node, false, null)))
                .toList();
    }

    /**
     * The replicas of a node that does not answer remain without stats. If no placed replica of a shard has reached {@code pointSeqNo},
     * its copy on another node counts too: the source of a move serves although it has left the placement.
     */
    CompletableFuture<List<Replica>> measureReplicas(List<Replica> placed, long pointSeqNo) {
        return fetchStats(placed, pointSeqNo).thenCompose(measured -> {
            Set<ShardId> measuredShards = measured.stream()
                    .filter(Replica::primary)
                    .map(Replica::shard)
                    .collect(Collectors.toSet());
            Set<Map.Entry<ShardId, String>> askedReplicas = placed.stream()
                    .map(replica -> Map.entry(replica.shard(), replica.node()))
                    .collect(Collectors.toSet());
            List<String> indexNodes =
                    context.getTopology().listNodes(context.node().region(), Role.INDEX);
            List<Replica> candidates = placed.stream()
                    .filter(replica -> measuredShards.add(replica.shard()))
                    .flatMap(replica -> indexNodes.stream()
                            .filter(context.endpoint()::isReachable)
                            .map(node -> new Replica(replica.index(), replica.shard(), node, false, null)))
                    .filter(candidate -> !askedReplicas.contains(Map.entry(candidate.shard(), candidate.node())))
                    .toList();
            return fetchStats(candidates, pointSeqNo)
                    .thenApply(sources -> Stream.concat(
                                    measured.stream(), sources.stream().filter(Replica::primary))
                            .toList());
        });
    }

    /**
     * A replica before {@code pointSeqNo} is never the primary. It keeps its stats only if it is not recovering and another of {@code targets}
     * has reached that position, because the read point waits only for the best replica of a shard.
     */
    private CompletableFuture<List<Replica>> fetchStats(List<Replica> targets, long pointSeqNo) {
        Map<String, Map<ShardId, ShardStats>> statsByNode = new ConcurrentHashMap<>();
        List<CompletableFuture<?>> calls = new ArrayList<>();
        targets.stream()
                .collect(Collectors.groupingBy(Replica::node, Collectors.mapping(Replica::shard, Collectors.toList())))
                .forEach((node, shards) -> calls.add(context.endpoint()
                        .call(
                                new Address(node, Role.INDEX),
                                Lane.BULK,
                                new ShardStatsRequest(shards, pointSeqNo),
                                CALL_TIMEOUT)
                        .thenAccept(list -> statsByNode.put(
                                node,
                                list.replicas().stream()
                                        .collect(Collectors.toMap(ShardStats::shard, Function.identity()))))));
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .handleAsync(
                        (_, _) -> {
                            Set<ShardId> currentShards = statsByNode.values().stream()
                                    .flatMap(statsByShard -> statsByShard.values().stream())
                                    .filter(stats -> !stats.lagging())
                                    .map(ShardStats::shard)
                                    .collect(Collectors.toSet());
                            Set<ShardId> measuredShards = new HashSet<>();
                            List<Replica> replicas = new ArrayList<>();
                            for (Replica replica : targets) {
                                ShardStats stats = statsByNode
                                        .getOrDefault(replica.node(), Map.of())
                                        .get(replica.shard());
                                if (stats != null
                                        && stats.lagging()
                                        && (stats.recovering() || !currentShards.contains(replica.shard()))) {
                                    stats = null;
                                }
                                replicas.add(new Replica(
                                        replica.index(),
                                        replica.shard(),
                                        replica.node(),
                                        stats != null && !stats.lagging() && measuredShards.add(replica.shard()),
                                        stats));
                            }
                            return replicas;
                        },
                        workers);
    }
}
