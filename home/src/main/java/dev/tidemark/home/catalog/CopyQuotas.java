package dev.tidemark.home.catalog;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Divides the copies of one generation among nodes in proportion to their weights. A node's quota is its share rounded
 * either way. It holds at most one copy of each shard, and the excess of its share goes to the other nodes. Immutable.
 */
final class CopyQuotas {
    private final Map<String, Double> shares = new HashMap<>();

    CopyQuotas(Collection<String> nodes, NodeLoads loads, int shardCount, int totalCopyCount) {
        long remainingWeight = nodes.stream().mapToLong(loads::getWeight).sum();
        long remainingCount = totalCopyCount;
        for (String node : nodes.stream()
                .sorted(Comparator.comparingInt(loads::getWeight).reversed())
                .toList()) {
            double share = (double) (remainingCount * loads.getWeight(node)) / remainingWeight;
            if (share > shardCount) {
                remainingCount -= shardCount;
                remainingWeight -= loads.getWeight(node);
            }
            shares.put(node, Math.min(share, shardCount));
        }
    }

    double getLargestShare() {
        return shares.values().stream().reduce(0.0, Math::max);
    }

    int getMinimum(String node) {
        return (int) Math.floor(shares.getOrDefault(node, 0.0));
    }

    int getMaximum(String node) {
        return (int) Math.ceil(shares.getOrDefault(node, 0.0));
    }
}
