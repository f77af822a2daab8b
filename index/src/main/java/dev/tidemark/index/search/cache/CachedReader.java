package dev.tidemark.index.search.cache;

import dev.tidemark.query.dsl.InterruptibleTerms;
import java.io.IOException;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Terms;
import org.jspecify.annotations.Nullable;

/**
 * A segment for the Lucene scorers of one search. A phrase with repeated terms can take seconds
 * in one document, so it checks the deadline among the positions.
 */
final class CachedReader extends FilterLeafReader {

    private final Runnable deadlineCheck;

    CachedReader(CachedSegment segment, Runnable deadlineCheck) {
        super(segment.getReader());

        this.deadlineCheck = deadlineCheck;
    }

    LeafReader getStateReader() {
        return in;
    }

    @Override
    public @Nullable Terms terms(String fieldName) throws IOException {
        Terms terms = super.terms(fieldName);
        return terms == null ? null : new InterruptibleTerms(terms, deadlineCheck);
    }

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
        return null;
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
        return null;
    }
}
