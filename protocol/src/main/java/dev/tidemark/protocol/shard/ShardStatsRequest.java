package dev.tidemark.protocol.shard;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.transport.Request;
import java.util.List;

/**
 * Asks an index node for the sizes of its replicas of {@code shards}, at their newest ticks. Idempotent.
 *
 * @param pointSeqNo the position of the gateway's read point
 */
public record ShardStatsRequest(List<ShardId> shards, long pointSeqNo) implements Request<ShardStatsRequest.StatsList> {
    /**
     * Both flags are false from release 0.4.0.
     *
     * @param diskBytes covers the replica's commits and its writer
     * @param lagging whether the measured tick is before {@code pointSeqNo}
     * @param recovering whether the replica has reached no read point since it was opened
     */
    public record ShardStats(
            ShardId shard,
            long documentCount,
            long deletedCount,
            long diskBytes,
            boolean lagging,
            boolean recovering) {}

    /** It omits the replicas that have no exact tick. */
    public record StatsList(List<ShardStats> replicas) {}

    @Override
    public Class<StatsList> getResponseType() {
        return StatsList.class;
    }
}
