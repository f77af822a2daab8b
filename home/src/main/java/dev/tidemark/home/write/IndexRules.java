package dev.tidemark.home.write;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.mapping.DeletedIdPolicy;
import dev.tidemark.core.mapping.Schema;
import java.nio.ByteBuffer;
import java.util.List;

/** What one index accepts under one catalog. Immutable. */
final class IndexRules {
    record SchemaRule(Schema schema, boolean enforcesStrict) {}

    private final long indexId;
    private final DeletedIdPolicy deletedIdPolicy;
    private final List<SchemaRule> rules;
    private final long newestGenerationSeqNo;
    private final long maxDocumentBytes;
    private final int maxNestingDepth;

    IndexRules(IndexMetadata index, Settings settings) {
        indexId = index.id();
        // A rebuild that no region has switched to may still be aborted, so its setting does not apply yet.
        deletedIdPolicy = DeletedIdPolicy.of(index.getNewestActiveGeneration().layout());
        rules = index.generations().stream()
                .map(generation -> new SchemaRule(Schema.of(generation.layout()), !isSuperseded(index, generation)))
                .distinct()
                .toList();
        newestGenerationSeqNo = index.generations().stream()
                .mapToLong(Generation::beginSeqNo)
                .max()
                .orElseThrow();
        maxDocumentBytes = settings.get(CoreSettings.MAX_DOCUMENT_BYTES);
        maxNestingDepth = settings.get(CoreSettings.MAX_NESTING_DEPTH);
    }

    /** A region that has yet to switch must not make the fields of a generation unwritable that another region serves. */
    private static boolean isSuperseded(IndexMetadata index, Generation generation) {
        return generation.publicNumber() < index.getNewestActiveGeneration().publicNumber()
                && !index.isRollbackGeneration(generation.number());
    }

    long getIndexId() {
        return indexId;
    }

    DeletedIdPolicy getDeletedIdPolicy() {
        return deletedIdPolicy;
    }

    /**
     * Throws status 400 unless {@code source} is within the limits, and every generation in use can index it. Returns the highest
     * {@link Schema#computeWeightedBytes} of those generations.
     */
    int validateSource(String id, byte[] source, SourceChecks checks) {
        return validateMembers(id, source, source, checks);
    }

    /** As {@link #validateSource} for the result of merging {@code patch} into the source at {@code baseSeqNo}. */
    int validateMerged(String id, SourceMerger.Merged merged, byte[] patch, long baseSeqNo, SourceChecks checks) {
        // A source that is newer than every generation has passed all of them, and a top-level member is valid or not
        // by itself. A member that was merged, such as a geo point, depends on both sides.
        return validateMembers(
                id,
                merged.source(),
                baseSeqNo <= newestGenerationSeqNo || merged.nested() ? merged.source() : patch,
                checks);
    }

    private void checkLength(String id, byte[] source) {
        if (source.length > maxDocumentBytes) {
            throw ApiException.illegalArgument("document [" + id + "] has " + source.length
                    + " bytes, over the limit of " + maxDocumentBytes + " (setting [limits.max_document_bytes])");
        }
    }

    private int validateMembers(String id, byte[] source, byte[] changedMembers, SourceChecks checks) {
        checkLength(id, source);
        return checks.runCheck(
                new SourceChecks.Key(rules, id, ByteBuffer.wrap(source), ByteBuffer.wrap(changedMembers)), () -> {
                    int weightedBytes = 0;
                    for (SchemaRule rule : rules) {
                        rule.schema().checkLimits(id, source);
                        rule.schema().checkMembers(id, changedMembers, maxNestingDepth, rule.enforcesStrict());
                        weightedBytes = Math.max(weightedBytes, rule.schema().computeWeightedBytes(id, source));
                    }
                    return weightedBytes;
                });
    }
}
