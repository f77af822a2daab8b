package dev.tidemark.protocol.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.mapping.Layouts;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * An index as a region serves it.
 *
 * @param id the position at which the index was created
 * @param restoreSeqNo the position at which it was last restored after a deletion, or 0; null from release 0.3.0
 */
public record ServedIndex(
        long id,
        String name,
        List<String> aliases,
        JsonNode settings,
        JsonNode mappings,
        @Nullable Long restoreSeqNo,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Boolean> writeFlagsByAlias) {
    public ServedIndex {
        writeFlagsByAlias = Objects.requireNonNullElse(writeFlagsByAlias, Map.of());
    }

    public static ServedIndex describeIndex(IndexMetadata index, Generation generation) {
        return new ServedIndex(
                index.id(),
                index.name(),
                index.aliases(),
                Layouts.renderSettings(generation.layout()).required("index"),
                Layouts.renderMappings(generation.layout()),
                index.restoreSeqNo(),
                index.writeFlagsByAlias());
    }

    public static List<ServedIndex> describeIndexes(Catalog catalog, String region) {
        return catalog.indexes().stream()
                .map(index -> describeIndex(index, index.getActiveGeneration(region)))
                .toList();
    }

    public boolean isRestoredAfter(long seqNo) {
        return restoreSeqNo != null && restoreSeqNo > seqNo;
    }

    public boolean hasNameOrAlias(String candidate) {
        return name.equals(candidate) || aliases.contains(candidate);
    }
}
