package dev.tidemark.index.search.cache;

import dev.tidemark.query.dsl.InterruptibleTerms;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A segment for the Lucene scorers of one search. It reads terms and doc ids from the cached copies that exist. A phrase
 * with repeated terms can take seconds in one document, so it checks the deadline among the positions.
 */
final class CachedReader extends FilterLeafReader {

    private final Runnable deadlineCheck;
    private final CachedSegment segment;

    /** A term's state is valid only for the same terms, although a copy may be built or dropped meanwhile. */
    private final Map<String, Terms> termsByField = new HashMap<>();

    CachedReader(CachedSegment segment, Runnable deadlineCheck) {
        super(segment.getReader());
        this.segment = segment;
        this.deadlineCheck = deadlineCheck;
    }

    @Override
    public @Nullable Terms terms(String fieldName) throws IOException {
        Terms terms = termsByField.get(fieldName);
        Terms uncached = terms == null ? super.terms(fieldName) : null;
        if (uncached != null) {
            Terms checking = new InterruptibleTerms(uncached, deadlineCheck);
            CachedPostings cached = segment.findPostings(fieldName);
            terms = cached == null ? checking : replaceIterator(uncached, () -> new CachedTermsEnum(cached, checking));
            termsByField.put(fieldName, terms);
        }
        return terms;
    }

    private static Terms replaceIterator(Terms terms, IOSupplier<TermsEnum> iterators) {
        return new FilterTerms(terms) {
            @Override
            public TermsEnum iterator() throws IOException {
                return iterators.get();
            }
        };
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
