package dev.tidemark.index.search.aggregation;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An array of longs that takes four bytes per element if their range allows it. Immutable. */
final class CompactLongs {
    private final long minimum;
    private final int[] offsets;

    /** Replaces {@link #offsets} if not null. */
    private final long @Nullable [] wideValues;

    /** Copies the first {@code count} {@code values}. */
    CompactLongs(long[] values, int count) {
        long lowest = Long.MAX_VALUE;
        long highest = Long.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            lowest = Math.min(lowest, values[i]);
            highest = Math.max(highest, values[i]);
        }
        minimum = lowest;
        wideValues =
                Long.compareUnsigned(highest - lowest, Integer.MAX_VALUE) > 0 ? Arrays.copyOf(values, count) : null;
        offsets = new int[wideValues == null ? count : 0];
        for (int i = 0; i < offsets.length; i++) {
            offsets[i] = (int) (values[i] - lowest);
        }
    }

    int getLength() {
        return wideValues == null ? offsets.length : wideValues.length;
    }

    long getValue(int index) {
        return wideValues == null ? minimum + offsets[index] : wideValues[index];
    }

    long getHeapBytes() {
        return (long) getLength() * (wideValues == null ? Integer.BYTES : Long.BYTES);
    }
}
