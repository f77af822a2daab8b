package dev.tidemark.index.partition;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.index.partition.PartitionProtocol.RunningBuild;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;

/** The progress and the cancellation of one running build. Thread-safe. */
final class PartitionBuild {
    private final ShardId shard;
    private final HashRange range;
    private final long seqNo;
    private final long startNanos;
    private final double documentCount;
    private volatile long documentsDone;
    private volatile boolean cancelled;

    PartitionBuild(ShardId shard, HashRange range, long seqNo, double documentCount, long startNanos) {
        this.documentCount = documentCount;
        this.shard = shard;
        this.range = range;
        this.seqNo = seqNo;
        this.startNanos = startNanos;
    }

    ShardId getShard() {
        return shard;
    }

    RunningBuild describeBuild(long nowNanos) {
        return new RunningBuild(range, seqNo, documentsDone, TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos));
    }

    /** Throws a {@link CancellationException} after {@link #cancelBuild}. */
    void recordProgress(double doneFraction) {
        if (cancelled) {
            throw new CancellationException("no replica of shard " + shard + " needs " + range);
        }
        documentsDone = (long) (doneFraction * documentCount);
    }

    void cancelBuild() {
        cancelled = true;
    }

    boolean isCancelled() {
        return cancelled;
    }
}
