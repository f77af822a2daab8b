package dev.tidemark.core.mapping;

import java.io.Reader;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;

/** A custom analyzer or normalizer: character filters, a tokenizer and token filters. */
final class AnalysisChain extends Analyzer {
    /**
     * A character filter or a token filter.
     *
     * @param maxExpansion the most characters or tokens that it emits for one
     * @param overlapsTokens it emits tokens of several lengths at each position, so its graph has exponentially many paths
     */
    record Filter<T>(UnaryOperator<T> operator, double maxExpansion, boolean overlapsTokens) {
        /** The expansion of a filter whose output can be invalid for a text of any length, so that every text is checked. */
        static final double UNPREDICTABLE = Double.POSITIVE_INFINITY;

        Filter(UnaryOperator<T> operator) {
            this(operator, 1);
        }

        Filter(UnaryOperator<T> operator, double maxExpansion) {
            this(operator, maxExpansion, false);
        }
    }

    private final List<Filter<Reader>> characterFilters;
    private final Supplier<Tokenizer> tokenizerFactory;
    private final List<Filter<TokenStream>> tokenFilters;

    /** The token filters that also apply to a keyword, a prefix or a fuzzy term, which must stay one token. */
    private final List<Filter<TokenStream>> normalizingFilters;

    AnalysisChain(
            List<Filter<Reader>> characterFilters,
            Supplier<Tokenizer> tokenizerFactory,
            List<Filter<TokenStream>> tokenFilters,
            List<Filter<TokenStream>> normalizingFilters) {
        this.normalizingFilters = List.copyOf(normalizingFilters);
        this.characterFilters = List.copyOf(characterFilters);
        this.tokenizerFactory = tokenizerFactory;
        this.tokenFilters = List.copyOf(tokenFilters);
    }

    /** Returns the most characters that the character filters of {@code analyzer} could emit for one. */
    static double getCharacterExpansion(Analyzer analyzer) {
        return analyzer instanceof AnalysisChain chain ? multiplyExpansions(chain.characterFilters) : 1;
    }

    /** Returns the most tokens, as {@link TokenCounter} counts them, that {@code analyzer} emits for one character. */
    static double getTokenExpansion(Analyzer analyzer) {
        return analyzer instanceof AnalysisChain chain
                ? getCharacterExpansion(chain) * multiplyExpansions(chain.tokenFilters)
                : 1;
    }

    boolean overlapsTokens() {
        return tokenFilters.stream().anyMatch(Filter::overlapsTokens);
    }

    private static double multiplyExpansions(List<? extends Filter<?>> filters) {
        double product = 1;
        for (Filter<?> filter : filters) {
            product *= filter.maxExpansion();
        }
        return product;
    }

    @Override
    protected TokenStreamComponents createComponents(String fieldName) {
        Tokenizer tokenizer = tokenizerFactory.get();
        return new TokenStreamComponents(tokenizer, applyFilters(tokenFilters, tokenizer));
    }

    @Override
    protected TokenStream normalize(String fieldName, TokenStream input) {
        return applyFilters(normalizingFilters, input);
    }

    private static TokenStream applyFilters(List<Filter<TokenStream>> filters, TokenStream input) {
        TokenStream output = input;
        for (Filter<TokenStream> filter : filters) {
            output = filter.operator().apply(output);
        }
        return output;
    }

    @Override
    protected Reader initReader(String fieldName, Reader input) {
        CountingCharFilter original = getCharacterExpansion(this) > CountingCharFilter.MAX_EXPANSION
                ? new CountingCharFilter(input, null)
                : null;
        Reader output = original == null ? input : original;
        for (Filter<Reader> filter : characterFilters) {
            Reader filtered = filter.operator().apply(output);
            output = original == null ? filtered : new CountingCharFilter(filtered, original);
        }
        return output;
    }

    @Override
    protected Reader initReaderForNormalization(String fieldName, Reader input) {
        return initReader(fieldName, input);
    }
}
