package dev.tidemark.core.config;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The regions and nodes of a cluster. The configuration file seeds it; afterwards the catalog holds it.
 *
 * @param nodes in the order in which they were configured or added
 * @param nodeStates by node, for those that are not active
 * @param votingSets by region. Without an entry, the region's first three relays hold its read point.
 */
public record Topology(
        String homeRegion, List<NodeSpec> nodes, Map<String, NodeState> nodeStates, Map<String, VotingSet> votingSets) {
    public static final int VOTING_RELAY_COUNT = 3;
    private static final int MIN_LOG_NODE_COUNT = 3;

    /** Creates the topology of a new cluster. */
    public Topology(String homeRegion, List<NodeSpec> nodes) {
        this(homeRegion, nodes, Map.of(), Map.of());
    }

    public Optional<NodeSpec> findNode(String name) {
        return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
    }

    public NodeSpec getNode(String name) {
        return findNode(name).orElseThrow(() -> new IllegalArgumentException("unknown node [" + name + "]"));
    }

    public NodeState getState(String node) {
        return nodeStates.getOrDefault(node, NodeState.ACTIVE);
    }

    public List<String> listRegions() {
        return nodes.stream().map(NodeSpec::region).distinct().toList();
    }

    /** Returns the names of the nodes of {@code region} that have {@code role} and are not drained. */
    public List<String> listNodes(String region, Role role) {
        return nodes.stream()
                .filter(node -> node.region().equals(region)
                        && node.hasRole(role)
                        && getState(node.name()) != NodeState.DRAINED)
                .map(NodeSpec::name)
                .toList();
    }

    /** Returns the nodes that may be assigned further replicas or votes as {@code role}. */
    public List<String> listActiveNodes(String region, Role role) {
        return listNodes(region, role).stream()
                .filter(node -> getState(node) == NodeState.ACTIVE)
                .toList();
    }

    public List<String> listLogNodes() {
        return listNodes(homeRegion, Role.LOG);
    }

    /** Returns this topology with the log nodes of {@code other} that it lacks or has drained, in that role only. */
    public Topology addLogNodes(Topology other) {
        List<String> addedNames = other.listLogNodes().stream()
                .filter(name -> findNode(name).isEmpty() || getState(name) == NodeState.DRAINED)
                .toList();
        Map<String, NodeState> states = new TreeMap<>(nodeStates);
        addedNames.forEach(states::remove);
        Stream<NodeSpec> addedNodes = addedNames.stream()
                .map(other::getNode)
                .map(node -> new NodeSpec(
                        node.name(),
                        node.region(),
                        List.of(Role.LOG),
                        node.host(),
                        node.port(),
                        node.raftPort(),
                        0,
                        node.proxyPorts()));
        return new Topology(
                homeRegion,
                Stream.concat(nodes.stream().filter(node -> !addedNames.contains(node.name())), addedNodes)
                        .toList(),
                states,
                votingSets);
    }

    /** Returns {@link VotingSet#UNKNOWN} for a region that is not in the topology. */
    public VotingSet getVotingSet(String region) {
        VotingSet votingSet = votingSets.get(region);
        if (votingSet != null) {
            return votingSet;
        }
        List<String> relays = listNodes(region, Role.RELAY);
        return relays.isEmpty() ? VotingSet.UNKNOWN : VotingSet.createInitial(0, relays);
    }

    /** Returns the relays that hold the read point of {@code region}. Any further relay is a leaf relay. */
    public List<String> listVotingRelays(String region) {
        return getVotingSet(region).listRelays();
    }

    public int getMinimumNodeCount(String region, Role role) {
        return switch (role) {
            case LOG -> region.equals(homeRegion) ? MIN_LOG_NODE_COUNT : 0;
            case RELAY -> VOTING_RELAY_COUNT;
            case INDEX, GATEWAY -> 1;
        };
    }

    /** Describes the first role for which a region has too few active nodes. */
    public Optional<String> findUnmetRoleMinimum() {
        for (String region : listRegions()) {
            for (Role role : Role.values()) {
                int minimum = getMinimumNodeCount(region, role);
                int count = listActiveNodes(region, role).size();
                if (count < minimum) {
                    return Optional.of("expected at least " + minimum + " with role [" + role + "] in region [" + region
                            + "], found " + count);
                }
            }
        }
        return Optional.empty();
    }
}
