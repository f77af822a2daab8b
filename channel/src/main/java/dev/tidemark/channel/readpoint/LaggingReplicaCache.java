package dev.tidemark.channel.readpoint;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Tick;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Computes the lagging replicas once for each value of a relay's register. Confined to the loop. */
final class LaggingReplicaCache {
    /** Bounds every exchange reply. A replica that is not named declines the read, which costs one round trip. */
    private static final int MAX_REPLICA_COUNT = 128;

    private final String region;
    private final Supplier<Map<String, List<ReplicaStatus>>> replicasByNode;
    private Tick cachedTick = Tick.ZERO;
    private List<LaggingReplica> laggingReplicas = List.of();

    LaggingReplicaCache(String region, Supplier<Map<String, List<ReplicaStatus>>> replicasByNode) {
        this.region = region;
        this.replicasByNode = replicasByNode;
    }

    List<LaggingReplica> listReplicas(Tick tick, Catalog catalog) {
        if (!tick.equals(cachedTick)) {
            cachedTick = tick;
            laggingReplicas = replicasByNode.get().entrySet().stream()
                    .flatMap(node -> node.getValue().stream()
                            .filter(replica ->
                                    !replica.heldTicks().contains(tick) && isServing(replica.shard(), catalog))
                            .map(replica -> new LaggingReplica(node.getKey(), replica.shard())))
                    .limit(MAX_REPLICA_COUNT)
                    .toList();
        }
        return laggingReplicas;
    }

    private boolean isServing(ShardId shard, Catalog catalog) {
        return catalog.findIndex(shard.indexId())
                .filter(index -> index.getActiveGeneration(region).number() == shard.generation())
                .isPresent();
    }

    /** A node with a lagging replica may have opened the tick since its previous report. */
    void observeReport(String node) {
        if (laggingReplicas.stream().anyMatch(replica -> replica.node().equals(node))) {
            cachedTick = Tick.ZERO;
        }
    }
}
