package dev.tidemark.home.catalog;

import dev.tidemark.core.catalog.ShardId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Divides the shards of a generation into groups, by shard number as {@link ShardPlacement} does, and gives each node
 * the group of which it holds the most. If the nodes hold exactly their groups, a search calls one node for each group.
 */
final class ShardGroups {
    private record Overlap(String node, int group, int shardCount) {}

    private final int groupCount;
    private final Map<String, Integer> groupsByNode = new HashMap<>();

    ShardGroups(Set<String> nodes, List<List<String>> nodesByShard, int copyCount) {
        groupCount = countGroups(nodes.size(), nodesByShard.size(), copyCount);
        Map<String, int[]> shardCountsByNode = new LinkedHashMap<>();
        nodes.forEach(node -> shardCountsByNode.put(node, new int[groupCount]));
        for (int shardNumber = 0; shardNumber < nodesByShard.size(); shardNumber++) {
            for (String node : nodesByShard.get(shardNumber)) {
                int[] shardCounts = shardCountsByNode.get(node);
                if (shardCounts != null) {
                    shardCounts[shardNumber % groupCount]++;
                }
            }
        }
        List<Overlap> overlaps = new ArrayList<>();
        shardCountsByNode.forEach((node, shardCounts) -> IntStream.range(0, groupCount)
                .forEach(group -> overlaps.add(new Overlap(node, group, shardCounts[group]))));
        overlaps.sort(Comparator.comparingInt(Overlap::shardCount).reversed());
        int[] nodeCounts = new int[groupCount];
        for (Overlap overlap : overlaps) {
            if (nodeCounts[overlap.group()] < copyCount
                    && groupsByNode.putIfAbsent(overlap.node(), overlap.group()) == null) {
                nodeCounts[overlap.group()]++;
            }
        }
    }

    static int countGroups(int nodeCount, int shardCount, int copyCount) {
        return Math.clamp(nodeCount / Math.max(1, copyCount), 1, shardCount);
    }

    boolean isInNodeGroup(String node, ShardId shard) {
        return groupsByNode.getOrDefault(node, -1) == shard.shardNumber() % groupCount;
    }
}
