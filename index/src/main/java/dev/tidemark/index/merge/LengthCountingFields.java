package dev.tidemark.index.merge;

import dev.tidemark.index.postings.BlockPostingsEnum;
import dev.tidemark.index.postings.PostingBlock;
import dev.tidemark.index.search.cache.FieldLengthFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.index.Fields;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.jspecify.annotations.Nullable;

/**
 * Counts each document's tokens in the text fields while the postings writer reads them, which it does once, and one
 * field after another.
 */
public final class LengthCountingFields extends FilterLeafReader.FilterFields {
    /** A field with fewer postings per document is counted faster than its lengths would be read. */
    private static final double MIN_POSTINGS_PER_DOCUMENT = 0.1;

    private final SegmentWriteState state;
    private final FieldLengthFile file;
    private final KnownLengths knownLengths;
    private final int[] lengths;
    private String fieldName = "";
    private long postingCount;

    /** Lengths that need not be counted. */
    public interface KnownLengths {
        /** Fills the zeroed {@code lengths} by doc id, or leaves them unchanged and returns false. */
        boolean tryCopyLengths(String fieldName, int[] lengths) throws IOException;
    }

    public LengthCountingFields(
            Fields fields, SegmentWriteState state, FieldLengthFile file, KnownLengths knownLengths) {
        super(fields);
        this.knownLengths = knownLengths;
        this.state = state;
        this.file = file;
        lengths = new int[state.segmentInfo.maxDoc()];
    }

    @Override
    public @Nullable Terms terms(String nextFieldName) throws IOException {
        finishField();
        fieldName = nextFieldName;
        Terms terms = in.terms(fieldName);
        if (terms == null
                || !(terms.hasFreqs() || state.fieldInfos.fieldInfo(fieldName).hasNorms())) {
            return terms;
        }
        if (knownLengths.tryCopyLengths(fieldName, lengths)) {
            file.writeField(fieldName, lengths);
            Arrays.fill(lengths, 0);
            return terms;
        }
        return new FilterLeafReader.FilterTerms(terms) {
            @Override
            public TermsEnum iterator() throws IOException {
                return new CountingTermsEnum(in.iterator(), new CountingPostings(in));
            }
        };
    }

    /** Must follow the last field. */
    public void finishField() throws IOException {
        if (postingCount > MIN_POSTINGS_PER_DOCUMENT * lengths.length) {
            file.writeField(fieldName, lengths);
        }
        if (postingCount > 0) {
            Arrays.fill(lengths, 0);
            postingCount = 0;
        }
    }

    private static final class CountingTermsEnum extends FilterLeafReader.FilterTermsEnum {
        private final CountingPostings postings;

        CountingTermsEnum(TermsEnum terms, CountingPostings postings) {
            super(terms);
            this.postings = postings;
        }

        @Override
        public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
            postings.openTerm(in, flags);
            return postings;
        }
    }

    private final class CountingPostings extends BlockPostingsEnum {
        private @Nullable PostingsEnum source;

        CountingPostings(Terms field) {
            super(field.hasFreqs(), field.hasPositions());
        }

        void openTerm(TermsEnum terms, int flags) throws IOException {
            resetCursor();
            source = terms.postings(source, flags);
        }

        @Override
        public int readBlock(PostingBlock block) throws IOException {
            int count = block.readPostings(Objects.requireNonNull(source));
            for (int index = 0; index < count; index++) {
                lengths[block.docIds[index]] += block.frequencies[index];
            }
            postingCount += count;
            return count;
        }
    }
}
