package dev.tidemark.index.runtime;

import dev.tidemark.core.catalog.ShardId;
import java.io.IOException;

/** Schedules work that has a thread of its own, such as a flush or a merge. */
public interface TaskRunner {
    /** Runs {@code action} on the calling thread, as {@code servingClass} while the generation of {@code shard} serves. */
    void runTask(ShardId shard, WorkClass servingClass, TaskScope.Action action) throws IOException;
}
