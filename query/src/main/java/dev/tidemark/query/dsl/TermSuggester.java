package dev.tidemark.query.dsl;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.TextMapping;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.TermQuery;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/**
 * A {@code term} suggester, which proposes corrections for each word of a text. Each shard lists its similar terms, and
 * the gateway selects among them by their frequencies in the whole index. Immutable.
 */
public final class TermSuggester {
    private static final String ERROR_TYPE = "parsing_exception";
    private static final int MAX_SIZE = 100;
    private static final int MAX_TOKEN_COUNT = 256;
    private static final int CANDIDATES_PER_OPTION = 10;
    private static final float MIN_SIMILARITY = 0.5f;

    private record Token(String text, int startOffset, int endOffset) {}

    private record Option(String text, float score, long frequency) {}

    private final String name;
    private final FieldMapping field;
    private final List<Token> tokens = new ArrayList<>();
    private final String mode;
    private final boolean sortByFrequency;
    private final int size;
    private final int maxEdits;
    private final int prefixLength;
    private final int minWordLength;
    private final double minFrequency;
    private final double maxTermFrequency;

    private TermSuggester(String name, String text, JsonObjectReader parameters, Schema schema, QueryBudget budget) {
        this.name = name;
        FieldMapping resolved = schema.resolveField(parameters.getString("field"));
        if (resolved == null || !FieldQueries.hasStringTerms(resolved) || !resolved.isIndexed()) {
            throw new IllegalArgumentException("suggester [" + name + "] needs an indexed text or keyword [field]");
        }
        field = resolved;
        mode = parameters.getChoice("suggest_mode", "missing", "popular", "always");
        sortByFrequency = parameters.getChoice("sort", "score", "frequency").equals("frequency");
        size = parameters.getInt("size", 5, 1, MAX_SIZE);
        maxEdits = parameters.getInt("max_edits", 2, 1, 2);
        prefixLength = parameters.getInt("prefix_length", 1, 0, Integer.MAX_VALUE);
        minWordLength = parameters.getInt("min_word_length", 4, 1, Integer.MAX_VALUE);
        minFrequency = parameters.getDouble("min_doc_freq", 0);
        maxTermFrequency = parameters.getDouble("max_term_freq", 0.01);
        // The high-level REST client sends these defaults.
        parameters.getChoice("string_distance", "internal");
        parameters.getChoice("accuracy", "0.5");
        parameters.getChoice("max_inspections", "5");
        String analyzerName = parameters.findString("analyzer");
        parameters.rejectUnreadKeys();
        Analyzer fieldAnalyzer =
                field instanceof TextMapping textField ? textField.getSearchAnalyzer() : schema.getAnalyzer();
        analyzeText(
                analyzerName == null ? fieldAnalyzer : schema.getAnalyzers().getAnalyzer(analyzerName), text, budget);
    }

    public static List<TermSuggester> parseSuggesters(JsonNode json, Schema schema) {
        QueryBudget budget = new QueryBudget();
        return budget.getAnalysisBudget().callTask(() -> parseSuggesters(json, schema, budget));
    }

    private static List<TermSuggester> parseSuggesters(JsonNode json, Schema schema, QueryBudget budget) {
        JsonObjectReader suggest = new JsonObjectReader(json, "suggest", ERROR_TYPE);
        String sharedText = suggest.findString("text");
        List<TermSuggester> suggesters = new ArrayList<>();
        int tokenCount = 0;
        for (String name : suggest.listUnreadKeys()) {
            budget.addClause();
            JsonObjectReader definition = new JsonObjectReader(suggest.getNode(name), name, ERROR_TYPE);
            String ownText = definition.findString("text");
            definition.findNode("term");
            definition.rejectUnreadKeys();
            String text = ownText == null && sharedText != null ? sharedText : definition.getString("text");
            try {
                suggesters.add(new TermSuggester(
                        name,
                        text,
                        new JsonObjectReader(definition.getNode("term"), "term", ERROR_TYPE),
                        schema,
                        budget));
            } catch (IllegalArgumentException e) {
                throw ApiException.illegalArgument(String.valueOf(e.getMessage()));
            }
            tokenCount += suggesters.getLast().tokens.size();
            checkTokenCount(tokenCount);
        }
        return suggesters;
    }

    private static void checkTokenCount(int tokenCount) {
        if (tokenCount > MAX_TOKEN_COUNT) {
            throw ApiException.illegalArgument("the texts of [suggest] have more than " + MAX_TOKEN_COUNT + " tokens");
        }
    }

    public String getName() {
        return name;
    }

    private void analyzeText(Analyzer analyzer, String text, QueryBudget budget) {
        budget.addText(text);
        try (TokenStream stream = analyzer.tokenStream(field.getName(), text)) {
            CharTermAttribute term = stream.addAttribute(CharTermAttribute.class);
            OffsetAttribute offsets = stream.addAttribute(OffsetAttribute.class);
            stream.reset();
            while (stream.incrementToken()) {
                Fuzziness.checkTerm(new Term(field.getName(), term.toString()), budget);
                tokens.add(new Token(term.toString(), offsets.startOffset(), offsets.endOffset()));
                checkTokenCount(tokens.size());
            }
            stream.end();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Writes one shard's document count, and for each token the similar terms, itself included, with their statistics. */
    public void writeCandidates(ShardSearcher searcher, Runnable deadlineCheck, JsonGenerator generator)
            throws IOException {
        generator
                .writeStartObject()
                .writeNumberProperty("documents", searcher.getIndexReader().numDocs())
                .writeArrayPropertyStart("tokens");
        for (Token token : tokens) {
            deadlineCheck.run();
            generator.writeStartArray();
            if (token.text().codePointCount(0, token.text().length()) >= minWordLength) {
                writeSimilarTerms(searcher, new Term(field.getName(), token.text()), generator);
            }
            generator.writeEndArray();
        }
        generator.writeEndArray().writeEndObject();
    }

    private void writeSimilarTerms(ShardSearcher searcher, Term term, JsonGenerator generator) throws IOException {
        int ownFrequency = searcher.count(new TermQuery(term));
        if (ownFrequency > 0 && mode.equals("missing")) {
            // The word gets no suggestion, whatever the other shards hold.
            writeCandidate(term, 1, ownFrequency, generator);
            return;
        }
        int remainingCount = 1 + size * CANDIDATES_PER_OPTION;
        for (ShardSearcher.SimilarTerm similar : searcher.listSimilarTerms(term, maxEdits, prefixLength, true)) {
            if (remainingCount == 0 || similar.similarity() < MIN_SIMILARITY) {
                return;
            }
            int frequency = isPlausible(term.text(), similar) ? searcher.count(new TermQuery(similar.term())) : 0;
            if (frequency > 0) {
                writeCandidate(similar.term(), similar.similarity(), frequency, generator);
                remainingCount--;
            }
        }
    }

    private static void writeCandidate(Term term, float similarity, int frequency, JsonGenerator generator) {
        generator
                .writeStartArray()
                .writeString(term.text())
                .writeNumber(similarity)
                .writeNumber(frequency)
                .writeEndArray();
    }

    /** As in Lucene's spell checker, a term that is two edits away must have the same first character. */
    private static boolean isPlausible(String word, ShardSearcher.SimilarTerm similar) {
        String text = similar.term().text();
        long shorterLength =
                Math.min(word.codePoints().count(), text.codePoints().count());
        return Math.round((1.0 - similar.similarity()) * (double) shorterLength) < 2
                || word.codePointAt(0) == text.codePointAt(0);
    }

    /** Merges what {@link #writeCandidates} wrote for each shard. */
    public ArrayNode mergeCandidates(List<JsonNode> shards) {
        long documentCount = shards.stream()
                .mapToLong(shard -> shard.get("documents").asLong())
                .sum();
        ArrayNode entries = Json.MAPPER.createArrayNode();
        for (Token token : tokens) {
            Map<String, Option> candidates = new HashMap<>();
            for (JsonNode shard : shards) {
                for (JsonNode candidate : shard.get("tokens").get(entries.size())) {
                    Option option = new Option(
                            candidate.get(0).asString(),
                            (float) candidate.get(1).asDouble(),
                            candidate.get(2).asLong());
                    candidates.merge(
                            option.text(),
                            option,
                            (known, _) ->
                                    new Option(option.text(), option.score(), known.frequency() + option.frequency()));
                }
            }
            ArrayNode options = entries.addObject()
                    .put("text", token.text())
                    .put("offset", token.startOffset())
                    .put("length", token.endOffset() - token.startOffset())
                    .putArray("options");
            Option original = candidates.remove(token.text());
            selectOptions(candidates.values(), original == null ? 0 : original.frequency(), documentCount)
                    .forEach(option -> options.addObject()
                            .put("text", option.text())
                            .put("score", option.score())
                            .put("freq", option.frequency()));
        }
        return entries;
    }

    private Stream<Option> selectOptions(Collection<Option> candidates, long ownFrequency, long documentCount) {
        // A threshold below 1 is a ratio of the documents.
        double maxOwnFrequency = maxTermFrequency >= 1 ? maxTermFrequency : Math.ceil(maxTermFrequency * documentCount);
        double excludedFrequency = Math.max(
                mode.equals("popular") ? (double) ownFrequency : 0,
                minFrequency >= 1 ? minFrequency : Math.floor(minFrequency * documentCount) - 1);
        if ((double) ownFrequency > (mode.equals("missing") ? 0 : maxOwnFrequency)) {
            return Stream.empty();
        }
        Comparator<Option> byScore = Comparator.comparingDouble(Option::score);
        Comparator<Option> byFrequency = Comparator.comparingLong(Option::frequency);
        return candidates.stream()
                .filter(option -> (double) option.frequency() > excludedFrequency)
                .sorted((sortByFrequency ? byFrequency.thenComparing(byScore) : byScore.thenComparing(byFrequency))
                        .reversed()
                        .thenComparing(Option::text))
                .limit(size);
    }
}
