package dev.tidemark.query.dsl;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.GeoPointMapping;
import dev.tidemark.mapping.KeywordMapping;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.TextMapping;
import dev.tidemark.query.dsl.MatchOptions.Mode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** One query of the {@code match} family: its parameters, and its compilation over its fields. */
final class TextQueries {
    final MatchOptions options = new MatchOptions();
    private final Schema schema;
    private final FieldQueries fieldQueries;
    private final JsonObjectReader parameters;

    TextQueries(Schema schema, FieldQueries fieldQueries, JsonObjectReader parameters) {
        this.schema = schema;
        this.fieldQueries = fieldQueries;
        this.parameters = parameters;
        String analyzerName = parameters.findString("analyzer");
        options.analyzer = analyzerName == null ? null : schema.getAnalyzers().getAnalyzer(analyzerName);
    }

    Query parseMatch(String fieldName, Mode mode) {
        readMatchParameters(mode);
        FieldMapping field = schema.resolveField(fieldName);
        return parseText(field == null ? Map.of() : Map.of(field, 1f));
    }

    void readMatchParameters(Mode mode) {
        options.mode = mode;
        if (mode != Mode.PHRASE) {
            readMaxExpansions();
        }
        if (mode == Mode.WORDS || mode == Mode.WORDS_PREFIX) {
            readWordParameters(false);
        } else {
            options.slop = parameters.getInt("slop", 0, 0, Integer.MAX_VALUE);
        }
    }

    Query parseMultiMatch() {
        String type = parameters.getChoice(
                "type", "best_fields", "most_fields", "cross_fields", "phrase", "phrase_prefix", "bool_prefix");
        options.mode = switch (type) {
            case "phrase" -> Mode.PHRASE;
            case "phrase_prefix" -> Mode.PHRASE_PREFIX;
            case "bool_prefix" -> Mode.WORDS_PREFIX;
            default -> Mode.WORDS;
        };
        options.crossFields = type.equals("cross_fields");
        options.slop = parameters.getInt("slop", 0, 0, type.equals("bool_prefix") ? 0 : Integer.MAX_VALUE);
        options.tieBreaker = QueryParser.readTieBreaker(
                parameters, type.equals("most_fields") || type.equals("bool_prefix") ? 1 : 0);
        List<String> patterns = parameters.listStrings("fields");
        readMaxExpansions();
        readWordParameters(selectsAllFields(patterns));
        if (options.fuzziness != null && (options.crossFields || type.startsWith("phrase"))) {
            throw parameters.createError("does not support [fuzziness] for the type [" + type + "]");
        }
        return parseText(resolveFields(patterns));
    }

    private void readMaxExpansions() {
        options.maxExpansions = readExpansionLimit(parameters, "max_expansions");
    }

    static int readExpansionLimit(JsonObjectReader parameters, String key) {
        return parameters.getInt(
                key,
                FuzzyQuery.defaultMaxExpansions,
                1,
                Math.max(FuzzyQuery.defaultMaxExpansions, IndexSearcher.getMaxClauseCount()));
    }

    private void readWordParameters(boolean defaultLenient) {
        options.operator = parameters.getChoice("operator", "or", "and").equals("and") ? Occur.MUST : Occur.SHOULD;
        options.minimumShouldMatch = parameters.findShortString("minimum_should_match");
        options.synonymPhrases = parameters.getBoolean("auto_generate_synonyms_phrase_query", true);
        options.lenient = parameters.getBoolean("lenient", defaultLenient);
        String fuzziness = parameters.findString("fuzziness");
        int prefixLength = parameters.getInt("prefix_length", 0, 0, Integer.MAX_VALUE);
        boolean transpositions = parameters.getBoolean("fuzzy_transpositions", true);
        options.fuzziness = fuzziness == null
                ? null
                : Fuzziness.parseFuzziness(fuzziness, prefixLength, options.maxExpansions, transpositions);
    }

    static boolean selectsAllFields(List<String> patterns) {
        return patterns.isEmpty()
                || patterns.stream().anyMatch(pattern -> pattern.equals("*") || pattern.startsWith("*^"));
    }

    /**
     * Expands wildcards and {@code ^boost} suffixes. A repeated pattern has its last boost, and the boosts of different
     * patterns that select one field are multiplied.
     */
    Map<FieldMapping, Float> resolveFields(List<String> patterns) {
        Map<String, Float> patternBoosts = new LinkedHashMap<>();
        for (String pattern : patterns.isEmpty() ? List.of("*") : patterns) {
            fieldQueries.budget.addClause();
            String[] parts = pattern.split("\\^", 2);
            float boost = parts.length == 2 ? Float.parseFloat(parts[1]) : 1;
            if (!Float.isFinite(boost) || boost < 0) {
                throw new IllegalArgumentException("the boost of [" + pattern + "] must be finite and not negative");
            }
            patternBoosts.put(parts[0], boost);
        }
        Map<FieldMapping, Float> boosts = new LinkedHashMap<>();
        patternBoosts.forEach((pattern, boost) -> fieldQueries
                .patterns
                .listFields(schema, pattern, TextQueries::acceptsText)
                .forEach(field -> boosts.merge(field, boost, (first, second) -> first * second)));
        fieldQueries.budget.addSelectedFields(boosts.size());
        return boosts;
    }

    private static boolean acceptsText(FieldMapping field) {
        return (field.isIndexed() || field.hasDocValues()) && !(field instanceof GeoPointMapping);
    }

    private Query parseText(Map<FieldMapping, Float> boosts) {
        options.zeroTermsQuery =
                parameters.getChoice("zero_terms_query", "none", "all").equals("all")
                        ? MatchAllDocsQuery.INSTANCE
                        : FieldQueries.NO_MATCH;
        return Objects.requireNonNullElse(createQuery(parameters.getString("query"), boosts), FieldQueries.NO_MATCH);
    }

    /** Returns null if no field yields a query. */
    @Nullable
    Query createQuery(String text, Map<FieldMapping, Float> boosts) {
        Map<Object, Map<FieldMapping, Float>> groups = new LinkedHashMap<>();
        boosts.forEach((field, boost) -> groups.computeIfAbsent(
                        options.crossFields ? getGroupKey(field) : field, _ -> new LinkedHashMap<>())
                .put(field, boost));
        List<Query> disjuncts = new ArrayList<>();
        for (Map<FieldMapping, Float> group : groups.values()) {
            FieldGroup fields = new FieldGroup(group, options, fieldQueries, fieldQueries.budget);
            Query query = fields.createQuery(
                    text, findAnalyzer(group.keySet().iterator().next()));
            if (query == null && options.zeroTermsQuery != null) {
                query = fields.applyGroupBoost(options.zeroTermsQuery);
            }
            if (query != null) {
                disjuncts.add(query);
            }
        }
        return disjuncts.isEmpty() ? null : QueryParser.combineDisjuncts(disjuncts, options.tieBreaker);
    }

    private Optional<Analyzer> getGroupKey(FieldMapping field) {
        return Optional.ofNullable(
                options.analyzer == null && field instanceof KeywordMapping keyword
                        ? keyword.findNormalizer()
                        : findAnalyzer(field));
    }

    @Nullable
    Analyzer findAnalyzer(FieldMapping field) {
        return options.analyzer == null && field instanceof TextMapping text
                ? text.getSearchAnalyzer()
                : options.analyzer;
    }
}
