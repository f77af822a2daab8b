package dev.tidemark.tools;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs numbered blocking tasks on a fixed number of threads. */
public final class ParallelTasks {
    public interface Task {
        void run(int taskIndex) throws IOException, InterruptedException;
    }

    private ParallelTasks() {}

    /** Runs the tasks from 0 to {@code taskCount - 1}. The first failure interrupts the others and is thrown. */
    public static void runAll(int taskCount, int threadCount, Task task) throws IOException {
        AtomicInteger nextIndex = new AtomicInteger();
        ExecutorService executor =
                Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
        CompletionService<Boolean> workers = new ExecutorCompletionService<>(executor);
        try {
            for (int worker = 0; worker < threadCount; worker++) {
                workers.submit(() -> {
                    for (int index = nextIndex.getAndIncrement();
                            index < taskCount;
                            index = nextIndex.getAndIncrement()) {
                        task.run(index);
                    }
                    return true;
                });
            }
            for (int worker = 0; worker < threadCount; worker++) {
                workers.take().get();
            }
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException cause) {
                throw cause;
            }
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for " + taskCount + " tasks");
        } finally {
            nextIndex.set(taskCount);
            executor.shutdownNow();
        }
    }
}
