package dev.tidemark.index.merge;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * The terms and postings of one field of several segments, with the doc ids of a new one. It supports only what the postings
 * writer does: one pass over the terms, and one over each term's postings. That writer computes the statistics itself.
 */
public final class MergedTerms extends FilterLeafReader.FilterTerms {
    private final List<MergeInput> inputs;

    /** The field has the same options in every input as in {@code anyTerms}. */
    private MergedTerms(Terms anyTerms, List<MergeInput> inputs) {
        super(anyTerms);
        this.inputs = inputs;
    }

    /**
     * Returns null if {@code termsByInput} does so for every index of {@code docIdMaps}. Each map keeps the order of the doc ids.
     */
    public static @Nullable Terms mergeTerms(
            List<DocIdMap> docIdMaps, IOFunction<Integer, @Nullable Terms> termsByInput) throws IOException {
        List<MergeInput> inputs = new ArrayList<>();
        Terms lastTerms = null;
        for (int index = 0; index < docIdMaps.size(); index++) {
            Terms terms = termsByInput.apply(index);
            if (terms != null) {
                inputs.add(new MergeInput(terms, docIdMaps.get(index)));
                lastTerms = terms;
            }
        }
        return lastTerms == null ? null : new MergedTerms(lastTerms, inputs);
    }

    @Override
    public TermsEnum iterator() {
        return new MergedTermsEnum(inputs.toArray(MergeInput[]::new));
    }

    private static final class MergedTermsEnum extends FilterLeafReader.FilterTermsEnum {
        private final MergeInput[] inputs;

        /** Starts with the {@code matchCount} inputs that are at the current term. */
        private final MergeInput[] matches;

        private final MergedPostings postings;
        private int matchCount;

        MergedTermsEnum(MergeInput[] inputs) {
            super(TermsEnum.EMPTY);
            this.inputs = inputs;
            matches = inputs.clone();
            matchCount = inputs.length;
            postings = new MergedPostings(matches);
        }

        @Override
        public @Nullable BytesRef next() throws IOException {
            for (int index = 0; index < matchCount; index++) {
                matches[index].advanceTerm();
            }
            matchCount = 0;
            for (MergeInput input : inputs) {
                if (input.getTerm() != null) {
                    int comparison = matchCount == 0 ? -1 : input.compareTerm(matches[0]);
                    if (comparison < 0) {
                        matchCount = 0;
                    }
                    if (comparison <= 0) {
                        matches[matchCount++] = input;
                    }
                }
            }
            return term();
        }

        @Override
        public @Nullable BytesRef term() {
            return matchCount == 0 ? null : matches[0].getTerm();
        }

        @Override
        public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
            postings.openTerm(matchCount, flags);
            return postings;
        }
    }
}
