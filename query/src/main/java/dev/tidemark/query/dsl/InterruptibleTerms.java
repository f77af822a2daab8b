package dev.tidemark.query.dsl;

import java.io.IOException;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.jspecify.annotations.Nullable;

/** Checks a deadline among the positions and offsets, because a phrase with repeated terms can take seconds in one document. */
public final class InterruptibleTerms extends FilterLeafReader.FilterTerms {
    private static final int READS_PER_CHECK = 64;

    private final Runnable deadlineCheck;
    private int readCount;

    public InterruptibleTerms(Terms terms, Runnable deadlineCheck) {
        super(terms);
        this.deadlineCheck = deadlineCheck;
    }

    @Override
    public TermsEnum iterator() throws IOException {
        return new FilterLeafReader.FilterTermsEnum(in.iterator()) {
            // A phrase reads this for each of its terms, and an in-memory segment has to count it.
            @Override
            public int docFreq() throws IOException {
                deadlineCheck.run();
                return in.docFreq();
            }

            @Override
            public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
                deadlineCheck.run();
                return new CheckingPostings(in.postings(null, flags));
            }
        };
    }

    private void countRead() {
        if (++readCount % READS_PER_CHECK == 0) {
            deadlineCheck.run();
        }
    }

    private final class CheckingPostings extends FilterLeafReader.FilterPostingsEnum {
        CheckingPostings(PostingsEnum postings) {
            super(postings);
        }

        @Override
        public int nextDoc() throws IOException {
            countRead();
            return in.nextDoc();
        }

        @Override
        public int advance(int target) throws IOException {
            countRead();
            return in.advance(target);
        }

        @Override
        public int nextPosition() throws IOException {
            countRead();
            return in.nextPosition();
        }

        @Override
        public int startOffset() throws IOException {
            countRead();
            return in.startOffset();
        }
    }
}
