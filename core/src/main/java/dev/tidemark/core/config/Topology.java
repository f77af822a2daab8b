package dev.tidemark.core.config;

import java.util.List;
import java.util.Optional;

/**
 * The regions and nodes of a cluster. The configuration file seeds it; afterwards the catalog holds it.
 *
 * @param nodes in configuration order. The first three relays of a region hold its read point, in this order.
 */
public record Topology(String homeRegion, List<NodeSpec> nodes) {
    public static final int VOTING_RELAY_COUNT = 3;

    public Optional<NodeSpec> findNode(String name) {
        return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
    }

    public NodeSpec getNode(String name) {
        return findNode(name).orElseThrow(() -> new IllegalArgumentException("unknown node [" + name + "]"));
    }

    public List<String> listRegions() {
        return nodes.stream().map(NodeSpec::region).distinct().toList();
    }

    /** Returns the names of the nodes of {@code region} that have {@code role}. */
    public List<String> listNodes(String region, Role role) {
        return nodes.stream()
                .filter(node -> node.region().equals(region) && node.hasRole(role))
                .map(NodeSpec::name)
                .toList();
    }

    public List<String> listLogNodes() {
        return listNodes(homeRegion, Role.LOG);
    }

    /** Returns the relays that hold the read point of {@code region}. Any further relay is a leaf relay. */
    public List<String> listVotingRelays(String region) {
        return listNodes(region, Role.RELAY).stream().limit(VOTING_RELAY_COUNT).toList();
    }
}
