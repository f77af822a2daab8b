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
import java.util.function.LongPredicate;

/**
 * I5: a published point is synced on a majority of the relays, and no replica deletes the commit that leads back to
 * it. {@link IsolatedPowerLoss} then demands that the region does serve the point after a power loss.
 */
final class DurabilityChecker extends Checker {
    private final Map<String, Long> highestSyncedSeqNos = new HashMap<>();
    private final Map<String, Long> storedSeqNos = new HashMap<>();
    private final Map<ReplicaId, Long> openSeqNos = new HashMap<>();
    private final Map<ReplicaId, Long> firstHeldSeqNos = new HashMap<>();
    private final Set<String> damagedNodes = new HashSet<>();

    DurabilityChecker(Reference reference) {
        super("I5", reference);
    }

    /** Notes that {@code node} may have lost synced data. */
    void recordDiskDamage(NodeSpec node) {
        damagedNodes.add(node.name());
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
        openSeqNos.put(replica, getPointSeqNo(replica));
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

    /** Returns whether the replica was dropped at or before the point, and a successor has held a tick up to it. */
    private boolean hasMoved(ReplicaId replica, String region) {
        long pointSeqNo = getPointSeqNo(replica);
        return isDropped(replica, region, pointSeqNo)
                && history.listCatalogSeqNosFrom(pointSeqNo).stream()
                        .flatMap(seqNo -> history.listHolders(region, replica.shard(), seqNo).stream())
                        .anyMatch(node -> !node.equals(replica.node())
                                && firstHeldSeqNos.getOrDefault(new ReplicaId(node, replica.shard()), Long.MAX_VALUE)
                                        <= pointSeqNo);
    }

    /** A deletion that follows a drop may still be in progress when a later catalog places the replica again. */
    private boolean isDropped(ReplicaId replica, String region, long pointSeqNo) {
        LongPredicate isPlacedAt =
                seqNo -> history.listHolders(region, replica.shard(), seqNo).contains(replica.node());
        long openSeqNo = openSeqNos.getOrDefault(replica, pointSeqNo);
        return !isPlacedAt.test(pointSeqNo)
                || history.listCatalogSeqNosFrom(openSeqNo).stream()
                        .anyMatch(seqNo -> seqNo > openSeqNo
                                && seqNo <= pointSeqNo
                                && isPlacedAt.test(seqNo - 1)
                                && !isPlacedAt.test(seqNo));
    }

    private long getPointSeqNo(ReplicaId replica) {
        return points.getPoint(topology.getNode(replica.node()).region()).seqNo();
    }
}
