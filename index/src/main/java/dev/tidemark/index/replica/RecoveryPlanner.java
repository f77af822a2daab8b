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
                .filter(peer -> peer.getValue().state() == State.FOLLOWING
                        && !peer.getValue().heldTicks().isEmpty()
                        && peer.getValue().getNewestHeldSeqNo() >= requiredSeqNo)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the peer whose backfill has copied the most documents, if that is more than {@code documentsDone}. */
    Optional<String> findBackfillingPeer(long documentsDone) {
        return region.findPeers(shard).entrySet().stream()
                .filter(peer -> peer.getValue().state() == State.BACKFILLING
                        && peer.getValue().documentsDone() > documentsDone)
                .max(Comparator.comparingLong(peer -> peer.getValue().documentsDone()))
                .map(Map.Entry::getKey);
    }

    /** Returns whether a peer may still become a copy source by replay alone. */
    boolean hasFollowingPeer() {
        return region.findPeers(shard).values().stream().anyMatch(peer -> peer.state() == State.FOLLOWING);
    }

    /** Returns whether a peer has a commit so far past {@code seqNo} that copying it beats replaying. */
    boolean isCopyFasterThanReplay(long seqNo) {
        return region.findPeers(shard).values().stream()
                .anyMatch(peer -> peer.state() == State.FOLLOWING
                        && !peer.heldTicks().isEmpty()
                        && peer.replayFloorSeqNo() - seqNo > MAX_REPLAY_DISTANCE);
    }

    /**
     * Returns whether this replica is the one that backfills: of the live ones, that with the most documents copied,
     * then the first in placement order. Reports only understate progress, so two never both yield for long.
     */
    boolean isBackfillRunner(long documentsDone) {
        Map<String, ReplicaStatus> peers = region.findPeers(shard);
        boolean precedesThisNode = true;
        for (String node : region.listPlacedNodes(shard)) {
            ReplicaStatus peer = peers.get(node);
            if (node.equals(region.getNode().name())) {
                precedesThisNode = false;
            } else if (region.isLive(node) && (peer == null || peer.state() == State.BACKFILLING)) {
                long peerDocumentsDone = peer == null ? 0 : peer.documentsDone();
                if (peerDocumentsDone > documentsDone || (peerDocumentsDone == documentsDone && precedesThisNode)) {
                    return false;
                }
            }
        }
        return true;
    }
}
