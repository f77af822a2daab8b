package dev.tidemark.home.catalog;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.DeletedIndex;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.mapping.DeletedRetention;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The transitions that delete, restore and purge an index, with the conventions of {@link CatalogEditor}. */
public record DeletedIndexEditor(CatalogEditor editor) {
    /** Retains the index, unless its retention is 0 or a log node may be of a release that drops its documents. */
    public Catalog deleteIndex(String name, long nowMillis) {
        IndexMetadata index = editor.catalog().getConcreteIndex(name);
        Catalog next = editor.dropIndex(name);
        long retentionMillis = index.generations().stream()
                .mapToLong(generation ->
                        DeletedRetention.readRetention(generation.layout()).toMillis())
                .reduce(0, Math::max);
        if (retentionMillis == 0) {
            return next;
        }
        List<Generation> unplacedGenerations = index.generations().stream()
                .map(generation -> generation.withPlacements(Map.of()))
                .toList();
        IndexMetadata retained = index.withGenerations(unplacedGenerations, index.activeGenerations(), index.rebuild());
        DeletedIndex deleted =
                new DeletedIndex(retained, index.getHighestGenerationNumber(), nowMillis, retentionMillis, 0);
        return next.withDeletedIndexes(Stream.concat(next.deletedIndexes().stream(), Stream.of(deleted))
                .toList());
    }

    /** The index keeps its id, and so its rows in the store. Without {@code newName} it gets the name that it had. It gets those of its aliases whose names are free. */
    public Catalog restoreIndex(String uuid, @Nullable String newName) {
        DeletedIndex deleted = editor.catalog().getDeletedIndex(uuid);
        String name = newName == null ? deleted.index().name() : newName;
        IndexNames.checkName(name);
        if (editor.catalog().findIndex(name).isPresent()) {
            throw new ApiException(
                    409,
                    "resource_already_exists_exception",
                    "[" + name + "] already names an index; pass another name as [index]");
        }
        List<String> freeAliases = deleted.index().aliases().stream()
                .filter(alias ->
                        !alias.equals(name) && editor.catalog().findIndex(alias).isEmpty())
                .toList();
        Map<String, Boolean> writeFlags = new TreeMap<>(deleted.index().writeFlagsByAlias());
        writeFlags.keySet().retainAll(freeAliases);
        // Adding them anew records this position, so that an alias change which was sent earlier is refused.
        IndexMetadata restored = removeAliases(deleted.index())
                .withAliases(freeAliases, writeFlags, editor.seqNo())
                .withRestore(name, editor.seqNo());
        return editor.addRestoredIndex(restored, deleted.highestGenerationNumber() + 1)
                .withDeletedIndexes(listOtherDeletedIndexes(deleted));
    }

    private IndexMetadata removeAliases(IndexMetadata index) {
        return index.withAliases(List.of(), Map.of(), editor.seqNo());
    }

    public Catalog purgeIndex(String uuid) {
        Catalog catalog = editor.catalog();
        return catalog.withSeqNo(editor.seqNo())
                .withDeletedIndexes(listOtherDeletedIndexes(catalog.getDeletedIndex(uuid)));
    }

    private List<DeletedIndex> listOtherDeletedIndexes(DeletedIndex excluded) {
        return editor.catalog().deletedIndexes().stream()
                .filter(deleted -> deleted.index().id() != excluded.index().id())
                .toList();
    }
}
