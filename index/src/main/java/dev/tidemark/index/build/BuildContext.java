package dev.tidemark.index.build;

import dev.tidemark.core.resources.CurrentTask;
import dev.tidemark.index.runtime.BackgroundTasks;
import dev.tidemark.index.runtime.TaskScope;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.util.IOUtils;

/** The threads, the progress and the cancellation of one build. Thread-safe. */
final class BuildContext {
    /** The estimate may be too low, and the last steps must not look like the end. */
    private static final double MAX_REPORTED_FRACTION = 0.99;

    private final BuildServices services;
    private final BuildListener listener;
    private final int threadCount;
    private final long expectedNanos;
    private final AtomicLong doneNanos = new AtomicLong();
    private final AtomicReference<Throwable> failure = new AtomicReference<>();

    BuildContext(BuildServices services, BuildListener listener, int threadCount, long expectedNanos) {
        this.services = services;
        this.listener = listener;
        this.threadCount = threadCount;
        this.expectedNanos = Math.max(1, expectedNanos);
    }

    BuildServices getServices() {
        return services;
    }

    BuildListener getListener() {
        return listener;
    }

    int getThreadCount() {
        return threadCount;
    }

    /** Adds work at the prices of {@link BuildCosts}, and yields the CPU. Throws if the build has failed or is cancelled. */
    void recordWork(long nanos) throws IOException {
        Throwable cause = failure.get();
        if (cause != null) {
            throw new IOException("another thread of the build has failed", cause);
        }
        listener.reportProgress(Math.min(MAX_REPORTED_FRACTION, (double) doneNanos.addAndGet(nanos) / expectedNanos));
        CurrentTask.yieldCpu();
    }

    /** Starts {@code tasks} in their order on all threads. It returns, or throws the first failure, once none is running. */
    void runTasks(List<TaskScope.Action> tasks) throws IOException {
        AtomicInteger nextIndex = new AtomicInteger();
        TaskScope.Action worker = () -> {
            try {
                for (int index; failure.get() == null && (index = nextIndex.getAndIncrement()) < tasks.size(); ) {
                    tasks.get(index).run();
                }
            } catch (IOException | RuntimeException | Error e) {
                failure.compareAndSet(null, e);
            }
        };
        List<CompletableFuture<Boolean>> threads = new ArrayList<>();
        while (threads.size() < Math.min(threadCount, tasks.size()) - 1) {
            threads.add(BackgroundTasks.startTask(services.getExecutor(), () -> {
                worker.run();
                return true;
            }));
        }
        worker.run();
        IOUtils.applyToAll(threads, BackgroundTasks::awaitResult);
        Throwable cause = failure.get();
        if (cause != null) {
            throw IOUtils.rethrowAlways(cause);
        }
    }
}
