package dev.tidemark.core.catalog;

import dev.tidemark.core.config.Settings;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What home has taken from the catalog of a lost history during one {@link WriteHold}. A longer part of that history may have reverted it,
 * and then does not differ from the backup. Each {@code position} is that of the lost catalog.
 *
 * @param copiedSettings null if home has taken no cluster setting
 */
public record MergedChanges(
        List<CopiedIndex> copiedIndexes, @Nullable CopiedSettings copiedSettings) {
    public record CopiedIndex(long id, History.Position position) {}

    public record CopiedSettings(Settings settings, History.Position position) {}

    public static final MergedChanges NONE = new MergedChanges(List.of(), null);

    /** Returns those of {@code catalog}'s write hold, or {@link #NONE}. */
    public static MergedChanges fromCatalog(Catalog catalog) {
        WriteHold hold = catalog.writeHold();
        return hold == null || hold.mergedChanges() == null ? NONE : hold.mergedChanges();
    }

    /** Returns the ids of the indexes that home has copied from {@code survivor}, or from an earlier catalog of its history. */
    public List<Long> listIndexIds(Catalog survivor) {
        return copiedIndexes.stream()
                .filter(index -> survivor.history().containsPosition(index.position(), survivor.seqNo()))
                .map(CopiedIndex::id)
                .toList();
    }

    /** Returns the cluster settings that home has taken from {@code survivor}, or from an earlier catalog of its history. */
    public Optional<Settings> findSettings(Catalog survivor) {
        return Optional.ofNullable(copiedSettings)
                .filter(copy -> survivor.history().containsPosition(copy.position(), survivor.seqNo()))
                .map(CopiedSettings::settings);
    }

    public MergedChanges recordIndexes(Catalog survivor, Collection<Long> indexIds) {
        History.Position position = survivor.history().findPosition(survivor.seqNo());
        List<CopiedIndex> indexes = Stream.concat(
                        copiedIndexes.stream().filter(index -> !indexIds.contains(index.id())),
                        indexIds.stream().map(id -> new CopiedIndex(id, position)))
                .toList();
        return new MergedChanges(indexes, copiedSettings);
    }

    public MergedChanges recordSettings(Catalog survivor) {
        return new MergedChanges(
                copiedIndexes,
                new CopiedSettings(survivor.settings(), survivor.history().findPosition(survivor.seqNo())));
    }
}
