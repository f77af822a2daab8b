package dev.tidemark.home.catalog;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.config.VotingSet;
import java.util.List;
import java.util.Optional;

/**
 * Derives from one report the next step that moves a region's replicas and roles to its active nodes, as a pure function.
 *
 * @param unavailableLogNodes those of all regions that are down or recovering
 */
public record RegionReconciler(CatalogEditor editor, RegionStatus status, List<String> unavailableLogNodes) {
    /** Returns the catalog after the next step, or the current one if no step is due. */
    public Catalog planStep(RegionCapacity capacity, int maxMoveCount) {
        Catalog catalog = editor.catalog();
        if (!isReportCurrent()) {
            return catalog;
        }
        MembershipEditor membership = new MembershipEditor(editor);
        return planRelayReplacement()
                .map(votingSet -> membership.setVotingSet(status.region(), votingSet))
                .or(() -> getTopology().nodes().stream()
                        .filter(node -> node.region().equals(status.region())
                                && getTopology().getState(node.name()) == NodeState.DRAINING
                                && findDrainBlocker(node).isEmpty())
                        .findFirst()
                        .map(node -> membership.setState(node.name(), NodeState.DRAINED)))
                .orElseGet(
                        () -> new ShardBalancer(editor, status, capacity, maxMoveCount).planChanges(isPointCurrent()));
    }

    /** Returns why the draining {@code node} is still needed. */
    public Optional<String> findDrainBlocker(NodeSpec node) {
        for (Role role : node.roles()) {
            List<String> activeNodes = getTopology().listActiveNodes(status.region(), role);
            // A working log node that left beside a failed one would lower the failures that the group survives.
            int requiredCount = role == Role.LOG && isAvailable(node.name())
                    ? activeNodes.size()
                    : getTopology().getMinimumNodeCount(status.region(), role);
            if (activeNodes.stream().filter(this::isAvailable).count() < requiredCount) {
                return Optional.of("nodes "
                        + activeNodes.stream()
                                .filter(name -> !isAvailable(name))
                                .toList() + " are down or recovering");
            }
        }
        List<String> remoteLogNodes = unavailableLogNodes.stream()
                .filter(name -> !getTopology().getNode(name).region().equals(status.region())
                        && getTopology().getState(name) == NodeState.ACTIVE)
                .toList();
        if (getTopology().servesAs(node, Role.LOG) && isAvailable(node.name()) && !remoteLogNodes.isEmpty()) {
            return Optional.of("nodes " + remoteLogNodes + " are down or recovering");
        }
        VotingSet votingSet = getTopology().getVotingSet(status.region());
        if (node.hasRole(Role.RELAY) && votingSet.joiningRelay() != null) {
            return Optional.of("relay [" + votingSet.joiningRelay() + "] is taking over the read point");
        }
        if (votingSet.findVoter(node.name()).isPresent()) {
            return Optional.of("it holds the read point until the other voting relays and a leaf relay are available");
        }
        int replicaCount = Math.max(
                countPlacedReplicas(editor.catalog(), node),
                status.replicas().getOrDefault(node.name(), List.of()).size());
        if (replicaCount > 0) {
            return Optional.of("it holds " + replicaCount + " replicas");
        }
        if (node.hasRole(Role.INDEX)
                && !(isAvailable(node.name()) && status.replicas().containsKey(node.name()))) {
            // The node may be cut off from the reporting relay only, and still serve the replicas that have moved.
            long shardCount = countUnsettledShards();
            if (shardCount > 0) {
                return Optional.of("relay [" + status.relayNode() + "] has no report of its replicas, and " + shardCount
                        + " shards are not current on the other nodes");
            }
        }
        return !node.hasRole(Role.INDEX) || isPointCurrent()
                ? Optional.empty()
                : Optional.of("the read point of the region has not reached the latest placement");
    }

    /** Returns whether the reporting relay knows the catalog. If not, it would not list a new node as unavailable. */
    public boolean isReportCurrent() {
        return status.link().receivedSeqNo() >= editor.catalog().seqNo();
    }

    public static int countPlacedReplicas(Catalog catalog, NodeSpec node) {
        return (int) catalog.indexes().stream()
                .flatMap(index -> index.listHeldGenerations(node.region()).stream())
                .flatMap(generation -> generation.placement().getOrDefault(node.region(), List.of()).stream())
                .filter(nodes -> nodes.contains(node.name()))
                .count();
    }

    /**
     * A replacement counts as the loss of one register, so it needs the other two at their floors and no other
     * replacement in progress, except that a joining relay may itself be replaced. The exception is two voters that are both down and draining: the region then has no read
     * point, and the replacement waits for an operator's override.
     */
    private Optional<VotingSet> planRelayReplacement() {
        VotingSet current = getTopology().getVotingSet(status.region());

        List<String> voters = current.listRelays();
        List<String> activeRelays = getTopology().listActiveNodes(status.region(), Role.RELAY);
        List<String> downVoters =
                voters.stream().filter(relay -> !isAvailable(relay)).toList();
        if (downVoters.stream().anyMatch(activeRelays::contains)) {
            return Optional.empty();
        }
        return (downVoters.isEmpty() ? voters : downVoters)
                .stream()
                        .filter(relay -> !activeRelays.contains(relay)
                                && (current.joiningRelay() == null || relay.equals(current.joiningRelay())))
                        .findFirst()
                        .flatMap(oldRelay -> activeRelays.stream()
                                .filter(relay -> !voters.contains(relay) && isAvailable(relay))
                                .findFirst()
                                .map(newRelay -> current.replaceRelay(oldRelay, newRelay, editor.seqNo())));
    }

    /** Returns the number of serving shards that have no current copy on a node of their placement. */
    private long countUnsettledShards() {
        return editor.catalog().indexes().stream()
                .mapToLong(index -> {
                    Generation generation = index.getActiveGeneration(status.region());
                    return index.listShards(generation).stream()
                            .filter(shard -> generation.listReplicaNodes(status.region(), shard.shardNumber()).stream()
                                    .noneMatch(node -> hasCurrentCopy(node, shard)))
                            .count();
                })
                .sum();
    }

    private boolean hasCurrentCopy(String node, ShardId shard) {
        return status.replicas().getOrDefault(node, List.of()).stream()
                .anyMatch(replica -> replica.shard().equals(shard) && ShardBalancer.isCurrent(node, replica, status));
    }

    private boolean isPointCurrent() {
        return status.point().catalogSeqNo() == editor.catalog().seqNo();
    }

    private boolean isAvailable(String node) {
        return !status.unavailableNodes().contains(node);
    }

    private Topology getTopology() {
        return editor.catalog().topology();
    }
}
