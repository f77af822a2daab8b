package dev.tidemark.testkit;

import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Selects the seeds of a randomized test, usually as its {@code @MethodSource}. */
public final class TestSeeds {
    /** Leaves room for arithmetic on a seed. */
    private static final int NEW_SEED_BOUND = 1_000_000_000;

    private TestSeeds() {}

    /**
     * Returns {@code seedCount} consecutive seeds from {@code firstSeed}, and one new seed unless the environment variable {@code CI} is set.
     * The system properties {@code seed} and {@code seedCount} select exactly those seeds instead.
     */
    public static IntStream listSeeds(int firstSeed, int seedCount) {
        Integer selectedSeed = Integer.getInteger("seed");
        int start = selectedSeed == null ? firstSeed : selectedSeed;
        IntStream seeds =
                IntStream.range(start, start + Integer.getInteger("seedCount", selectedSeed == null ? seedCount : 1));
        if (selectedSeed != null || System.getenv("CI") != null) {
            return seeds;
        }
        int newSeed = ThreadLocalRandom.current().nextInt(NEW_SEED_BOUND);
        String testClassName = StackWalker.getInstance()
                .walk(frames -> frames.skip(1).findFirst().orElseThrow().getClassName());
        // bin/test collects these lines from the tests' output files.
        System.out.println("New seed: -Dtest=" + testClassName + " -Dseed=" + newSeed);
        return IntStream.concat(seeds, IntStream.of(newSeed));
    }
}
