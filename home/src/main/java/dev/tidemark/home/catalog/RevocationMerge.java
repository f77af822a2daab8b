package dev.tidemark.home.catalog;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Adds the revocations of a lost history to the catalog that {@code editor} proposes next.
 *
 * @param lostSeqNosByNode for each name that the lost history has revoked, the last known position at which it was revoked
 */
public record RevocationMerge(CatalogEditor editor, Map<String, Long> lostSeqNosByNode) {
    /**
     * Returns {@code next} with each name revoked that is no member of it, and each member that matches {@code memberFilter}, unless home
     * has added it again or may need it.
     *
     * @param workingLogNodes a majority of the Raft group that is active now, or none to revoke no log node
     */
    public Catalog revokeNodes(Catalog next, Predicate<String> memberFilter, List<String> workingLogNodes) {
        Topology topology = next.topology();
        Topology merged = topology.addRemovedNodes(lostSeqNosByNode.keySet().stream()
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
        return admissionSeqNo > lostSeqNosByNode.getOrDefault(name, 0L) || followsRestore(editor, admissionSeqNo);
    }

    /** Returns whether home may have used {@code seqNo} since its last restore. The restore's own catalog precedes the resume position. */
    static boolean followsRestore(CatalogEditor editor, long seqNo) {
        History history = editor.catalog().history();
        long restoreSeqNo = history.findPossibleRestoreSeqNo(editor.seqNo());
        boolean isUnused = seqNo > restoreSeqNo + 1
                && seqNo < Math.min(history.resumeSeqNo(), restoreSeqNo - 1 + History.SKIPPED_SEQ_NO_COUNT);
        return restoreSeqNo > 0 && seqNo >= restoreSeqNo && !isUnused;
    }

    /** Home needs a majority of working log nodes, and a region needs any two of its voting relays. */
    private boolean mayNeedMember(NodeSpec node, List<String> workingLogNodes) {
        Topology topology = editor.catalog().topology();
        List<String> removedVoters = topology.listVotingRelays(node.region()).stream()
                .filter(this::isRevoked)
                .toList();
        long remainingCount =
                workingLogNodes.stream().filter(name -> !isRevoked(name)).count();
        boolean othersAreMajority = 2 * remainingCount
                > Math.max(workingLogNodes.size(), topology.listLogNodes().size());
        boolean mayServeLog = topology.servesAs(node, Role.LOG)
                && (workingLogNodes.isEmpty() || (workingLogNodes.contains(node.name()) && !othersAreMajority));
        return mayServeLog || (removedVoters.size() > 1 && removedVoters.contains(node.name()));
    }

    /** Returns whether home or the lost history has revoked {@code name}. */
    private boolean isRevoked(String name) {
        return editor.catalog().topology().isRemoved(name)
                || (lostSeqNosByNode.containsKey(name) && !isAddedAgain(name));
    }
}
