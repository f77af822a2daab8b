package dev.tidemark.index.merge;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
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
        MergedPostings postings = new MergedPostings(in, inputs);
        return new TermMerger(inputs) {
            @Override
            public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
                postings.openTerm(getMatches(), getMatchCount(), flags);
                return postings;
            }
        };
    }
}
