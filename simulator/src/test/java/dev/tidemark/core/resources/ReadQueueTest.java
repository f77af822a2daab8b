package dev.tidemark.core.resources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.simulator.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadQueueTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final ThreadEventLoop loop = new ThreadEventLoop("read-queue-test");
    private final ExecutorService pool = Executors.newCachedThreadPool();
    private final AtomicInteger reservedCoreCount = new AtomicInteger();
    private final ReadQueue queue = new ReadQueue(
            loop,
            new ReadQueue.Limits(2, 100_000),
            createThreads(pool),
            _ -> reservedCoreCount.get(),
            new SimpleMeterRegistry());

    private static ReadQueue.Threads createThreads(Executor executor) {
        return new ReadQueue.Threads() {
            @Override
            public void startWorker(ReadQueue.Worker worker) {
                execute(() -> {
                    while (worker.executeNextRead()) {
                        worker.finishRead();
                    }
                });
            }

            @Override
            public void execute(Runnable task) {
                executor.execute(task);
            }
        };
    }

    @AfterEach
    void closeWorkers() throws InterruptedException {
        assertThat(queue.close(TIMEOUT)).isTrue();
        loop.close();
        pool.close();
    }

    private CompletableFuture<Integer> submitBlockedRead(Semaphore permits) {
        return queue.submitRead(false, 0, () -> acquirePermit(permits));
    }

    private static int acquirePermit(Semaphore permits) {
        permits.acquireUninterruptibly();
        return 0;
    }

    @Test
    void reportsTheDelayOfQueuedReadsUntilItHasEnded() {
        Semaphore permits = new Semaphore(0);
        for (int i = 0; i < 3; i++) {
            submitBlockedRead(permits);
        }
        await().atMost(TIMEOUT).until(() -> queue.getRecentDelayMicros() > 50_000);
        permits.release(3);
        await().atMost(TIMEOUT).until(() -> queue.getRecentDelayMicros() < 5_000);
    }

    @Test
    void completesReadsBeforeAndAfterABlockedOne() {
        Semaphore first = new Semaphore(0);
        Semaphore others = new Semaphore(0);
        CompletableFuture<Integer> before = submitBlockedRead(first);
        submitBlockedRead(others);
        first.release();
        assertThat(queue.submitRead(false, 0, () -> 1)).succeedsWithin(TIMEOUT).isEqualTo(1);
        assertThat(before).succeedsWithin(TIMEOUT);

        CompletableFuture<Integer> whileAllWorkersBlock = submitBlockedRead(first);
        submitBlockedRead(others);
        CompletableFuture<Integer> queued = queue.submitRead(false, 0, () -> 2);
        first.release();
        assertThat(whileAllWorkersBlock).succeedsWithin(TIMEOUT);
        others.release(2);
        assertThat(queued).succeedsWithin(TIMEOUT);
    }

    @ParameterizedTest
    @CsvSource({"20, 1", "1000, 7"})
    void startsWorkersByTheExpectedDurationOfTheQueuedReads(int readMicros, int expectedWorkerCount) {
        Simulation simulation = new Simulation(1);
        Queue<Runnable> workers = new ArrayDeque<>();
        ReadQueue simulated = new ReadQueue(
                simulation.createLoop(),
                new ReadQueue.Limits(8, 100),
                createThreads(workers::add),
                _ -> 0,
                new SimpleMeterRegistry());
        Supplier<Integer> read = () -> {
            simulation.runFor(Duration.ofNanos(1_000L * readMicros));
            return 0;
        };
        for (int i = 0; i < 100; i++) {
            simulated.submitRead(false, 0, read);
            workers.remove().run();
        }

        IntStream.range(0, 8).forEach(_ -> simulated.submitRead(false, 0, read));

        assertThat(workers).hasSize(expectedWorkerCount);
    }

    @Test
    void aBacklogLeavesCoresToTheLiveStream() {
        reservedCoreCount.set(5);
        Semaphore first = new Semaphore(0);
        Semaphore others = new Semaphore(0);
        List<CompletableFuture<Integer>> running = List.of(submitBlockedRead(first), submitBlockedRead(first));
        await().until(() -> first.getQueueLength() == 2);
        // Later rounds are never shed.
        IntStream.range(0, 30).forEach(_ -> queue.submitRead(true, 0, () -> acquirePermit(others)));
        first.release(2);
        running.forEach(result -> assertThat(result).succeedsWithin(TIMEOUT));
        await().during(Duration.ofMillis(100)).until(() -> others.getQueueLength() == 1);
        reservedCoreCount.set(0);
        await().until(() -> others.getQueueLength() == 2);
        others.release(30);
    }

    @Test
    void shedsTheLateFirstRoundsOfAPersistentBacklogAndRunsLaterRoundsFirst() {
        Semaphore permits = new Semaphore(0);
        submitBlockedRead(permits);
        submitBlockedRead(permits);
        await().until(() -> permits.getQueueLength() == 2);
        long startNanos = System.nanoTime();
        AtomicInteger executedCount = new AtomicInteger();
        Supplier<CompletableFuture<Integer>> submitter =
                () -> queue.submitRead(false, 0, executedCount::incrementAndGet);
        List<CompletableFuture<Integer>> backlog =
                Stream.generate(submitter).limit(100).toList();
        assertThat(backlog.getLast()).failsWithin(TIMEOUT).withThrowableThat().withMessageContaining("over 50 ms");
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(1));

        List<CompletableFuture<Integer>> results =
                Stream.generate(submitter).limit(15).toList();
        CompletableFuture<Integer> laterRound = queue.submitRead(true, 0, executedCount::incrementAndGet);
        await().until(queue::isDelayed);
        permits.release();
        assertThat(laterRound).succeedsWithin(TIMEOUT).isEqualTo(1);
        assertThat(results.getLast()).succeedsWithin(TIMEOUT).isEqualTo(16);
        await().until(() -> !queue.isDelayed());
        permits.release();
    }

    @Test
    void completesEveryReadOfConcurrentSubmitters() {
        // With at most 16 queued reads, none is shed on a slow machine.
        Semaphore window = new Semaphore(16);
        List<CompletableFuture<Integer>> results = IntStream.range(0, 50_000)
                .parallel()
                .mapToObj(number -> {
                    window.acquireUninterruptibly();
                    return queue.submitRead(false, 0, () -> 100 / (number % 100))
                            .whenComplete((_, _) -> window.release());
                })
                .toList();
        assertThat(CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)))
                .failsWithin(TIMEOUT);
        assertThat(results)
                .allMatch(CompletableFuture::isDone)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(500);
    }
}
