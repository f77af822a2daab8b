package dev.tidemark.rig.audit;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Counts the checks and violations of each promise, and keeps the first examples. Thread-safe. */
public final class Findings {
    private static final int MAX_EXAMPLE_COUNT = 8;

    public record Tally(Promise promise, long checkCount, long violationCount, List<String> examples) {}

    private record Counters(LongAdder checks, LongAdder violations, List<String> examples) {}

    private final Map<Promise, Counters> countersByPromise = new EnumMap<>(Promise.class);

    Findings() {
        for (Promise promise : Promise.values()) {
            countersByPromise.put(promise, new Counters(new LongAdder(), new LongAdder(), new ArrayList<>()));
        }
    }

    /** Counts one check, and a violation unless {@code holds}. */
    void check(Promise promise, boolean holds, Supplier<String> description) {
        Counters counters = getCounters(promise);
        counters.checks.increment();
        if (!holds) {
            counters.violations.increment();
            synchronized (this) {
                if (counters.examples.size() < MAX_EXAMPLE_COUNT) {
                    counters.examples.add(description.get());
                }
            }
        }
    }

    synchronized void addTally(Tally tally) {
        Counters counters = getCounters(tally.promise());
        counters.checks.add(tally.checkCount());
        counters.violations.add(tally.violationCount());
        counters.examples.addAll(tally.examples());
    }

    public synchronized Tally getTally(Promise promise) {
        Counters counters = getCounters(promise);
        return new Tally(promise, counters.checks.sum(), counters.violations.sum(), List.copyOf(counters.examples));
    }

    public List<Tally> listTallies() {
        return Arrays.stream(Promise.values()).map(this::getTally).toList();
    }

    public List<Tally> listViolatedTallies() {
        return listTallies().stream()
                .filter(tally -> tally.violationCount() > 0)
                .toList();
    }

    void printTable(PrintWriter output) {
        for (Tally tally : listViolatedTallies()) {
            tally.examples().forEach(example -> output.println("VIOLATION " + tally.promise() + ": " + example));
        }
        output.printf("%n%-60s %12s %10s%n", "promise", "checks", "violations");
        for (Tally tally : listTallies()) {
            output.printf(
                    "%-60s %,12d %,10d%n",
                    tally.promise().getDescription(), tally.checkCount(), tally.violationCount());
        }
    }

    private Counters getCounters(Promise promise) {
        return Objects.requireNonNull(countersByPromise.get(promise));
    }
}
