package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.rows.WordReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Counts one segment's documents by key, without finding the bucket of each. Not thread-safe. */
sealed interface KeyCounter permits OrdinalCounter, RangeCounter {
    /** Overwrites the first {@code count} elements of {@code buffer}. */
    void countDocuments(int[] docIds, int count, long[] buffer);

    /** Returns null unless {@code words} decide the keys. */
    @Nullable
    WordCounter findWordCounter(WordReader words);

    /** Returns an upper bound of the keys that have documents. */
    int countKeys();

    /** Passes each key that has documents, with their number, to {@code output}, and flushes that. The number takes the place of the row. */
    void drainCounts(RowBlock output) throws IOException;
}
