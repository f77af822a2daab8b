package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;

/** The keys of one search, which mean the same in every segment. */
interface KeySource {
    KeyReader openSegment(CachedSegment segment) throws IOException;
}
