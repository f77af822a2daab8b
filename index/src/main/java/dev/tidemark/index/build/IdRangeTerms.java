package dev.tidemark.index.build;

import dev.tidemark.core.record.HashRange;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.FilteredTermsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;

/** The id terms of one segment that are in a hash range. Only {@link TermsEnum#next} moves its iterators. */
final class IdRangeTerms extends FilterLeafReader.FilterTerms {
    private final HashRange range;

    IdRangeTerms(Terms ids, HashRange range) {
        super(ids);
        this.range = range;
    }

    @Override
    public TermsEnum iterator() throws IOException {
        return range.getWidth() == 0 ? TermsEnum.EMPTY : new RangeEnum(in.iterator(), range);
    }

    private static final class RangeEnum extends FilteredTermsEnum {
        private final long endHash;

        RangeEnum(TermsEnum ids, HashRange range) {
            super(ids);
            endHash = range.end();
            setInitialSeekTerm(StoredDocuments.encodeHash(range.start()));
        }

        @Override
        protected AcceptStatus accept(BytesRef id) {
            return StoredDocuments.decodeHash(id) < endHash ? AcceptStatus.YES : AcceptStatus.END;
        }
    }
}
