package dev.tidemark.rig.simulation;

import dev.tidemark.simulator.Simulation;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.slf4j.MDC;

/**
 * The outcome of one seed: the cluster starts, runs through the seed's faults under load, and must converge.
 *
 * @param fingerprint depends on every scheduling decision of the run, so two runs that differ do not share it
 * @param failure the violated invariant or the exception, or null
 */
public record SeedRun(
        long seed,
        String scenario,
        Duration simulatedTime,
        long eventCount,
        long exactReadCount,
        long fingerprint,
        @Nullable Throwable failure) {
    /** The logging context key of the simulated time in seconds, which a traced run maintains. */
    public static final String TIME_KEY = "simulatedTime";

    private static final Duration START_TIMEOUT = Duration.ofSeconds(20);

    /** Runs {@code seed} on the calling thread. Tracing does not change the run. */
    public static SeedRun runSeed(long seed, boolean traced) {
        return runSeed(seed, traced, Defect.NONE);
    }

    static SeedRun runSeed(long seed, boolean traced, Defect defect) {
        SimulatedCluster cluster = new SimulatedCluster(seed, Scenario.createFromSeed(seed), defect);
        Simulation simulation = cluster.getSimulation();
        if (traced) {
            simulation.setTracer(process ->
                    MDC.put(TIME_KEY, String.format(Locale.ROOT, "%.3f %s", simulation.getNanoTime() / 1e9, process)));
        }
        Throwable failure = null;
        try {
            runPhases(cluster, seed % 4 == 3, seed >= SearchOverloads.FIRST_SEED ? new SearchOverloads(cluster) : null);
        } catch (RuntimeException | AssertionError e) {
            failure = e;
        }
        return new SeedRun(
                seed,
                cluster.getScenario().toString(),
                Duration.ofNanos(simulation.getNanoTime()),
                simulation.getEventCount(),
                cluster.getCheckers().read().getExactReadCount(),
                simulation.getRandom().nextLong() ^ simulation.getEventCount(),
                failure);
    }

    /** Describes the failure, and how to replay it. */
    public String describeFailure() {
        return "seed " + seed + " failed at " + simulatedTime.toMillis() + " ms: " + failure + "\n  scenario "
                + scenario + "\n  replay with: bin/tidemark simulate --first-seed " + seed + " --seeds 1 --trace";
    }

    private static void runPhases(
            SimulatedCluster cluster, boolean updatesDefinitions, @Nullable SearchOverloads overloads) {
        Workload workload = new Workload(cluster);
        cluster.startNodes();
        workload.createIndex(Workload.MAIN_INDEX);
        if (!cluster.waitUntil(
                () -> !cluster.getHistory().getState().catalog().indexes().isEmpty(), START_TIMEOUT)) {
            throw new AssertionError("convergence: the first index was not created" + cluster.describeState());
        }
        Workload.INDEX_NAMES.stream()
                .skip(1)
                .filter(_ -> cluster.getRandom().nextInt(3) == 0)
                .forEach(workload::createIndex);
        workload.startClients();
        if (updatesDefinitions) {
            workload.startDefinitionUpdates();
        }
        cluster.getSimulation().runFor(Duration.ofMillis(cluster.getRandom().nextInt(3_000)));
        if (overloads != null) {
            overloads.scheduleRandomOverload();
        }
        new FaultInjector(cluster, workload).injectFaults();
        new Convergence(cluster, workload).awaitConvergence();
    }
}
