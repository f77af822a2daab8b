package dev.tidemark.core.resources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.simulator.SimulatedResources;
import dev.tidemark.simulator.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scheduler and the read queue of one node with four cores, on virtual time. Arrivals and costs are exponential. */
class OverloadTest {
    private static final int CORE_COUNT = 4;
    private static final Duration PHASE = Duration.ofSeconds(10);
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(2);
    private static final Duration MAX_LATENCY = Duration.ofMillis(100);
    private static final ShardId BUILDING = new ShardId(1, 2, 0);

    private final Simulation simulation = new Simulation(1);
    private final Simulation.ProcessLoop process = simulation.createLoop();
    private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
    private final SimulatedResources resources =
            new SimulatedResources(process, List.of(Role.INDEX), Settings.DEFAULTS, metrics, CORE_COUNT);

    /** The reads of one shape that are offered for one duration. */
    private final class Load {
        private final List<Long> latenciesNanos = new ArrayList<>();
        private final long meanCostNanos;
        private final long meanIntervalNanos;
        private final long endNanos;
        private final Duration duration;
        private long answeredCpuNanos;
        private int offeredCount;
        private int refusedCount;

        Load(double capacityRatio, Duration meanCost, Duration duration) {
            this.duration = duration;
            meanCostNanos = meanCost.toNanos();
            meanIntervalNanos = (long) ((double) meanCostNanos / (capacityRatio * CORE_COUNT));
            endNanos = simulation.getNanoTime() + duration.toNanos();
            scheduleRead();
        }

        /** Returns the share of the node's capacity that answered reads have used. */
        double getGoodputRatio() {
            return (double) answeredCpuNanos / (double) (CORE_COUNT * duration.toNanos());
        }

        Duration getP99() {
            return Duration.ofNanos(latenciesNanos.stream()
                    .sorted()
                    .skip(latenciesNanos.size() * 99L / 100)
                    .findFirst()
                    .orElseThrow());
        }

        void assertAllAnswered() {
            assertThat(refusedCount).isZero();
            assertThat(latenciesNanos).hasSize(offeredCount);
        }

        private void scheduleRead() {
            simulation.schedule(drawNanos(meanIntervalNanos), () -> {
                if (simulation.getNanoTime() < endNanos) {
                    long startNanos = simulation.getNanoTime();
                    offeredCount++;
                    process.execute(() -> submitRead(startNanos));
                    scheduleRead();
                }
            });
        }

        private void submitRead(long startNanos) {
            long costNanos = drawNanos(meanCostNanos);
            var _ = resources
                    .getScheduler()
                    .getReadQueue()
                    .submitRead(false, (int) meanCostNanos, () -> {
                        resources.consumeCpu(Duration.ofNanos(costNanos));
                        return true;
                    })
                    .whenComplete((_, failure) -> {
                        if (failure == null) {
                            latenciesNanos.add(simulation.getNanoTime() - startNanos);
                            answeredCpuNanos += costNanos;
                        } else {
                            refusedCount++;
                        }
                    });
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {1.2, 2, 10})
    void overloadCostsOnlyTheExcessAndEndsWithTheLoad(double capacityRatio) {
        offerReads(0.5, Duration.ofSeconds(1));
        Load overload = offerReads(capacityRatio, PHASE);
        assertThat(resources.getLoadState().overloaded()).isTrue();
        assertThat(resources.getLoadState().searchDelayMicros()).isBetween(25_000L, 60_000L);
        offerReads(0.5, RECOVERY_TIME);
        Load recovered = offerReads(0.5, Duration.ofSeconds(2));
        simulation.runFor(RECOVERY_TIME);

        assertThat(overload.getGoodputRatio()).isGreaterThan(0.97);
        assertThat(overload.getP99()).isLessThan(MAX_LATENCY);
        assertThat(overload.refusedCount + overload.latenciesNanos.size()).isEqualTo(overload.offeredCount);
        recovered.assertAllAnswered();
        assertThat(recovered.getP99()).isLessThan(Duration.ofMillis(10));
        assertThat(resources.getLoadState()).isEqualTo(new LoadState(0, 0, false, false));
    }

    @Test
    void pauseOfTheProcessRefusesNoRead() {
        Load load = new Load(0.6, Duration.ofMillis(1), Duration.ofSeconds(4));
        simulation.runFor(Duration.ofSeconds(1));
        process.pause();
        simulation.runFor(Duration.ofMillis(300));
        process.resume();
        simulation.runFor(Duration.ofSeconds(4));

        load.assertAllAnswered();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.7, 3})
    void expensiveReadsAreShedBeforeCheapOnes(double expensiveCapacityRatio) {
        Load cheap = new Load(0.4, Duration.ofNanos(500_000), PHASE);
        Load expensive = new Load(expensiveCapacityRatio, Duration.ofMillis(25), PHASE);
        simulation.runFor(PHASE.plus(RECOVERY_TIME));

        cheap.assertAllAnswered();
        assertThat(cheap.getP99()).isLessThan(MAX_LATENCY);
        assertThat(expensive.refusedCount).isPositive();
        assertThat(expensive.getGoodputRatio()).isGreaterThan(0.5);
    }

    @Test
    void floodOfCheapReadsLeavesExpensiveOnesTheirShare() {
        Load cheap = new Load(3, Duration.ofMillis(2), PHASE);
        Load expensive = new Load(0.2, Duration.ofMillis(25), PHASE);
        simulation.runFor(PHASE.plus(RECOVERY_TIME));

        assertThat(expensive.getGoodputRatio()).isGreaterThan(0.18);
        assertThat(cheap.getGoodputRatio()).isGreaterThan(0.75);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 12})
    void rebuildKeepsItsRatioInAnOverloadAndUsesIdleCores(int taskCount) {
        resources.getScheduler().setBackgroundShards(Set.of(BUILDING));
        for (int i = 0; i < taskCount; i++) {
            resources.submitTask(WorkClass.MAINTENANCE, BUILDING, () -> resources.consumeCpu(Duration.ofHours(1)));
        }
        assertThat(measureCpuRatio("background", 0.2)).isGreaterThan(0.65);
        assertThat(measureCpuRatio("background", 2)).isCloseTo(0.25, within(0.02));
        for (double ratio : List.of(0.6, 0.05)) {
            resources.getScheduler().applySettings(new Settings(Map.of("rebuild.cpu_ratio", Double.toString(ratio))));
            assertThat(measureCpuRatio("background", 2)).isCloseTo(ratio, within(0.02));
        }
    }

    @Test
    void searchesStarveNeitherMergesNorTheLiveStream() {
        resources.submitTask(WorkClass.LARGE_MERGE, () -> resources.consumeCpu(Duration.ofHours(1)));
        List<Long> stepNanos = new ArrayList<>();
        process.schedulePeriodically(Duration.ofMillis(100), () -> {
            long startNanos = simulation.getNanoTime();
            resources.submitTask(WorkClass.APPLY, () -> {
                stepNanos.add(simulation.getNanoTime() - startNanos);
                resources.consumeCpu(Duration.ofMillis(40));
            });
        });

        assertThat(measureCpuRatio("maintenance", 3)).isGreaterThan(0.06);
        assertThat(measureCpuRatio("apply", 3)).isCloseTo(0.1, within(0.005));
        assertThat(stepNanos).allMatch(nanos -> nanos < 1_000_000);
    }

    private Load offerReads(double capacityRatio, Duration duration) {
        Load load = new Load(capacityRatio, Duration.ofMillis(1), duration);
        simulation.runFor(duration);
        return load;
    }

    /** Returns the share of the cores that {@code priority} gets beside reads of {@code capacityRatio}. */
    private double measureCpuRatio(String priority, double capacityRatio) {
        offerReads(capacityRatio, Duration.ofSeconds(1));
        double startSeconds = getCpuSeconds(priority);
        offerReads(capacityRatio, Duration.ofSeconds(2));
        return (getCpuSeconds(priority) - startSeconds) / (2 * CORE_COUNT);
    }

    private double getCpuSeconds(String priority) {
        return metrics.get("tidemark.index.cpu")
                .tag("class", priority)
                .counter()
                .count();
    }

    private long drawNanos(long meanNanos) {
        return 1 + (long) (simulation.getRandom().nextExponential() * (double) meanNanos);
    }
}
