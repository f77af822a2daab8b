package dev.tidemark.channel.readpoint;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Tick;
import java.util.List;
import java.util.Map;

/** An index node's connection to the read point of its region. Thread-safe. */
public interface RegionLink {
    /**
     * What the relays tell an index node.
     *
     * @param point published: a majority of the relays holds it, so no later read uses an older tick. Never decreases
     *     within one process.
     * @param pointCatalog the catalog at {@code point}; the node keeps the replicas that it names
     * @param latestCatalog the newest catalog in the region; the node runs the replicas that it names
     * @param latestTick the newest tick in the region; a subscription after it starts at the head of the stream
     * @param replicas by index node, as in {@link RegionStatus}; up to 250 ms old, plus 5 ms for each index node
     *     above 20
     * @param confirmedNanos on the event loop's clock: {@code latestTick} is at or past every point that was published
     *     before this time, and {@code replicas} was read after it. It stops advancing on a node that is cut off.
     */
    record View(
            Tick point,
            Catalog pointCatalog,
            Catalog latestCatalog,
            Tick latestTick,
            Map<String, List<ReplicaStatus>> replicas,
            long confirmedNanos) {
        /** Returns whether the relays have passed a re-seed that the point has yet to pass. */
        public boolean isPointSuperseded() {
            return point.seqNo() < latestCatalog.history().reseedSeqNo();
        }
    }

    /** Sets a replica's status, and reports at once if its held ticks or its state changed. */
    void updateReplica(ReplicaStatus status);

    void removeReplica(ShardId shard);
}
