package dev.tidemark.query.dsl;

import dev.tidemark.mapping.Analyzers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.QueryBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Analyzes a query text within a budget. The result is Lucene's tree of terms, synonyms and phrases, which {@link
 * FieldGroup} translates to the queries of particular fields.
 */
final class TextAnalysis extends QueryBuilder {
    private final QueryBudget budget;
    private boolean endsInPrefix;

    TextAnalysis(Analyzer textAnalyzer, QueryBudget budget) {
        super(textAnalyzer);
        this.budget = budget;
        setEnableGraphQueries(Analyzers.allowsGraphQueries(textAnalyzer));
    }

    /** Returns whether the last token of the analyzed text may be incomplete, because nothing follows it. */
    boolean endsInPrefix() {
        return endsInPrefix;
    }

    @Override
    protected @Nullable Query createFieldQuery(
            Analyzer textAnalyzer, Occur operator, String fieldName, String text, boolean quoted, int slop) {
        try (TokenStream tokens = new CountingFilter(textAnalyzer.tokenStream(fieldName, text))) {
            return createFieldQuery(tokens, operator, fieldName, quoted, slop);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** As in OpenSearch, the last token of a graph may be incomplete whatever follows it. */
    @Override
    protected Query analyzeGraphBoolean(String fieldName, TokenStream source, Occur operator) throws IOException {
        endsInPrefix = true;
        return super.analyzeGraphBoolean(fieldName, source, operator);
    }

    /** With slop, each path has its own score, so paths cannot be merged. A single merged phrase would not be scored as a span query. */
    @Override
    protected Query analyzeGraphPhrase(TokenStream source, String fieldName, int slop) throws IOException {
        List<Phrase> phrases = slop == 0 ? PhraseGraph.listPhrases(source) : List.of();
        return phrases.size() > 1
                ? Phrase.createBooleanQuery(phrases, fieldName, slop)
                : super.analyzeGraphPhrase(source, fieldName, slop);
    }

    /** Checks the token count before the query builder caches the tokens. */
    private final class CountingFilter extends TokenFilter {
        private final OffsetAttribute offsets = addAttribute(OffsetAttribute.class);
        private int tokenCount;
        private int lastEndOffset;

        CountingFilter(TokenStream tokens) {
            super(tokens);
        }

        @Override
        public boolean incrementToken() throws IOException {
            if (!input.incrementToken()) {
                return false;
            }
            budget.checkTokenCount(++tokenCount);
            lastEndOffset = offsets.endOffset();
            return true;
        }

        @Override
        public void end() throws IOException {
            super.end();
            endsInPrefix = lastEndOffset == offsets.endOffset();
        }
    }
}
