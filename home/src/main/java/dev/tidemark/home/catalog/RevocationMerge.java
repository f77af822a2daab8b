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
 * @param lostSeqNo a position through which the source of {@code removedNodes} has that history
 */
public record RevocationMerge(CatalogEditor editor, List<String> removedNodes, long lostSeqNo) {
    /**
     * Returns {@code next} with each name revoked that is no member of it, and each member that matches {@code memberFilter}, unless home
     * has added it again or may need it.
     *
     * @param workingLogNodes a majority of the Raft group that is active now, or none to revoke no log node
     */
    public Catalog revokeNodes(Catalog next, Predicate<String> memberFilter, List<String> workingLogNodes) {
        Topology topology = next.topology();
        Topology merged = topology.addRemovedNodes(removedNodes.stream()
                .filter(name -> topology.findNode(name)
                        .map(node ->
                                memberFilter.test(name) && !isAddedAgain(name) && !mayNeedMember(node, workingLogNodes))
                        .orElse(true))
                .toList());
        return merged.equals(topology) ? next : next.withSeqNo(editor.seqNo()).withTopology(merged);
    }

    /** The lost history has revoked only an admission that it contains. With a late clock, only the restore's epoch shows that. */
    private boolean isAddedAgain(String name) {
        long admissionSeqNo = editor.catalog().topology().getAdmissionSeqNo(name);
        long restoreSeqNo = editor.catalog().history().findPossibleRestoreSeqNo(editor.seqNo());
        return admissionSeqNo > lostSeqNo || (restoreSeqNo > 0 && admissionSeqNo >= restoreSeqNo);
    }

    /** The restore may run on any of its log nodes, and a region needs any two of its voting relays. */
    private boolean mayNeedMember(NodeSpec node, List<String> workingLogNodes) {
        Topology topology = editor.catalog().topology();
        List<String> removedVoters = topology.listVotingRelays(node.region()).stream()
                .filter(name -> topology.isRemoved(name) || (removedNodes.contains(name) && !isAddedAgain(name)))
                .toList();
        boolean mayServeLog = topology.servesAs(node, Role.LOG)
                && (workingLogNodes.isEmpty() || workingLogNodes.contains(node.name()));
        return mayServeLog || (removedVoters.size() > 1 && removedVoters.contains(node.name()));
    }
}
