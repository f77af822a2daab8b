package dev.tidemark.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.runtime.ThreadEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SearchWorkersTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final ThreadEventLoop loop = new ThreadEventLoop("search-workers-test");
    private final SearchWorkers workers = new SearchWorkers(loop, 2, 100_000);

    @AfterEach
    void closeWorkers() throws InterruptedException {
        assertThat(workers.close(TIMEOUT)).isTrue();
        loop.close();
    }

    private CompletableFuture<Integer> submitBlockedRead(Semaphore permits) {
        return workers.submitRead(() -> {
            permits.acquireUninterruptibly();
            return 0;
        });
    }

    @Test
    void completesReadsBeforeAndAfterABlockedOne() {
        Semaphore first = new Semaphore(0);
        Semaphore others = new Semaphore(0);
        CompletableFuture<Integer> before = submitBlockedRead(first);
        submitBlockedRead(others);
        first.release();
        assertThat(workers.submitRead(() -> 1)).succeedsWithin(TIMEOUT).isEqualTo(1);
        assertThat(before).succeedsWithin(TIMEOUT);

        CompletableFuture<Integer> whileAllWorkersBlock = submitBlockedRead(first);
        submitBlockedRead(others);
        CompletableFuture<Integer> queued = workers.submitRead(() -> 2);
        first.release();
        assertThat(whileAllWorkersBlock).succeedsWithin(TIMEOUT);
        others.release(2);
        assertThat(queued).succeedsWithin(TIMEOUT);
    }

    @Test
    void usesLowPriorityThreadsOnlyDuringAnOverload() {
        Supplier<String> read = () -> {
            LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
            return Thread.currentThread().getName();
        };
        List<CompletableFuture<String>> results =
                Stream.generate(() -> workers.submitRead(read)).limit(600).toList();

        assertThat(results.getLast()).succeedsWithin(TIMEOUT);
        assertThat(results).anyMatch(result -> result.join().startsWith("search-overload-"));
        await().until(() -> !workers.submitRead(read).join().startsWith("search-overload-"));
    }

    @Test
    void completesEveryReadOfConcurrentSubmitters() {
        List<CompletableFuture<Integer>> results = IntStream.range(0, 50_000)
                .parallel()
                .mapToObj(number -> workers.submitRead(() -> 100 / (number % 100)))
                .toList();
        assertThat(CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)))
                .failsWithin(TIMEOUT);
        assertThat(results)
                .allMatch(CompletableFuture::isDone)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(500);
    }
}
