package dev.tidemark.index.lucene;

import dev.tidemark.channel.readpoint.DiskUsage;
import dev.tidemark.index.store.DiskPressure;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.apache.lucene.index.MergePolicy;

/**
 * Divides the free disk space of an index node. As it shrinks, work gives way in this order:
 *
 * <ol>
 *   <li>Merges become smaller, and reclaim deleted documents sooner.
 *   <li>Generations that do not serve stop growing, and are then deleted ({@link DiskPressure}).
 *   <li>The largest shards stop flushing, which leaves the rest to smaller ones.
 * </ol>
 *
 * <p>See journal/resource-budgets.md. Thread-safe.
 */
final class DiskBudget {
    private static final long POLL_INTERVAL_MILLIS = 200;

    /** The space for serving generations alone is a tenth of the disk, and at most this. */
    private static final long MAX_RESERVE_BYTES = 1L << 30;

    /** The share of the free space that merges may take. */
    private static final double MERGE_SHARE = 0.75;

    private static final double SINGLE_MERGE_SHARE = 0.4;

    /** The share for generations that do not serve, which need most of the space for their own growth. */
    private static final double BACKGROUND_MERGE_SHARE = 0.4;

    /** A smaller merge needs no reservation. */
    static final long MIN_RESERVED_BYTES = 32 << 20;

    /** A merge of this size occupies a core for long, and its size in page cache. */
    static final long EXCLUSIVE_MERGE_BYTES = 512 << 20;

    private static final double MIN_DELETED_PERCENT = 5;

    /** The space of one running merge. */
    interface Reservation extends AutoCloseable {
        @Override
        void close();
    }

    /** Guarded by the budget. The bytes include what merges have written already, which errs on the safe side. */
    private static final class RunningMerges {
        long reservedBytes;
        int exclusiveCount;
    }

    private final int maxExclusiveCount;
    private final LongSupplier freeBytes;
    private final LongSupplier totalBytes;
    private final RunningMerges servingMerges = new RunningMerges();
    private final RunningMerges backgroundMerges = new RunningMerges();

    /** For every four of {@code coreCount}, serving generations run one merge of 512 MB or more, and so do the others. */
    DiskBudget(int coreCount, LongSupplier freeBytes, LongSupplier totalBytes) {
        maxExclusiveCount = Math.max(1, coreCount / 4);
        this.freeBytes = freeBytes;
        this.totalBytes = totalBytes;
    }

    /** Returns the size of a merge that can still start when half of the free space is gone. */
    long getMaxMergeBytes() {
        return Math.max(MIN_RESERVED_BYTES, (long) (freeBytes.getAsLong() * BACKGROUND_MERGE_SHARE / 2));
    }

    /** Returns the size of a serving generation's merge, beside which smaller ones can start until it ends. */
    long getMaxServingMergeBytes() {
        return Math.max(MIN_RESERVED_BYTES, (long) (freeBytes.getAsLong() * SINGLE_MERGE_SHARE));
    }

    /** Deleted documents may take no larger a share of a shard than is free of the disk. */
    double getMaxDeletedPercent() {
        return Math.max(MIN_DELETED_PERCENT, 100.0 * freeBytes.getAsLong() / Math.max(1, totalBytes.getAsLong()));
    }

    /** Returns the pressure that follows {@code previous}. It ends only at 1.5 times the reserve. */
    DiskPressure measurePressure(DiskPressure previous) {
        long free = freeBytes.getAsLong();
        long reserve = computeReserveBytes();
        if (free < reserve / 2) {
            return DiskPressure.CRITICAL;
        }
        return free < (previous == DiskPressure.NONE ? reserve : reserve * 3 / 2)
                ? DiskPressure.LOW_SPACE
                : DiskPressure.NONE;
    }

    /** A disk on which the largest replica cannot flush counts as full, so that home moves the replicas. */
    DiskUsage createUsage(long replicaBytes, long largestReplicaBytes) {
        long free = freeBytes.getAsLong();
        return new DiskUsage(replicaBytes, largestReplicaBytes, free - computeReserveBytes())
                .withFailed(free < computeFlushBytes(largestReplicaBytes));
    }

    private long computeFlushBytes(long shardBytes) {
        return Math.min(shardBytes / 10, computeReserveBytes() / 4);
    }

    /** Throws unless a tenth of {@code shardBytes}, or a quarter of the reserve, is free. */
    void checkFlush(long shardBytes) throws IOException {
        long requiredBytes = computeFlushBytes(shardBytes);
        long free = freeBytes.getAsLong();
        if (free < requiredBytes) {
            throw new IOException("the disk is almost full: a shard of " + shardBytes + " bytes needs " + requiredBytes
                    + " free bytes to flush, and the remaining " + free + " are left to smaller shards");
        }
    }

    /**
     * Waits until a merge of {@code byteCount} fits or is {@code aborted}. A merge keeps its inputs until it ends, and
     * shards of one size tend to merge at the same time. {@code background} is true while its generation does not serve.
     *
     * @throws MergePolicy.MergeAbortedException if the merge does not fit, and no running one can free space
     */
    synchronized Reservation reserveBytes(long byteCount, BooleanSupplier background, BooleanSupplier aborted)
            throws IOException {
        while (!aborted.getAsBoolean() && !canStartMerge(byteCount, background.getAsBoolean())) {
            if (servingMerges.reservedBytes == 0
                    && (!background.getAsBoolean() || backgroundMerges.reservedBytes == 0)) {
                throw new MergePolicy.MergeAbortedException("a merge of " + byteCount + " bytes does not fit the disk");
            }
            try {
                wait(POLL_INTERVAL_MILLIS);
            } catch (InterruptedException _) {
                throw new InterruptedIOException(
                        "interrupted while a merge of " + byteCount + " bytes waited for disk space");
            }
        }
        RunningMerges merges = background.getAsBoolean() ? backgroundMerges : servingMerges;
        addMerges(merges, 1, byteCount);
        return () -> addMerges(merges, -1, byteCount);
    }

    private synchronized void addMerges(RunningMerges merges, int mergeCount, long byteCount) {
        merges.reservedBytes += mergeCount * byteCount;
        merges.exclusiveCount += byteCount >= EXCLUSIVE_MERGE_BYTES ? mergeCount : 0;
    }

    long computeReserveBytes() {
        return Math.min(MAX_RESERVE_BYTES, totalBytes.getAsLong() / 10);
    }

    /** A serving merge never waits for a background one, which may be throttled for as long as searches queue. */
    private boolean canStartMerge(long byteCount, boolean background) {
        long free = freeBytes.getAsLong();
        long requiredBytes = byteCount + (background ? backgroundMerges.reservedBytes : 0);
        int exclusiveCount = (background ? backgroundMerges : servingMerges).exclusiveCount;
        return (byteCount < EXCLUSIVE_MERGE_BYTES || exclusiveCount < maxExclusiveCount)
                && servingMerges.reservedBytes + requiredBytes <= free * MERGE_SHARE
                && (!background || requiredBytes <= free * BACKGROUND_MERGE_SHARE);
    }
}
