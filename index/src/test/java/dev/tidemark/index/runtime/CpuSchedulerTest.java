package dev.tidemark.index.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.runtime.ThreadEventLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The scheduler has one core and one search thread. */
class CpuSchedulerTest {
    private static final ShardId SERVING = new ShardId(1, 1, 0);
    private static final ShardId BUILDING = new ShardId(1, 2, 0);

    private final ThreadEventLoop loop = new ThreadEventLoop("cpu-scheduler-test");
    private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
    private final CpuScheduler scheduler = new CpuScheduler(loop, 1, new ReadQueue.Limits(1, 100), metrics);
    private final CompletableFuture<Boolean> readsReleased = new CompletableFuture<>();
    private volatile boolean stopped;

    private record BusyTask(Thread thread, AtomicLong iterationCount) {
        /** Returns whether the task has run since the previous call. */
        boolean pollProgress() {
            return iterationCount.getAndSet(0) > 0;
        }

        boolean isSleeping() {
            return thread.getState() == Thread.State.TIMED_WAITING;
        }
    }

    @BeforeEach
    void markBuildingShard() {
        scheduler.setBackgroundShards(Set.of(BUILDING));
    }

    @AfterEach
    void stopTasks() throws InterruptedException {
        stopped = true;
        readsReleased.complete(true);
        assertThat(scheduler.getReadQueue().close(Duration.ofSeconds(30))).isTrue();
        scheduler.close();
        loop.close();
    }

    @Test
    void delayedSearchesThrottleOnlyAGenerationThatDoesNotServe() {
        BusyTask building = startBusyTask(scheduler.getExecutors(BUILDING).bulk());
        delaySearches();
        waitUntil(building::isSleeping);
        assertThat(measureBackgroundShare()).isLessThan(0.0625);

        scheduler.setBackgroundShards(Set.of());
        assertStopsSleeping(building);
    }

    @Test
    void delayedSearchesThrottleTheLiveStreamOfARebuildUntilItServes() {
        BusyTask building = startBusyTask(scheduler.getExecutors(BUILDING).live());
        delaySearches();
        waitUntil(building::isSleeping);

        scheduler.setBackgroundShards(Set.of());
        assertStopsSleeping(building);
    }

    @Test
    void rebuildDoesNotYieldWhileALiveRecordWaitsForIt() {
        BusyTask building = startBusyTask(scheduler.getExecutors(BUILDING).bulk());
        delaySearches();
        waitUntil(building::isSleeping);

        scheduler.setBlockingShards(Set.of(BUILDING));
        assertStopsSleeping(building);

        scheduler.setBlockingShards(Set.of());
        waitUntil(building::isSleeping);
    }

    @Test
    void delayedSearchesThrottleTheScanOfARebuild() {
        BusyTask scan = startBusyTask(scheduler.getScanExecutor());
        delaySearches();
        waitUntil(scan::isSleeping);
        assertThat(measureBackgroundShare()).isLessThan(0.0625);

        readsReleased.complete(true);
        waitUntil(() -> !scheduler.getReadQueue().isDelayed());
        assertStopsSleeping(scan);
    }

    @Test
    void backgroundWorkSleepsOnlyWhileTheLiveStreamNeedsTheCoreAndKeepsAShare() {
        BusyTask building = startBusyTask(scheduler.getExecutors(BUILDING).bulk());
        while (building.iterationCount().get() < 100_000) {
            assertThat(building.isSleeping()).isFalse();
        }
        startBusyTask(scheduler.getExecutors(SERVING).live());
        waitUntil(building::isSleeping);
        double startSeconds = getCpuSeconds("background");
        long startNanos = System.nanoTime();
        waitUntil(() -> getCpuSeconds("apply") > 0.3 && getCpuSeconds("background") > startSeconds + 0.01);
        assertThat(getCpuSeconds("background") - startSeconds)
                .isLessThan((double) (System.nanoTime() - startNanos) / 1e9 / 4);
    }

    @Test
    void largeMergeOfARebuildUsesAnIdleCoreBesideItsLiveStream() {
        try (CpuScheduler wideScheduler =
                new CpuScheduler(loop, 8, new ReadQueue.Limits(1, 100), new SimpleMeterRegistry())) {
            wideScheduler.setBackgroundShards(Set.of(BUILDING));
            startBusyTask(wideScheduler.getExecutors(BUILDING).live());
            assertStopsSleeping(startLargeMerge(wideScheduler, BUILDING));
        }
    }

    @Test
    void delayedSearchesThrottleALargeMergeOfAServingGeneration() {
        BusyTask merge = startLargeMerge(scheduler, SERVING);
        delaySearches();
        waitUntil(merge::isSleeping);
        merge.pollProgress();
        waitUntil(merge::pollProgress);

        readsReleased.complete(true);
        waitUntil(() -> !scheduler.getReadQueue().isDelayed());
        assertStopsSleeping(merge);
    }

    @Test
    void rebuildPausesWhileSearchesAreCloseToBeingRefused() {
        AtomicLong quantumCount = new AtomicLong();
        BusyTask building = startBusyTask(scheduler.getExecutors(BUILDING).bulk());
        scheduler.setQuantumListener(
                () -> quantumCount.addAndGet(Thread.currentThread().equals(building.thread()) ? 1 : 0));
        // Later rounds are never shed.
        for (int i = 0; i < 20; i++) {
            scheduler.getReadQueue().submitRead(true, readsReleased::join);
        }
        waitUntil(() -> scheduler.getReadQueue().getCongestionNanos() > 0);

        long startNanos = System.nanoTime();
        long startCount = quantumCount.get();
        waitUntil(() -> quantumCount.get() >= startCount + 8);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(500));

        readsReleased.complete(true);
        waitUntil(() -> !scheduler.getReadQueue().isDelayed());
        assertStopsSleeping(building);
    }

    @Test
    void lastingCongestionPausesARebuildForAThirdOfTheTime() {
        assertThat(LongStream.rangeClosed(1, 3_600)
                        .filter(seconds -> CpuScheduler.isPauseDue(
                                Duration.ofSeconds(seconds).toNanos())))
                .hasSize(1_200);
    }

    private BusyTask startLargeMerge(CpuScheduler runner, ShardId shard) {
        return startBusyTask(task -> Thread.ofPlatform().daemon().start(() -> {
            try {
                runner.runLargeMerge(shard, task::run);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }));
    }

    private void delaySearches() {
        scheduler.getReadQueue().submitRead(false, readsReleased::join);
        scheduler.getReadQueue().submitRead(false, readsReleased::join);
        waitUntil(scheduler.getReadQueue()::isDelayed);
    }

    /** Returns the share of a core with which background work gets its next 0.03 s of CPU. */
    private double measureBackgroundShare() {
        long startNanos = System.nanoTime();
        double startSeconds = getCpuSeconds("background");
        waitUntil(() -> getCpuSeconds("background") > startSeconds + 0.03);
        return (getCpuSeconds("background") - startSeconds) * 1e9 / (double) (System.nanoTime() - startNanos);
    }

    /** The first wait outlasts a sleep that was decided earlier. */
    private static void assertStopsSleeping(BusyTask task) {
        task.pollProgress();
        waitUntil(task::pollProgress);
        while (task.iterationCount().get() < 100_000) {
            assertThat(task.isSleeping()).isFalse();
        }
    }

    private double getCpuSeconds(String workClass) {
        return metrics.get("tidemark.index.cpu")
                .tag("class", workClass)
                .counter()
                .count();
    }

    private static void waitUntil(BooleanSupplier condition) {
        await().atMost(Duration.ofSeconds(30)).until(condition::getAsBoolean);
    }

    private BusyTask startBusyTask(Executor executor) {
        CompletableFuture<BusyTask> started = new CompletableFuture<>();
        executor.execute(() -> {
            AtomicLong iterationCount = new AtomicLong();
            started.complete(new BusyTask(Thread.currentThread(), iterationCount));
            while (!stopped) {
                iterationCount.incrementAndGet();
                CpuScheduler.yieldCpu();
            }
        });
        return started.join();
    }
}
