package dev.tidemark.home.write;

import dev.tidemark.mapping.AnalysisBudget;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the checks of one request's documents. Other requests wait for the threads of the sequencer, so there a check gets few steps. One
 * that needs more is deferred to a thread that records its result. Thread-safe, except for a recorder.
 */
public final class SourceChecks {
    public static final SourceChecks NONE_RECORDED = new SourceChecks(false);

    private static final long MIN_QUICK_STEP_COUNT = 100_000;
    private static final long MAX_QUICK_STEP_COUNT = 8_000_000;
    private static final long QUICK_STEPS_PER_BYTE = 256;
    private static final int MAX_QUICK_MEMBER_COUNT = 16_384;
    static final long QUICK_PATH_CHARACTERS_PER_BYTE = 4;
    private static final long MAX_QUICK_PATH_CHARACTER_COUNT = 65_536;

    /** A check needs more steps than a thread of the sequencer may spend. */
    public static final class DeferredException extends RuntimeException {
        DeferredException() {
            super(null, null, false, false);
        }
    }

    /** All that the result of a check depends on. */
    record Key(
            List<IndexRules.SchemaRule> rules,
            String id,
            ByteBuffer source,
            ByteBuffer changedMembers,
            IndexRules.@Nullable Update update) {}

    /** All that the result of an edit depends on. */
    record EditKey(List<IndexRules.SchemaRule> rules, ByteBuffer updateBody, boolean restricted, ByteBuffer source) {}

    /** All that the result of a check of an update without its document depends on. */
    record UpdateKey(
            List<IndexRules.SchemaRule> rules, ByteBuffer updateBody, boolean restricted, boolean replayable) {}

    private final Map<UpdateKey, Supplier<Boolean>> updateResults = new HashMap<>();
    private final Map<Key, Supplier<IndexingCost>> results = new HashMap<>();
    private final Map<EditKey, Supplier<SourceMerger.Merged>> editResults = new HashMap<>();
    private final boolean recording;

    private SourceChecks(boolean recording) {
        this.recording = recording;
    }

    /** Passes a recorder, which defers nothing, to {@code task}, and returns the results of the checks that it has run. */
    public static SourceChecks recordChecks(Consumer<SourceChecks> task) {
        SourceChecks recorder = new SourceChecks(true);
        task.accept(recorder);
        SourceChecks recorded = new SourceChecks(false);
        recorded.results.putAll(recorder.results);
        recorded.editResults.putAll(recorder.editResults);
        recorded.updateResults.putAll(recorder.updateResults);
        return recorded;
    }

    /** Returns or throws what {@code check} does, or throws a {@link DeferredException}. */
    IndexingCost runCheck(Key key, Supplier<IndexingCost> check) {
        IndexingCost cost = findResult(results, key, check);
        if (cost != null) {
            return cost;
        }
        long stepCount =
                Math.clamp(QUICK_STEPS_PER_BYTE * key.source().remaining(), MIN_QUICK_STEP_COUNT, MAX_QUICK_STEP_COUNT);
        return AnalysisBudget.callWithin(stepCount, DeferredException::new, check);
    }

    /**
     * As {@link #runCheck}. {@code edit} takes the {@code maxMemberCount} of {@link SourceEdit#applyTo}.
     *
     * @param expensive whether the edit is known to take too long for a thread of the sequencer
     */
    SourceMerger.Merged runEdit(EditKey key, boolean expensive, IntFunction<SourceMerger.Merged> edit) {
        SourceMerger.Merged merged = findResult(editResults, key, () -> edit.apply(Integer.MAX_VALUE));
        if (merged != null) {
            return merged;
        }
        if (expensive) {
            throw new DeferredException();
        }
        return edit.apply(MAX_QUICK_MEMBER_COUNT);
    }

    /**
     * As {@link #runEdit}. {@code check} takes the number of characters of paths that it may match against patterns, beyond which it throws
     * a {@link DeferredException}.
     */
    void runUpdateCheck(UpdateKey key, boolean expensive, LongConsumer check) {
        Boolean passed = findResult(updateResults, key, () -> {
            check.accept(Long.MAX_VALUE);
            return true;
        });
        if (passed != null) {
            return;
        }
        if (expensive) {
            throw new DeferredException();
        }
        check.accept(Math.min(
                QUICK_PATH_CHARACTERS_PER_BYTE * key.updateBody().remaining(), MAX_QUICK_PATH_CHARACTER_COUNT));
    }

    /** Returns or throws the recorded result of {@code task}, or returns null if there is none. */
    private <K, V> @Nullable V findResult(Map<K, Supplier<V>> resultsByKey, K key, Supplier<V> task) {
        if (recording) {
            try {
                V value = task.get();
                resultsByKey.put(key, () -> value);
            } catch (RuntimeException | StackOverflowError e) {
                resultsByKey.put(key, () -> {
                    throw e;
                });
            }
        }
        Supplier<V> result = resultsByKey.isEmpty() ? null : resultsByKey.get(key);
        return result == null ? null : result.get();
    }
}
