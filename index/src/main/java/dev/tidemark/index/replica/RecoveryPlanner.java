package dev.tidemark.index.replica;

import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.channel.readpoint.ReplicaStatus.State;
import dev.tidemark.core.catalog.ShardId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides how a replica that is not exact becomes so. Each replica decides alone, from reports that may be outdated. A
 * wrong decision costs a redundant transfer or a delay, and never correctness.
 */
record RecoveryPlanner(RegionSnapshot region, ShardId shard) {
    /** Replaying up to this many positions is cheaper than waiting for a copy. */
    private static final long MAX_REPLAY_DISTANCE = 100_000;

    /** Returns the peers that are exact at or past {@code requiredSeqNo}. */
    List<String> listCopySources(long requiredSeqNo) {
        return region.findPeers(shard).entrySet().stream()
                .filter(peer -> peer.getValue().getState() == State.FOLLOWING
                        && !peer.getValue().heldTicks().isEmpty()
                        && peer.getValue().getNewestHeldSeqNo() >= requiredSeqNo)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the peer whose backfill has the highest priority, if that is above {@code priority}. */
    Optional<String> findBackfillingPeer(long priority) {
        return region.findPeers(shard).entrySet().stream()
                .filter(peer -> peer.getValue().getState() == State.BACKFILLING
                        && peer.getValue().getBackfillPriority() > priority)
                .max(Comparator.comparingLong(peer -> peer.getValue().getBackfillPriority()))
                .map(Map.Entry::getKey);
    }

    /** Returns whether a peer may still become a copy source by replay alone. */
    boolean hasFollowingPeer() {
        return region.findPeers(shard).values().stream().anyMatch(peer -> peer.getState() == State.FOLLOWING);
    }

    /** Returns whether a live peer has not yet opened its replica, which may have commits. */
    boolean hasUnopenedPeer() {
        Map<String, ReplicaStatus> peers = region.findPeers(shard);
        return region.listPlacedNodes(shard).stream()
                .filter(node -> !node.equals(region.getNode().name()) && region.isLive(node))
                .map(peers::get)
                .anyMatch(peer -> peer == null || peer.phase() == ReplicaStatus.Phase.OPENING);
    }

    /** Returns whether a peer has a commit so far past {@code seqNo} that copying it beats replaying. */
    boolean isCopyFasterThanReplay(long seqNo) {
        return region.findPeers(shard).values().stream()
                .anyMatch(peer -> peer.getState() == State.FOLLOWING
                        && !peer.heldTicks().isEmpty()
                        && peer.minRetainedSeqNo() - seqNo > MAX_REPLAY_DISTANCE);
    }

    /**
     * Returns whether this replica is the one that backfills: of the live ones, that with the highest priority,
     * then the first in placement order. Reports only understate progress, so two never both yield for long.
     */
    boolean isBackfillRunner(long priority) {
        Map<String, ReplicaStatus> peers = region.findPeers(shard);
        boolean precedesThisNode = true;
        for (String node : region.listPlacedNodes(shard)) {
            ReplicaStatus peer = peers.get(node);
            if (node.equals(region.getNode().name())) {
                precedesThisNode = false;
            } else if (region.isLive(node) && (peer == null || peer.getState() == State.BACKFILLING)) {
                long peerPriority = peer == null ? 0 : peer.getBackfillPriority();
                if (peerPriority > priority || (peerPriority == priority && precedesThisNode)) {
                    return false;
                }
            }
        }
        return true;
    }
}
