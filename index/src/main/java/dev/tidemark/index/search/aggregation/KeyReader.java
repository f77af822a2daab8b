package dev.tidemark.index.search.aggregation;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Finds the buckets of one segment's documents. */
interface KeyReader {
    /** Adds each distinct key of each of the first {@code count} {@code docIds} to the empty {@code keys}. */
    void readKeys(int[] docIds, int count, RowBlock keys) throws IOException;

    /** Returns a cheaper way to count about {@code matchCount} documents by key, if there is one. */
    default @Nullable KeyCounter createCounter(long matchCount) {
        return null;
    }
}
