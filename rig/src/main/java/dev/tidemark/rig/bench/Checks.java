package dev.tidemark.rig.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Counts how often each check ran and failed, and keeps the first failures. Thread-safe. */
final class Checks {
    private static final int MAX_EXAMPLES = 3;

    enum Check {
        FAILED_REQUEST,
        WRITE_RESULT,
        MAX_LAG,
        WATERMARK_ORDER,
        GENERATION_ORDER,
        STALE_LABEL,
        LAG_BOUND,
        HIT_QUERY,
        HIT_STATE,
        SAMPLED_WRITE,
        FINAL_STATE,
        EVENT;

        String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    record Summary(Check check, long checkedCount, long violationCount, List<String> examples) {}

    private record Tally(Check check, LongAdder checkedCount, LongAdder violationCount, List<String> examples) {}

    private final List<Tally> tallies = Stream.of(Check.values())
            .map(check -> new Tally(check, new LongAdder(), new LongAdder(), new ArrayList<>()))
            .toList();

    @SuppressWarnings("EnumOrdinal")
    private Tally getTally(Check check) {
        return tallies.get(check.ordinal());
    }

    void recordCheck(Check check, boolean passed, Supplier<String> description) {
        Tally tally = getTally(check);
        tally.checkedCount().increment();
        if (!passed) {
            tally.violationCount().increment();
            addExample(tally, description);
        }
    }

    void reportViolation(Check check, String description) {
        recordCheck(check, false, () -> description);
    }

    private synchronized void addExample(Tally tally, Supplier<String> description) {
        if (tally.examples().size() < MAX_EXAMPLES) {
            tally.examples().add(description.get());
        }
    }

    synchronized List<Summary> getSummaries() {
        return tallies.stream()
                .map(tally -> new Summary(
                        tally.check(),
                        tally.checkedCount().sum(),
                        tally.violationCount().sum(),
                        List.copyOf(tally.examples())))
                .toList();
    }

    long getViolationCount() {
        return tallies.stream().mapToLong(tally -> tally.violationCount().sum()).sum();
    }

    void mergeAll(List<Summary> summaries) {
        for (Summary summary : summaries) {
            Tally tally = getTally(summary.check());
            tally.checkedCount().add(summary.checkedCount());
            tally.violationCount().add(summary.violationCount());
            summary.examples().forEach(example -> addExample(tally, () -> example));
        }
    }
}
