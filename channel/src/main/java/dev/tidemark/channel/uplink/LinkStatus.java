package dev.tidemark.channel.uplink;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A relay's view of its place in the relay tree.
 *
 * @param parentNode the node that feeds this relay, or null while none does
 * @param parentRegion the region that feeds this relay's region, or null while none does
 * @param routeToHome the relays of other regions that the stream passes through, nearest first
 * @param receivedSeqNo the end of the gapless prefix that the relay has received
 * @param liveWanBytes received from other regions on the live lane by this process
 * @param bulkWanBytes received from other regions on the bulk lane by this process
 * @param gapCount how often this relay's log has restarted past a gap
 * @param historyMismatch whether the parent's history conflicts with this relay's
 * @param reseeding whether a re-seed that the read point has yet to pass resolves that mismatch
 * @param syncedSeqNo the end of the received prefix that is durable, which the read point waits for
 * @param copyingRelays the voting relays, and in a region's status also its log nodes, that still copy the retained log from a peer
 * @param removedNodes the revoked names in the relay's last catalog; in a region's status, only during a mismatch, and during a re-seed those at the read point
 */
public record LinkStatus(
        @Nullable String parentNode,
        @Nullable String parentRegion,
        List<String> routeToHome,
        long receivedSeqNo,
        long liveWanBytes,
        long bulkWanBytes,
        long gapCount,
        boolean historyMismatch,
        boolean reseeding,
        long syncedSeqNo,
        List<String> copyingRelays,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> removedNodes) {
    public LinkStatus {
        copyingRelays = Objects.requireNonNullElse(copyingRelays, List.of());
        removedNodes = Objects.requireNonNullElse(removedNodes, List.of());
    }

    public LinkStatus(
            @Nullable String parentNode,
            @Nullable String parentRegion,
            List<String> routeToHome,
            long receivedSeqNo,
            long liveWanBytes,
            long bulkWanBytes,
            long gapCount,
            boolean historyMismatch) {
        this(
                parentNode,
                parentRegion,
                routeToHome,
                receivedSeqNo,
                liveWanBytes,
                bulkWanBytes,
                gapCount,
                historyMismatch,
                false,
                receivedSeqNo,
                List.of(),
                List.of());
    }

    /** Returns whether the relay has another history than home, and no re-seed is replacing it. */
    public boolean needsReseed() {
        return historyMismatch && !reseeding;
    }

    public LinkStatus addCopyingNodes(List<String> nodes) {
        return new LinkStatus(
                parentNode,
                parentRegion,
                routeToHome,
                receivedSeqNo,
                liveWanBytes,
                bulkWanBytes,
                gapCount,
                historyMismatch,
                reseeding,
                syncedSeqNo,
                Stream.concat(copyingRelays.stream(), nodes.stream()).distinct().toList(),
                removedNodes);
    }

    /** {@code pointRemovedNodes} are the revoked names at the read point, which stays in a superseded history longer than the relay's log. */
    public LinkStatus withHistoryMismatch(boolean conflicting, boolean superseded, List<String> pointRemovedNodes) {
        return new LinkStatus(
                parentNode,
                parentRegion,
                routeToHome,
                receivedSeqNo,
                liveWanBytes,
                bulkWanBytes,
                gapCount,
                conflicting || superseded,
                superseded && !conflicting,
                syncedSeqNo,
                copyingRelays,
                conflicting ? removedNodes : superseded ? pointRemovedNodes : List.of());
    }
}
