package dev.tidemark.index.runtime;

import dev.tidemark.core.catalog.ShardId;
import java.util.Set;
import java.util.concurrent.Executor;

/** Runs the blocking work of replicas: a {@link CpuScheduler} in a node, {@link IndexExecutors} in a simulation. */
public interface ShardScheduler {
    IndexExecutors getExecutors(ShardId shard);

    /** Returns the executor that scans a serving generation for a rebuild. */
    Executor getScanExecutor();

    /** Replaces the set of shards whose generation does not serve. It also applies to their running tasks. */
    void setBackgroundShards(Set<ShardId> shards);
}
