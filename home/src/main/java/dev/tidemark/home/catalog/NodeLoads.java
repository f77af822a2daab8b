package dev.tidemark.home.catalog;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Topology;
import java.util.HashMap;
import java.util.Map;

/** Counts the copies of all indexes on each node of a region. A load is that count divided by the node's weight. */
final class NodeLoads {
    private final Map<String, Integer> weights = new HashMap<>();
    private final Map<String, Integer> copyCounts = new HashMap<>();

    NodeLoads(Topology topology, String region) {
        topology.nodes().stream()
                .filter(node -> node.region().equals(region))
                .forEach(node -> weights.put(node.name(), node.resolveWeight()));
    }

    void addCopies(String node, int count) {
        copyCounts.merge(node, count, Integer::sum);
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
