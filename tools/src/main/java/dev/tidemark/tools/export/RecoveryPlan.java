package dev.tidemark.tools.export;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.DeletedIndex;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.LostHistories;
import dev.tidemark.core.catalog.Rebuild;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Topology;
import dev.tidemark.protocol.history.BackupContents;
import dev.tidemark.protocol.history.CatalogTransition;
import dev.tidemark.protocol.history.EncodedCatalog;
import dev.tidemark.protocol.history.PastIndexes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The steps from home's catalog to that of a lost history. Rows need a live index, so an index that the lost history has deleted and
 * retained is live under a staging name while they are loaded.
 *
 * @param base the catalog at {@code sharedSeqNo}, the last position of both histories, with home's copies of the indexes that {@code survivor} has purged
 * @param home the catalog before the first step
 */
public record RecoveryPlan(Catalog base, Catalog survivor, Catalog home, long sharedSeqNo) {
    public static RecoveryPlan fetchPlan(SurvivingHistory history, BackupContents backup) throws IOException {
        Catalog home = Objects.requireNonNull(
                        IndexExport.fetchHomeHistory(history.gateway()).catalog())
                .decodeCatalog();
        history.requireBackupOfHome(backup, home.history());
        long sharedSeqNo = LostHistories.findSharedWriteSeqNo(
                new History(history.logEnd().epochs()), history.logEnd().watermark(), home.history());
        Catalog survivor = Objects.requireNonNull(history.findCatalog());
        Catalog base = UnexportedChanges.addPurgedCopies(
                fetchBase(history, backup, sharedSeqNo), home, survivor, survivor.collectStoredIndexIds());
        return new RecoveryPlan(base, survivor, home, sharedSeqNo);
    }

    /** The backup's catalog stands in for a shared one that the relays' logs no longer have. */
    static Catalog fetchBase(SurvivingHistory history, BackupContents backup, long sharedSeqNo) throws IOException {
        Optional<EncodedCatalog> logged = history.fetchPastIndexes(sharedSeqNo).map(PastIndexes::catalog);
        if (logged.isPresent()) {
            return logged.get().decodeCatalog();
        }
        List<History.Epoch> homeEpochs = history.logEnd().homeEpochs();
        if (homeEpochs != null) {
            history.requireBackupOfHome(backup, new History(homeEpochs));
        }
        return UnexportedChanges.selectIndexes(backup.readCatalog(), id -> id <= sharedSeqNo);
    }

    /** Returns the retained indexes whose deletion home lacks, under their staging names. */
    public List<IndexMetadata> listStagedIndexes() {
        return survivor.deletedIndexes().stream()
                .filter(deleted -> !hasDeletion(base, deleted) && !hasDeletion(home, deleted))
                .map(DeletedIndex::index)
                .map(index -> index.withAliases(List.of(), Map.of(), 0).withRestore(createStagingName(index), 0))
                .toList();
    }

    static String createStagingName(IndexMetadata index) {
        return "recovering-" + index.id();
    }

    static boolean hasDeletion(Catalog catalog, DeletedIndex deletion) {
        return catalog.findDeletedIndex(deletion.index().id())
                .filter(other -> other.deletedAtMillis() == deletion.deletedAtMillis())
                .isPresent();
    }

    /** Returns the survivor's catalog in which the staged indexes are live. */
    public Catalog createStagedCatalog() {
        List<IndexMetadata> stagedIndexes = listStagedIndexes();
        return survivor.withIndexes(Stream.concat(survivor.indexes().stream(), stagedIndexes.stream())
                        .toList())
                .withDeletedIndexes(survivor.deletedIndexes().stream()
                        .filter(deleted -> stagedIndexes.stream()
                                .noneMatch(
                                        staged -> staged.id() == deleted.index().id()))
                        .toList());
    }

    /** Repeats the lost changes, except that the staged indexes are live. Returns home's resulting catalog. */
    public Catalog stageCatalog(SurvivingHistory history) throws IOException {
        CatalogClient client = new CatalogClient(history.gateway());
        return client.recoverCatalog(
                client.omitWrittenIndexes(CatalogTransition.create(base, createStagedCatalog(), sharedSeqNo), home));
    }

    public void deleteStagedIndexes(SurvivingHistory history) throws IOException {
        new CatalogClient(history.gateway())
                .recoverCatalog(CatalogTransition.create(createStagedCatalog(), survivor, sharedSeqNo));
    }

    /** Names each lost change of an index or a cluster setting that home still lacks. */
    public List<String> fetchDifferences(SurvivingHistory history) throws IOException {
        return new CatalogClient(history.gateway())
                .listDifferences(CatalogTransition.create(base, survivor, sharedSeqNo));
    }

    /** Names each lost change that can be repeated only after the re-seed, with the command that repeats it. */
    public List<String> listManualSteps() {
        List<String> steps = new ArrayList<>();
        for (IndexMetadata index : survivor.indexes()) {
            Rebuild rebuild = index.rebuild();
            if (rebuild != null
                    && rebuild.state() == Rebuild.State.STARTED
                    && rebuild.rollbackSeqNo() == 0
                    && rebuild.sourceFilterSeqNo() == 0
                    && !index.activeGenerations()
                            .containsValue(index.getTargetGeneration().number())) {
                steps.add("the re-seed has dropped the running rebuild of index [" + index.name()
                        + "]: run 'rebuild' again");
            }
        }
        List<String> addedNodes = new ArrayList<>(listMembers(survivor));
        addedNodes.removeAll(listMembers(base));
        addedNodes.removeAll(listMembers(home));
        if (!addedNodes.isEmpty()) {
            steps.add("the nodes " + addedNodes
                    + " joined after the backup: run 'cluster add', 'cluster add-region' or 'cluster replace' again");
        }
        List<String> removedNodes = new ArrayList<>(listMembers(base));
        removedNodes.removeAll(listMembers(survivor));
        removedNodes.retainAll(listMembers(home));
        if (!removedNodes.isEmpty()) {
            steps.add("the nodes " + removedNodes
                    + " left after the backup: replace, drain or remove them again, or keep one with 'cluster add'");
        }
        String lastHome = survivor.topology().homeRegion();
        if (!lastHome.equals(base.topology().homeRegion())
                && home.topology().homeRegion().equals(base.topology().homeRegion())) {
            steps.add("home had moved to region [" + lastHome + "] after the backup: run 'cluster move-home' again");
        }
        return steps;
    }

    private static List<String> listMembers(Catalog catalog) {
        Topology topology = catalog.topology();
        return topology.nodes().stream()
                .map(NodeSpec::name)
                .filter(node -> topology.getState(node) != NodeState.DRAINED)
                .toList();
    }
}
