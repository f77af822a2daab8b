package dev.tidemark.home.catalog;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import java.util.List;
import java.util.function.Predicate;

/**
 * Adds the revocations of a lost history to the catalog that {@code editor} proposes next.
 *
 * @param removedNodes the names that the lost history has revoked
 */
public record RevocationMerge(CatalogEditor editor, List<String> removedNodes) {
    /** Returns {@code next} with each name revoked that is no member of it. */
    public Catalog revokeNonMembers(Catalog next) {
        return revokeNodes(next, _ -> false, List.of());
    }

    /**
     * As {@link #revokeNonMembers}, and also revokes the members that match {@code memberFilter}, unless home may need them.
     *
     * @param workingLogNodes a majority of the Raft group that is active now, or none if that is unknown
     */
    public Catalog revokeNodes(Catalog next, Predicate<String> memberFilter, List<String> workingLogNodes) {
        Topology topology = next.topology();
        Topology merged = topology.addRemovedNodes(removedNodes.stream()
                .filter(name -> topology.findNode(name)
                        .map(node -> memberFilter.test(name) && canRevokeMember(node, workingLogNodes))
                        .orElse(true))
                .toList());
        return merged.equals(topology) ? next : next.withSeqNo(editor.seqNo()).withTopology(merged);
    }

    /**
     * The restore may run on any of its log nodes, and a region needs two of its voting relays. A member that home still has after its write
     * hold is one that an operator has chosen.
     */
    private boolean canRevokeMember(NodeSpec node, List<String> workingLogNodes) {
        Topology topology = editor.catalog().topology();
        long removedVoterCount = topology.listVotingRelays(node.region()).stream()
                .filter(removedNodes::contains)
                .count();
        boolean mayServeLog = topology.servesAs(node, Role.LOG)
                && (workingLogNodes.isEmpty() || workingLogNodes.contains(node.name()));
        return editor.catalog().writeHold() != null && !mayServeLog && removedVoterCount <= 1;
    }
}
