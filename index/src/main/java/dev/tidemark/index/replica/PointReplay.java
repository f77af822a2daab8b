package dev.tidemark.index.replica;

import dev.tidemark.channel.Checkpoint;
import dev.tidemark.channel.readpoint.RegionLink;
import dev.tidemark.index.apply.HeldTick;
import dev.tidemark.index.apply.HeldTicks;
import dev.tidemark.index.apply.ShardApplier;
import dev.tidemark.index.apply.StreamPosition;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reopens a published point that the replica has passed, by replay from a commit into a temporary writer. The replica's
 * own writer is not disturbed. Confined to the event loop.
 */
final class PointReplay implements ShardApplier.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(PointReplay.class);

    private final ApplierFactory factory;
    private final HeldTicks heldTicks;
    private final long pointSeqNo;
    private final boolean pointSuperseded;
    private Runnable stopAction = () -> {};
    private boolean stopped;

    /** Starts the replay from {@code base}, or from the empty beginning of generation 1. */
    PointReplay(
            ApplierFactory factory,
            CommitManager commitManager,
            ShardStorage storage,
            HeldTicks heldTicks,
            @Nullable Commit base,
            long pointSeqNo) {
        this.factory = factory;
        this.heldTicks = heldTicks;
        this.pointSeqNo = pointSeqNo;
        pointSuperseded = factory.viewSupplier().get().isPointSuperseded();
        StreamPosition start = base == null ? factory.getInitialPosition() : StreamPosition.ofState(base.state());
        LOG.info("Shard {} reopens the read point {} from seqNo {}", factory.shard(), pointSeqNo, start.seqNo());
        commitManager.submitTask(() -> storage.openWriter(base), writer -> startApplier(writer, start));
    }

    @Override
    public long getPointSeqNo() {
        return pointSeqNo;
    }

    @Override
    public void onSnapshot(HeldTick held) {
        if (held.getSeqNo() == pointSeqNo) {
            heldTicks.addTick(held);
        } else {
            releaseResource(held);
        }
        if (held.getSeqNo() >= pointSeqNo) {
            stop();
        }
    }

    @Override
    public void onGap(Checkpoint checkpoint) {
        LOG.warn("Shard {} cannot reopen the read point {}: the relays lack the records", factory.shard(), pointSeqNo);
        stop();
    }

    /** Returns whether the point has moved, or a re-seed has since ended the subscriptions that lead to it. */
    boolean isObsolete(RegionLink.View view) {
        return view.point().seqNo() != pointSeqNo || view.isPointSuperseded() != pointSuperseded;
    }

    void stop() {
        if (!stopped) {
            stopped = true;
            stopAction.run();
        }
    }

    private void startApplier(ShardWriter writer, StreamPosition start) {
        if (stopped) {
            releaseResource(writer);
            return;
        }
        ShardApplier applier = factory.startPointApplier(writer, start, this);
        stopAction = () -> applier.stop(_ -> releaseResource(writer));
    }

    private void releaseResource(AutoCloseable resource) {
        TaskScope scope = factory.replicaScope();
        Executor executor = factory.getExecutors().disk();
        scope.releaseResource(executor, resource);
    }
}
