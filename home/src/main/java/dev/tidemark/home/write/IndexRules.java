package dev.tidemark.home.write;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.WrittenPaths;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.AttributeValue;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.mapping.AnalysisBudget;
import dev.tidemark.mapping.DeletedIdPolicy;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.SourceMappings;
import dev.tidemark.mapping.StrictWaiver;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** What one index accepts under one catalog. Immutable. */
final class IndexRules {
    record SchemaRule(Schema schema, boolean enforcesStrict) {}

    record Update(BytesRef baseSource, BytesRef patch) {}

    /** The errors of the source parser, which quote keys and values. */
    private static final List<String> QUOTING_ERROR_TYPES =
            List.of("mapper_parsing_exception", Schema.STRICT_ERROR_TYPE);

    /** A script merges the source once per statement, and every other write waits for the threads of the sequencer. */
    static final int MAX_QUICK_REPEATED_BYTES = 256 << 10;

    /** The check of a restricted update visits every member of its body. */
    private static final int MAX_QUICK_RESTRICTED_BYTES = 64 << 10;

    private final long indexId;
    private final WrittenPaths writtenPaths;
    private final DeletedIdPolicy deletedIdPolicy;
    private final List<SchemaRule> rules;
    private final MappedPath rootPath;
    private final AttributeRules attributeRules;
    private final long newestGenerationSeqNo;
    private final DocumentLengthLimits lengthLimits;
    private final int maxNestingDepth;
    private final boolean hidesFields;
    private final @Nullable RestrictedUpdateLimits restrictedLimits;
    private final boolean hasIndependentMembers;

    IndexRules(IndexMetadata index, Settings settings, ClusterVersion clusterVersion) {
        indexId = index.id();
        writtenPaths = index.writtenPaths();
        // A rebuild that no region has switched to may still be aborted, so its setting does not apply yet.
        deletedIdPolicy = DeletedIdPolicy.of(index.getNewestActiveGeneration().layout());
        rules = index.generations().stream()
                .map(generation ->
                        new SchemaRule(Schema.of(generation.layout()), !StrictWaiver.isStrictWaived(index, generation)))
                .distinct()
                .toList();
        rootPath = MappedPath.createRoot(rules.stream().map(SchemaRule::schema).toList());
        hasIndependentMembers = rootPath.getGenerations().stream().allMatch(SourceMappings::hasIndependentMembers);
        lengthLimits = DocumentLengthLimits.create(settings, clusterVersion);
        hidesFields = SourceErrorRedaction.isRequired(index);
        attributeRules = new AttributeRules(
                rules.stream().map(rule -> rule.schema().getAttributeFields()).toList(),
                Schema.of(index.getCurrentGeneration().layout()).getAttributeFields(),
                // The change feed shows an attribute update as such, so that must not depend on a hidden length.
                hidesFields ? lengthLimits.maxStoredBytes() : lengthLimits.maxBytes());
        newestGenerationSeqNo = index.generations().stream()
                .mapToLong(Generation::beginSeqNo)
                .max()
                .orElseThrow();

        maxNestingDepth = settings.get(CoreSettings.MAX_NESTING_DEPTH);

        restrictedLimits =
                hidesFields ? new RestrictedUpdateLimits(rootPath.getGenerations(), lengthLimits.maxBytes()) : null;
    }

    long getIndexId() {
        return indexId;
    }

    AttributeRules getAttributeRules() {
        return attributeRules;
    }

    DeletedIdPolicy getDeletedIdPolicy() {
        return deletedIdPolicy;
    }

    /**
     * Throws status 400 unless {@code source} is within the limits, and every generation in use can index it. Returns the highest
     * cost under those generations.
     */
    IndexingCost validateSource(String id, byte[] source, boolean isExportedRow, SourceChecks checks) {
        checkLength(id, source, lengthLimits.selectPutLimit(isExportedRow));
        return validateMembers(id, source, source, null, checks);
    }

    SourceMerger.Merged mergeSource(byte[] source, byte[] patch, int maxMemberCount) {
        return SourceMerger.mergeSource(
                source, patch, rootPath, maxMemberCount, createClearPolicy(patch, maxMemberCount, false));
    }

    /** Matching one character of a path costs about as much as one member of a merge. */
    private UnmappedPrefixes.Policy createClearPolicy(byte[] patch, int maxMemberCount, boolean checksRepeatedClear) {
        return new UnmappedPrefixes.Policy(
                () -> HiddenValueGuard.clearsHiddenPath(patch, this),
                HiddenValueGuard.createHiddenMemberFilter(this, maxMemberCount),
                member -> HiddenValueGuard.hasOnlyHiddenElements(member, this),
                checksRepeatedClear);
    }

    /** Merges the null of {@code patch}, which an object will replace, so that no path stays cleared beside a longer key. */
    SourceMerger.Merged clearBeforeAssignment(byte[] source, byte[] patch, int maxMemberCount) {
        return SourceMerger.mergeSource(
                source, patch, rootPath, maxMemberCount, UnmappedPrefixes.Policy.ofVisibleMembers(() -> true));
    }

    /**
     * Returns the result of {@code edit}, which is that of the body {@code updateBody}. See {@link SourceEdit#applyTo}.
     *
     * @param restricted whether the {@link RestrictedUpdateLimits} apply
     */
    SourceMerger.Merged applyEdit(
            SourceEdit edit, byte[] updateBody, boolean restricted, byte[] source, SourceChecks checks) {
        long suppliedBytes = restricted
                ? edit.listPatches().stream().mapToLong(patch -> patch.length).sum()
                : 0;
        return checks.runEdit(
                new SourceChecks.EditKey(rules, ByteBuffer.wrap(updateBody), restricted, ByteBuffer.wrap(source)),
                edit.countRepeatedBytes(source.length) > MAX_QUICK_REPEATED_BYTES
                        || source.length > lengthLimits.maxBytes()
                        || (restricted && getRestrictedLimits().mayExceedVisibleLimit(source.length + suppliedBytes)),
                maxMemberCount -> {
                    // A script also fails if the result of an earlier statement is too long.
                    if (restricted && edit instanceof UpdateScript) {
                        getRestrictedLimits().checkVisibleLength(source, suppliedBytes);
                    }
                    SourceMerger.Merged merged = edit.applyTo(source, this, maxMemberCount);
                    if (restricted) {
                        getRestrictedLimits().checkVisibleLength(merged.source(), 0);
                    } else if (hidesFields && source.length > lengthLimits.maxBytes()) {
                        getRestrictedLimits().checkHiddenGrowth(source, merged.source());
                    }
                    if (!merged.changed() || Arrays.equals(merged.source(), source)) {
                        checkRepeatedClear(edit, source, maxMemberCount);
                    }
                    return merged;
                });
    }

    /** Requires {@link #hidesFields}. */
    RestrictedUpdateLimits getRestrictedLimits() {
        return Objects.requireNonNull(restrictedLimits);
    }

    /**
     * {@code edit} changes nothing in {@code source}, so a refusal drops no other field, not even in a replay. That it changes nothing must
     * not confirm a guess of a hidden value.
     */
    private void checkRepeatedClear(SourceEdit edit, byte[] source, int maxMemberCount) {
        byte[] patch = edit.buildSuppliedValues();
        if (!HiddenValueGuard.suppliesHiddenValue(edit, this)) {
            var _ = SourceMerger.mergeSource(
                    source, patch, rootPath, maxMemberCount, createClearPolicy(patch, maxMemberCount, true));
        }
    }

    /**
     * Runs the checks of {@code edit} that need no document. Throws status 400 or 403, or a {@link SourceChecks.DeferredException}.
     *
     * @param replayable whether a replay of the update would execute, and so must not fail on a later document
     */
    void checkEdit(SourceEdit edit, byte[] updateBody, boolean restricted, boolean replayable, SourceChecks checks) {
        if (!restricted && !replayable) {
            return;
        }
        checks.runUpdateCheck(
                new SourceChecks.UpdateKey(rules, ByteBuffer.wrap(updateBody), restricted, replayable),
                edit.countRepeatedBytes(0) > MAX_QUICK_REPEATED_BYTES
                        || (restricted && updateBody.length > MAX_QUICK_RESTRICTED_BYTES),
                maxPathCharacterCount -> {
                    if (restricted) {
                        HiddenValueGuard.checkRestrictedEdit(edit, this, maxPathCharacterCount);
                    }
                    if (replayable) {
                        findPartialPoints(edit).checkReplayable();
                    }
                });
    }

    PartialPoints findPartialPoints(SourceEdit edit) {
        return new PartialPoints(edit.buildSuppliedValues(), rootPath);
    }

    /** See {@link IncrementCheck#checkResult}. */
    void checkIncrement(UpdateScript.Statement statement, byte[] stored, String result) {
        for (SourceMappings generation : rootPath.getGenerations()) {
            IncrementCheck.checkResult(generation, statement, stored, result);
        }
    }

    /** Returns whether any generation omits a scalar at {@code path} from the sources that it returns. */
    boolean hidesPath(String path) {
        return hidesFields && rootPath.getGenerations().stream().anyMatch(generation -> generation.hidesPath(path));
    }

    /** See {@link SourceMappings#concealsPath}. */
    boolean concealsPath(String path) {
        return hidesFields && rootPath.getGenerations().stream().anyMatch(generation -> generation.concealsPath(path));
    }

    /** Returns whether every generation returns {@code path}, or maps it as a searchable integer. */
    boolean isReadableInteger(String path) {
        return rootPath.getGenerations().stream()
                .allMatch(generation -> !generation.hidesPath(path) || generation.isSearchableInteger(path));
    }

    MappedPath getRootPath() {
        return rootPath;
    }

    boolean mayExcludeDescendant(String path) {
        return rootPath.getGenerations().stream().anyMatch(generation -> generation.mayExcludeDescendant(path));
    }

    boolean hidesFields() {
        return hidesFields;
    }

    /** Returns whether no write can store {@code source}. */
    boolean exceedsMaxLength(byte[] source) {
        return source.length > lengthLimits.maxStoredBytes();
    }

    /** Returns whether {@link #validateMerged} must check an attribute update of {@code base}. */
    boolean needsValidation(DocumentState base, AttributePatch patch) {
        for (AttributeValue value : patch.values()) {
            if (!isAscii(value.literal())) {
                return true; // It may be invalid UTF-8.
            }
        }
        return base.seqNo() <= newestGenerationSeqNo;
    }

    static boolean isAscii(byte[] literal) {
        for (byte literalByte : literal) {
            if (literalByte < 0) {
                return false;
            }
        }
        return true;
    }

    /** As {@link #validateSource} for the result of applying {@code edit} to {@code base}. */
    IndexingCost validateMerged(
            String id,
            SourceMerger.Merged merged,
            SourceEdit edit,
            DocumentState base,
            boolean restricted,
            SourceChecks checks) {
        checkLength(
                id, merged.source(), lengthLimits.selectUpdateLimit(Objects.requireNonNull(base.source()), restricted));
        byte[] patch = edit.buildSuppliedValues();
        // A source that is newer than every generation has passed all of them. A member that was merged depends on both
        // sides.
        boolean validatesOnlyPatch = hasIndependentMembers && base.seqNo() > newestGenerationSeqNo && !merged.nested();
        byte[] changedMembers = validatesOnlyPatch ? patch : merged.source();
        Update update = new Update(new BytesRef(Objects.requireNonNull(base.source())), new BytesRef(patch));
        try {
            return validateMembers(id, merged.source(), changedMembers, update, checks);
        } catch (ApiException e) {
            if (!hidesFields || !QUOTING_ERROR_TYPES.contains(e.getType()) || isCausedByPatch(e, id, patch, checks)) {
                throw e;
            }
            throw new ApiException(e.getStatus(), e.getType(), SourceErrorRedaction.redactReason(e.getReason()));
        }
    }

    private boolean isCausedByPatch(ApiException failure, String id, byte[] patch, SourceChecks checks) {
        try {
            validateSource(id, patch, false, checks);
            return false;
        } catch (ApiException e) {
            return e.getReason().equals(failure.getReason());
        }
    }

    /** A saved document that exceeds the limits of a new one stays updatable, so that a listing can be marked as sold. */
    private static void checkLimits(Schema schema, String id, byte[] source, @Nullable Update update) {
        try {
            schema.getLimits().checkLimits(id, source);
        } catch (ApiException e) {
            if (update == null || isWithinLimits(schema, id, update.baseSource().bytes)) {
                throw e;
            }
            schema.getLimits().checkLimits(id, update.patch().bytes);
            schema.getLimits().checkSavedLimits(id, source);
        }
    }

    private static boolean isWithinLimits(Schema schema, String id, byte[] source) {
        try {
            schema.getLimits().checkLimits(id, source);
            return true;
        } catch (ApiException _) {
            return false;
        }
    }

    private void checkLength(String id, byte[] source, long maxBytes) {
        if (source.length > maxBytes) {
            // The length of a merged source includes its hidden values.
            String length = hidesFields ? "is" : "has " + source.length + " bytes,";
            throw ApiException.illegalArgument("document [" + id + "] " + length + " over the limit of "
                    + lengthLimits.maxBytes() + " (setting [limits.max_document_bytes])");
        }
    }

    private IndexingCost validateMembers(
            String id, byte[] source, byte[] changedMembers, @Nullable Update update, SourceChecks checks) {
        return checks.runCheck(
                new SourceChecks.Key(rules, id, ByteBuffer.wrap(source), ByteBuffer.wrap(changedMembers), update),
                () -> {
                    int weightedBytes = 0;
                    long stepCount = 0;
                    Set<String> newPaths = new HashSet<>();
                    Consumer<String> pathCollector = path -> writtenPaths.collectNewPath(path, newPaths);
                    for (SchemaRule rule : rules) {
                        stepCount = Math.max(stepCount, AnalysisBudget.countSteps(() -> {
                            checkLimits(rule.schema(), id, source, update);
                            rule.schema()
                                    .checkMembers(
                                            id, changedMembers, maxNestingDepth, rule.enforcesStrict(), pathCollector);
                            rule.schema().getLimits().chargeUncheckedAnalysis(id, source);
                        }));
                        weightedBytes = Math.max(
                                weightedBytes, rule.schema().getLimits().computeWeightedBytes(id, source));
                    }
                    return IndexingCost.computeCost(weightedBytes, stepCount, newPaths);
                });
    }
}
