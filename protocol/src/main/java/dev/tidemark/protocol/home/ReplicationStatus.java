package dev.tidemark.protocol.home;

import dev.tidemark.core.catalog.WriteHold;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /_replication}.
 *
 * @param regions by region, in topology order
 */
public record ReplicationStatus(
        String homeRegion,
        String leaderNode,
        long committedSeqNo,
        Map<String, RegionReplication> regions,
        @Nullable WriteHold writeHold) {
    /** The lower-case name is the API's {@code state}. */
    public enum State {
        LIVE,
        REPLAYING,
        BACKFILLING,
        UNREACHABLE
    }

    /**
     * One region, as it last reported itself.
     *
     * @param parentRegion the region that feeds it, or null if none is known
     * @param lagMs null if no bound is known
     * @param generations by index name: the generation that answers at {@code watermark}
     */
    public record RegionReplication(
            State state,
            @Nullable String parentRegion,
            long watermark,
            @Nullable Long lagMs,
            Map<String, Integer> generations,
            long snapshotCatchUpCount,
            long liveWanBytes,
            long bulkWanBytes,
            boolean historyMismatch) {}
}
