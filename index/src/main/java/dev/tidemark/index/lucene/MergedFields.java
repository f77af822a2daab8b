package dev.tidemark.index.lucene;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.index.Fields;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The terms and postings of the inputs of a merge, with the doc ids of its output. It supports only what the postings
 * writer does: one pass over the terms of each field, and one over each term's postings.
 */
final class MergedFields extends Fields {
    private final MergeState state;
    private final NavigableSet<String> fieldNames = new TreeSet<>();

    /** For each input and each of its documents, the new doc id, or -1 if it is deleted. */
    private final int[][] newDocIds;

    MergedFields(MergeState state) {
        this.state = state;
        Arrays.stream(state.fieldsProducers).filter(Objects::nonNull).forEach(input -> input.forEach(fieldNames::add));
        newDocIds = new int[state.maxDocs.length][];
        for (int index = 0; index < newDocIds.length; index++) {
            newDocIds[index] = new int[state.maxDocs[index]];
            Arrays.setAll(newDocIds[index], state.docMaps[index]::get);
        }
    }

    @Override
    public Iterator<String> iterator() {
        return fieldNames.iterator();
    }

    @Override
    public int size() {
        return fieldNames.size();
    }

    @Override
    public @Nullable Terms terms(String fieldName) throws IOException {
        List<MergeInput> inputs = new ArrayList<>();
        Terms lastTerms = null;
        for (int index = 0; index < newDocIds.length; index++) {
            FieldsProducer fields = state.fieldsProducers[index];
            Terms terms = fields == null ? null : fields.terms(fieldName);
            if (terms != null) {
                inputs.add(new MergeInput(terms, newDocIds[index]));
                lastTerms = terms;
            }
        }
        // A field has the same options in every input, and the writer computes its statistics itself.
        return lastTerms == null
                ? null
                : new FilterLeafReader.FilterTerms(lastTerms) {
                    @Override
                    public TermsEnum iterator() {
                        return new MergedTermsEnum(inputs.toArray(MergeInput[]::new));
                    }
                };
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
