package dev.tidemark.index.runtime;

import dev.tidemark.core.catalog.ShardId;
import java.io.IOException;
import java.util.Set;

/** Schedules work that has a thread of its own, such as a flush or a merge. */
public interface TaskRunner {
    /** Runs {@code action} on the calling thread, as {@code servingClass} while the generation of {@code shard} serves. */
    void runTask(ShardId shard, WorkClass servingClass, TaskScope.Action action) throws IOException;

    /** As {@link #runTask}, for a merge that only reclaims space or joins segments that are large already. */
    default void runLargeMerge(ShardId shard, TaskScope.Action action) throws IOException {
        runTask(shard, WorkClass.MAINTENANCE, action);
    }

    /** Replaces the set of shards for which a live record waits. Their tasks do not yield meanwhile. It does not block. */
    default void setBlockingShards(Set<ShardId> shards) {}

    /** Returns whether the work of {@code shard} is {@link WorkClass#BACKGROUND} at this moment. */
    default boolean isBackground(ShardId shard) {
        return false;
    }
}
