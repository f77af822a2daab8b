package dev.tidemark.index.search.cache;

import java.io.IOException;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.jspecify.annotations.Nullable;

/** A segment whose postings check a search's deadline while Lucene reads the positions of one document. */
final class DeadlineReader extends FilterLeafReader {
    private static final int POSITIONS_PER_CHECK = 64;

    private final Runnable deadlineCheck;
    private int positionCount;

    DeadlineReader(LeafReader segment, Runnable deadlineCheck) {
        super(segment);
        this.deadlineCheck = deadlineCheck;
    }

    @Override
    public @Nullable Terms terms(String fieldName) throws IOException {
        Terms terms = super.terms(fieldName);
        return terms == null
                ? null
                : new FilterTerms(terms) {
                    @Override
                    public TermsEnum iterator() throws IOException {
                        return new CheckingTermsEnum(in.iterator());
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

    private final class CheckingTermsEnum extends FilterTermsEnum {
        CheckingTermsEnum(TermsEnum terms) {
            super(terms);
        }

        @Override
        public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
            return new FilterPostingsEnum(in.postings(null, flags)) {
                @Override
                public int nextPosition() throws IOException {
                    if (++positionCount % POSITIONS_PER_CHECK == 0) {
                        deadlineCheck.run();
                    }
                    return in.nextPosition();
                }
            };
        }
    }
}
