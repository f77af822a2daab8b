package dev.tidemark.gateway.read;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.transport.RoleContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns shards to responsive index nodes: to holders of the read point first, and among those by {@link NodeLoad},
 * with a preference for the local node and for nodes that hold many of the shards. Thread-safe.
 */
final class ReplicaRouter {
    /** With more index nodes than this, a node gets frequent heartbeats only once a call to it is overdue; otherwise while there are reads. */
    private static final int MAX_MONITORED_NODE_COUNT = 24;

    record Assignment(NodeLoad node, List<ShardId> shards) {}

    /** A node, with the indexes in one read's shard list of the shards for which it holds the read point. */
    private record Holder(NodeLoad node, double cost, BitSet shardIndexes) {}

    private final RoleContext context;
    private final Map<String, NodeLoad> loads = new ConcurrentHashMap<>();
    private final AtomicInteger rotation = new AtomicInteger();

    /** The replicas that had reached the point of the last status. An exchange names those that lack its own point. */
    private volatile Map<ShardId, List<NodeLoad>> currentReplicas = Map.of();

    ReplicaRouter(RoleContext context) {
        this.context = context;
    }

    void updateStatus(RegionStatus status) {
        Map<ShardId, List<NodeLoad>> replicas = new HashMap<>();
        long nowNanos = context.loop().getNanoTime();
        status.replicas().forEach((node, statuses) -> {
            for (ReplicaStatus replica : statuses) {
                if (status.hasReachedPoint(node, replica)) {
                    replicas.computeIfAbsent(replica.shard(), _ -> new ArrayList<>())
                            .add(getLoad(node));
                    if (context.endpoint().isReachable(node)) {
                        getLoad(node).recordAvailability(nowNanos);
                    }
                }
            }
        });
        currentReplicas = replicas;
    }

    List<String> listReportedHolders(ShardId shard) {
        return currentReplicas.getOrDefault(shard, List.of()).stream()
                .map(NodeLoad::getName)
                .toList();
    }

    NodeLoad getLoad(String node) {
        NodeLoad load = loads.get(node);
        return load != null
                ? load
                : loads.computeIfAbsent(
                        node, _ -> new NodeLoad(node, context.loop().getNanoTime()));
    }

    /** Covers {@code shards} greedily. Returns an empty list if one has no responsive replica outside {@code excludedNodes}. */
    List<Assignment> assignShards(ScatterSession session, List<ShardId> shards, List<NodeLoad> excludedNodes) {
        List<Holder> holders = listHolders(session, shards, excludedNodes);
        Collections.rotate(holders, rotation.incrementAndGet());
        Map<NodeLoad, List<ShardId>> shardsByNode = new LinkedHashMap<>();
        BitSet assignedIndexes = new BitSet();
        for (int index = 0; index < shards.size(); index = assignedIndexes.nextClearBit(index)) {
            Holder holder = selectHolder(holders, index, assignedIndexes);
            if (holder == null) {
                holder = selectFallbackHolder(session, shards.get(index), index, excludedNodes);
            }
            if (holder == null) {
                return List.of();
            }
            List<ShardId> nodeShards = shardsByNode.computeIfAbsent(holder.node(), _ -> new ArrayList<>());
            holder.shardIndexes().stream().forEach(shardIndex -> nodeShards.add(shards.get(shardIndex)));
            assignedIndexes.or(holder.shardIndexes());
        }
        return toAssignments(shardsByNode);
    }

    private List<Holder> listHolders(ScatterSession session, List<ShardId> shards, List<NodeLoad> excludedNodes) {
        long nowNanos = context.loop().getNanoTime();
        Map<NodeLoad, BitSet> indexesByNode = new LinkedHashMap<>();
        for (int index = 0; index < shards.size(); index++) {
            for (NodeLoad node : currentReplicas.getOrDefault(shards.get(index), List.of())) {
                if (!session.point().isLagging(node.getName(), shards.get(index))) {
                    indexesByNode.computeIfAbsent(node, _ -> new BitSet()).set(index);
                }
            }
        }
        List<Holder> holders = new ArrayList<>(indexesByNode.size());
        indexesByNode.forEach((node, shardIndexes) -> {
            if (!excludedNodes.contains(node) && isReachable(node)) {
                boolean local = node.getName().equals(context.node().name());
                holders.add(new Holder(node, node.computeCost(nowNanos, local), shardIndexes));
            }
        });
        return holders;
    }

    /** Each further call costs CPU, so a node with twice the shards is preferred until it is about twice as slow. */
    private static @Nullable Holder selectHolder(List<Holder> holders, int shardIndex, BitSet assignedIndexes) {
        Holder best = null;
        double bestCost = 0;
        for (Holder holder : holders) {
            if (holder.shardIndexes().get(shardIndex)) {
                holder.shardIndexes().andNot(assignedIndexes);
                double shardCount = holder.shardIndexes().cardinality();
                double cost = holder.cost() / (shardCount * shardCount);
                if (best == null || cost < bestCost) {
                    best = holder;
                    bestCost = cost;
                }
            }
        }
        return best;
    }

    /** The relays' knowledge trails the replicas, so a shard without a known holder may still have one. */
    private @Nullable Holder selectFallbackHolder(
            ScatterSession session, ShardId shard, int shardIndex, List<NodeLoad> excludedNodes) {
        BitSet shardIndexes = new BitSet();
        shardIndexes.set(shardIndex);
        return streamReachableReplicas(session, shard)
                .filter(node -> !excludedNodes.contains(node))
                .findFirst()
                .map(node -> new Holder(node, 0, shardIndexes))
                .orElse(null);
    }

    /** Returns whether {@code node} is unresponsive, and other nodes could answer {@code shards} at some read point. */
    boolean canAvoidUnresponsiveNode(ScatterSession session, NodeLoad node, List<ShardId> shards) {
        return !context.endpoint().isResponsive(node.getName())
                && shards.stream()
                        .allMatch(shard -> streamReachableReplicas(session, shard)
                                .findAny()
                                .isPresent());
    }

    /**
     * Returns calls that duplicate a read and whose responses are discarded. They warm up and measure the nodes
     * that are too slow to be chosen, one call at a time.
     */
    List<Assignment> assignProbes(ScatterSession session, List<Assignment> assignments) {
        Map<NodeLoad, List<ShardId>> shardsByNode = new LinkedHashMap<>();
        long nowNanos = context.loop().getNanoTime();
        for (Assignment assignment : assignments) {
            double chosenSlowdown = assignment.node().computeSlowdown(nowNanos);
            for (ShardId shard : assignment.shards()) {
                for (NodeLoad node : currentReplicas.getOrDefault(shard, List.of())) {
                    if (node.needsProbe(nowNanos, chosenSlowdown)
                            && isReachable(node)
                            && !session.point().isLagging(node.getName(), shard)) {
                        shardsByNode
                                .computeIfAbsent(node, _ -> new ArrayList<>())
                                .add(shard);
                    }
                }
            }
        }
        return toAssignments(shardsByNode);
    }

    private static List<Assignment> toAssignments(Map<NodeLoad, List<ShardId>> shardsByNode) {
        List<Assignment> assignments = new ArrayList<>(shardsByNode.size());
        shardsByNode.forEach((node, shards) -> assignments.add(new Assignment(node, shards)));
        return assignments;
    }

    private boolean isReachable(NodeLoad node) {
        return loads.size() <= MAX_MONITORED_NODE_COUNT
                ? context.endpoint().isResponsive(node.getName())
                : context.endpoint().isReachable(node.getName());
    }

    private Stream<NodeLoad> streamReachableReplicas(ScatterSession session, ShardId shard) {
        Stream<NodeLoad> placedNodes = session
                .catalog()
                .findIndex(shard.indexId())
                .flatMap(index -> index.findGeneration(shard.generation()))
                .stream()
                .flatMap(generation ->
                        generation.listReplicaNodes(context.node().region(), shard.shardNumber()).stream())
                .map(this::getLoad);
        return Stream.concat(currentReplicas.getOrDefault(shard, List.of()).stream(), placedNodes)
                .filter(this::isReachable);
    }
}
