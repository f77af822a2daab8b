package dev.tidemark.home.write;

import dev.tidemark.mapping.AnalysisBudget;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the checks of one request's documents. Other requests wait for the threads of the sequencer, so there a check gets few steps. One
 * that needs more is deferred to a thread that records its result. Thread-safe, except for a recorder.
 */
public final class SourceChecks {
    public static final SourceChecks NONE_RECORDED = new SourceChecks(Map.of(), false);

    private static final long MIN_QUICK_STEP_COUNT = 100_000;
    private static final long MAX_QUICK_STEP_COUNT = 8_000_000;
    private static final long QUICK_STEPS_PER_BYTE = 256;

    /** A check needs more steps than a thread of the sequencer may spend. */
    public static final class DeferredException extends RuntimeException {
        private DeferredException() {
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

    private final Map<Key, Supplier<IndexingCost>> results;
    private final boolean recording;

    private SourceChecks(Map<Key, Supplier<IndexingCost>> results, boolean recording) {
        this.results = results;
        this.recording = recording;
    }

    /** Passes a recorder, which defers nothing, to {@code task}, and returns the results of the checks that it has run. */
    public static SourceChecks recordChecks(Consumer<SourceChecks> task) {
        Map<Key, Supplier<IndexingCost>> results = new HashMap<>();
        task.accept(new SourceChecks(results, true));
        return new SourceChecks(results, false);
    }

    /** Returns or throws what {@code check} does, or throws a {@link DeferredException}. */
    IndexingCost runCheck(Key key, Supplier<IndexingCost> check) {
        if (recording) {
            try {
                IndexingCost value = check.get();
                results.put(key, () -> value);
            } catch (RuntimeException | StackOverflowError e) {
                results.put(key, () -> {
                    throw e;
                });
            }
        }
        Supplier<IndexingCost> result = results.isEmpty() ? null : results.get(key);
        if (result != null) {
            return result.get();
        }
        long stepCount =
                Math.clamp(QUICK_STEPS_PER_BYTE * key.source().remaining(), MIN_QUICK_STEP_COUNT, MAX_QUICK_STEP_COUNT);
        return AnalysisBudget.callWithin(stepCount, DeferredException::new, check);
    }
}
