package dev.tidemark.channel.readpoint;

import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.record.Tick;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One relay's view of its region. It serves routing and monitoring; a read takes its point from an exchange.
 *
 * @param point a read point that a majority of the relays holds
 * @param lagMs the upper bound on the lag of {@code point}, or null if none is known
 * @param generations by index name: the generation that answers at {@code point}
 * @param replicas by index node, for the nodes that have reported recently. Each lists only its oldest tick, its
 *     newest, and {@code point} if it holds that.
 * @param unavailableNodes the region's nodes that are down or still recovering
 */
public record RegionStatus(
        String region,
        String relayNode,
        Tick point,
        @Nullable Long lagMs,
        Map<String, Integer> generations,
        LinkStatus link,
        Map<String, List<ReplicaStatus>> replicas,
        List<String> unavailableNodes) {
    /** Returns this status with {@code nodes} unavailable, and without their replicas. */
    public RegionStatus withoutNodes(List<String> nodes) {
        Map<String, List<ReplicaStatus>> remaining = new LinkedHashMap<>(replicas);
        nodes.forEach(remaining::remove);
        return new RegionStatus(
                region,
                relayNode,
                point,
                lagMs,
                generations,
                link,
                remaining,
                Stream.concat(unavailableNodes.stream(), nodes.stream())
                        .distinct()
                        .toList());
    }
}
