package dev.tidemark.home.write;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.mapping.DeletedIdPolicy;
import dev.tidemark.core.mapping.Schema;
import java.util.List;

/** What one index accepts under one catalog. Immutable. */
final class IndexRules {
    private final long indexId;
    private final DeletedIdPolicy deletedIdPolicy;
    private final List<Schema> schemas;
    private final long newestGenerationSeqNo;
    private final long maxDocumentBytes;
    private final int maxNestingDepth;

    IndexRules(IndexMetadata index, Settings settings) {
        indexId = index.id();
        // A rebuild that no region has switched to may still be aborted, so its setting does not apply yet.
        deletedIdPolicy = DeletedIdPolicy.of(index.getNewestActiveGeneration().layout());
        schemas = index.generations().stream()
                .map(generation -> Schema.of(generation.layout()))
                .distinct()
                .toList();
        newestGenerationSeqNo = index.generations().stream()
                .mapToLong(Generation::beginSeqNo)
                .max()
                .orElseThrow();
        maxDocumentBytes = settings.get(CoreSettings.MAX_DOCUMENT_BYTES);
        maxNestingDepth = settings.get(CoreSettings.MAX_NESTING_DEPTH);
    }

    long getIndexId() {
        return indexId;
    }

    DeletedIdPolicy getDeletedIdPolicy() {
        return deletedIdPolicy;
    }

    /** Throws status 400 unless {@code source} is within the limits, and every generation in use can index it. */
    void validateSource(String id, byte[] source) {
        checkLength(id, source);
        validateMembers(id, source);
    }

    /** As {@link #validateSource} for the result of merging {@code patch} into the source at {@code baseSeqNo}. */
    void validateMerged(String id, SourceMerger.Merged merged, byte[] patch, long baseSeqNo) {
        checkLength(id, merged.source());
        // A source that is newer than every generation has passed all of them, and a top-level member is valid or not
        // by itself. A member that was merged, such as a geo point, depends on both sides.
        if (baseSeqNo <= newestGenerationSeqNo || merged.nested()) {
            validateMembers(id, merged.source());
            return;
        }
        validateMembers(id, patch);
        for (Schema schema : schemas) {
            schema.checkTokenCount(id, merged.source());
        }
    }

    /** As {@link Schema#computeWeightedBytes}, for the most expensive generation in use. */
    int computeWeightedBytes(String id, byte[] source) {
        int weightedBytes = 0;
        for (Schema schema : schemas) {
            weightedBytes = Math.max(weightedBytes, schema.computeWeightedBytes(id, source));
        }
        return weightedBytes;
    }

    private void checkLength(String id, byte[] source) {
        if (source.length > maxDocumentBytes) {
            throw ApiException.illegalArgument("document [" + id + "] has " + source.length
                    + " bytes, over the limit of " + maxDocumentBytes + " (setting [limits.max_document_bytes])");
        }
    }

    private void validateMembers(String id, byte[] source) {
        for (Schema schema : schemas) {
            schema.validateSource(id, source, maxNestingDepth);
        }
    }
}
