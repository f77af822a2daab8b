package dev.tidemark.index.paths;

import java.util.Arrays;
import java.util.NavigableMap;

/** The values of a field that updates have moved outside the range of its codes, by ascending doc id. Immutable. */
record Outliers(int[] docIds, long[] values) {
    static final Outliers NONE = new Outliers(new int[0], new long[0]);

    static Outliers copyValues(NavigableMap<Integer, Long> valuesByDocId) {
        return new Outliers(
                valuesByDocId.keySet().stream().mapToInt(Integer::intValue).toArray(),
                valuesByDocId.values().stream().mapToLong(Long::longValue).toArray());
    }

    /** {@code docId} must have an outlier. */
    long getValue(int docId) {
        return values[Arrays.binarySearch(docIds, docId)];
    }
}
