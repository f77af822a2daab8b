package dev.tidemark.rig.simulation;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.record.Tick;
import dev.tidemark.index.store.ShardState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * I5: a published point is synced on a majority of the relays, and no replica deletes the commit that leads back to
 * it. {@link IsolatedPowerLoss} then demands that the region does serve the point after a power loss.
 */
final class DurabilityChecker extends Checker {
    private final Map<String, Long> highestSyncedSeqNos = new HashMap<>();
    private final Map<String, Long> storedSeqNos = new HashMap<>();
    private final Map<ReplicaId, Long> withdrawalSeqNos = new HashMap<>();
    private final Map<ReplicaId, Long> firstHeldSeqNos = new HashMap<>();
    private final Set<String> damagedNodes = new HashSet<>();
    private final Set<String> votedRelays = new HashSet<>();

    DurabilityChecker(Reference reference) {
        super("I5", reference);
    }

    /** Notes that {@code node} may have lost synced data. */
    void recordDiskDamage(NodeSpec node) {
        damagedNodes.add(node.name());
        votedRelays.remove(node.name());
    }

    void recordVote(String relay) {
        votedRelays.add(relay);
    }

    /** Counts the voters at the point that have not voted since their disk was created or damaged. */
    long countEmptyRegisters(String region) {
        return history.getCatalogAt(points.getPoint(region).seqNo()).topology().listVotingRelays(region).stream()
                .filter(relay -> !votedRelays.contains(relay))
                .count();
    }

    /** Returns whether {@code node} has ever lost synced data. */
    boolean isDamaged(NodeSpec node) {
        return damagedNodes.contains(node.name());
    }

    void checkSyncedTick(NodeSpec relay, Tick tick) {
        Long storedSeqNo = storedSeqNos.put(relay.name(), tick.seqNo());
        highestSyncedSeqNos.merge(relay.name(), tick.seqNo(), Math::max);
        if (storedSeqNo != null && tick.seqNo() < storedSeqNo && !damagedNodes.contains(relay.name())) {
            reportViolation("relay " + relay.name() + " is at " + tick + " after it has synced seqNo " + storedSeqNo);
        }
    }

    void checkPoint(String region, Tick point) {
        long syncedCount = topology.listNodes(region, Role.RELAY).stream()
                .filter(relay -> history.hasBeenVoter(region, relay))
                .filter(relay -> highestSyncedSeqNos.getOrDefault(relay, 0L) >= point.seqNo())
                .count();
        if (syncedCount < 2) {
            reportViolation("region " + region + " publishes " + point + ", which " + syncedCount + " relays synced");
        }
    }

    void checkCommitDeletion(ReplicaId replica, ShardState deleted, List<ShardState> remaining) {
        long pointSeqNo = getPointSeqNo(replica);
        if (deleted.isExact()
                && deleted.getSeqNo() <= pointSeqNo
                && remaining.stream().noneMatch(state -> state.isExact() && state.getSeqNo() <= pointSeqNo)) {
            reportViolation(replica + " deletes its last commit at or before the point " + pointSeqNo);
        }
    }

    void recordShardOpening(ReplicaId replica) {
        withdrawalSeqNos.remove(replica);
    }

    /** Notes that a node, which knows the point {@code pointSeqNo}, has stopped reporting {@code replica}. */
    void recordWithdrawal(ReplicaId replica, long pointSeqNo) {
        withdrawalSeqNos.putIfAbsent(replica, pointSeqNo);
    }

    void recordHeldTick(ReplicaId replica, Tick tick) {
        firstHeldSeqNos.merge(replica, tick.seqNo(), Math::min);
    }

    void checkShardDeletion(ReplicaId replica) {
        ShardId shard = replica.shard();
        String region = topology.getNode(replica.node()).region();
        if (history.listActiveShards(region, getPointSeqNo(replica)).contains(shard) && !hasMoved(replica, region)) {
            reportViolation(replica + " is deleted although the point " + getPointSeqNo(replica) + " reads it");
        }
        // A deleted replica is no successor until it holds a tick again.
        firstHeldSeqNos.remove(replica);
    }

    /**
     * Returns whether the replica was dropped between its withdrawal and the point, and a node that has been a holder since
     * then has a copy that has held a tick up to the point. A later catalog may place the replica again while it is deleted.
     */
    private boolean hasMoved(ReplicaId replica, String region) {
        long pointSeqNo = getPointSeqNo(replica);
        List<Long> seqNosSinceDrop =
                history.listCatalogSeqNosFrom(withdrawalSeqNos.getOrDefault(replica, pointSeqNo)).stream()
                        .dropWhile(seqNo -> history.listHolders(region, replica.shard(), seqNo)
                                .contains(replica.node()))
                        .toList();
        return !seqNosSinceDrop.isEmpty()
                && seqNosSinceDrop.getFirst() <= pointSeqNo
                && seqNosSinceDrop.stream()
                        .flatMap(seqNo -> history.listHolders(region, replica.shard(), seqNo).stream())
                        .anyMatch(node -> !node.equals(replica.node())
                                && firstHeldSeqNos.getOrDefault(new ReplicaId(node, replica.shard()), Long.MAX_VALUE)
                                        <= pointSeqNo);
    }

    private long getPointSeqNo(ReplicaId replica) {
        return points.getPoint(topology.getNode(replica.node()).region()).seqNo();
    }
}
