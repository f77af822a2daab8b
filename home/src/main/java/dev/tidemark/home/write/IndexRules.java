package dev.tidemark.home.write;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.mapping.Schema;
import java.util.List;

/** What one index accepts under one catalog. Immutable. */
final class IndexRules {
    private final long indexId;
    private final boolean recreateAllowed;
    private final List<Schema> schemas;
    private final long maxDocumentBytes;
    private final int maxNestingDepth;

    IndexRules(IndexMetadata index, Settings settings) {
        indexId = index.id();
        // A rebuild that no region has switched to may still be aborted, so its setting does not apply yet.
        int newestActiveNumber = index.activeGenerations().values().stream()
                .reduce(index.generations().getFirst().number(), Math::max);
        recreateAllowed =
                index.findGeneration(newestActiveNumber).orElseThrow().layout().allowRecreate();
        schemas = index.generations().stream()
                .map(generation -> Schema.of(generation.layout()))
                .distinct()
                .toList();
        maxDocumentBytes = settings.get(CoreSettings.MAX_DOCUMENT_BYTES);
        maxNestingDepth = settings.get(CoreSettings.MAX_NESTING_DEPTH);
    }

    long getIndexId() {
        return indexId;
    }

    boolean isRecreateAllowed() {
        return recreateAllowed;
    }

    /** Throws status 400 unless {@code source} is within the limits, and every generation in use can index it. */
    void validateSource(String id, byte[] source) {
        if (source.length > maxDocumentBytes) {
            throw ApiException.illegalArgument("document [" + id + "] has " + source.length
                    + " bytes, over the limit of " + maxDocumentBytes + " (setting [limits.max_document_bytes])");
        }
        for (Schema schema : schemas) {
            schema.validateSource(id, source, maxNestingDepth);
        }
    }
}
