package dev.tidemark.tools.export;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.DeletedIndex;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.MergedChanges;
import dev.tidemark.protocol.history.CatalogTransition;
import dev.tidemark.protocol.history.EncodedCatalog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The lost changes that belong to no live index: deletions, purges and cluster settings. Every export by hand has them, so that no order of
 * loads ends the write hold without them.
 *
 * @param base the catalog at the last shared position, with only the indexes that were deleted or purged since
 * @param survivor the same at the end of the lost history
 * @param writtenIndexIds the retained indexes that may have writes after that position, which only {@code recover} exports
 * @param storedIndexIds every live or retained index at the end of the lost history; null in the file of an earlier build
 */
public record UnexportedChanges(
        EncodedCatalog base,
        EncodedCatalog survivor,
        List<Long> writtenIndexIds,
        @Nullable List<Long> storedIndexIds) {
    static UnexportedChanges fetchChanges(SurvivingHistory history, Catalog base, Catalog survivor, long sharedSeqNo)
            throws IOException {
        LongPredicate isRemoved = id -> survivor.findIndex(id).isEmpty()
                && !survivor.findDeletedIndex(id)
                        .filter(deleted -> RecoveryPlan.hasDeletion(base, deleted))
                        .isPresent();
        Catalog deletions = selectIndexes(survivor, isRemoved);
        List<Long> writtenIndexIds = new ArrayList<>();
        for (DeletedIndex deleted : deletions.deletedIndexes()) {
            long id = deleted.index().id();
            boolean[] hasRecords = {false};
            long lastMissingSeqNo = new RelayDeletes(history.gateway(), history.logEnd(), id)
                    .scanRecords(
                            Math.max(sharedSeqNo, id),
                            history.logEnd().watermark(),
                            true,
                            records -> hasRecords[0] |= !records.isEmpty());
            if (hasRecords[0] || lastMissingSeqNo > 0) {
                writtenIndexIds.add(id);
            }
        }
        return new UnexportedChanges(
                EncodedCatalog.encodeCatalog(selectIndexes(base, isRemoved)),
                EncodedCatalog.encodeCatalog(deletions),
                writtenIndexIds,
                survivor.collectStoredIndexIds().stream().sorted().toList());
    }

    /** Returns the names of the retained indexes whose lost writes {@code home} lacks. */
    List<String> listWrittenIndexNames(Catalog home) {
        return survivor.decodeCatalog().deletedIndexes().stream()
                .filter(deleted ->
                        writtenIndexIds.contains(deleted.index().id()) && !RecoveryPlan.hasDeletion(home, deleted))
                .map(deleted -> deleted.index().name())
                .toList();
    }

    /** Omits each index that {@code home} lacks, or has deleted like the lost history, at whatever time. */
    CatalogTransition createTransition(Catalog home, long sharedSeqNo) {
        Catalog last = survivor.decodeCatalog();
        List<Long> copiedIds = MergedChanges.fromCatalog(home).listIndexIds(last);
        Set<Long> ids = home.collectStoredIndexIds().stream()
                .filter(id -> id <= sharedSeqNo || copiedIds.contains(id))
                .filter(id -> home.findIndex(id).isPresent()
                        || last.findDeletedIndex(id).isEmpty())
                .collect(Collectors.toSet());
        Catalog first = selectIndexes(base.decodeCatalog(), ids::contains);
        return CatalogTransition.create(
                storedIndexIds == null ? first : addPurgedCopies(first, home, last, storedIndexIds),
                selectIndexes(last, ids::contains),
                sharedSeqNo);
    }

    /**
     * Returns {@code base} with each index that {@code home} has copied from a shorter export, and that the lost history has purged before
     * {@code survivor}. Neither end of that history has such an index, so no transition would otherwise affect it.
     */
    static Catalog addPurgedCopies(Catalog base, Catalog home, Catalog survivor, Collection<Long> survivorIndexIds) {
        Set<Long> ids = new HashSet<>(MergedChanges.fromCatalog(home).listIndexIds(survivor));
        ids.removeAll(base.collectStoredIndexIds());
        ids.removeAll(survivorIndexIds);
        Catalog copies = selectIndexes(home, ids::contains);
        return base.withIndexes(Stream.concat(base.indexes().stream(), copies.indexes().stream())
                        .toList())
                .withDeletedIndexes(Stream.concat(base.deletedIndexes().stream(), copies.deletedIndexes().stream())
                        .toList());
    }

    static Catalog selectIndexes(Catalog catalog, LongPredicate isSelected) {
        List<IndexMetadata> indexes = catalog.indexes().stream()
                .filter(index -> isSelected.test(index.id()))
                .toList();
        return catalog.withIndexes(indexes)
                .withDeletedIndexes(catalog.deletedIndexes().stream()
                        .filter(deleted -> isSelected.test(deleted.index().id()))
                        .toList());
    }
}
