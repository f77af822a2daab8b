package dev.tidemark.home.catalog;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.core.config.LogMembership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.config.VotingSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Decides, as a pure function, which nodes of a region are lost, and which vote moves without an operator. {@link ShardBalancer} then moves
 * the replicas of the lost nodes. No step changes a {@link NodeState}, so the relays never take a lost node for one whose read points an
 * operator has abandoned. {@code models/node_replacement.pml} checks the rules.
 *
 * @param seqNo that of the next catalog
 * @param status the report of a relay that has the catalog of {@code topology}
 */
public record ReplacementPolicy(Topology topology, long seqNo, RegionStatus status, HomeMove.GroupStatus group) {
    /**
     * What a majority of the region's voting relays has reported to this leader.
     *
     * @param expiredNodes those that have been down for {@code placement.replace_after}
     * @param upNodes those that run, even if they are still recovering
     */
    public record Liveness(Set<String> expiredNodes, Set<String> upNodes) {}

    /** Returns the topology after the next step, if one is due. */
    public Optional<Topology> planStep(Liveness liveness) {
        List<String> lostNodes = topology.nodes().stream()
                .map(NodeSpec::name)
                .filter(node -> liveness.expiredNodes().contains(node)
                        || (topology.isLost(node) && !liveness.upNodes().contains(node)))
                .toList();
        return lostNodes.equals(topology.lostNodes())
                ? planRelayStep().or(this::planLogStep)
                : Optional.of(topology.withLostNodes(lostNodes));
    }

    /** Replaces a lost voter, or one whose zone has two votes more than another. The other two must have recovered. */
    private Optional<Topology> planRelayStep() {
        VotingSet current = topology.getVotingSet(status.region());
        List<String> voters = current.listRelays();
        List<String> spares = topology.listAssignableNodes(status.region(), Role.RELAY).stream()
                .filter(relay -> !voters.contains(relay))
                .toList();
        for (String voter : voters) {
            List<String> others = removeNode(voters, voter);
            if (others.stream().allMatch(other -> isAvailable(other) && !other.equals(current.joiningRelay()))) {
                Optional<String> successor = findSuccessor(voters, voter, spares)
                        .filter(spare -> isAvailable(voter)
                                ? current.joiningRelay() == null
                                        && countZoneVotes(others, spare) < countZoneVotes(others, voter)
                                : topology.isLost(voter));
                if (successor.isPresent()) {
                    return Optional.of(topology.withVotingSet(
                            status.region(), current.replaceRelay(voter, successor.get(), seqNo)));
                }
            }
        }
        return Optional.empty();
    }

    private Optional<Topology> planLogStep() {
        return topology.logMembership().replacedNode() == null ? beginLogReplacement() : endLogReplacement();
    }

    /**
     * A group of odd size exchanges its lost member for a spare, in one change of the Raft configuration. A group of even size survives as
     * many failures with one member less, so it only removes its lost member.
     */
    private Optional<Topology> beginLogReplacement() {
        List<String> members = topology.listLogNodes();
        LogMembership membership = topology.logMembership();
        if (!topology.areLogNodesStable()
                || !group.leavingNodes().isEmpty()
                || !group.unavailableNodes().stream().allMatch(topology::isLost)
                || 2 * group.unavailableNodes().size() > members.size()) {
            return Optional.empty();
        }
        Stream<String> lostMembers = group.unavailableNodes().stream().filter(this::isInRegion);
        if (members.size() % 2 == 0) {
            return lostMembers
                    .filter(member -> !createsMajority(members, removeNode(members, member)) && canBecomeSpare(member))
                    .findFirst()
                    .map(member -> topology.withLogMembership(membership.withReplacedNode(member)));
        }
        List<String> spares = membership.spareNodes().stream()
                .filter(spare -> isInRegion(spare) && isActive(spare) && !topology.isLost(spare))
                .toList();
        return lostMembers
                .flatMap(member -> findSuccessor(members, member, spares)
                        .map(spare -> membership.removeSpareNodes(spare::equals).withReplacedNode(member))
                        .stream())
                .findFirst()
                .map(topology::withLogMembership);
    }

    /**
     * The replaced node stays a log node, and so a problem in health, until it has left the Raft group. A successor that is lost before its
     * admission becomes a spare instead.
     */
    private Optional<Topology> endLogReplacement() {
        LogMembership ended = topology.logMembership().withReplacedNode(null);
        Optional<String> replacedNode = topology.findReplacedLogNode().filter(this::canBecomeSpare);
        if (replacedNode.isEmpty()) {
            return Optional.of(topology.withLogMembership(ended));
        }
        return Stream.concat(replacedNode.stream(), topology.lostNodes().stream())
                .filter(group.nonMemberNodes()::contains)
                .findFirst()
                .map(node -> topology.withLogMembership(ended.addSpareNode(node)));
    }

    private boolean canBecomeSpare(String node) {
        return topology.withLogMembership(topology.logMembership().addSpareNode(node))
                .findUnmetRoleMinimum()
                .isEmpty();
    }

    /** Returns the available spare whose zone has the fewest other votes. */
    private Optional<String> findSuccessor(List<String> voters, String leavingVoter, List<String> spares) {
        List<String> others = removeNode(voters, leavingVoter);
        return spares.stream()
                .filter(spare -> isAvailable(spare)
                        && !createsMajority(
                                voters,
                                Stream.concat(others.stream(), Stream.of(spare)).toList()))
                .min(Comparator.comparingLong(spare -> countZoneVotes(others, spare)));
    }

    /** Returns whether a zone or a region has a majority of {@code nextVoters}, and none of {@code voters}. */
    private boolean createsMajority(List<String> voters, List<String> nextVoters) {
        return Stream.<Function<NodeSpec, String>>of(NodeSpec::resolveFailureDomain, NodeSpec::region)
                .anyMatch(domain -> nextVoters.stream()
                        .anyMatch(node -> 2 * countVotes(nextVoters, node, domain) > nextVoters.size()
                                && 2 * countVotes(voters, node, domain) <= voters.size()));
    }

    private long countZoneVotes(List<String> voters, String node) {
        return countVotes(voters, node, NodeSpec::resolveFailureDomain);
    }

    /** Returns how many of {@code voters} are in the {@code domain} of {@code node}. */
    private long countVotes(List<String> voters, String node, Function<NodeSpec, String> domain) {
        return voters.stream()
                .map(topology::getNode)
                .map(domain)
                .filter(domain.apply(topology.getNode(node))::equals)
                .count();
    }

    private static List<String> removeNode(List<String> nodes, String removedNode) {
        return nodes.stream().filter(node -> !node.equals(removedNode)).toList();
    }

    private boolean isInRegion(String node) {
        return topology.getNode(node).region().equals(status.region());
    }

    private boolean isActive(String node) {
        return topology.getState(node) == NodeState.ACTIVE;
    }

    private boolean isAvailable(String node) {
        return !status.unavailableNodes().contains(node);
    }
}
