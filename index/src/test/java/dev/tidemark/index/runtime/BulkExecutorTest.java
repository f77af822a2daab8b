package dev.tidemark.index.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.ChannelClient;
import dev.tidemark.channel.Checkpoint;
import dev.tidemark.channel.ShardFilter;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node with 8 cores and an endless backfill, in virtual time. Delays rise once bulk work exceeds the spare cores. */
class BulkExecutorTest {
    private static final Duration TASK_TIME = Duration.ofMillis(40);
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop = simulation.createLoop();
    private final LiveDelayMonitor monitor = new LiveDelayMonitor(loop, task -> loop.schedule(getSearchWait(), task));
    private final BulkExecutor executor = new BulkExecutor(
            loop,
            new BulkExecutor.Pools(
                    task -> loop.schedule(TASK_TIME, task), task -> loop.schedule(getLowPriorityTaskTime(), task)),
            8,
            monitor,
            this::getHeadroomCores,
            this::getCpuNanos);
    private long cpuNanos;
    private long tickCpuNanos;
    private double usedCores;
    private double spareCoresForApply = 100;
    private double spareCoresForSearch = 100;
    private double idleCores = 100;
    private boolean serving = true;
    private int lowPrioritySlowdown = 1;

    BulkExecutorTest() {
        List<ChannelClient.Listener> listeners = new ArrayList<>();
        ChannelClient relay = (_, _, _, listener) -> {
            listeners.add(listener);
            return new IdleSubscription();
        };
        ChannelClient.Subscription subscription = monitor.monitorClient(relay, () -> serving)
                .subscribe(0, History.EMPTY, new ShardFilter(1, HashRange.ALL), new IdleSubscription());
        Batch batch = new Batch(1, 1, null, new byte[0]);
        loop.schedulePeriodically(TICK_INTERVAL, () -> {
            usedCores += 0.3 * ((double) (cpuNanos - tickCpuNanos) / TICK_INTERVAL.toNanos() - usedCores);
            tickCpuNanos = cpuNanos;
            listeners.getFirst().onBatch(batch);
            Duration delay = Duration.ofMillis(usedCores > spareCoresForApply ? 300 : 30);
            loop.schedule(delay, () -> subscription.releaseCredit(batch));
        });
        IntStream.range(0, 96).forEach(_ -> submitRepeatedly());
    }

    @Test
    void takesEveryCoreOfAnIdleNode() {
        assertThat(measureUsedCores()).isBetween(7.5, 8.1);
    }

    @Test
    void yieldsToLiveBatchesAndReturns() {
        spareCoresForApply = 4;
        assertThat(measureUsedCores()).isBetween(2.5, 4.0);
        spareCoresForApply = 100;
        assertThat(measureUsedCores()).isGreaterThan(7.5);
    }

    @Test
    void startsAtATenthAfterAnIdleInterval() {
        BulkCpuController controller = new BulkCpuController(8);
        controller.addSample(new BulkCpuController.Sample(60, 0.001, 8, 0, 0));
        assertThat(controller.getLimitCores()).isEqualTo(0.8);
    }

    @Test
    void runsTheStepsOfAShardThatIsBeingBuiltInTheBackgroundWhileItKeepsUp() {
        List<String> pools = new ArrayList<>();
        IndexExecutors executors = new IndexExecutors(_ -> pools.add("live"), _ -> pools.add("background"), loop, loop);
        StepExecutor steps = new StepExecutor(loop, executors, () -> !serving);
        steps.execute(() -> {});
        serving = false;
        for (int stepMillis : new int[] {100, 600, 5_900, 200}) {
            simulation.runFor(Duration.ofMillis(stepMillis));
            steps.execute(() -> {});
        }
        assertThat(pools).containsExactly("live", "background", "live", "live", "background");
    }

    @Test
    void leavesTheReserveIdleBeforeAnythingIsDelayed() {
        idleCores = 3;
        assertThat(measureUsedCores()).isBetween(2.7, 3.1);
    }

    @Test
    void chargesFlushesToTheSameLimitAndGivesThemTurns() {
        spareCoresForApply = -1;
        long[] flushCpuNanos = {0};
        flushRepeatedly(flushCpuNanos);
        assertThat(measureUsedCores()).isBetween(0.78, 0.85);
        assertThat(flushCpuNanos[0]).isPositive();
    }

    @Test
    void flushHasTurnsWhileEveryTaskWaitsForIt() {
        BulkExecutor blocked =
                new BulkExecutor(loop, new BulkExecutor.Pools(_ -> {}, _ -> {}), 8, monitor, () -> 8, () -> 0);
        IntStream.range(0, 20).forEach(_ -> blocked.execute(() -> {}));
        CompletableFuture<Void> turn = blocked.requestTurn(TASK_TIME.toNanos());
        simulation.runFor(Duration.ofMillis(200));
        assertThat(turn).isDone();
    }

    @Test
    void yieldsToSearches() {
        spareCoresForSearch = 3;
        assertThat(measureUsedCores()).isBetween(2.0, 3.0);
    }

    @Test
    void keepsATenthOfASaturatedNode() {
        spareCoresForApply = -1;
        assertThat(measureUsedCores()).isBetween(0.78, 0.85);
    }

    @Test
    void keepsATenthWhileThreadsOfLowPriorityStarve() {
        spareCoresForSearch = -1;
        lowPrioritySlowdown = 100;
        assertThat(measureUsedCores()).isBetween(0.78, 0.85);
    }

    @Test
    void ignoresTheDelayOfAShardThatIsBeingBackfilled() {
        spareCoresForApply = -1;
        serving = false;
        assertThat(measureUsedCores()).isGreaterThan(7.5);
    }

    private double measureUsedCores() {
        simulation.runFor(Duration.ofSeconds(15));
        long startCpuNanos = cpuNanos;
        simulation.runFor(Duration.ofSeconds(20));
        return (cpuNanos - startCpuNanos) / 20e9;
    }

    private void flushRepeatedly(long[] flushCpuNanos) {
        var _ = executor.requestTurn(TASK_TIME.toNanos())
                .thenRun(() -> loop.schedule(TASK_TIME, () -> {
                    cpuNanos += TASK_TIME.toNanos();
                    flushCpuNanos[0] += TASK_TIME.toNanos();
                    flushRepeatedly(flushCpuNanos);
                }));
    }

    private void submitRepeatedly() {
        executor.execute(() -> {
            cpuNanos += TASK_TIME.toNanos();
            submitRepeatedly();
        });
    }

    private Duration getLowPriorityTaskTime() {
        return TASK_TIME.multipliedBy(lowPrioritySlowdown);
    }

    private double getHeadroomCores() {
        return idleCores - usedCores;
    }

    private long getCpuNanos() {
        return cpuNanos;
    }

    private Duration getSearchWait() {
        return Duration.ofMillis(usedCores > spareCoresForSearch ? 10 : 0);
    }

    private static final class IdleSubscription implements ChannelClient.Subscription, ChannelClient.Listener {
        @Override
        public void onBatch(Batch batch) {}

        @Override
        public void onGap(Checkpoint checkpoint) {}

        @Override
        public void releaseCredit(Batch batch) {}

        @Override
        public void close() {}
    }
}
