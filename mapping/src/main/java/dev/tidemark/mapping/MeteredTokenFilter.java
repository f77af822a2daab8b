package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import java.io.IOException;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.jspecify.annotations.Nullable;

/** Passes tokens through unchanged, and charges the {@link AnalysisBudget} for the filters that follow, before they run. */
final class MeteredTokenFilter extends TokenFilter {
    static final int STEPS_PER_TOKEN = 8;

    /** Stacked shingles could exhaust the heap within the steps of a saved document. */
    private static final int MAX_GROWN_TERM_LENGTH = 1 << 20;

    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final @Nullable MeteredTokenFilter upstream;
    private AnalysisBudget budget = AnalysisBudget.getCurrent();
    private long weight = 1;
    private long termLength;

    /** {@code upstream} meters the input of the filter that emits {@code tokens}; null after a tokenizer. */
    MeteredTokenFilter(TokenStream tokens, @Nullable MeteredTokenFilter upstream) {
        super(tokens);
        this.upstream = upstream;
    }

    void addWeight(int filterWeight) {
        weight += filterWeight;
    }

    @Override
    public void reset() throws IOException {
        budget = AnalysisBudget.getCurrent();
        termLength = 0;
        super.reset();
    }

    @Override
    public boolean incrementToken() throws IOException {
        if (!input.incrementToken()) {
            return false;
        }
        termLength = term.length();
        if (upstream != null && termLength > MAX_GROWN_TERM_LENGTH && termLength > upstream.termLength) {
            throw ApiException.illegalArgument(
                    "the token filters make a term of more than " + MAX_GROWN_TERM_LENGTH + " characters");
        }
        // Stemmers and normalizers move the rest of a term for each character that they delete.
        long stepCount = weight * (STEPS_PER_TOKEN + termLength + termLength * termLength / 1024);
        // A filter that splits a term scans or copies all of it for each part.
        budget.chargeSteps(stepCount + (upstream == null ? 0 : upstream.termLength / 4));
        return true;
    }
}
