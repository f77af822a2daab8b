package dev.tidemark.gateway.read;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.gateway.read.ReplicaRouter.Assignment;
import java.util.List;

/**
 * Routes consecutive reads of one batch to the same nodes, so that their calls and responses share packets and
 * wake-ups. See journal/search-fixed-cost.md. Thread-safe.
 */
final class ReadGroup {
    /** Two reads for each core of a typical index node. */
    private static final int MAX_READ_COUNT = 16;

    private List<ShardId> shards = List.of();
    private List<Assignment> assignments = List.of();
    private int readCount;

    /** The calls of one read. Only the first read of a group has {@link ReplicaRouter#assignProbes probes}. */
    record Route(List<Assignment> assignments, List<Assignment> probes) {}

    synchronized Route routeRead(ScatterSession session, List<ShardId> readShards, long nowNanos) {
        if (readCount < MAX_READ_COUNT && readShards.equals(shards) && acceptsRead(nowNanos)) {
            readCount++;
            return new Route(assignments, List.of());
        }
        shards = readShards;
        assignments = session.router().assignShards(session, readShards, List.of());
        readCount = 1;
        return new Route(assignments, session.router().assignProbes(session, assignments));
    }

    private boolean acceptsRead(long nowNanos) {
        for (Assignment assignment : assignments) {
            if (!assignment.node().acceptsGroup(nowNanos)) {
                return false;
            }
        }
        return !assignments.isEmpty();
    }
}
