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
    private final List<UnaryOperator<Reader>> characterFilters;
    private final Supplier<Tokenizer> tokenizerFactory;
    private final List<UnaryOperator<TokenStream>> tokenFilters;

    AnalysisChain(
            List<UnaryOperator<Reader>> characterFilters,
            Supplier<Tokenizer> tokenizerFactory,
            List<UnaryOperator<TokenStream>> tokenFilters) {
        this.characterFilters = List.copyOf(characterFilters);
        this.tokenizerFactory = tokenizerFactory;
        this.tokenFilters = List.copyOf(tokenFilters);
    }

    @Override
    protected TokenStreamComponents createComponents(String fieldName) {
        Tokenizer tokenizer = tokenizerFactory.get();
        return new TokenStreamComponents(tokenizer, normalize(fieldName, tokenizer));
    }

    @Override
    protected TokenStream normalize(String fieldName, TokenStream input) {
        TokenStream output = input;
        for (UnaryOperator<TokenStream> filter : tokenFilters) {
            output = filter.apply(output);
        }
        return output;
    }

    @Override
    protected Reader initReader(String fieldName, Reader input) {
        Reader output = input;
        for (UnaryOperator<Reader> filter : characterFilters) {
            output = filter.apply(output);
        }
        return output;
    }

    @Override
    protected Reader initReaderForNormalization(String fieldName, Reader input) {
        return initReader(fieldName, input);
    }
}
