package dev.tidemark.index.search.execution;

import dev.tidemark.index.search.cache.CachedSegment;

/** The doc ids of {@code segment} from {@code start} to before {@code end}. It is not empty. */
public record DocRange(CachedSegment segment, int start, int end) {
    public static DocRange ofSegment(CachedSegment segment) {
        return new DocRange(segment, 0, segment.getMaxDoc());
    }
}
