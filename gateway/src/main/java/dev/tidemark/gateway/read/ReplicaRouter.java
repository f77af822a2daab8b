package dev.tidemark.gateway.read;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.transport.RoleContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Assigns shards to index nodes: to current replicas on responsive nodes first, to as few nodes as possible, and among
 * those to the node with the fewest calls in flight. Thread-safe.
 */
final class ReplicaRouter {
    private static final long UNRESPONSIVE_COST = 1L << 42;
    private static final long BEHIND_COST = 1L << 41;
    private static final long ADDITIONAL_NODE_COST = 1L << 40;

    private final RoleContext context;
    private final Map<String, AtomicInteger> callsInFlight = new ConcurrentHashMap<>();
    private final AtomicInteger rotation = new AtomicInteger();
    private volatile Map<ShardId, List<String>> currentReplicas = Map.of();

    ReplicaRouter(RoleContext context) {
        this.context = context;
    }

    void updateStatus(RegionStatus status) {
        Map<ShardId, List<String>> replicas = new HashMap<>();
        status.replicas().forEach((node, statuses) -> {
            for (ReplicaStatus replica : statuses) {
                if (replica.getNewestHeldSeqNo() >= status.point().seqNo()) {
                    replicas.computeIfAbsent(replica.shard(), _ -> new ArrayList<>())
                            .add(node);
                }
            }
        });
        currentReplicas = replicas;
    }

    AtomicInteger getCallsInFlight(String node) {
        return callsInFlight.computeIfAbsent(node, _ -> new AtomicInteger());
    }

    /** Returns the shards by node, or an empty map if a shard has no replica outside {@code excludedNodes}. */
    Map<String, List<ShardId>> assignShards(Catalog catalog, List<ShardId> shards, Set<String> excludedNodes) {
        Map<String, List<ShardId>> assignment = new LinkedHashMap<>();
        int offset = rotation.incrementAndGet();
        for (ShardId shard : shards) {
            List<String> current = currentReplicas.getOrDefault(shard, List.of());
            List<String> nodes = new ArrayList<>(current);
            listPlacedNodes(catalog, shard).stream()
                    .filter(node -> !current.contains(node))
                    .forEach(nodes::add);
            String bestNode = null;
            long bestCost = Long.MAX_VALUE;
            for (int i = 0; i < nodes.size(); i++) {
                String node = nodes.get(Math.floorMod(offset + i, nodes.size()));
                long cost = getCallsInFlight(node).get()
                        + (context.endpoint().isResponsive(node) ? 0 : UNRESPONSIVE_COST)
                        + (current.contains(node) ? 0 : BEHIND_COST)
                        + (assignment.containsKey(node) ? 0 : ADDITIONAL_NODE_COST);
                if (cost < bestCost && !excludedNodes.contains(node)) {
                    bestNode = node;
                    bestCost = cost;
                }
            }
            if (bestNode == null) {
                return Map.of();
            }
            assignment.computeIfAbsent(bestNode, _ -> new ArrayList<>()).add(shard);
        }
        return assignment;
    }

    private List<String> listPlacedNodes(Catalog catalog, ShardId shard) {
        return catalog.findIndex(shard.indexId())
                .flatMap(index -> index.findGeneration(shard.generation()))
                .map(generation -> generation.listReplicaNodes(context.node().region(), shard.shardNumber()))
                .orElse(List.of());
    }
}
