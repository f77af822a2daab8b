package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.record.DocumentRecord.Put;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The limits on the tokens and the analysis of one schema's documents, and the cost of indexing them. Immutable. */
public final class DocumentLimits {
    /** Indexing version 1 had no limits. These only keep a document that it saved from exhausting the heap. */
    private static final int VERSION_1_MAX_TOKEN_COUNT = 8 * TokenCounter.MAX_TOKEN_COUNT;

    private static final int VERSION_1_MAX_CHARACTER_COUNT = 16 << 20;

    /** More work than a write gets within its default timeout. It ends a rebuild that would never finish. */
    private static final long MAX_SAVED_STEP_COUNT = 100 * AnalysisBudget.MAX_STEP_COUNT;

    /** Only backtracking takes a short document that far, and a rebuild under such a pattern should fail within seconds. */
    private static final long SAVED_STEPS_PER_BYTE = 250_000;

    /** Flow control absorbs an error of this factor in the cost, so that parsing a source again is not worthwhile. */
    private static final double MAX_IGNORED_WEIGHT = 2;

    /** An analyzer with a lower bound is cheap for any text, so that counting its steps is not worthwhile. */
    private static final double MAX_UNCOUNTED_STEPS_PER_BYTE = 128;

    private final Schema schema;
    private final RootMapping root;
    private final int indexingVersion;
    private final double maxTokensPerByte;
    private final double maxStepsPerByte;
    private final double maxIndexingWeight;
    private final boolean hasExpensiveAnalyzer;

    DocumentLimits(Schema schema, RootMapping root, int indexingVersion) {
        this.schema = schema;
        this.root = root;
        this.indexingVersion = indexingVersion;
        maxTokensPerByte = computeMaxCost(FieldMapping::getMaxTokensPerByte);
        DynamicTemplates templates = root.copyingTemplates();
        maxStepsPerByte = computeMaxCost(FieldMapping::getMaxStepsPerByte)
                + (templates == null ? 0 : templates.countSteps(DefinitionLimits.MAX_PATH_LENGTH) / 2.0);
        maxIndexingWeight = computeMaxCost(DocumentLimits::getIndexingWeight);
        hasExpensiveAnalyzer = schema.getAllFields().stream().anyMatch(DocumentLimits::isAnalyzerExpensive);
    }

    /** Returns the highest sum of {@code cost} over the fields that receive one value. */
    private double computeMaxCost(ToDoubleFunction<FieldMapping> cost) {
        List<List<FieldMapping>> groups = new ArrayList<>(schema.listTemplateTargets());
        schema.getAllFields()
                .forEach(field -> groups.add(Stream.concat(Stream.of(field), field.copyTargets.stream())
                        .toList()));
        return groups.stream()
                .mapToDouble(group -> group.stream().mapToDouble(cost).sum())
                .reduce(0, Math::max);
    }

    /** Checks the tokens and steps of a new document. A source that is too short to reach either limit is not parsed. */
    public void checkLimits(String id, byte[] source) {
        checkCounts(id, source, TokenCounter.MAX_TOKEN_COUNT, AnalysisBudget.MAX_STEP_COUNT, 0, error -> error);
    }

    /** Checks the limits up to which a saved document can be updated or rebuilt. They exceed those of a new document. */
    public void checkSavedLimits(String id, byte[] source) {
        checkSavedCounts(id, source, computeMaxSavedSteps(source), error -> error);
    }

    static long computeMaxSavedSteps(byte[] source) {
        return Math.min(MAX_SAVED_STEP_COUNT, 2 * AnalysisBudget.MAX_STEP_COUNT + SAVED_STEPS_PER_BYTE * source.length);
    }

    private void checkSavedCounts(
            String id, byte[] source, long maxStepCount, Function<ApiException, RuntimeException> stepErrorMapper) {
        int maxTokenCount = indexingVersion == 1 ? VERSION_1_MAX_TOKEN_COUNT : TokenCounter.MAX_TOKEN_COUNT;
        checkCounts(id, source, maxTokenCount, maxStepCount, getExemptCharacterCount(), stepErrorMapper);
    }

    private void checkCounts(
            String id,
            byte[] source,
            int maxTokenCount,
            long maxStepCount,
            int exemptCharacterCount,
            Function<ApiException, RuntimeException> stepErrorMapper) {
        if (mayExceedLimits(source, maxTokenCount, maxStepCount)) {
            AnalysisBudget.callWithin(
                    maxStepCount,
                    () -> stepErrorMapper.apply(AnalysisBudget.createLimitError("document [" + id + "]", maxStepCount)),
                    exemptCharacterCount,
                    () -> countFields(id, source, new TokenCounter(id, schema.getAnalyzer(), maxTokenCount)));
        }
    }

    private boolean mayExceedLimits(byte[] source, int maxTokenCount, long maxStepCount) {
        return source.length * maxTokensPerByte > maxTokenCount
                || (maxStepCount < Long.MAX_VALUE && source.length * maxStepsPerByte > maxStepCount);
    }

    /**
     * Charges the current {@link AnalysisBudget} for those texts of {@code source} that may be expensive, unless {@link
     * #checkLimits} analyzes them. {@code source} is valid.
     */
    public void chargeUncheckedAnalysis(String id, byte[] source) {
        if (!hasExpensiveAnalyzer
                || mayExceedLimits(source, TokenCounter.MAX_TOKEN_COUNT, AnalysisBudget.MAX_STEP_COUNT)) {
            return;
        }
        TokenCounter counter = new TokenCounter(id, schema.getAnalyzer(), Integer.MAX_VALUE);
        callUnlimited(() -> countFields(id, source, field -> {
            if (isAnalyzerExpensive(schema.findField(field.name()))) {
                counter.accept(field);
            }
        }));
    }

    private static boolean isAnalyzerExpensive(@Nullable Mapping mapping) {
        return mapping instanceof TextMapping text && text.getMaxStepsPerByte() > MAX_UNCOUNTED_STEPS_PER_BYTE;
    }

    /** Returns the fields that a replica omits from a document of indexing version 1, whose terms could exhaust its heap. */
    Set<String> findOversizedFields(String id, byte[] source, long maxStepCount) {
        try {
            checkSavedCounts(id, source, maxStepCount, error -> new StepLimitException(error.getReason()));
            return Set.of();
        } catch (ApiException e) {
            if (indexingVersion > 1) {
                throw e;
            }
            OversizedFieldCounter counter = new OversizedFieldCounter(() -> new TokenCounter(
                    id,
                    schema.getAnalyzer(),
                    VERSION_1_MAX_TOKEN_COUNT / schema.getAllFields().size()));
            countFields(id, source, counter);
            return counter.getOversizedNames();
        }
    }

    /**
     * Returns whether an earlier release may have indexed {@code put} differently, under indexing version 1. Release 0.1.0 omitted no
     * field. Release 0.2.0 applied the limits of a new document, which matters only if the replica {@code hasUnindexedDocuments}.
     */
    public boolean requiresReindexing(Put put, boolean hasUnindexedDocuments) {
        try {
            if (hasUnindexedDocuments) {
                checkCounts(put.id(), put.source(), TokenCounter.MAX_TOKEN_COUNT, Long.MAX_VALUE, 0, error -> error);
                schema.checkMembers(put.id(), put.source(), Integer.MAX_VALUE, true, _ -> {});
            } else {
                checkSavedCounts(put.id(), put.source(), Long.MAX_VALUE, error -> error);
            }
            return false;
        } catch (ApiException | StackOverflowError | IllegalStateException _) {
            // A stack overflow leaves the thread's token stream open, so that its next use throws.
            return true;
        }
    }

    private int getExemptCharacterCount() {
        return indexingVersion == 1 ? VERSION_1_MAX_CHARACTER_COUNT : 0;
    }

    private FieldCounter countFields(String id, byte[] source, FieldCounter counter) {
        SourceParser.parseSource(root, id, source, Integer.MAX_VALUE, counter, SourceParser.IGNORE_STRICT);
        return counter;
    }

    /** Calls {@code task}, which analyzes the result of {@link Schema#createDocument}, without the limits on other texts. */
    public <T, X extends Throwable> T callUnlimited(ScopedValue.CallableOp<T, X> task) throws X {
        return AnalysisBudget.callUnlimited(getExemptCharacterCount(), task);
    }

    /** Returns about how many bytes of plain text are as much work to index as {@code source}, which is valid. */
    public int computeWeightedBytes(String id, byte[] source) {
        if (maxIndexingWeight <= MAX_IGNORED_WEIGHT) {
            return source.length;
        }
        DoubleAdder textBytes = new DoubleAdder();
        callUnlimited(() -> countFields(id, source, field -> {
            if (schema.findField(field.name()) instanceof TextMapping text) {
                textBytes.add(text.getIndexingWeight() * field.stringValue().length());
            }
        }));
        return Math.max(source.length, textBytes.intValue());
    }

    private static double getIndexingWeight(FieldMapping field) {
        return field instanceof TextMapping text ? text.getIndexingWeight() : 0;
    }

    static ApiException createOmissionError(Set<String> omittedNames) {
        return ApiException.illegalArgument("its fields " + omittedNames
                + " are omitted, because it has more than " + VERSION_1_MAX_TOKEN_COUNT + " tokens or "
                + VERSION_1_MAX_CHARACTER_COUNT + " filtered characters");
    }
}
