package dev.tidemark.mapping;

import java.io.Reader;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.jspecify.annotations.Nullable;

/** A custom analyzer or normalizer: character filters, a tokenizer and token filters. */
final class AnalysisChain extends Analyzer {
    /**
     * A character filter or a token filter.
     *
     * @param maxExpansion the most characters or tokens that it emits for one
     * @param overlapsTokens it emits tokens of several lengths at each position, so its graph has exponentially many paths
     * @param weight its work relative to that of {@code lowercase}. A character filter charges the {@link AnalysisBudget} itself.
     * @param maxTermGrowth the factor by which a token filter may lengthen a term beyond what {@link TextMapping} assumes
     */
    record Filter<T>(
            UnaryOperator<T> operator, double maxExpansion, boolean overlapsTokens, int weight, int maxTermGrowth) {
        /** The expansion of a filter whose output can be invalid for a text of any length, so that every text is checked. */
        static final double UNPREDICTABLE = Double.POSITIVE_INFINITY;

        Filter(UnaryOperator<T> operator) {
            this(operator, 1);
        }

        Filter(UnaryOperator<T> operator, double maxExpansion) {
            this(operator, maxExpansion, false);
        }

        Filter(UnaryOperator<T> operator, double maxExpansion, boolean overlapsTokens) {
            this(operator, maxExpansion, overlapsTokens, 1, 1);
        }

        Filter<T> withWeight(int newWeight) {
            return new Filter<>(operator, maxExpansion, overlapsTokens, newWeight, maxTermGrowth);
        }

        Filter<T> withTermGrowth(int growth) {
            return new Filter<>(operator, maxExpansion, overlapsTokens, weight, growth);
        }
    }

    /** The work on a token is quadratic in its length, which only the {@code keyword} tokenizer does not limit. */
    private static final int KEYWORD_STEPS_PER_CHARACTER = 256;

    private final List<Filter<Reader>> characterFilters;
    private final Supplier<Tokenizer> tokenizerFactory;
    private final List<Filter<TokenStream>> tokenFilters;

    /** The token filters that also apply to a keyword, a prefix or a fuzzy term, which must stay one token. */
    private final List<Filter<TokenStream>> normalizingFilters;

    private volatile @Nullable TokenGraphs tokenGraphs;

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

    /** Creates a chain that also accounts for the work and the expansion of {@code tokenizer}. */
    static AnalysisChain createChain(
            List<Filter<Reader>> characterFilters,
            AnalysisComponents.Source tokenizer,
            List<Filter<TokenStream>> tokenFilters,
            List<Filter<TokenStream>> normalizingFilters) {
        List<Filter<Reader>> allCharacterFilters = new ArrayList<>(characterFilters);
        if (tokenizer.weight() > 0) {
            // A tokenizer also works on the characters that it discards.
            allCharacterFilters.add(new Filter<Reader>(input -> new CheckedCharFilter(
                            input,
                            text -> AnalysisBudget.getCurrent().chargeSteps((long) tokenizer.weight() * text.length())))
                    .withWeight(tokenizer.weight()));
        }
        List<Filter<TokenStream>> allTokenFilters = new ArrayList<>(tokenFilters);
        allTokenFilters.addFirst(new Filter<>(UnaryOperator.identity(), tokenizer.maxExpansion()));
        return new AnalysisChain(allCharacterFilters, tokenizer.factory(), allTokenFilters, normalizingFilters);
    }

    /** Returns the product of the {@link Filter#maxTermGrowth} of the token filters of {@code analyzer}. */
    static double getTermGrowth(Analyzer analyzer) {
        return analyzer instanceof AnalysisChain chain
                ? chain.tokenFilters.stream()
                        .mapToDouble(Filter::maxTermGrowth)
                        .reduce(1, (first, second) -> first * second)
                : 1;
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

    /** Returns about the most {@link AnalysisBudget} steps that {@code analyzer} takes for one character. */
    static double getStepsPerCharacter(Analyzer analyzer) {
        if (!(analyzer instanceof AnalysisChain chain)) {
            return MeteredTokenFilter.STEPS_PER_TOKEN;
        }
        int tokenSteps = chain.tokenizerFactory.get() instanceof KeywordTokenizer
                ? KEYWORD_STEPS_PER_CHARACTER
                : MeteredTokenFilter.STEPS_PER_TOKEN;
        return getCharacterExpansion(chain) * sumWeights(chain.characterFilters)
                + getTokenExpansion(chain) * sumWeights(chain.tokenFilters) * tokenSteps;
    }

    private static double sumWeights(List<? extends Filter<?>> filters) {
        return Math.max(1, filters.stream().mapToDouble(Filter::weight).sum());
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

    TokenGraphs getTokenGraphs() {
        TokenGraphs graphs = tokenGraphs;
        if (graphs == null) {
            graphs = new TokenGraphs(this, tokenizerFactory.get(), tokenFilters);
            tokenGraphs = graphs;
        }
        return graphs;
    }

    /** Analyzes {@code text} with {@code filters} in place of the token filters. The caller closes the result. */
    TokenStream openTokens(String fieldName, String text, List<Filter<TokenStream>> filters) {
        Tokenizer tokenizer = tokenizerFactory.get();
        tokenizer.setReader(initReader(fieldName, new StringReader(text)));
        return applyFilters(filters, tokenizer);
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
        MeteredTokenFilter meter = new MeteredTokenFilter(input, null);
        TokenStream output = meter;
        for (Filter<TokenStream> filter : filters) {
            meter.addWeight(filter.weight());
            output = filter.operator().apply(output);
            if (filter.maxExpansion() > 1) {
                meter = new MeteredTokenFilter(output, meter);
                output = meter;
            }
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
