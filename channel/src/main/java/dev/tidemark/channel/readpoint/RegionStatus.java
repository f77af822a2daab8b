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
 * @param passedReplicas the replicas that keep up, but are too late for {@code point}. A relay of release 0.5.0 passes none, and sends null.
 */
public record RegionStatus(
        String region,
        String relayNode,
        Tick point,
        @Nullable Long lagMs,
        Map<String, Integer> generations,
        LinkStatus link,
        Map<String, List<ReplicaStatus>> replicas,
        List<String> unavailableNodes,
        @Nullable List<LaggingReplica> passedReplicas) {
    public RegionStatus(
            String region,
            String relayNode,
            Tick point,
            @Nullable Long lagMs,
            Map<String, Integer> generations,
            LinkStatus link,
            Map<String, List<ReplicaStatus>> replicas,
            List<String> unavailableNodes) {
        this(region, relayNode, point, lagMs, generations, link, replicas, unavailableNodes, List.of());
    }

    /** Returns whether the replica on {@code node} has reached {@code point}, or is only a fraction of a second late for it. */
    public boolean hasReachedPoint(String node, ReplicaStatus replica) {
        return replica.getNewestHeldSeqNo() >= point.seqNo() || hasPassedReplica(node, replica);
    }

    public boolean hasPassedReplica(String node, ReplicaStatus replica) {
        return passedReplicas != null && passedReplicas.contains(new LaggingReplica(node, replica.shard()));
    }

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
                        .toList(),
                passedReplicas);
    }
}
