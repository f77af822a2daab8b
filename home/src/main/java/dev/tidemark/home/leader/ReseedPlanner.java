package dev.tidemark.home.leader;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.EpochCause;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.config.VotingSet;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.home.catalog.RevocationMerge;
import dev.tidemark.home.catalog.WriteHoldEditor;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Derives the catalog that re-seeds the regions. No log serves a position before that catalog, so each region meets a
 * gap, and after it only generations that it must backfill. Its read point then passes from the old state to the new
 * one as in a cutover (I8), and no replica applies records of both histories.
 *
 * @param statuses the recent reports of the relays
 * @param workingLogNodes see {@link RevocationMerge#revokeNodes}
 */
record ReseedPlanner(List<RegionStatus> statuses, long epochId, long clockSeqNo, List<String> workingLogNodes) {
    Catalog planCatalog(CatalogEditor editor) {
        checkMismatch(editor);
        return createReseededCatalog(editor, new WriteHoldEditor(editor).setReseedDeferred(false));
    }

    /** Until a write hold ends, home lacks deletes that the regions have applied, so a re-seed would revive their documents. */
    Catalog planDeferredCatalog(CatalogEditor editor) {
        if (editor.catalog().writeHold() == null) {
            return planCatalog(editor);
        }
        checkMismatch(editor);
        return repeatRevocations(editor, new WriteHoldEditor(editor).setReseedDeferred(true));
    }

    /** Adds a deferred re-seed to {@code next} if that ends the write hold. It needs no report, which a new leader may lack. */
    Catalog addDeferredReseed(CatalogEditor editor, Catalog next) {
        WriteHold hold = editor.catalog().writeHold();
        return hold != null && hold.reseedDeferred() && next.writeHold() == null
                ? createReseededCatalog(editor, next)
                : next;
    }

    /** A re-seed replaces the regions' catalogs, which may be the only record of a revocation. */
    Catalog repeatRevocations(CatalogEditor editor, Catalog next) {
        Map<String, Long> lostSeqNosByNode = new TreeMap<>();
        for (LinkStatus link : streamMismatchedLinks(editor).toList()) {
            link.removedNodes().forEach(name -> lostSeqNosByNode.merge(name, link.receivedSeqNo(), Math::max));
        }
        // A region that was unreachable during the re-seed has reported no mismatch.
        for (RegionStatus status : statuses) {
            if (status.link().reseeding()) {
                status.link()
                        .removedNodes()
                        .forEach(name ->
                                lostSeqNosByNode.merge(name, status.point().seqNo(), Math::max));
            }
        }
        return new RevocationMerge(editor, lostSeqNosByNode).revokeNodes(next, _ -> true, workingLogNodes);
    }

    /** Returns whether a write hold is active, and the region that has all of the known lost history has not revoked {@code node}. */
    boolean confirmsAccess(CatalogEditor editor, String node, long highestLostSeqNo) {
        WriteHold hold = editor.catalog().writeHold();
        return hold != null
                && streamMismatchedLinks(editor)
                        .max(Comparator.comparingLong(LinkStatus::receivedSeqNo))
                        .filter(link -> link.receivedSeqNo() >= Math.max(highestLostSeqNo, hold.loadedSeqNo()))
                        .filter(link -> !link.removedNodes().contains(node))
                        .isPresent();
    }

    private Stream<LinkStatus> streamMismatchedLinks(CatalogEditor editor) {
        // A report may predate the latest re-seed, which already covers every relay below it.
        long reseedSeqNo = editor.catalog().history().reseedSeqNo();
        return statuses.stream()
                .map(RegionStatus::link)
                .filter(link -> link.needsReseed() && link.receivedSeqNo() >= reseedSeqNo);
    }

    private void checkMismatch(CatalogEditor editor) {
        if (streamMismatchedLinks(editor).findAny().isEmpty()) {
            throw new ApiException(
                    409, "reseed_conflict_exception", "no reachable region waits with another history than home's");
        }
    }

    private Catalog createReseededCatalog(CatalogEditor editor, Catalog next) {
        Catalog current = repeatRevocations(editor, next);
        long knownSeqNo = statuses.stream()
                .mapToLong(status ->
                        Math.max(status.link().receivedSeqNo(), status.point().seqNo()))
                .reduce(editor.seqNo(), Math::max);
        long seqNo = History.computeUnusedSeqNo(knownSeqNo, clockSeqNo);
        int highestGeneration =
                statuses.stream().flatMap(ReseedPlanner::streamGenerations).reduce(0, Math::max);
        History history =
                current.extendHistory(epochId, seqNo, EpochCause.RESEED).withReseedSeqNo(seqNo);
        Catalog reseeded =
                current.withSeqNo(seqNo).withHistory(history).withTopology(renewVotingSets(current.topology(), seqNo));
        return new CatalogEditor(reseeded, seqNo, editor.replicaCountsByRegion()).replaceGenerations(highestGeneration);
    }

    /** A relay keeps the voting set with the highest version, which may be one that home has lost. */
    private static Topology renewVotingSets(Topology topology, long version) {
        Map<String, VotingSet> votingSets = new TreeMap<>();
        for (String region : topology.listRegions()) {
            VotingSet current = topology.getVotingSet(region);
            // The voters keep their join versions, so one that the region's set shares goes on answering.
            votingSets.put(region, new VotingSet(version, current.voters(), current.joiningRelay()));
        }
        return topology.withVotingSets(votingSets);
    }

    /** Covers all indexes, because one id can denote different indexes in two histories. */
    private static Stream<Integer> streamGenerations(RegionStatus status) {
        return Stream.concat(
                status.generations().values().stream(),
                status.replicas().values().stream()
                        .flatMap(List::stream)
                        .map(replica -> replica.shard().generation()));
    }
}
