package dev.tidemark.index.runtime;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.resources.NodeResources;
import dev.tidemark.core.resources.WorkClass;
import java.util.concurrent.Executor;

/**
 * The executors for the blocking work of a shard.
 *
 * @param live applies the live stream and opens readers; at most one task per subscription
 * @param bulk indexes backfill chunks
 * @param disk opens, commits, verifies, copies and deletes files
 */
public record IndexExecutors(Executor live, Executor bulk, Executor disk) {
    public static IndexExecutors createExecutors(NodeResources resources, ShardId shard) {
        return new IndexExecutors(
                resources.getExecutor(WorkClass.APPLY, shard),
                resources.getExecutor(WorkClass.BACKFILL, shard),
                resources.getExecutor(WorkClass.STORAGE, shard));
    }
}
