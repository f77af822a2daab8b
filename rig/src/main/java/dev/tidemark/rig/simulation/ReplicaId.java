package dev.tidemark.rig.simulation;

import dev.tidemark.core.catalog.ShardId;

/** The replica of {@code shard} on {@code node}. */
record ReplicaId(String node, ShardId shard) {
    @Override
    public String toString() {
        return node + "/" + shard;
    }
}
