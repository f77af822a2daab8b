package dev.tidemark.tools.export;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.DeletedIndex;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.protocol.history.RegionHistory;
import dev.tidemark.protocol.history.ServedIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The deletions and purges of indexes that the catalog of a fenced log node has, and {@code home} lacks. */
record FencedDeletions(Catalog fenced, RegionHistory home, long sharedSeqNo) {
    /** Returns the retained index whose staging name or last name is {@code name}, under the name with which home can load it. */
    Optional<IndexMetadata> findRetainedIndex(String name) {
        return fenced.deletedIndexes().reversed().stream()
                .map(DeletedIndex::index)
                .filter(index -> index.name().equals(name)
                        || RecoveryPlan.createStagingName(index).equals(name))
                .findFirst()
                .map(index -> index.withAliases(List.of(), Map.of(), 0)
                        .withRestore(
                                findLiveCopy(index.id())
                                        .map(ServedIndex::name)
                                        .orElse(RecoveryPlan.createStagingName(index)),
                                0));
    }

    /** Names each of them, with the step that keeps its writes or repeats it. */
    List<String> listSteps() {
        List<String> steps = new ArrayList<>();
        Catalog homeCatalog = decodeHomeCatalog();
        for (DeletedIndex deleted : fenced.deletedIndexes()) {
            IndexMetadata index = deleted.index();
            boolean isPending = findLiveCopy(index.id()).isPresent()
                    || (homeCatalog.findDeletedIndex(index.id()).isPresent()
                            ? !RecoveryPlan.hasDeletion(homeCatalog, deleted)
                            : !wasAtHome(index.id()));
            if (isPending) {
                steps.add("the log node has deleted index [" + index.name() + "]; export its last writes with --index "
                        + RecoveryPlan.createStagingName(index));
            }
        }
        for (ServedIndex index : home.indexes()) {
            if (findLiveCopy(index.id()).isPresent()
                    && !fenced.collectStoredIndexIds().contains(index.id())) {
                steps.add("the log node has deleted index [" + index.name() + "] for good;"
                        + (getEarlierRecovery().isRestoredByOperator(index)
                                ? " home has restored it, and keeps it"
                                : " delete it again, unless the export of a new index replaces it"));
            }
        }
        for (DeletedIndex deleted : homeCatalog.deletedIndexes()) {
            long id = deleted.index().id();
            if (wasAtHome(id) && !fenced.collectStoredIndexIds().contains(id)) {
                steps.add("the log node has purged index [" + deleted.index().name()
                        + "]; repeat that with DELETE /_deleted_indices/" + homeCatalog.getUniqueUuid(deleted));
            }
        }
        return steps;
    }

    /** After the shared position, one id can denote an index of each history. A copy from the lost one counts as restored. */
    private Optional<ServedIndex> findLiveCopy(long id) {
        return home.indexes().stream()
                .filter(index -> index.id() == id && (id <= sharedSeqNo || index.isRestoredAfter(sharedSeqNo)))
                .filter(_ -> wasAtHome(id) || fenced.collectStoredIndexIds().contains(id))
                .findFirst();
    }

    private boolean wasAtHome(long id) {
        return id <= Math.max(sharedSeqNo, getEarlierRecovery().getExportSeqNo());
    }

    private EarlierRecovery getEarlierRecovery() {
        return new EarlierRecovery(decodeHomeCatalog().lastRecovery(), sharedSeqNo);
    }

    /** A gateway of release 0.4.0 sends none. */
    private Catalog decodeHomeCatalog() {
        return home.catalog() == null
                ? Catalog.createEmpty(fenced.topology())
                : home.catalog().decodeCatalog();
    }
}
