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
 * Assigns shards to index nodes: to current replicas on responsive nodes first, and among those by {@link NodeLoad},
 * with a preference for few nodes. Thread-safe.
 */
final class ReplicaRouter {
    private static final double UNRESPONSIVE_COST = 0x1p42;
    private static final double BEHIND_COST = 0x1p41;
    private static final double SATURATED_COST = 0x1p40;

    /** A further call costs CPU, so it is made only to avoid a node that is about four times as slow. */
    private static final double ADDITIONAL_NODE_FACTOR = 16;

    private final RoleContext context;
    private final Map<String, NodeLoad> loads = new ConcurrentHashMap<>();
    private final AtomicInteger rotation = new AtomicInteger();
    private volatile Map<ShardId, List<String>> currentReplicas = Map.of();

    ReplicaRouter(RoleContext context) {
        this.context = context;
    }

    void updateStatus(RegionStatus status) {
        Map<ShardId, List<String>> replicas = new HashMap<>();
        long nowNanos = context.loop().getNanoTime();
        status.replicas().forEach((node, statuses) -> {
            for (ReplicaStatus replica : statuses) {
                if (replica.getNewestHeldSeqNo() >= status.point().seqNo()) {
                    replicas.computeIfAbsent(replica.shard(), _ -> new ArrayList<>())
                            .add(node);
                    if (context.endpoint().isResponsive(node)) {
                        getLoad(node).recordAvailability(nowNanos);
                    }
                }
            }
        });
        currentReplicas = replicas;
    }

    NodeLoad getLoad(String node) {
        NodeLoad load = loads.get(node);
        return load != null
                ? load
                : loads.computeIfAbsent(node, _ -> new NodeLoad(context.loop().getNanoTime()));
    }

    /** Returns the shards by node, or an empty map if a shard has no replica outside {@code excludedNodes}. */
    Map<String, List<ShardId>> assignShards(Catalog catalog, List<ShardId> shards, Set<String> excludedNodes) {
        Map<String, List<ShardId>> assignment = new LinkedHashMap<>();
        int offset = rotation.incrementAndGet();
        long nowNanos = context.loop().getNanoTime();
        for (ShardId shard : shards) {
            List<String> current = currentReplicas.getOrDefault(shard, List.of());
            List<String> nodes = new ArrayList<>(current);
            for (String node : listPlacedNodes(catalog, shard)) {
                if (!current.contains(node)) {
                    nodes.add(node);
                }
            }
            String bestNode = null;
            double bestCost = Double.MAX_VALUE;
            for (int i = 0; i < nodes.size(); i++) {
                String node = nodes.get(Math.floorMod(offset + i, nodes.size()));
                NodeLoad load = getLoad(node);
                double cost = load.computeCost(nowNanos) * (assignment.containsKey(node) ? 1 : ADDITIONAL_NODE_FACTOR)
                        + (context.endpoint().isResponsive(node) ? 0 : UNRESPONSIVE_COST)
                        + (current.contains(node) ? 0 : BEHIND_COST)
                        + (load.isSaturated(nowNanos) ? SATURATED_COST : 0);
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

    /**
     * Returns the shards, by node, of calls that duplicate a read and whose responses nobody waits for. They warm up
     * and measure the nodes that are too slow to be chosen, one call at a time.
     */
    Map<String, List<ShardId>> assignProbes(Map<String, List<ShardId>> assignment) {
        Map<String, List<ShardId>> probes = new LinkedHashMap<>();
        long nowNanos = context.loop().getNanoTime();
        assignment.forEach((chosenNode, shards) -> {
            double chosenSlowdown = getLoad(chosenNode).computeSlowdown(nowNanos);
            for (ShardId shard : shards) {
                for (String node : currentReplicas.getOrDefault(shard, List.of())) {
                    if (!assignment.containsKey(node)
                            && getLoad(node).needsProbe(nowNanos, chosenSlowdown)
                            && context.endpoint().isResponsive(node)) {
                        probes.computeIfAbsent(node, _ -> new ArrayList<>()).add(shard);
                    }
                }
            }
        });
        return probes;
    }

    private List<String> listPlacedNodes(Catalog catalog, ShardId shard) {
        return catalog.findIndex(shard.indexId())
                .flatMap(index -> index.findGeneration(shard.generation()))
                .map(generation -> generation.listReplicaNodes(context.node().region(), shard.shardNumber()))
                .orElse(List.of());
    }
}
