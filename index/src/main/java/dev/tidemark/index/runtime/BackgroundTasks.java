package dev.tidemark.index.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;

/** Blocking tasks of a shard's writer, each of which has a thread of its own. */
public final class BackgroundTasks {
    private BackgroundTasks() {}

    /** Calls {@code task} on a new thread, within the action that it passes to {@code runner}. */
    public static <T> CompletableFuture<T> startTask(
            String threadName, IOConsumer<TaskScope.Action> runner, IOSupplier<T> task) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        AtomicReference<T> result = new AtomicReference<>();
                        runner.accept(() -> result.set(task.get()));
                        return result.get();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Thread.ofPlatform().name(threadName).daemon()::start);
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
