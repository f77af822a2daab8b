package dev.tidemark.transport;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds back the flushes of what one thread sends, so that the messages to one node share a system call and a packet.
 * An I/O thread otherwise writes each message before the sender has encoded the next. Likewise, the tasks for one
 * executor share a wake-up.
 */
public final class SendBatch {
    private static final Logger LOGGER = LoggerFactory.getLogger(SendBatch.class);
    private static final ScopedValue<SendBatch> CURRENT_BATCH = ScopedValue.newInstance();

    private final Set<Runnable> flushes = new LinkedHashSet<>();
    private final Map<Executor, List<Runnable>> tasksByExecutor = new LinkedHashMap<>();

    private SendBatch() {}

    /** Runs {@code sender}, which must not block. Then flushes the request lanes that it has sent on, and submits its tasks. */
    public static void runBatched(Runnable sender) {
        SendBatch batch = new SendBatch();
        try {
            ScopedValue.where(CURRENT_BATCH, batch).run(sender);
        } finally {
            batch.flushes.forEach(Runnable::run);
            batch.tasksByExecutor.forEach(SendBatch::submitTasks);
        }
    }

    /** Runs {@code flush} once at the end of this thread's batch, or now if there is none. */
    public static void requestFlush(Runnable flush) {
        if (CURRENT_BATCH.isBound()) {
            CURRENT_BATCH.get().flushes.add(flush);
        } else {
            flush.run();
        }
    }

    /**
     * Submits {@code task}, which must not block, at the end of this thread's batch, or now if there is none. The tasks
     * for one {@code executor} run in order, as one batch. They are discarded if it has shut down.
     */
    public static void submitTask(Executor executor, Runnable task) {
        if (CURRENT_BATCH.isBound()) {
            CURRENT_BATCH
                    .get()
                    .tasksByExecutor
                    .computeIfAbsent(executor, _ -> new ArrayList<>())
                    .add(task);
        } else {
            submitTasks(executor, List.of(task));
        }
    }

    private static void submitTasks(Executor executor, List<Runnable> tasks) {
        try {
            executor.execute(() -> runBatched(() -> tasks.forEach(SendBatch::runTask)));
        } catch (RejectedExecutionException e) {
            LOGGER.debug("Discarded {} tasks of an executor that has shut down", tasks.size(), e);
        }
    }

    /** As on an event loop of Netty, a failed task does not affect the others. */
    private static void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            LOGGER.warn("A task of a batch failed", e);
        }
    }
}
