package dev.tidemark.home.catalog;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Assigns the replicas of a new generation to index nodes. */
final class ShardPlacement {
    private ShardPlacement() {}

    /**
     * Returns the nodes by region and shard number. A shard's copies are on distinct nodes, so they are capped at the
     * node count. Each node gets its {@link CopyQuotas quota}, which is rounded up for the nodes that are least loaded
     * in {@code catalog}.
     */
    static Map<String, List<List<String>>> placeShards(
            Catalog catalog, Layout layout, Map<String, Integer> replicaCountsByRegion) {
        Map<String, List<List<String>>> placement = new LinkedHashMap<>();
        for (String region : catalog.topology().listRegions()) {
            NodeLoads loads = new NodeLoads(catalog.topology(), region);
            for (IndexMetadata index : catalog.indexes()) {
                index.getTargetGeneration()
                        .placement()
                        .getOrDefault(region, List.of())
                        .forEach(nodes -> nodes.forEach(node -> loads.addCopies(node, 1)));
            }
            List<String> assignableNodes = catalog.topology().listAssignableNodes(region, Role.INDEX);
            List<String> nodes = assignableNodes.isEmpty()
                    ? catalog.topology().listActiveNodes(region, Role.INDEX)
                    : assignableNodes;
            int copyCount =
                    Math.min(1 + replicaCountsByRegion.getOrDefault(region, layout.replicaCount()), nodes.size());
            Map<String, Integer> copyCounts = allocateCopies(nodes, loads, layout.shardCount(), copyCount);
            Collection<List<String>> zones = loads.groupByZone(copyCounts.keySet());
            placement.put(
                    region,
                    spreadFirstCopies(
                            zones.size() == nodes.size()
                                    ? distributeCopies(copyCounts, layout.shardCount(), copyCount)
                                    : distributeOverZones(zones, copyCounts, layout.shardCount(), copyCount)));
        }
        return placement;
    }

    private static Map<String, Integer> allocateCopies(
            List<String> nodes, NodeLoads loads, int shardCount, int copyCount) {
        int remainingCount = shardCount * copyCount;
        CopyQuotas quotas = new CopyQuotas(nodes, loads, shardCount, remainingCount);
        for (String node : nodes) {
            loads.addCopies(node, quotas.getMinimum(node));
            remainingCount -= quotas.getMinimum(node);
        }
        Map<String, Integer> copyCounts = new LinkedHashMap<>();
        for (String node : nodes.stream()
                .sorted(Comparator.comparingDouble(loads::getLoadWithOneMore))
                .toList()) {
            int zoneTotal = nodes.stream()
                    .filter(other -> loads.areInSameZone(node, other))
                    .mapToInt(other -> copyCounts.getOrDefault(other, quotas.getMinimum(other)))
                    .sum();
            int count = remainingCount > 0 && zoneTotal < quotas.getZoneCapacity()
                    ? quotas.getMaximum(node)
                    : quotas.getMinimum(node);
            copyCounts.put(node, count);
            remainingCount -= count - quotas.getMinimum(node);
        }
        return copyCounts;
    }

    /**
     * Gives each node, zone by zone, the next shards of a cyclic order. A zone thus gets a second copy of a shard only once it has one of
     * each. The order keeps each of the {@link ShardGroups} together.
     */
    private static List<List<String>> distributeOverZones(
            Collection<List<String>> zones, Map<String, Integer> copyCounts, int shardCount, int copyCount) {
        int groupCount = ShardGroups.countGroups(copyCounts.size(), shardCount, copyCount);
        List<Integer> shardOrder = IntStream.range(0, shardCount)
                .boxed()
                .sorted(Comparator.comparingInt(number -> number % groupCount))
                .toList();
        List<List<String>> shards =
                Stream.<List<String>>generate(ArrayList::new).limit(shardCount).toList();
        List<String> holders = zones.stream()
                .flatMap(List::stream)
                .flatMap(node -> Collections.nCopies(copyCounts.getOrDefault(node, 0), node).stream())
                .toList();
        for (int i = 0; i < holders.size(); i++) {
            shards.get(shardOrder.get(i % shardCount)).add(holders.get(i));
        }
        return shards;
    }

    private static List<List<String>> distributeCopies(Map<String, Integer> copyCounts, int shardCount, int copyCount) {
        List<List<String>> shards = new ArrayList<>();
        Map<String, Integer> remainingCounts = new LinkedHashMap<>(copyCounts);

        for (int shardNumber = 0; shardNumber < shardCount; shardNumber++) {
            remainingCounts.values().removeIf(count -> count == 0);
            List<String> copies = selectNodes(copyCounts, remainingCounts, shardCount - shardNumber, copyCount);
            copies.forEach(node -> remainingCounts.merge(node, -1, Integer::sum));
            shards.add(copies);
        }
        return shards;
    }

    /** The first copy runs the shard's backfills, so first copies are spread too. */
    private static List<List<String>> spreadFirstCopies(List<List<String>> shards) {
        Map<String, Integer> firstCopyCounts = new HashMap<>();
        for (List<String> copies : shards) {
            if (!copies.isEmpty()) {
                String first =
                        Collections.min(copies, Comparator.comparingInt(node -> firstCopyCounts.getOrDefault(node, 0)));
                Collections.rotate(copies, -copies.indexOf(first));
                firstCopyCounts.merge(first, 1, Integer::sum);
            }
        }
        return shards.stream().map(List::copyOf).toList();
    }

    /**
     * Takes the node with the most copies remaining, any that needs one of every remaining shard, and then those with
     * the largest part of their copies remaining. Large nodes thus share few shards, and recover from several peers.
     */
    private static List<String> selectNodes(
            Map<String, Integer> copyCounts,
            Map<String, Integer> remainingCounts,
            int remainingShardCount,
            int copyCount) {
        if (copyCount == 0) {
            return new ArrayList<>();
        }
        Map.Entry<String, Integer> largest = Collections.max(remainingCounts.entrySet(), Map.Entry.comparingByValue());
        return remainingCounts.entrySet().stream()
                .sorted(Comparator.<Map.Entry<String, Integer>, Boolean>comparing(
                                node -> !node.equals(largest) && node.getValue() < remainingShardCount)
                        .thenComparingDouble(node -> -1.0 * node.getValue() / copyCounts.getOrDefault(node.getKey(), 1))
                        .thenComparing(Map.Entry.comparingByValue()))
                .limit(copyCount)
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(ArrayList::new));
    }
}
