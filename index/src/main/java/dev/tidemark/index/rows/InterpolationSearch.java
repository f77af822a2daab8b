package dev.tidemark.index.rows;

import java.util.function.IntToLongFunction;

/**
 * Searches ascending values. Evenly spread ones take about three cache misses, where a binary search takes one for each
 * level. Any others take at most about twice the reads of a binary search.
 */
public final class InterpolationSearch {
    private static final int CORRECTION_COUNT = 3;

    private InterpolationSearch() {}

    /**
     * Returns the first index from {@code start} whose value is at least {@code target}, or {@code end}.
     *
     * @param firstValue an estimate of the value at {@code start}, which cannot change the result
     * @param lastValue the same for {@code end}
     */
    public static int findCeilingIndex(
            IntToLongFunction values, int start, int end, long firstValue, long lastValue, long target) {
        double indexesPerValue = (end - start) / Math.max(1, (double) lastValue - (double) firstValue);
        int low = start;
        int high = end;
        int index = start;
        long value = firstValue;
        for (int step = 0; low < high; step++) {
            // After the corrections, the stride doubles until it has passed the target, and then the middle is nearer.
            long stride = step <= CORRECTION_COUNT
                    ? (int) (((double) target - (double) value) * indexesPerValue)
                    : (value < target ? 1 : -1)
                            * Math.min(1L << Math.min(step - CORRECTION_COUNT, Integer.SIZE), (high - low + 1L) / 2);
            index = Math.clamp(index + stride, low, high - 1);
            value = values.applyAsLong(index);
            if (value < target) {
                low = index + 1;
            } else {
                high = index;
            }
        }
        return low;
    }
}
