package dev.tidemark.core.resources;

import dev.tidemark.core.catalog.ShardId;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * The owner of a node's threads, memory and load state. A process has {@link ThreadResources}, and a simulation runs the
 * same {@link CpuScheduler} and {@link NodeMemory} on virtual time. Thread-safe.
 */
public interface NodeResources {
    /**
     * Runs {@code task} asynchronously, or discards it after the node has stopped. Its long loops must call {@link
     * CurrentTask#yieldCpu}.
     *
     * @param shard the shard for which it works, whose state decides the priority at each moment
     */
    void submitTask(WorkClass workClass, @Nullable ShardId shard, Runnable task);

    /** As {@link #submitTask}, but on the calling thread, for threads that a library creates. */
    void runTask(WorkClass workClass, @Nullable ShardId shard, IORunnable task) throws IOException;

    CpuScheduler getScheduler();

    NodeMemory getMemory();

    default void submitTask(WorkClass workClass, Runnable task) {
        submitTask(workClass, null, task);
    }

    default Executor getExecutor(WorkClass workClass) {
        return getExecutor(workClass, null);
    }

    default Executor getExecutor(WorkClass workClass, @Nullable ShardId shard) {
        return task -> submitTask(workClass, shard, task);
    }

    /** See {@link MemoryAccount#reserveMemory(long)}. */
    default MemoryReservation reserveMemory(MemoryPool pool, long byteCount) {
        return getMemory().getAccount(pool).reserveMemory(byteCount);
    }

    default LoadState getLoadState() {
        return getScheduler().getReadQueue().getLoadState();
    }

    default int getCoreCount() {
        return getScheduler().getCoreCount();
    }
}
