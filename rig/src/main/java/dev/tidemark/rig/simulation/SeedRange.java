package dev.tidemark.rig.simulation;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Consecutive seeds, which run independently of each other. */
public record SeedRange(long firstSeed, int seedCount) {
    /** Runs the seeds on {@code threadCount} threads, and passes each outcome to {@code listener} in seed order. */
    public void runSeeds(int threadCount, boolean traced, Consumer<SeedRun> listener) {
        ExecutorService executor = Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().daemon().factory());
        try {
            List<CompletableFuture<SeedRun>> runs = LongStream.range(firstSeed, firstSeed + seedCount)
                    .mapToObj(seed -> CompletableFuture.supplyAsync(() -> SeedRun.runSeed(seed, traced), executor))
                    .toList();
            runs.forEach(run -> listener.accept(run.join()));
        } finally {
            executor.shutdownNow();
        }
    }
}
