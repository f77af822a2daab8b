package dev.tidemark.mapping;

import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.jspecify.annotations.Nullable;

/** Exposes the token graph of a text before a filter such as {@code stop} has removed any of its edges. */
public final class TokenGraphs {
    private TokenGraphs() {}

    /** Returns null unless {@code analyzer} removes tokens after a filter that creates a graph. The caller closes the result. */
    public static @Nullable TokenStream openCompleteGraph(Analyzer analyzer, String fieldName, String text) {
        return analyzer instanceof AnalysisChain chain ? chain.openCompleteGraph(fieldName, text) : null;
    }
}
