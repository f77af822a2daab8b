package dev.tidemark.home.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Divides the copies of one generation among nodes in proportion to their weights. A node's quota is its share rounded
 * either way. It holds at most one copy of each shard, and its zone at most the {@link ZoneLimit}. The excess of a share
 * goes to the other nodes. Immutable.
 */
final class CopyQuotas {
    private final Map<String, Double> shares = new HashMap<>();
    private final int zoneCapacity;

    CopyQuotas(Collection<String> nodes, NodeLoads loads, int shardCount, int totalCopyCount) {
        zoneCapacity =
                shardCount * new ZoneLimit(nodes, loads, Math.ceilDiv(totalCopyCount, shardCount)).getMaxCopyCount();
        List<String> remainingNodes = new ArrayList<>(nodes);
        for (int remainingCount = totalCopyCount; ; remainingCount -= zoneCapacity) {
            divideCopies(remainingNodes, loads, shardCount, remainingCount);
            Optional<List<String>> fullZone = loads.groupByZone(remainingNodes).stream()
                    .filter(zone -> zone.stream().mapToDouble(this::getShare).sum() > zoneCapacity)
                    .findFirst();
            if (fullZone.isEmpty()) {
                break;
            }
            divideCopies(fullZone.get(), loads, shardCount, zoneCapacity);
            remainingNodes.removeAll(fullZone.get());
        }
    }

    private void divideCopies(List<String> nodes, NodeLoads loads, int shardCount, int totalCopyCount) {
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

    /** Returns the most copies that the nodes of one zone may hold together. */
    int getZoneCapacity() {
        return zoneCapacity;
    }

    double getLargestShare() {
        return shares.values().stream().reduce(0.0, Math::max);
    }

    int getMinimum(String node) {
        return (int) Math.floor(getShare(node));
    }

    int getMaximum(String node) {
        return (int) Math.ceil(getShare(node));
    }

    private double getShare(String node) {
        return shares.getOrDefault(node, 0.0);
    }
}
