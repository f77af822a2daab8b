package dev.tidemark.gateway.verify;

import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.transport.Address;
import java.util.ArrayList;
import java.util.List;

/** One replica that is verified, and the hash range of its shard. */
record ReplicaTarget(String region, String node, ShardId shard, HashRange range) {

    /** Returns the replicas of the generation that is active in each region. */
    static List<ReplicaTarget> listTargets(IndexMetadata index, Topology topology) {
        List<ReplicaTarget> targets = new ArrayList<>();
        for (String region : topology.listRegions()) {
            Generation generation = index.getActiveGeneration(region);
            for (ShardId shard : index.listShards(generation)) {
                HashRange range = HashRange.ofShard(
                        shard.shardNumber(), generation.layout().shardCount());
                generation
                        .listReplicaNodes(region, shard.shardNumber())
                        .forEach(node -> targets.add(new ReplicaTarget(region, node, shard, range)));
            }
        }
        return targets;
    }

    Address getAddress() {
        return new Address(node, Role.INDEX);
    }
}
