package dev.tidemark.index.lucene;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Makes the large merges of a node wait for disk space. A merge keeps its inputs until it ends, and shards of one size
 * tend to merge at the same time, so together they could need as much again as the index. Thread-safe.
 */
final class MergeSpace {
    private static final long POLL_INTERVAL_MILLIS = 200;

    /** The share of the free space that merges may take. A backfill needs most of it for its own growth. */
    private static final double SHARE = 0.75;

    private static final double SHARE_BESIDE_BACKFILL = 0.4;

    private final LongSupplier freeBytes;
    private final BooleanSupplier backfilling;

    /** Guarded by this. It includes what running merges have written already, which errs on the safe side. */
    private long reservedBytes;

    MergeSpace(LongSupplier freeBytes, BooleanSupplier backfilling) {
        this.freeBytes = freeBytes;
        this.backfilling = backfilling;
    }

    /** Waits until {@code byteCount} fits or the merge is {@code aborted}. Either way {@link #releaseBytes} follows. */
    synchronized void reserveBytes(long byteCount, BooleanSupplier aborted) throws IOException {
        while (!aborted.getAsBoolean()
                && reservedBytes + byteCount
                        > freeBytes.getAsLong() * (backfilling.getAsBoolean() ? SHARE_BESIDE_BACKFILL : SHARE)) {
            try {
                wait(POLL_INTERVAL_MILLIS);
            } catch (InterruptedException _) {
                throw new InterruptedIOException(
                        "interrupted while a merge of " + byteCount + " bytes waited for disk space");
            }
        }
        reservedBytes += byteCount;
    }

    synchronized void releaseBytes(long byteCount) {
        reservedBytes -= byteCount;
    }
}
