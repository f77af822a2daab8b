package dev.tidemark.rig.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterSimulationTest {
    private static final int SEED_COUNT = 1_000;

    @Test
    void keepsInvariantsAndConvergesForFixedSeeds() {
        List<SeedRun> runs = new ArrayList<>();
        new SeedRange(1, SEED_COUNT).runSeeds(Runtime.getRuntime().availableProcessors(), false, runs::add);

        assertThat(runs.stream().filter(run -> run.failure() != null).map(SeedRun::describeFailure))
                .isEmpty();
        assertThat(runs.stream().mapToLong(SeedRun::exactReadCount).sum()).isGreaterThan(20L * SEED_COUNT);
    }

    /** Expected failures, listed in journal/bugs. A seed that passes is skipped, because any change of a protocol changes its run. */
    @ParameterizedTest
    @CsvSource({
        "4002352, does not serve index 3 after a power loss",
        "4012462, has stopped serving fresh reads",
        "4014399, has stopped serving fresh reads",
        "4019394, has held no tick since its cutover"
    })
    void reproducesAnOpenBug(long seed, String expectedMessage) {
        SeedRun run = SeedRun.runSeed(seed, false);

        assumeThat(run.failure()).isNotNull();
        assertThat(run.describeFailure()).contains(expectedMessage);
    }

    @Test
    void replaysSeedExactlyOnAnyThreadAndWithTracing() {
        List<SeedRun> runs = new ArrayList<>();
        new SeedRange(1, 8).runSeeds(2, false, runs::add);

        assertThat(LongStream.rangeClosed(1, 8).mapToObj(seed -> SeedRun.runSeed(seed, true)))
                .containsExactlyElementsOf(runs);
        assertThat(runs).map(SeedRun::fingerprint).doesNotHaveDuplicates();
    }
}
