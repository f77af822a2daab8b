package dev.tidemark.index.rows;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The indexes that the latest versions of a column have overwritten. Unlike a {@link ColumnVersion}, a position in it retains a bounded
 * amount of memory. One thread appends, and any thread reads.
 */
public final class ChangeLog {
    private static final int MAX_VERSION_COUNT = 1024;

    /** The log retains one change for this many rows. */
    private static final int ROWS_PER_RETAINED_CHANGE = 64;

    /** The changes between the version {@code number} and the next. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Entry(long number, int[] indexes) {}

    /** Identifies the version {@code number}, which follows {@code changeCount} changes. */
    public record Position(ChangeLog log, long number, long changeCount) {
        /** Returns whether there are later versions, whose changes the log still has. */
        public boolean hasLaterChanges() {
            return log.findChanges(number) != null;
        }

        /**
         * Writes the indexes that change from here to {@code end} to {@code batch}, and passes their number to {@code visitor} for
         * each batch. An index may repeat. Returns false if the log has dropped some.
         */
        public boolean tryVisitChanges(Position end, int[] batch, IntConsumer visitor) {
            int count = 0;
            for (long version = number; version < end.number; version++) {
                int[] indexes = log.findChanges(version);
                if (indexes == null) {
                    return false;
                }
                for (int start = 0; start < indexes.length; ) {
                    int length = Math.min(indexes.length - start, batch.length - count);
                    System.arraycopy(indexes, start, batch, count, length);
                    start += length;
                    count = (count + length) % batch.length;
                    if (count == 0) {
                        visitor.accept(batch.length);
                    }
                }
            }
            visitor.accept(count);
            return true;
        }
    }

    private final AtomicReferenceArray<@Nullable Entry> entries;
    private final int maxChangeCount;
    private long firstNumber;
    private long retainedCount;

    ChangeLog(int rowCount) {
        maxChangeCount = rowCount / ROWS_PER_RETAINED_CHANGE;
        entries = new AtomicReferenceArray<>(Math.clamp(maxChangeCount, 1, MAX_VERSION_COUNT));
    }

    /** Returns the successor of {@code newest}. The caller must not modify {@code indexes} afterwards. */
    Position appendChanges(Position newest, int[] indexes) {
        while (firstNumber < newest.number
                && (retainedCount + indexes.length > maxChangeCount
                        || newest.number - firstNumber >= entries.length())) {
            Entry dropped = entries.getAndSet(computeSlot(firstNumber++), null);
            retainedCount -= dropped == null ? 0 : dropped.indexes.length;
        }
        if (indexes.length <= maxChangeCount) {
            entries.set(computeSlot(newest.number), new Entry(newest.number, indexes));
            retainedCount += indexes.length;
        }
        return new Position(this, newest.number + 1, newest.changeCount + indexes.length);
    }

    private int computeSlot(long number) {
        return (int) (number % entries.length());
    }

    private int @Nullable [] findChanges(long number) {
        Entry entry = entries.get(computeSlot(number));
        return entry == null || entry.number != number ? null : entry.indexes;
    }
}
