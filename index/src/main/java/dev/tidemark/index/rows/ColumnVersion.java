package dev.tidemark.index.rows;

import java.lang.invoke.VarHandle;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The values of a {@link VersionedColumn} at one tick. A read copies the shared array, and then restores the values that
 * later versions have overwritten. A version keeps the undo sets of all later ones reachable, and of no earlier one.
 * Thread-safe.
 */
public final class ColumnVersion implements WordReader {
    /** A span of level {@code n} covers 4^n versions, and starts at a multiple of that. */
    private static final int LEVEL_SHIFT = 2;

    /** Limits the time for which one read merges undo sets. */
    private static final int MAX_LEVEL = 3;

    /** {@code undoSet} turns the values of {@code end} into those of the version at which the span starts. */
    private record Span(UndoSet undoSet, ColumnVersion end) {
        Span appendSpan(Span next) {
            return new Span(undoSet.mergeWithLater(next.undoSet), next.end);
        }
    }

    private final NativeArray sharedValues;
    private final AtomicLong newestNumber;
    private final long number;
    private final ChangeLog.@Nullable Position position;

    /** By level. The writer sets level 0, and readers compute the others on demand. */
    private final AtomicReferenceArray<@Nullable Span> spans = new AtomicReferenceArray<>(MAX_LEVEL + 1);

    ColumnVersion(
            NativeArray sharedValues, AtomicLong newestNumber, long number, ChangeLog.@Nullable Position position) {
        this.position = position;
        this.sharedValues = sharedValues;
        this.newestNumber = newestNumber;
        this.number = number;
    }

    /** Returns null unless the column has a log. No other version returns the same instance. */
    public ChangeLog.@Nullable Position getPosition() {
        return position;
    }

    /** Reads the {@code count} values from the index {@code start} into {@code values}. */
    public void readRange(int start, int count, long[] values) {
        sharedValues.readRange(start, count, values);
        restoreRange(readNewestNumber(), start, count, values);
    }

    /** As the other method of this name, for a column of ints that is never written. */
    public void readRange(int start, int count, int[] values) {
        sharedValues.readRange(start, count, values);
        if (readNewestNumber() > 0) {
            throw new IllegalStateException("the column has been written");
        }
    }

    @Override
    public long readValue(int index) {
        long value = sharedValues.getValue(index);
        long endNumber = readNewestNumber();
        if (number == endNumber) {
            return value;
        }
        long[] values = {value};
        restoreRange(endNumber, index, 1, values);
        return values[0];
    }

    @Override
    public void readValues(int[] indexes, int count, long[] values) {
        sharedValues.readValues(indexes, count, values);
        restoreValues(readNewestNumber(), indexes, count, values);
    }

    ColumnVersion appendSuccessor(int[] indexes, long[] oldValues) {
        ColumnVersion successor = new ColumnVersion(
                sharedValues,
                newestNumber,
                number + 1,
                position == null ? null : position.log().appendChanges(position, indexes));
        spans.set(0, new Span(new UndoSet(indexes, oldValues), successor));
        return successor;
    }

    /** Returns an upper bound of the versions whose values this thread has read from the shared array. */
    private long readNewestNumber() {
        VarHandle.acquireFence();
        return newestNumber.get();
    }

    // In both methods the earliest undo set is applied last, so that its value prevails.
    private void restoreRange(long endNumber, int start, int count, long[] values) {
        if (number < endNumber) {
            Span span = getLongestSpan(endNumber);
            span.end.restoreRange(endNumber, start, count, values);
            span.undoSet.restoreRange(start, count, values);
        }
    }

    private void restoreValues(long endNumber, int[] indexes, int count, long[] values) {
        if (number < endNumber) {
            Span span = getLongestSpan(endNumber);
            span.end.restoreValues(endNumber, indexes, count, values);
            span.undoSet.restoreValues(indexes, count, values);
        }
    }

    private Span getLongestSpan(long endNumber) {
        int lengthBits = Long.numberOfTrailingZeros(number | Long.highestOneBit(endNumber - number));
        return getSpan(Math.min(MAX_LEVEL, lengthBits / LEVEL_SHIFT));
    }

    private Span getSpan(int level) {
        Span span = spans.get(level);
        return span == null && level > 0 ? computeSpan(level) : Objects.requireNonNull(span);
    }

    /** Locks are taken in ascending order of versions, and never by the writer. */
    private synchronized Span computeSpan(int level) {
        Span span = spans.get(level);
        if (span == null) {
            Span firstHalf = mergeTwoSpans(level - 1);
            span = firstHalf.appendSpan(firstHalf.end.mergeTwoSpans(level - 1));
            spans.set(level, span);
        }
        return span;
    }

    private Span mergeTwoSpans(int level) {
        Span first = getSpan(level);
        return first.appendSpan(first.end.getSpan(level));
    }
}
