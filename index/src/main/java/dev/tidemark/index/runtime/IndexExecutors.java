package dev.tidemark.index.runtime;

import dev.tidemark.core.catalog.ShardId;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * The executors for the blocking work of a shard. As a scheduler, it uses them for every shard, without priorities.
 *
 * @param live applies the live stream and opens readers; at most one task per subscription
 * @param bulk indexes backfill chunks
 * @param disk opens, commits, verifies, copies and deletes files
 */
public record IndexExecutors(Executor live, Executor bulk, Executor disk) implements ShardScheduler {
    @Override
    public IndexExecutors getExecutors(ShardId shard) {
        return this;
    }

    @Override
    public Executor getScanExecutor() {
        return bulk;
    }

    @Override
    public void setBackgroundShards(Set<ShardId> shards) {}
}
