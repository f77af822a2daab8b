package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.WordFilter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The keys of one search, which mean the same in every segment. */
interface KeySource {
    KeyReader openSegment(CachedSegment segment) throws IOException;

    /** Returns a test for the key 0, if that is the only key, and the words in {@code column} of the segment's table decide it. */
    default @Nullable WordFilter findWordFilter(CachedSegment segment, ColumnVersion column) throws IOException {
        return null;
    }
}
