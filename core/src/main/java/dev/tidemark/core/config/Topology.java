package dev.tidemark.core.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The regions and nodes of a cluster. The configuration file seeds it; afterwards the catalog holds it.
 *
 * @param homeRegion the region whose log nodes lead whenever one of them can
 * @param nodes in the order in which they were configured or added
 * @param nodeStates by node, for those that are not active
 * @param votingSets by region. Without an entry, the region's first three relays hold its read point.
 * @param lostNodes those that have been down for {@code placement.replace_after}. This is no {@link NodeState}: only an operator's drain
 *     abandons what a node has stored.
 * @param removedNodes the names that have left the cluster since cluster version 0.5, and whose certificates no longer give access. One
 *     is also a member if a restore has undone its removal; it then counts as down.
 * @param admissionSeqNos by member, the catalog that has last given it access, from cluster version 0.5 on. The seeded members have no entry.
 */
public record Topology(
        String homeRegion,
        List<NodeSpec> nodes,
        Map<String, NodeState> nodeStates,
        Map<String, VotingSet> votingSets,
        LogMembership logMembership,
        List<String> lostNodes,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> removedNodes,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> admissionSeqNos) {
    public static final int VOTING_RELAY_COUNT = 3;
    public static final int MIN_LOG_NODE_COUNT = 3;

    public Topology {
        // Topologies of release 0.3.0 and earlier lack these components.
        logMembership = Objects.requireNonNullElse(logMembership, LogMembership.DEFAULT);
        lostNodes = Objects.requireNonNullElse(lostNodes, List.of());
        removedNodes = Objects.requireNonNullElse(removedNodes, List.of());
        admissionSeqNos = Objects.requireNonNullElse(admissionSeqNos, Map.of());
    }

    /** Creates a topology from which no node has been removed. */
    public Topology(
            String homeRegion,
            List<NodeSpec> nodes,
            Map<String, NodeState> nodeStates,
            Map<String, VotingSet> votingSets,
            LogMembership logMembership,
            List<String> lostNodes) {
        this(homeRegion, nodes, nodeStates, votingSets, logMembership, lostNodes, List.of(), Map.of());
    }

    /** Creates the topology of a new cluster. */
    public Topology(String homeRegion, List<NodeSpec> nodes) {
        this(homeRegion, nodes, Map.of(), Map.of(), LogMembership.DEFAULT, List.of());
    }

    public Topology withHomeRegion(String region) {
        return new Topology(
                region, nodes, nodeStates, votingSets, logMembership, lostNodes, removedNodes, admissionSeqNos);
    }

    public Topology withNodes(List<NodeSpec> newNodes) {
        return new Topology(
                homeRegion, newNodes, nodeStates, votingSets, logMembership, lostNodes, removedNodes, admissionSeqNos);
    }

    public Topology withNodeStates(Map<String, NodeState> states) {
        return new Topology(
                homeRegion, nodes, states, votingSets, logMembership, lostNodes, removedNodes, admissionSeqNos);
    }

    public Topology withNodeState(String node, NodeState state) {
        Map<String, NodeState> states = new TreeMap<>(nodeStates);
        states.put(node, state);
        states.remove(node, NodeState.ACTIVE);
        return withNodeStates(states);
    }

    public Topology withVotingSets(Map<String, VotingSet> sets) {
        return new Topology(
                homeRegion, nodes, nodeStates, sets, logMembership, lostNodes, removedNodes, admissionSeqNos);
    }

    public Topology withVotingSet(String region, VotingSet votingSet) {
        Map<String, VotingSet> sets = new TreeMap<>(votingSets);
        sets.put(region, votingSet);
        return withVotingSets(sets);
    }

    public Topology withLogMembership(LogMembership membership) {
        return new Topology(
                homeRegion, nodes, nodeStates, votingSets, membership, lostNodes, removedNodes, admissionSeqNos);
    }

    public Topology withLostNodes(List<String> names) {
        return new Topology(
                homeRegion, nodes, nodeStates, votingSets, logMembership, names, removedNodes, admissionSeqNos);
    }

    public Topology withRemovedNodes(List<String> names) {
        return new Topology(
                homeRegion, nodes, nodeStates, votingSets, logMembership, lostNodes, names, admissionSeqNos);
    }

    public Topology addRemovedNodes(List<String> names) {
        return withRemovedNodes(
                Stream.concat(removedNodes.stream(), names.stream()).distinct().toList());
    }

    /** Returns this topology in which the nodes {@code names} have access, even if they were removed. */
    public Topology grantAccess(List<String> names) {
        return withRemovedNodes(
                removedNodes.stream().filter(name -> !names.contains(name)).toList());
    }

    /** Returns this topology in which the catalog at {@code seqNo} has admitted the members {@code names}. */
    public Topology recordAdmissions(List<String> names, long seqNo) {
        Map<String, Long> seqNos = new TreeMap<>(admissionSeqNos);
        names.forEach(name -> seqNos.put(name, seqNo));
        return new Topology(homeRegion, nodes, nodeStates, votingSets, logMembership, lostNodes, removedNodes, seqNos);
    }

    /** Returns the entry of {@code node} in {@link #admissionSeqNos}, or 0. */
    public long getAdmissionSeqNo(String node) {
        return admissionSeqNos.getOrDefault(node, 0L);
    }

    public boolean isRemoved(String node) {
        return removedNodes.contains(node);
    }

    public boolean isLost(String node) {
        return lostNodes.contains(node);
    }

    public Optional<NodeSpec> findNode(String name) {
        return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
    }

    public NodeSpec getNode(String name) {
        return findNode(name).orElseThrow(() -> new IllegalArgumentException("unknown node [" + name + "]"));
    }

    public Optional<String> findRegion(String node) {
        return findNode(node).map(NodeSpec::region);
    }

    public boolean areInSameRegion(String node, String otherNode) {
        return findRegion(node).equals(findRegion(otherNode));
    }

    public NodeState getState(String node) {
        return nodeStates.getOrDefault(node, NodeState.ACTIVE);
    }

    public List<String> listRegions() {
        return nodes.stream().map(NodeSpec::region).distinct().toList();
    }

    /** Returns the names of the nodes of {@code region} that serve as {@code role}. */
    public List<String> listNodes(String region, Role role) {
        return nodes.stream()
                .filter(node -> node.region().equals(region) && servesAs(node, role))
                .map(NodeSpec::name)
                .toList();
    }

    /** Returns whether {@code node} has {@code role}, and is neither drained nor a spare in it. */
    public boolean servesAs(NodeSpec node, Role role) {
        return node.hasRole(role)
                && getState(node.name()) != NodeState.DRAINED
                && !(role == Role.LOG && isSpareLogNode(node.name()));
    }

    public boolean isSpareLogNode(String node) {
        return logMembership.spareNodes().contains(node);
    }

    /** Returns the nodes that may be assigned further replicas or votes as {@code role}. */
    public List<String> listAssignableNodes(String region, Role role) {
        return listActiveNodes(region, role).stream()
                .filter(node -> !isLost(node))
                .toList();
    }

    /** Returns the nodes that serve as {@code role} and are not draining. They include the lost ones. */
    public List<String> listActiveNodes(String region, Role role) {
        return listNodes(region, role).stream()
                .filter(node -> getState(node) == NodeState.ACTIVE)
                .toList();
    }

    /** Returns the nodes of all regions that are to be members of the Raft group. */
    public List<String> listLogNodes() {
        return streamLogNodes().map(NodeSpec::name).toList();
    }

    /** Returns whether the number of log nodes is stable: none is draining, and the log is not moving to another region. */
    public boolean areLogNodesStable() {
        return logMembership.leavingRegion() == null
                && streamLogNodes().allMatch(node -> getState(node.name()) == NodeState.ACTIVE);
    }

    /** Returns {@link LogMembership#replacedNode}, unless an operator's change of the log nodes has cancelled the replacement. */
    public Optional<String> findReplacedLogNode() {
        List<String> logNodes = listLogNodes();
        return Optional.ofNullable(logMembership.replacedNode())
                .filter(node -> logNodes.contains(node) && logNodes.size() % 2 == 0 && areLogNodesStable());
    }

    public List<String> listHomeLogNodes() {
        return listNodes(homeRegion, Role.LOG);
    }

    /** Returns the regions of {@link #listLogNodes}. */
    public List<String> listLogRegions() {
        return streamLogNodes().map(NodeSpec::region).distinct().toList();
    }

    private Stream<NodeSpec> streamLogNodes() {
        return nodes.stream().filter(node -> servesAs(node, Role.LOG));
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
                                node.proxyPorts())
                        .withRaftProxyPorts(node.raftProxyPorts()));
        return new Topology(
                        homeRegion,
                        Stream.concat(nodes.stream().filter(node -> !addedNames.contains(node.name())), addedNodes)
                                .toList(),
                        states,
                        votingSets,
                        logMembership.removeSpareNodes(other.listLogNodes()::contains),
                        lostNodes,
                        removedNodes,
                        admissionSeqNos)
                .grantAccess(other.listLogNodes());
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

    public Map<String, List<String>> collectVotingRelays() {
        return listRegions().stream().collect(Collectors.toMap(region -> region, this::listVotingRelays));
    }

    /** Home needs one log node, and as many more as the other regions lack for a group. */
    public int getMinimumNodeCount(String region, Role role) {
        return switch (role) {
            case LOG ->
                region.equals(homeRegion) ? Math.max(1, MIN_LOG_NODE_COUNT - countActiveLogNodesOutsideHome()) : 0;
            case RELAY -> VOTING_RELAY_COUNT;
            case INDEX, GATEWAY -> 1;
        };
    }

    private int countActiveLogNodesOutsideHome() {
        return (int) streamLogNodes()
                .filter(node -> !node.region().equals(homeRegion) && getState(node.name()) == NodeState.ACTIVE)
                .count();
    }

    /** Returns whether the log nodes outside any one region are a majority. See {@link #listRemainingLogNodes}. */
    public boolean survivesRegionLoss() {
        List<String> logNodes = listRemainingLogNodes();
        return listLogRegions().stream()
                .allMatch(region -> 2
                                * listNodes(region, Role.LOG).stream()
                                        .filter(logNodes::contains)
                                        .count()
                        < logNodes.size());
    }

    /** Returns the log nodes that are neither draining nor being replaced. */
    public List<String> listRemainingLogNodes() {
        Optional<String> replacedNode = findReplacedLogNode();
        return listLogNodes().stream()
                .filter(node -> getState(node) == NodeState.ACTIVE && !replacedNode.equals(Optional.of(node)))
                .toList();
    }

    /** Returns whether this topology survives the loss of a region, and {@code next} does not. */
    public boolean losesRegionToleranceIn(Topology next) {
        return survivesRegionLoss() && !next.survivesRegionLoss();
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
