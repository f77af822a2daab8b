package dev.tidemark.home.catalog;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.config.LogMembership;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import java.util.List;
import java.util.Optional;

/**
 * The transitions of a move of home, which {@code models/log_regions.pml} checks. The home region changes at once, and the
 * leadership follows. If all other log nodes are in one region, they then become spares, one at a time.
 */
public record HomeMove(CatalogEditor editor) {
    /**
     * What the leader knows of the Raft group.
     *
     * @param unavailableNodes the log nodes that are not known to be members that follow the leader closely
     * @param leavingNodes the spare and drained log nodes that may still be members
     * @param outdatedRegions those in which no majority of the voting relays is known to have stored the current log nodes
     * @param nonMemberNodes the log nodes that are known not to be members
     */
    public record GroupStatus(
            String leaderNode,
            List<String> unavailableNodes,
            List<String> leavingNodes,
            List<String> outdatedRegions,
            List<String> nonMemberNodes) {}

    public Catalog beginMove(String region) {
        Topology topology = getTopology();
        MembershipEditor.checkRegion(topology, region);
        if (region.equals(topology.homeRegion())) {
            return editor.catalog();
        }
        String leavingRegion = topology.logMembership().leavingRegion();
        if (leavingRegion != null && !leavingRegion.equals(region)) {
            throw new ApiException(
                    409,
                    "illegal_state_exception",
                    "home is still moving to region [" + topology.homeRegion()
                            + "]; wait for that, or move it back to [" + leavingRegion + "]");
        }
        Topology next = topology.withHomeRegion(region);
        List<String> otherRegions = topology.listLogRegions().stream()
                .filter(other -> !other.equals(region))
                .toList();
        boolean movesLog = leavingRegion != null
                || (otherRegions.equals(List.of(topology.homeRegion()))
                        && topology.listHomeLogNodes().size() >= Topology.MIN_LOG_NODE_COUNT);
        if (movesLog) {
            next = next.withLogMembership(next.logMembership().withLeavingRegion(topology.homeRegion()));
        }
        if (movesLog || next.listHomeLogNodes().isEmpty()) {
            next = next.withLogMembership(next.logMembership()
                    .removeSpareNodes(node -> topology.getNode(node).region().equals(region)));
        }
        int minimumCount = movesLog ? Topology.MIN_LOG_NODE_COUNT : 1;
        int count = next.listActiveNodes(region, Role.LOG).size();
        if (count < minimumCount) {
            throw ApiException.illegalArgument(
                    "cannot move home to region [" + region + "]: expected at least " + minimumCount
                            + " with role [log] there, found " + count + "; add them with 'tidemark cluster add'");
        }
        if (topology.losesRegionToleranceIn(next)) {
            throw ApiException.illegalArgument("cannot move home to region [" + region
                    + "]: with its spare log nodes as members, the log would no longer survive the loss of a region");
        }
        return createCatalog(next);
    }

    /** Returns the catalog after the next step, if one is due. */
    public Optional<Catalog> planStep(GroupStatus group) {
        Topology topology = getTopology();
        LogMembership membership = topology.logMembership();
        if (membership.leavingRegion() == null || findStepBlocker(group).isPresent()) {
            return Optional.empty();
        }
        LogMembership next = topology.listNodes(membership.leavingRegion(), Role.LOG).stream()
                .findFirst()
                .map(membership::addSpareNode)
                .orElseGet(() -> membership.withLeavingRegion(null));
        return Optional.of(createCatalog(topology.withLogMembership(next)));
    }

    /** Returns why the leadership, or a log that is moving, is not at home yet. */
    public Optional<String> findBlocker(GroupStatus group) {
        return findStepBlocker(group)
                .or(() -> Optional.ofNullable(getTopology().logMembership().leavingRegion())
                        .map(HomeMove::describeDeparture));
    }

    private Optional<String> findStepBlocker(GroupStatus group) {
        Topology topology = getTopology();
        List<String> homeNodes = topology.listHomeLogNodes();
        String leavingRegion = topology.logMembership().leavingRegion();
        boolean isLeaderAtHome = homeNodes.contains(group.leaderNode());
        if (isLeaderAtHome && leavingRegion == null) {
            return Optional.empty();
        }
        List<String> unavailableNodes =
                homeNodes.stream().filter(group.unavailableNodes()::contains).toList();
        if (!unavailableNodes.isEmpty()) {
            return Optional.of("log nodes " + unavailableNodes + " are down or copying the log");
        }
        if (!isLeaderAtHome || leavingRegion == null) {
            return Optional.of("log node [" + group.leaderNode() + "] is still the leader");
        }
        if (topology.listActiveNodes(topology.homeRegion(), Role.LOG).size() < Topology.MIN_LOG_NODE_COUNT) {
            return Optional.of("region [" + topology.homeRegion() + "] needs " + Topology.MIN_LOG_NODE_COUNT
                    + " active log nodes");
        }
        if (!group.leavingNodes().isEmpty()) {
            return Optional.of(describeDeparture(leavingRegion));
        }
        // After a rollback of their disks, the leaving nodes ask any one other region; see models/second_home.pml.
        return group.outdatedRegions().stream()
                .filter(region -> !region.equals(leavingRegion))
                .findFirst()
                .map(region -> "region [" + region + "] has not stored the new log nodes; if it is lost, remove it");
    }

    private static String describeDeparture(String region) {
        return "the log nodes of region [" + region + "] are leaving the Raft group";
    }

    private Catalog createCatalog(Topology topology) {
        return editor.catalog().withSeqNo(editor.seqNo()).withTopology(topology);
    }

    private Topology getTopology() {
        return editor.catalog().topology();
    }
}
