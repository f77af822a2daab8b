package dev.tidemark.home.catalog;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Topology;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Counts the copies of all indexes on each node of a region. A load is that count divided by the node's weight. */
final class NodeLoads {
    private final Map<String, Integer> weights = new HashMap<>();
    private final Map<String, String> failureDomains = new HashMap<>();
    private final Map<String, Integer> copyCounts = new HashMap<>();

    NodeLoads(Topology topology, String region) {
        topology.nodes().stream().filter(node -> node.region().equals(region)).forEach(node -> {
            weights.put(node.name(), node.resolveWeight());
            failureDomains.put(node.name(), node.resolveFailureDomain());
        });
    }

    /** A node without a zone is a group of its own. */
    Collection<List<String>> groupByZone(Collection<String> nodes) {
        return nodes.stream()
                .collect(Collectors.groupingBy(this::getFailureDomain, LinkedHashMap::new, Collectors.toList()))
                .values();
    }

    boolean areInSameZone(String node, String otherNode) {
        return getFailureDomain(node).equals(getFailureDomain(otherNode));
    }

    private String getFailureDomain(String node) {
        return failureDomains.getOrDefault(node, node);
    }

    void addCopies(String node, int count) {
        copyCounts.merge(node, count, Integer::sum);
    }

    int getCopyCount(String node) {
        return copyCounts.getOrDefault(node, 0);
    }

    int getWeight(String node) {
        return weights.getOrDefault(node, NodeSpec.DEFAULT_WEIGHT);
    }

    double getLoad(String node) {
        return (double) copyCounts.getOrDefault(node, 0) / getWeight(node);
    }

    double getLoadWithOneLess(String node) {
        return (copyCounts.getOrDefault(node, 0) - 1.0) / getWeight(node);
    }

    double getLoadWithOneMore(String node) {
        return (copyCounts.getOrDefault(node, 0) + 1.0) / getWeight(node);
    }
}
