package dev.tidemark.protocol.shard;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.transport.Request;
import java.util.List;

/** Asks an index node for the sizes of its replicas of {@code shards}, at their newest ticks. Idempotent. A node of release 0.3.0 rejects it. */
public record ShardStatsRequest(List<ShardId> shards) implements Request<ShardStatsRequest.StatsList> {
    /** {@code diskBytes} covers the replica's commits and its writer. */
    public record ShardStats(ShardId shard, long documentCount, long deletedCount, long diskBytes) {}

    /** It omits the replicas that have no exact tick. */
    public record StatsList(List<ShardStats> replicas) {}

    @Override
    public Class<StatsList> getResponseType() {
        return StatsList.class;
    }
}
