package dev.tidemark.core.catalog;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.FormatVersion;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import java.util.List;
import java.util.Optional;

/**
 * The whole control-plane state, as of the catalog record at {@code seqNo}. Immutable; only home derives a new one.
 *
 * @param settings the cluster settings that an operator changed at run time
 */
public record Catalog(long seqNo, History history, Topology topology, List<IndexMetadata> indexes, Settings settings) {
    /** The version of the files that hold a catalog: the document store, the channel's segments and the register. */
    public static final FormatVersion FORMAT_VERSION = new FormatVersion(2, 3);

    /** The highest indexing version that release 0.2.0 has. */
    public static final int MIXED_INDEXING_VERSION = 2;

    /** Returns the catalog before the first record. */
    public static Catalog createEmpty(Topology topology) {
        return new Catalog(0, History.EMPTY, topology, List.of(), Settings.DEFAULTS);
    }

    public boolean exceedsMixedIndexingVersion() {
        return indexes.stream()
                .flatMap(index -> index.generations().stream())
                .anyMatch(generation -> generation.layout().indexingVersion() > MIXED_INDEXING_VERSION);
    }

    public Catalog withoutIndexes() {
        return new Catalog(seqNo, history, topology, List.of(), settings);
    }

    /** Returns the catalog at {@code newSeqNo}, in which {@code replacement} replaces the index with its id. */
    public Catalog replaceIndex(IndexMetadata replacement, long newSeqNo) {
        List<IndexMetadata> newIndexes = indexes.stream()
                .map(index -> index.id() == replacement.id() ? replacement : index)
                .toList();
        return new Catalog(newSeqNo, history, topology, newIndexes, settings);
    }

    /** Returns the index that has {@code name} as its name or as an alias. */
    public Optional<IndexMetadata> findIndex(String name) {
        return indexes.stream()
                .filter(index -> index.name().equals(name) || index.aliases().contains(name))
                .findFirst();
    }

    public Optional<IndexMetadata> findIndex(long id) {
        return indexes.stream().filter(index -> index.id() == id).findFirst();
    }

    /** As {@link #getIndex}, but throws status 400 for an alias. */
    public IndexMetadata getConcreteIndex(String name) {
        IndexMetadata index = getIndex(name);
        if (!index.name().equals(name)) {
            throw ApiException.illegalArgument(
                    "[" + name + "] is an alias; name its index [" + index.name() + "] instead");
        }
        return index;
    }

    /** Returns the index, or throws the API's 404. */
    public IndexMetadata getIndex(String name) {
        return findIndex(name).orElseThrow(() -> ApiException.indexNotFound(name));
    }
}
