package dev.tidemark.core.resources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.HeapBudget;
import dev.tidemark.core.settings.IndexSettings;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The scheduler has one core and one search thread, and guarantees a rebuild 1/32 of the core. */
class CpuSchedulerTest {
    private static final ShardId SERVING = new ShardId(1, 1, 0);
    private static final ShardId BUILDING = new ShardId(1, 2, 0);

    private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
    private final ThreadResources resources = createResources(1, metrics);
    private final CpuScheduler scheduler = resources.getScheduler();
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
        resources.close();
    }

    @Test
    void delayedSearchesThrottleOnlyAGenerationThatDoesNotServe() {
        BusyTask building = startBusyTask(resources.getExecutor(WorkClass.BACKFILL, BUILDING));
        delaySearches();
        waitUntil(building::isSleeping);
        assertThat(measureBackgroundShare()).isLessThan(0.0625);

        scheduler.setBackgroundShards(Set.of());
        assertStopsSleeping(building);
    }

    @Test
    void delayedSearchesThrottleTheLiveStreamOfARebuildUntilItServes() {
        BusyTask building = startBusyTask(resources.getExecutor(WorkClass.APPLY, BUILDING));
        delaySearches();
        waitUntil(building::isSleeping);

        scheduler.setBackgroundShards(Set.of());
        assertStopsSleeping(building);
    }

    @Test
    void rebuildDoesNotYieldWhileALiveRecordWaitsForIt() {
        BusyTask building = startBusyTask(resources.getExecutor(WorkClass.BACKFILL, BUILDING));
        delaySearches();
        waitUntil(building::isSleeping);

        scheduler.setBlockingShards(Set.of(BUILDING));
        assertStopsSleeping(building);

        scheduler.setBlockingShards(Set.of());
        waitUntil(building::isSleeping);
    }

    @Test
    void delayedSearchesThrottleTheScanOfARebuild() {
        BusyTask scan = startBusyTask(resources.getExecutor(WorkClass.REBUILD));
        delaySearches();
        waitUntil(scan::isSleeping);
        assertThat(measureBackgroundShare()).isLessThan(0.0625);

        readsReleased.complete(true);
        waitUntil(() -> !scheduler.getReadQueue().isDelayed());
        assertStopsSleeping(scan);
    }

    @Test
    void backgroundWorkSleepsOnlyWhileTheLiveStreamNeedsTheCoreAndKeepsAShare() {
        BusyTask building = startBusyTask(resources.getExecutor(WorkClass.BACKFILL, BUILDING));
        while (building.iterationCount().get() < 100_000) {
            assertThat(building.isSleeping()).isFalse();
        }
        startBusyTask(resources.getExecutor(WorkClass.APPLY, SERVING));
        waitUntil(building::isSleeping);
        double startSeconds = getCpuSeconds("background");
        long startNanos = System.nanoTime();
        waitUntil(() -> getCpuSeconds("apply") > 0.3 && getCpuSeconds("background") > startSeconds + 0.01);
        assertThat(getCpuSeconds("background") - startSeconds)
                .isLessThan((double) (System.nanoTime() - startNanos) / 1e9 / 4);
    }

    @Test
    void largeMergeOfARebuildUsesAnIdleCoreBesideItsLiveStream() {
        try (ThreadResources wideResources = createResources(8, new SimpleMeterRegistry())) {
            wideResources.getScheduler().setBackgroundShards(Set.of(BUILDING));
            startBusyTask(wideResources.getExecutor(WorkClass.APPLY, BUILDING));
            assertStopsSleeping(startBusyTask(wideResources.getExecutor(WorkClass.LARGE_MERGE, BUILDING)));
        }
    }

    @Test
    void delayedSearchesThrottleALargeMergeOfAServingGeneration() {
        BusyTask merge = startBusyTask(resources.getExecutor(WorkClass.LARGE_MERGE, SERVING));
        delaySearches();
        waitUntil(merge::isSleeping);
        merge.pollProgress();
        waitUntil(merge::pollProgress);

        readsReleased.complete(true);
        waitUntil(() -> !scheduler.getReadQueue().isDelayed());
        assertStopsSleeping(merge);
    }

    private static ThreadResources createResources(int coreCount, SimpleMeterRegistry metrics) {
        return new ThreadResources(
                List.of(Role.INDEX),
                new Settings(Map.of(IndexSettings.REBUILD_CPU_RATIO.key(), "0.03125")),
                metrics,
                new ThreadResources.Machine(coreCount, new HeapBudget(1L << 30, 1)),
                Runnable::run);
    }

    private void delaySearches() {
        scheduler.getReadQueue().submitRead(false, 0, readsReleased::join);
        scheduler.getReadQueue().submitRead(false, 0, readsReleased::join);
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
                CurrentTask.yieldCpu();
            }
        });
        return started.join();
    }
}
