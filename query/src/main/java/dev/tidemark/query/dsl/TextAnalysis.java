package dev.tidemark.query.dsl;

import dev.tidemark.mapping.Analyzers;
import dev.tidemark.mapping.TokenGraphs;
import dev.tidemark.query.dsl.GraphSection.OriginalTokens;
import dev.tidemark.query.dsl.RestoredGraph.Edge;
import dev.tidemark.query.dsl.RestoredGraph.Token;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.miscellaneous.LengthFilter;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.QueryBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Analyzes a query text within a budget. The result is Lucene's tree of terms, synonyms and phrases, which {@link
 * FieldGroup} translates to the queries of particular fields.
 */
final class TextAnalysis extends QueryBuilder {
    private final QueryBudget budget;
    private final boolean indexesSynonyms;
    private boolean endsInPrefix;
    private boolean hasRestoredGraph;
    private boolean omitsOptionalSections;
    private boolean hasOnlyStopWords;

    /** With {@code indexesSynonyms}, a document that has a stop word has its synonyms too, so a query may require them. */
    TextAnalysis(Analyzer textAnalyzer, QueryBudget budget, boolean indexesSynonyms) {
        super(textAnalyzer);
        this.indexesSynonyms = indexesSynonyms;
        this.budget = budget;
        setEnableGraphQueries(Analyzers.allowsGraphQueries(textAnalyzer));
    }

    /**
     * As {@link #createBooleanQuery(String, String, Occur)}, for words of which several may be required. A section of a graph that has a
     * path of only removed tokens must not be required, so it is omitted like a stop word, unless the text has no other.
     */
    @Nullable
    Query createRequiredWords(String fieldName, String text, Occur operator) {
        omitsOptionalSections = true;
        Query query = createBooleanQuery(fieldName, text, operator);
        omitsOptionalSections = false;
        return hasRestoredGraph
                        && query instanceof BooleanQuery words
                        && words.clauses().isEmpty()
                ? createBooleanQuery(fieldName, text, operator)
                : query;
    }

    /** Returns whether the query for the analyzed text has nothing but the synonyms of stop words. */
    boolean hasOnlyStopWords() {
        return hasOnlyStopWords;
    }

    /** Returns whether the last token of the analyzed text may be incomplete, because nothing follows it. */
    boolean endsInPrefix() {
        return endsInPrefix;
    }

    @Override
    protected @Nullable Query createFieldQuery(
            Analyzer textAnalyzer, Occur operator, String fieldName, String text, boolean quoted, int slop) {
        try {
            TokenStream graph = getEnableGraphQueries() ? restoreGraph(textAnalyzer, fieldName, text, quoted) : null;
            hasRestoredGraph = graph != null;
            try (TokenStream tokens =
                    graph == null ? new CountingFilter(textAnalyzer.tokenStream(fieldName, text)) : graph) {
                return super.createFieldQuery(tokens, operator, fieldName, quoted, slop);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private @Nullable RestoredGraph restoreGraph(Analyzer textAnalyzer, String fieldName, String text, boolean isPhrase)
            throws IOException {
        TokenGraphs graphs = TokenGraphs.findGraphs(textAnalyzer);
        if (graphs == null || (indexesSynonyms && !graphs.removesFromGraph())) {
            return null;
        }
        List<Token> remaining = readTokens(new CountingFilter(textAnalyzer.tokenStream(fieldName, text)));
        if (remaining.isEmpty()) {
            return null;
        }
        List<GraphSection> sections = GraphSection.splitGraph(readTokens(graphs.openCompleteGraph(fieldName, text)));
        if (!RestoredGraph.hasSamePositions(sections, remaining)) {
            return null;
        }
        OriginalTokens originals = sections.stream().anyMatch(GraphSection::hasSynonyms)
                ? new OriginalTokens(
                        readTokens(graphs.openOriginalTokens(fieldName, text, true)),
                        readTokens(graphs.openOriginalTokens(fieldName, text, false)))
                : new OriginalTokens(List.of(), List.of());
        Set<Edge> stopWordEdges =
                indexesSynonyms ? Set.of() : findStopWordEdges(graphs, fieldName, text, sections, originals);
        BitSet stopWordPositions = new BitSet();
        stopWordEdges.forEach(span -> stopWordPositions.set(span.start(), span.end()));
        hasOnlyStopWords = remaining.stream()
                .allMatch(token -> stopWordPositions.get(token.edge().start()));
        // Lucene does not treat alternatives at one position as a graph, so they are omitted here, like the stop word.
        List<Token> required = (isPhrase || omitsOptionalSections) && !hasOnlyStopWords
                ? remaining.stream()
                        .filter(token ->
                                token.edge().end() - token.edge().start() > 1 || !stopWordEdges.contains(token.edge()))
                        .toList()
                : remaining;
        endsInPrefix &= required.getLast().equals(remaining.getLast());
        RestoredGraph graph = graphs.removesFromGraph()
                ? RestoredGraph.restoreGraph(sections, required, originals, stopWordEdges)
                : null;
        return graph == null && required.size() < remaining.size() ? RestoredGraph.ofTokens(required) : graph;
    }

    /**
     * Returns the spans of the sections that stand for a stop word with synonyms. The filter {@code synonym} puts the further words of a
     * synonym on the following positions, and so adds sections if the text ends before them.
     */
    private static Set<Edge> findStopWordEdges(
            TokenGraphs graphs, String fieldName, String text, List<GraphSection> sections, OriginalTokens originals)
            throws IOException {
        int tailIndex = sections.size();
        while (tailIndex > 1 && sections.get(tailIndex - 1).continuesSynonymsOf(sections.get(tailIndex - 2))) {
            tailIndex--;
        }
        List<GraphSection> tail = sections.subList(tailIndex, sections.size());
        Set<Edge> edges = new HashSet<>();
        for (GraphSection section : sections) {
            if (!section.isStopWordWithSynonyms(originals)) {
                continue;
            }
            edges.add(section.span());
            if (!tail.isEmpty()) {
                // Offsets do not tell which word a token of the tail belongs to, so the stop word is analyzed alone.
                String stopWord = text.substring(section.getStartOffset(), section.getEndOffset());
                int endPosition = section.span().start()
                        + readTokens(graphs.openCompleteGraph(fieldName, stopWord)).stream()
                                .mapToInt(token -> token.edge().end())
                                .max()
                                .orElse(0);
                tail.stream()
                        .map(GraphSection::span)
                        .filter(span -> span.end() <= endPosition)
                        .forEach(edges::add);
            }
        }
        return edges;
    }

    private static List<Token> readTokens(TokenStream source) throws IOException {
        try (source) {
            return RestoredGraph.readTokens(source);
        }
    }

    /** Lucene calls this for each path of a graph. It returns null for one whose tokens are all removed. */
    @Override
    protected @Nullable Query createFieldQuery(
            TokenStream path, Occur operator, String fieldName, boolean quoted, int slop) {
        return super.createFieldQuery(
                hasRestoredGraph ? new LengthFilter(path, 1, Integer.MAX_VALUE) : path,
                operator,
                fieldName,
                quoted,
                slop);
    }

    @Override
    protected @Nullable Query newGraphSynonymQuery(Iterator<Query> queries) {
        List<Query> paths = new ArrayList<>();
        queries.forEachRemaining(paths::add);
        boolean optional = paths.removeIf(Objects::isNull);
        return paths.isEmpty() || (optional && omitsOptionalSections)
                ? null
                : super.newGraphSynonymQuery(paths.iterator());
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
        List<Phrase> phrases = slop == 0 ? PhraseGraph.listPhrases(source, hasRestoredGraph) : List.of();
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
