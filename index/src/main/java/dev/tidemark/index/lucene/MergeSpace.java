package dev.tidemark.index.lucene;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Makes the large merges of a node wait for disk space. A merge keeps its inputs until it ends, and shards of one size
 * tend to merge at the same time, so together they could need as much again as the index. The largest also take turns,
 * because each occupies a core and its size in page cache. Thread-safe.
 */
final class MergeSpace {
    private static final long POLL_INTERVAL_MILLIS = 200;

    /** The share of the free space that merges may take. A backfill needs most of it for its own growth. */
    private static final double SHARE = 0.75;

    private static final double SHARE_BESIDE_BACKFILL = 0.4;

    private static final long EXCLUSIVE_MERGE_BYTES = 256 << 20;

    private final int maxExclusiveCount;
    private final LongSupplier freeBytes;
    private final BooleanSupplier backfilling;

    /** Guarded by this. It includes what running merges have written already, which errs on the safe side. */
    private long reservedBytes;

    private int exclusiveCount;

    /** One merge of 256 MB or more runs at a time for every four of {@code coreCount}. */
    MergeSpace(int coreCount, LongSupplier freeBytes, BooleanSupplier backfilling) {
        maxExclusiveCount = Math.max(1, coreCount / 4);
        this.freeBytes = freeBytes;
        this.backfilling = backfilling;
    }

    /** Waits until {@code byteCount} fits or the merge is {@code aborted}. Either way {@link #releaseBytes} follows. */
    synchronized void reserveBytes(long byteCount, BooleanSupplier aborted) throws IOException {
        while (!aborted.getAsBoolean() && !canStart(byteCount)) {
            try {
                wait(POLL_INTERVAL_MILLIS);
            } catch (InterruptedException _) {
                throw new InterruptedIOException(
                        "interrupted while a merge of " + byteCount + " bytes waited for disk space");
            }
        }
        reservedBytes += byteCount;
        exclusiveCount += byteCount >= EXCLUSIVE_MERGE_BYTES ? 1 : 0;
    }

    long getFreeBytes() {
        return freeBytes.getAsLong();
    }

    synchronized void releaseBytes(long byteCount) {
        reservedBytes -= byteCount;
        exclusiveCount -= byteCount >= EXCLUSIVE_MERGE_BYTES ? 1 : 0;
    }

    private boolean canStart(long byteCount) {
        double share = backfilling.getAsBoolean() ? SHARE_BESIDE_BACKFILL : SHARE;
        return (byteCount < EXCLUSIVE_MERGE_BYTES || exclusiveCount < maxExclusiveCount)
                && reservedBytes + byteCount <= freeBytes.getAsLong() * share;
    }
}
