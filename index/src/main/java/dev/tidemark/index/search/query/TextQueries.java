package dev.tidemark.index.search.query;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.mapping.FieldMapping;
import dev.tidemark.core.mapping.GeoPointMapping;
import dev.tidemark.core.mapping.KeywordMapping;
import dev.tidemark.core.mapping.Schema;
import dev.tidemark.core.mapping.TextMapping;
import dev.tidemark.index.search.SourceFilter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BlendedTermQuery;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.QueryBuilder;
import org.jspecify.annotations.Nullable;

/** One {@code match}, {@code match_phrase} or {@code multi_match} query: its parameters, and their compilation. */
final class TextQueries {
    private final Schema schema;
    private final FieldQueries fieldQueries;
    private final JsonObjectReader parameters;
    private final String text;
    private final @Nullable Analyzer analyzer;
    private final Query zeroTermsQuery;
    private Occur operator = Occur.SHOULD;
    private @Nullable String minimumShouldMatch;
    private boolean synonymPhrases = true;
    private boolean lenient;

    TextQueries(Schema schema, FieldQueries fieldQueries, JsonObjectReader parameters) {
        this.schema = schema;
        this.fieldQueries = fieldQueries;
        this.parameters = parameters;
        text = parameters.getString("query");
        String analyzerName = parameters.findString("analyzer");
        analyzer = analyzerName == null ? null : schema.getAnalyzers().getAnalyzer(analyzerName);
        zeroTermsQuery = parameters.getChoice("zero_terms_query", "none", "all").equals("all")
                ? MatchAllDocsQuery.INSTANCE
                : FieldQueries.NO_MATCH;
    }

    Query parseMatch(@Nullable FieldMapping field) {
        readMatchParameters(false);
        return field == null ? FieldQueries.NO_MATCH : createFieldQuery(field, -1);
    }

    Query parseMatchPhrase(@Nullable FieldMapping field) {
        int slop = parameters.getInt("slop", 0, 0, Integer.MAX_VALUE);
        return field == null ? FieldQueries.NO_MATCH : createFieldQuery(field, slop);
    }

    Query parseMultiMatch() {
        String type = parameters.getChoice("type", "best_fields", "most_fields", "cross_fields", "phrase");
        int slop = parameters.getInt("slop", 0, 0, Integer.MAX_VALUE);
        float tieBreaker = (float) parameters.getDouble("tie_breaker", type.equals("most_fields") ? 1 : 0);
        List<String> patterns = parameters.listStrings("fields");
        readMatchParameters(patterns.isEmpty() || patterns.contains("*"));
        List<Query> disjuncts = new ArrayList<>();
        Map<Analyzer, Map<FieldMapping, Float>> crossFieldGroups = new LinkedHashMap<>();
        resolveFields(patterns.isEmpty() ? List.of("*") : patterns).forEach((field, boost) -> {
            if (type.equals("cross_fields") && field instanceof TextMapping textField) {
                FieldQueries.checkSearchable(field);
                crossFieldGroups
                        .computeIfAbsent(selectAnalyzer(textField), _ -> new LinkedHashMap<>())
                        .put(field, boost);
            } else {
                disjuncts.add(
                        QueryParser.applyBoost(createFieldQuery(field, type.equals("phrase") ? slop : -1), boost));
            }
        });
        crossFieldGroups.forEach((groupAnalyzer, boosts) -> disjuncts.add(createAnalyzedQuery(
                new CrossFieldsBuilder(groupAnalyzer, boosts, tieBreaker),
                boosts.keySet().iterator().next(),
                -1)));
        return new DisjunctionMaxQuery(disjuncts, tieBreaker);
    }

    private void readMatchParameters(boolean defaultLenient) {
        operator = parameters.getChoice("operator", "or", "and").equals("and") ? Occur.MUST : Occur.SHOULD;
        minimumShouldMatch = parameters.findString("minimum_should_match");
        synonymPhrases = parameters.getBoolean("auto_generate_synonyms_phrase_query", true);
        lenient = parameters.getBoolean("lenient", defaultLenient);
    }

    /** Expands wildcards and {@code ^boost} suffixes. */
    private Map<FieldMapping, Float> resolveFields(List<String> patterns) {
        Map<FieldMapping, Float> boosts = new LinkedHashMap<>();
        for (String pattern : patterns) {
            String[] parts = pattern.split("\\^", 2);
            float boost = parts.length == 2 ? Float.parseFloat(parts[1]) : 1;
            if (parts[0].contains("*")) {
                schema.getFields().stream()
                        .filter(field -> field.isIndexed()
                                && !(field instanceof GeoPointMapping)
                                && SourceFilter.matchesWildcard(parts[0], field.getName()))
                        .forEach(field -> boosts.merge(field, boost, (first, second) -> first * second));
            } else {
                FieldMapping field = schema.resolveField(parts[0]);
                if (field != null) {
                    boosts.merge(field, boost, (first, second) -> first * second);
                }
            }
        }
        return boosts;
    }

    /** Creates a phrase query if {@code slop} is not negative. */
    private Query createFieldQuery(FieldMapping field, int slop) {
        try {
            FieldQueries.checkSearchable(field);
            if (field instanceof TextMapping textField) {
                return createAnalyzedQuery(new QueryBuilder(selectAnalyzer(textField)), field, slop);
            }
            return field instanceof KeywordMapping && analyzer != null
                    ? createAnalyzedQuery(new KeywordBuilder(analyzer, field), field, slop)
                    : fieldQueries.createTermQuery(field, text);
        } catch (IllegalArgumentException | ApiException e) {
            if (lenient) {
                return FieldQueries.NO_MATCH;
            }
            throw e;
        }
    }

    private Analyzer selectAnalyzer(TextMapping field) {
        return analyzer == null ? field.getSearchAnalyzer() : analyzer;
    }

    private Query createAnalyzedQuery(QueryBuilder builder, FieldMapping field, int slop) {
        boolean hasPositions = field instanceof TextMapping textField && textField.hasPositions();
        builder.setAutoGenerateMultiTermSynonymsPhraseQuery(synonymPhrases && hasPositions);
        Query query = slop < 0
                ? builder.createBooleanQuery(field.getName(), text, operator)
                : builder.createPhraseQuery(field.getName(), text, slop);
        if (query == null) {
            return zeroTermsQuery;
        }
        if (!hasPositions
                && slop >= 0
                && (query instanceof PhraseQuery
                        || query instanceof MultiPhraseQuery
                        || query instanceof BooleanQuery)) {
            throw new IllegalArgumentException(
                    "field [" + field.getName() + "] has no positions, which a phrase query needs");
        }
        return slop < 0 ? MinimumShouldMatch.applyMinimum(query, minimumShouldMatch) : query;
    }

    /** Looks each token up as a value of a keyword field. */
    private final class KeywordBuilder extends QueryBuilder {
        private final FieldMapping field;

        KeywordBuilder(Analyzer tokenAnalyzer, FieldMapping field) {
            super(tokenAnalyzer);
            this.field = field;
        }

        @Override
        protected Query newTermQuery(Term term, float boost) {
            return fieldQueries.createTermQuery(field, term.text());
        }
    }

    /** Looks each token up in all fields of a group, with blended statistics. */
    private static final class CrossFieldsBuilder extends QueryBuilder {
        private final Map<FieldMapping, Float> boosts;
        private final float tieBreaker;

        CrossFieldsBuilder(Analyzer groupAnalyzer, Map<FieldMapping, Float> boosts, float tieBreaker) {
            super(groupAnalyzer);
            this.boosts = boosts;
            this.tieBreaker = tieBreaker;
            // A multi-token synonym would become a phrase in the first field only.
            setEnableGraphQueries(false);
        }

        @Override
        protected Query newTermQuery(Term term, float boost) {
            return newSynonymQuery(term.field(), new TermAndBoost[] {new TermAndBoost(term.bytes(), boost)});
        }

        @Override
        protected Query newSynonymQuery(String fieldName, TermAndBoost[] terms) {
            BlendedTermQuery.Builder blended = new BlendedTermQuery.Builder()
                    .setRewriteMethod(new BlendedTermQuery.DisjunctionMaxRewrite(tieBreaker));
            for (TermAndBoost term : terms) {
                boosts.forEach((field, boost) -> blended.add(new Term(field.getName(), term.term()), boost));
            }
            return blended.build();
        }
    }
}
