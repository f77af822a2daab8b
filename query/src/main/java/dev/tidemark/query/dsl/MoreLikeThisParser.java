package dev.tidemark.query.dsl;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.KeywordMapping;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.mapping.TextMapping;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.util.BytesRef;
import tools.jackson.databind.JsonNode;

/** Compiles one {@code more_like_this} query. */
public final class MoreLikeThisParser {
    public static final String QUERY_TYPE = "more_like_this";

    /** A gateway adds it beside each {@code _id}: the text of that document's visible source, or of an empty object if there is none. */
    public static final String FETCHED_SOURCE_KEY = "_fetched_source";

    /** As in OpenSearch, the later tokens of a text in {@code like} are ignored. */
    private static final int MAX_TEXT_TOKEN_COUNT = 5000;

    private final Schema schema;
    private final FieldQueries fieldQueries;
    private final JsonObjectReader body;
    private final List<String> fieldPatterns;
    private final List<FieldMapping> fields;
    private final Set<Term> excludedTerms = new HashSet<>();
    private final Set<String> stopWords;
    private final int minWordLength;
    private final int maxWordLength;
    private boolean complete = true;

    MoreLikeThisParser(Schema schema, FieldQueries fieldQueries, JsonObjectReader body) {
        this.schema = schema;
        this.fieldQueries = fieldQueries;
        this.body = body;
        fieldPatterns = body.listStrings("fields");
        if (fieldPatterns.isEmpty() && body.findNode("fields") != null) {
            throw body.createError("needs at least one element in [fields]");
        }
        fields = resolveFields(
                fieldPatterns.isEmpty() ? List.of("*") : fieldPatterns,
                body.getBoolean("fail_on_unsupported_field", true));
        stopWords = new HashSet<>(body.listStrings("stop_words"));
        minWordLength = readCount("min_word_length", 0);
        maxWordLength = readCount("max_word_length", 0);
    }

    private int readCount(String key, int defaultValue) {
        return body.getInt(key, defaultValue, 0, Integer.MAX_VALUE);
    }

    private List<FieldMapping> resolveFields(List<String> patterns, boolean refusesOtherTypes) {
        Set<FieldMapping> resolved = new LinkedHashSet<>();
        for (String pattern : patterns) {
            fieldQueries.budget.addClause();
            for (FieldMapping field : fieldQueries.patterns.listFields(schema, pattern, FieldQueries::hasStringTerms)) {
                fieldQueries.budget.addSelectedFields(1);
                if (FieldQueries.hasStringTerms(field)) {
                    resolved.add(field);
                } else if (refusesOtherTypes) {
                    throw FieldQueries.createTypeError(field, QUERY_TYPE);
                }
            }
        }
        return List.copyOf(resolved);
    }

    Query parseQuery() {
        List<JsonNode> likes = body.listNodes("like");
        if (likes.isEmpty()) {
            throw body.createError("needs at least one text or document in [like]");
        }
        String analyzerName = body.findString("analyzer");
        Analyzer textAnalyzer = analyzerName == null
                ? findDefaultAnalyzer()
                : schema.getAnalyzers().getAnalyzer(analyzerName);
        for (JsonNode element : body.listNodes("unlike")) {
            readTerms(element, textAnalyzer, Integer.MAX_VALUE, excludedTerms::add);
        }
        Map<String, SortedMap<BytesRef, Integer>> documentTerms = new TreeMap<>();
        SortedMap<BytesRef, Integer> textTerms = new TreeMap<>();
        List<BytesRef> likedIds = new ArrayList<>();
        for (JsonNode element : likes) {
            readTerms(element, textAnalyzer, MAX_TEXT_TOKEN_COUNT, term -> {
                if (isEligible(term)) {
                    (element.isObject() ? documentTerms.computeIfAbsent(term.field(), _ -> new TreeMap<>()) : textTerms)
                            .merge(term.bytes(), 1, Integer::sum);
                }
            });
            if (element.hasNonNull(StoredDocuments.ID_FIELD)) {
                likedIds.add(StoredDocuments.createIdTerm(
                                element.get(StoredDocuments.ID_FIELD).asString())
                        .bytes());
            }
        }
        List<MoreLikeThis.TermGroup> documentGroups = new ArrayList<>();
        documentTerms.forEach((name, frequencies) -> documentGroups.add(createGroup(List.of(name), frequencies)));
        Query documentQuery = createExpansion(documentGroups);
        Query textQuery = createExpansion(
                List.of(createGroup(fields.stream().map(FieldMapping::getName).toList(), textTerms)));
        BooleanQuery.Builder query =
                new BooleanQuery.Builder().add(documentQuery, Occur.SHOULD).add(textQuery, Occur.SHOULD);
        if (!body.getBoolean("include", false) && !likedIds.isEmpty()) {
            query.add(new TermInSetQuery(StoredDocuments.ID_FIELD, likedIds), Occur.MUST_NOT);
        }
        return query.build();
    }

    private Analyzer findDefaultAnalyzer() {
        Analyzer analyzer = switch (fields.isEmpty() ? null : fields.getFirst()) {
            case TextMapping text -> text.getSearchAnalyzer();
            case KeywordMapping keyword -> keyword.findNormalizer();
            case null, default -> null;
        };
        return Objects.requireNonNullElse(analyzer, schema.getAnalyzers().getKeywordAnalyzer());
    }

    private boolean isEligible(Term term) {
        String word = term.text();
        return word.length() >= minWordLength
                && (maxWordLength == 0 || word.length() <= maxWordLength)
                && !stopWords.contains(word)
                && !excludedTerms.contains(term);
    }

    private MoreLikeThis.TermGroup createGroup(List<String> fieldNames, SortedMap<BytesRef, Integer> frequencies) {
        int minFrequency = readCount("min_term_freq", 2);
        frequencies.values().removeIf(frequency -> frequency < minFrequency);
        fieldQueries.budget.addLikedTerms((long) frequencies.size() * fieldNames.size());
        return new MoreLikeThis.TermGroup(fieldNames, frequencies);
    }

    private Query createExpansion(List<MoreLikeThis.TermGroup> groups) {
        float boostFactor = (float) body.getDouble("boost_terms", 0);
        if (!(boostFactor >= 0 && Float.isFinite(boostFactor))) {
            throw body.createError("needs a [boost_terms] that is finite and not negative, got [" + boostFactor + "]");
        }
        return new ShardDependentQuery(new MoreLikeThis(
                groups,
                body.getInt("max_query_terms", 25, 1, Math.max(25, IndexSearcher.getMaxClauseCount())),
                readCount("min_doc_freq", 5),
                readCount("max_doc_freq", Integer.MAX_VALUE),
                boostFactor,
                Objects.requireNonNullElse(body.findShortString("minimum_should_match"), "30%"),
                complete));
    }

    /** Reads one element of {@code like} or {@code unlike}. The terms of a text belong to the first field. */
    private void readTerms(JsonNode element, Analyzer textAnalyzer, int maxTextTokenCount, Consumer<Term> consumer) {
        fieldQueries.budget.addClause();
        if (element.isObject()) {
            readDocument(new JsonObjectReader(element, QUERY_TYPE + ".like", "parsing_exception"), consumer);
        } else if (!element.isValueNode() || element.isNull() || fieldPatterns.isEmpty()) {
            throw new IllegalArgumentException("[more_like_this] takes documents, or texts together with [fields]");
        } else if (!fields.isEmpty()) {
            analyzeText(fields.getFirst().getName(), element.asString(), textAnalyzer, maxTextTokenCount, consumer);
        }
    }

    private void readDocument(JsonObjectReader item, Consumer<Term> consumer) {
        item.findString("_index");
        String id = item.findString(StoredDocuments.ID_FIELD);
        JsonNode artificial = item.findNode("doc");
        String fetchedSource = item.findString(FETCHED_SOURCE_KEY);
        List<String> ownPatterns = item.listStrings("fields");
        item.rejectUnreadKeys();
        if ((id == null) == (artificial == null) || (artificial != null && !artificial.isObject())) {
            throw item.createError("needs either an [_id] or an object as [doc]");
        }
        complete &= id == null || fetchedSource != null;
        String text = artificial == null ? Objects.requireNonNullElse(fetchedSource, "{}") : artificial.toString();
        byte[] source = text.getBytes(UTF_8);
        if (artificial != null) {
            schema.checkMembers("doc", source, Integer.MAX_VALUE, false, _ -> {});
        }
        // As in OpenSearch, the query's fields do not restrict an artificial document.
        List<FieldMapping> usedFields = !ownPatterns.isEmpty()
                ? resolveFields(ownPatterns, false)
                : artificial == null ? fields : schema.getFields();
        Set<String> names = usedFields.stream()
                .filter(field -> FieldQueries.hasStringTerms(field) && field.isIndexed())
                .map(FieldMapping::getName)
                .collect(Collectors.toSet());
        for (IndexableField value : schema.listQueryValues("doc", source, names)) {
            if (value.binaryValue() == null) {
                analyzeText(value.name(), value.stringValue(), schema.getAnalyzer(), Integer.MAX_VALUE, consumer);
            } else {
                fieldQueries.budget.addLikedTokens(1);
                consumer.accept(new Term(value.name(), value.binaryValue()));
            }
        }
    }

    private void analyzeText(
            String fieldName, String text, Analyzer analyzer, int maxTokenCount, Consumer<Term> consumer) {
        fieldQueries.budget.addText(text);
        try (TokenStream tokens = analyzer.tokenStream(fieldName, text)) {
            TermToBytesRefAttribute term = tokens.getAttribute(TermToBytesRefAttribute.class);
            tokens.reset();
            for (int count = 0; count < maxTokenCount && tokens.incrementToken(); count++) {
                fieldQueries.budget.addLikedTokens(1 + term.getBytesRef().length / 16);
                consumer.accept(new Term(fieldName, term.getBytesRef()));
            }
            tokens.end();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
