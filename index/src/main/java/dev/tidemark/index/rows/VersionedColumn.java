package dev.tidemark.index.rows;

import java.lang.foreign.SegmentAllocator;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * An array outside the heap that one thread updates in place, while other threads read any of its published versions.
 * See journal/ordered-copies.md. Not thread-safe.
 */
final class VersionedColumn {
    private final NativeArray values;
    private final PendingWrites pendingWrites = new PendingWrites();
    private final AtomicLong newestNumber = new AtomicLong();
    private ColumnVersion newestVersion;

    /** All values are 0. {@code valueBytes} is 4 or 8. */
    VersionedColumn(int length, int valueBytes, SegmentAllocator allocator) {
        this(length, valueBytes, allocator, null);
    }

    /** Records the written indexes in {@code log}, which is new. */
    VersionedColumn(int length, int valueBytes, SegmentAllocator allocator, @Nullable ChangeLog log) {
        values = new NativeArray(length, valueBytes, allocator);
        newestVersion =
                new ColumnVersion(values, newestNumber, 0, log == null ? null : new ChangeLog.Position(log, 0, 0));
    }

    /** Valid only before the first {@link #publishVersion}. */
    void initializeValue(int index, long value) {
        values.setValue(index, value);
    }

    /** Includes the writes that are not yet published. */
    long getValue(int index) {
        int position = pendingWrites.findPosition(index);
        return position < 0 ? values.getValue(index) : pendingWrites.getValue(position);
    }

    /** Takes effect in the next version. */
    void setValue(int index, long value) {
        pendingWrites.putValue(index, value);
    }

    /** Returns a version with all preceding writes: the previous version, if there was none. */
    ColumnVersion publishVersion() {
        int count = pendingWrites.getCount();
        if (count == 0) {
            return newestVersion;
        }
        int[] indexes = new int[count];
        long[] newValues = new long[count];
        long[] oldValues = new long[count];
        pendingWrites.drainSorted(indexes, newValues);
        values.readValues(indexes, count, oldValues);
        newestVersion = newestVersion.appendSuccessor(indexes, oldValues);
        newestNumber.incrementAndGet();
        // As in a seqlock: a reader that sees any byte of a new value also sees the new number.
        VarHandle.storeStoreFence();
        for (int i = 0; i < count; i++) {
            values.setValue(indexes[i], newValues[i]);
        }
        return newestVersion;
    }
}
