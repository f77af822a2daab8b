package dev.tidemark.index.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;

/** Tasks of a shard's writer that throw {@link IOException}. */
public final class BackgroundTasks {
    private BackgroundTasks() {}

    /** {@code executor} must give {@code task} a thread of its own, which takes {@code threadName}. */
    public static <T> CompletableFuture<T> startTask(String threadName, Executor executor, IOSupplier<T> task) {
        return startTask(executor, () -> {
            Thread.currentThread().setName(threadName);
            return task.get();
        });
    }

    public static <T> CompletableFuture<T> startTask(Executor executor, IOSupplier<T> task) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return task.get();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                executor);
    }

    /** Waits uninterruptibly, and throws the task's {@link IOException} unwrapped. */
    public static <T> T awaitResult(CompletableFuture<T> task) throws IOException {
        try {
            return task.join();
        } catch (CompletionException e) {
            throw IOUtils.rethrowAlways(e.getCause() instanceof UncheckedIOException cause ? cause.getCause() : e);
        }
    }
}
