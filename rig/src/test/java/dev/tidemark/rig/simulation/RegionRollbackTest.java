package dev.tidemark.rig.simulation;

import static dev.tidemark.rig.simulation.Workload.MAIN_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Single regions switch between two generations in both directions, during the faults of each seed. */
class RegionRollbackTest {
    private static final int SEED_COUNT = Integer.getInteger("tidemark.rollback.seeds", 12);
    private static final int REQUEST_COUNT = 40;
    private static final Duration REQUEST_PERIOD = Duration.ofSeconds(12);

    @Test
    void keepsInvariantsAndConverges() {
        assertThat(IntStream.rangeClosed(1, SEED_COUNT)
                        .parallel()
                        .map(RegionRollbackTest::runSeed)
                        .sum())
                .as("accepted rollbacks")
                .isGreaterThan(SEED_COUNT);
    }

    /** Returns the count of rollbacks that home has accepted. */
    private static int runSeed(int seed) {
        SimulatedCluster cluster = new SimulatedCluster(seed, Scenario.createFromSeed(seed), Defect.NONE);
        Workload workload = new Workload(cluster);
        cluster.startNodes();
        workload.createIndex(MAIN_INDEX);
        assertThat(cluster.waitUntil(
                        () -> cluster.getCatalog().findIndex(MAIN_INDEX).isPresent(), Convergence.TIMEOUT))
                .isTrue();
        workload.startClients();
        cluster.getSimulation().runFor(Duration.ofSeconds(2));
        workload.beginRebuild(MAIN_INDEX, Workload.formatSettings(2, 1) + ",\"keep_previous\":\"5s\"", "auto", "auto");
        cluster.getSimulation().runFor(Duration.ofSeconds(2));

        AtomicInteger rollbackCount = new AtomicInteger();
        for (int i = 0; i < REQUEST_COUNT; i++) {
            String region = Scenario.selectElement(cluster.getRandom(), cluster.listRegions());
            Runnable request = i % 3 == 0
                    ? () -> workload.allowCutover(MAIN_INDEX)
                    : () -> workload.rollBackRegion(MAIN_INDEX, region).thenRun(rollbackCount::incrementAndGet);
            cluster.getSimulation().schedule(cluster.getRandom().nextLong(REQUEST_PERIOD.toNanos()), request);
        }
        try {
            new FaultInjector(cluster, workload).injectFaults();
            cluster.getSimulation().runFor(REQUEST_PERIOD);
            new Convergence(cluster, workload).awaitConvergence();
        } catch (AssertionError e) {
            throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
        }
        return rollbackCount.get();
    }
}
