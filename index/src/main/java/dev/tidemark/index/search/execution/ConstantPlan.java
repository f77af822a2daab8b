package dev.tidemark.index.search.execution;

import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The matches of a filter, or all documents, with one score. */
final class ConstantPlan extends Plan {
    private final @Nullable Plan filter;

    ConstantPlan(@Nullable Plan filter, float score) {
        super(score);
        this.filter = filter;
    }

    @Override
    OpeningOrder getOpeningOrder() {
        return filter == null ? OpeningOrder.TERM : filter.getOpeningOrder();
    }

    @Override
    @Nullable
    Matcher createMatcher(DocRange range, long leadCost, double minScore) throws IOException {
        return filter == null
                ? new IntervalMatcher(workspace, range.start(), range.end())
                : filter.openMatcher(range, leadCost, 0);
    }

    @Override
    public int countLiveMatches(CachedSegment segment) throws IOException {
        return filter == null ? segment.getReader().numDocs() : filter.countLiveMatches(segment);
    }
}
