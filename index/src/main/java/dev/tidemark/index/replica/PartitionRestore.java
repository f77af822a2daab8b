package dev.tidemark.index.replica;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.partition.PartitionCollector;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.ShardStorage;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides for how long one replica is restored from partitions, instead of from a peer's commit or from home. Confined to the event loop. */
final class PartitionRestore {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionRestore.class);

    /** A shard with a range that no node can build for this long is backfilled from home. */
    private static final Duration SOURCE_TIMEOUT = Duration.ofSeconds(30);

    /** After so many gaps in the replay of partitions, it continues from home, which keeps its progress, so that it ends. */
    private static final int MAX_RESTART_COUNT = 3;

    private final ApplierFactory factory;
    private final ShardId shard;
    private final ShardStorage storage;

    private long minimumSeqNo;
    private boolean prefersCopy;

    /** The read point at the end of the last pause, during which the replica retained no log. */
    private long resumeSeqNo;

    private boolean gapPrecedesResume;

    /** Never cleared, because two replicas that returned to their partitions in turn would each yield the backfill to the other. */
    private boolean lacksSource;

    private int restartCount;

    PartitionRestore(ApplierFactory factory, ShardStorage storage) {
        this.factory = factory;
        this.storage = storage;
        shard = factory.shard();
    }

    /** Returns whether the replica may begin to collect partitions. */
    boolean isApplicable(RegionSnapshot region, boolean hasCopySource) {
        return !lacksSource
                && !(prefersCopy && hasCopySource)
                && region.findPartitionedGeneration(shard).isPresent();
    }

    /** The relays have kept the log since the last pause, so a gap before its end leaves the later partitions usable. */
    void recordGap(long appliedSeqNo) {
        prefersCopy = true;
        gapPrecedesResume = appliedSeqNo < resumeSeqNo;
    }

    /** Returns whether newer partitions may replace those from before a gap, of which only home has the tombstones. */
    boolean tryRestart() {
        return restartCount++ < MAX_RESTART_COUNT;
    }

    /** The replica can replay from {@code replayableSeqNo}. Returns nothing if the caller must try again later. */
    Optional<PartitionCollector> openCollector(long replayableSeqNo, Consumer<Commit> onAssembled) {
        minimumSeqNo = Math.max(
                gapPrecedesResume ? resumeSeqNo : replayableSeqNo,
                factory.generation().beginSeqNo());
        PartitionCollector.Target target = new PartitionCollector.Target(
                shard,
                factory.getRange(),
                minimumSeqNo,
                storage,
                factory.replicaScope(),
                factory.getExecutors().disk());
        return PartitionCollector.openCollector(factory.partitionHost(), target, onAssembled);
    }

    /** Updates {@code collector}, and returns whether it continues. With {@code idle}, the read point has stopped moving. */
    boolean reviseCollection(
            RegionSnapshot region, PartitionCollector collector, boolean paused, boolean idle, boolean hasCopySource) {
        // The old replicas of a region that replays the log become sources once they reach the new generation.
        boolean awaitsReplay = !idle && region.getPointSeqNo() < minimumSeqNo;
        collector.updateCollection(paused || awaitsReplay || region.awaitsActiveGeneration(shard));
        if (paused) {
            resumeSeqNo = region.getPointSeqNo();
        }
        if (collector.isAssembling()) {
            return true;
        }
        prefersCopy = hasCopySource && collector.prefersCopy();
        lacksSource = collector.hasLackedSourceFor(SOURCE_TIMEOUT);
        if (lacksSource) {
            LOG.warn("Shard {} is backfilled from home, because no node of the region can build all of it", shard);
        }
        return region.isRestoredHere(shard) && isApplicable(region, hasCopySource);
    }
}
