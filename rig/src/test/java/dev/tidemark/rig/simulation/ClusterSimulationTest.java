package dev.tidemark.rig.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClusterSimulationTest {
    /** {@code bin/test --quick} lowers it. */
    private static final int SEED_PERCENT = Integer.getInteger("simulation.seed.percent", 100);

    private static final int SEED_COUNT = 1_000 * SEED_PERCENT / 100;
    private static final int LOG_REGIONS_SEED_COUNT = 150 * SEED_PERCENT / 100;
    private static final int ZONES_SEED_COUNT = 100 * SEED_PERCENT / 100;
    private static final int OVERLOAD_SEED_COUNT = 25 * SEED_PERCENT / 100;

    @Test
    void keepsInvariantsAndConvergesForFixedSeeds() {
        checkSeeds(1, SEED_COUNT);
    }

    @Test
    void keepsInvariantsAndConvergesWithLogNodesInSeveralRegions() {
        checkSeeds(Scenario.FIRST_LOG_REGIONS_SEED, LOG_REGIONS_SEED_COUNT);
    }

    @Test
    void keepsInvariantsAndReplacesLostNodesAndZonesUnattended() {
        checkSeeds(Scenario.FIRST_ZONES_SEED, ZONES_SEED_COUNT);
    }

    @Test
    void keepsInvariantsAndConvergesThroughAnOverloadOfSearches() {
        checkSeeds(SearchOverloads.FIRST_SEED, OVERLOAD_SEED_COUNT);
    }

    @Test
    void replaysSeedExactlyOnAnyThreadAndWithTracing() {
        List<SeedRun> runs = new ArrayList<>();
        new SeedRange(1, 8).runSeeds(2, false, runs::add);

        assertThat(LongStream.rangeClosed(1, 8).mapToObj(seed -> SeedRun.runSeed(seed, true)))
                .containsExactlyElementsOf(runs);
        assertThat(runs).map(SeedRun::fingerprint).doesNotHaveDuplicates();
    }

    private static void checkSeeds(long firstSeed, int seedCount) {
        List<SeedRun> runs = new ArrayList<>();
        new SeedRange(firstSeed, seedCount).runSeeds(Runtime.getRuntime().availableProcessors(), false, runs::add);

        assertThat(runs.stream().filter(run -> run.failure() != null).map(SeedRun::describeFailure))
                .isEmpty();
        assertThat(runs.stream().mapToLong(SeedRun::exactReadCount).sum()).isGreaterThan(20L * seedCount);
    }
}
