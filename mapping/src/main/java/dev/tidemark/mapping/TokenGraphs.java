package dev.tidemark.mapping;

import dev.tidemark.mapping.AnalysisChain.Filter;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.FilteringTokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterGraphFilter;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.jspecify.annotations.Nullable;

/**
 * Exposes the token graph of a text before a filter such as {@code stop} has removed any of its edges, and the tokens that the text has
 * without synonyms. The caller closes each stream. Immutable.
 */
public final class TokenGraphs {
    private final AnalysisChain chain;
    private final List<Filter<TokenStream>> synonymFilters = new ArrayList<>();
    private final List<Filter<TokenStream>> allFilters;

    /** The filters before the first that removes tokens from a graph or from synonyms, or none if no filter does. */
    private final List<Filter<TokenStream>> completeFilters;

    private final boolean removesFromGraph;

    @SuppressWarnings("deprecation") // The filter type [synonym] is the deprecated class.
    TokenGraphs(AnalysisChain chain, TokenStream tokenizer, List<Filter<TokenStream>> filters) {
        this.chain = chain;
        allFilters = filters;
        int graphFilterCount = 0;
        int synonymFilterCount = 0;
        boolean hasGraph = false;
        TokenStream output = tokenizer;
        for (int index = 0; index < filters.size(); index++) {
            output = filters.get(index).operator().apply(output);
            if (output instanceof FilteringTokenFilter) {
                graphFilterCount = hasGraph && graphFilterCount == 0 ? index : graphFilterCount;
                synonymFilterCount = !synonymFilters.isEmpty() && synonymFilterCount == 0 ? index : synonymFilterCount;
            }
            hasGraph |= output instanceof SynonymGraphFilter || output instanceof WordDelimiterGraphFilter;
            if (output instanceof SynonymGraphFilter
                    || output instanceof org.apache.lucene.analysis.synonym.SynonymFilter) {
                synonymFilters.add(filters.get(index));
            }
        }
        removesFromGraph = graphFilterCount > 0;
        completeFilters = filters.subList(0, removesFromGraph ? graphFilterCount : synonymFilterCount);
    }

    /** Returns null unless {@code analyzer} removes tokens after a filter that creates a graph or adds synonyms. */
    public static @Nullable TokenGraphs findGraphs(Analyzer analyzer) {
        return analyzer instanceof AnalysisChain chain
                        && !chain.getTokenGraphs().completeFilters.isEmpty()
                ? chain.getTokenGraphs()
                : null;
    }

    public static boolean indexesSynonyms(TextMapping field) {
        return field.getIndexAnalyzer() instanceof AnalysisChain chain
                && !chain.getTokenGraphs().synonymFilters.isEmpty();
    }

    /** Returns false if only the filter {@code synonym}, whose output is no valid graph, precedes the removal. */
    public boolean removesFromGraph() {
        return removesFromGraph;
    }

    public TokenStream openCompleteGraph(String fieldName, String text) {
        return chain.openTokens(fieldName, text, completeFilters);
    }

    /** Returns the tokens of {@code text} without synonyms, either at the stage of {@link #openCompleteGraph} or after all filters. */
    public TokenStream openOriginalTokens(String fieldName, String text, boolean beforeRemoval) {
        return chain.openTokens(
                fieldName,
                text,
                (beforeRemoval ? completeFilters : allFilters)
                        .stream()
                                .filter(filter -> !synonymFilters.contains(filter))
                                .toList());
    }
}
