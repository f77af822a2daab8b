package dev.tidemark.query.dsl;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.Schema;
import dev.tidemark.query.dsl.MatchOptions.Mode;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.queryparser.simple.SimpleQueryParser;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** The {@code simple_query_string} query. Lucene parses the operators, and each operand is matched in all fields. */
final class SimpleQueryString extends SimpleQueryParser {
    /** Lucene's parser rescans the text for each unmatched quote or parenthesis. */
    private static final int MAX_TEXT_LENGTH = 8192;

    private static final Map<String, Integer> FLAGS = Map.ofEntries(
            Map.entry("ALL", -1),
            Map.entry("NONE", 0),
            Map.entry("AND", AND_OPERATOR),
            Map.entry("OR", OR_OPERATOR),
            Map.entry("NOT", NOT_OPERATOR),
            Map.entry("PREFIX", PREFIX_OPERATOR),
            Map.entry("PHRASE", PHRASE_OPERATOR),
            Map.entry("PRECEDENCE", PRECEDENCE_OPERATORS),
            Map.entry("ESCAPE", ESCAPE_OPERATOR),
            Map.entry("WHITESPACE", WHITESPACE_OPERATOR),
            Map.entry("FUZZY", FUZZY_OPERATOR),
            Map.entry("NEAR", NEAR_OPERATOR),
            Map.entry("SLOP", NEAR_OPERATOR));

    private final TextQueries operands;
    private final MatchOptions options;
    private final FieldQueries fieldQueries;
    private final Map<FieldMapping, Float> boosts;
    private final boolean analyzeWildcard;
    private final int fuzzyPrefixLength;
    private final boolean fuzzyTranspositions;

    /** The operands that match only the synonyms of stop words. A document with the word itself matches none of them. */
    private final Set<Query> stopWordOperands = Collections.newSetFromMap(new IdentityHashMap<>());

    private SimpleQueryString(Schema schema, FieldQueries fieldQueries, JsonObjectReader parameters) {
        super(null, Map.of(), parseFlags(Objects.requireNonNullElse(parameters.findShortString("flags"), "ALL")));
        this.fieldQueries = fieldQueries;
        operands = new TextQueries(schema, fieldQueries, parameters);
        options = operands.options;
        List<String> patterns = parameters.listStrings("fields");
        boosts = operands.resolveFields(patterns);
        options.lenient = parameters.getBoolean("lenient", TextQueries.selectsAllFields(patterns));
        options.operator =
                parameters.getChoice("default_operator", "or", "and").equals("and") ? Occur.MUST : Occur.SHOULD;
        options.synonymPhrases = parameters.getBoolean("auto_generate_synonyms_phrase_query", true);
        options.maxExpansions = TextQueries.readExpansionLimit(parameters, "fuzzy_max_expansions");
        analyzeWildcard = parameters.getBoolean("analyze_wildcard", false);
        fuzzyPrefixLength = parameters.getInt("fuzzy_prefix_length", 0, 0, Integer.MAX_VALUE);
        fuzzyTranspositions = parameters.getBoolean("fuzzy_transpositions", true);
        setDefaultOperator(options.operator);
    }

    static Query parseQuery(Schema schema, FieldQueries fieldQueries, JsonObjectReader parameters, int maxDepth) {
        String text = parameters.getString("query");
        if (text.length() > MAX_TEXT_LENGTH) {
            throw parameters.createError("has " + text.length() + " characters; the maximum is " + MAX_TEXT_LENGTH);
        }
        if (text.chars().filter(character -> character == '(').count() > maxDepth) {
            throw parameters.createError("has more parentheses than [limits.max_nesting_depth] of " + maxDepth);
        }
        SimpleQueryString parser = new SimpleQueryString(schema, fieldQueries, parameters);
        Query query = parser.parse(text);
        // Each change of the operator adds a level.
        if (exceedsDepth(query, maxDepth)) {
            throw parameters.createError("is nested deeper than [limits.max_nesting_depth] of " + maxDepth);
        }
        String minimum = parameters.findShortString("minimum_should_match");
        return MinimumShouldMatch.applyMinimum(parser.omitStopWordOperands(query, minimum != null), minimum);
    }

    private static boolean exceedsDepth(Query query, int maxDepth) {
        return query instanceof BooleanQuery bool
                && (maxDepth == 0
                        || bool.clauses().stream().anyMatch(clause -> exceedsDepth(clause.query(), maxDepth - 1)));
    }

    private static int parseFlags(String text) {
        if (text.matches("-?\\d{1,9}")) {
            return Integer.parseInt(text);
        }
        int mask = 0;
        for (String name : text.split("\\|", -1)) {
            Integer flag = FLAGS.get(name.toUpperCase(Locale.ROOT));
            if (flag == null) {
                throw ApiException.illegalArgument("[simple_query_string] has the unknown flag [" + name + "]");
            }
            mask |= flag;
        }
        return mask;
    }

    @Override
    protected @Nullable Query newDefaultQuery(String text) {
        return createOperand(text, Mode.WORDS);
    }

    @Override
    protected @Nullable Query newPhraseQuery(String text, int slop) {
        options.slop = slop;
        return createOperand(text, Mode.PHRASE);
    }

    @Override
    protected @Nullable Query newPrefixQuery(String text) {
        return analyzeWildcard
                ? createOperand(text, Mode.WORDS_PREFIX)
                : createNormalizedOperand(text, fieldQueries::createPrefixQuery);
    }

    @Override
    protected Query newFuzzyQuery(String text, int editCount) {
        Fuzziness fuzziness = Fuzziness.parseFuzziness(
                Integer.toString(editCount), fuzzyPrefixLength, options.maxExpansions, fuzzyTranspositions);
        return createNormalizedOperand(text, (field, term) -> fieldQueries.createFuzzyQuery(field, term, fuzziness));
    }

    /** A phrase scores by its best field, and any other operand by the sum of its fields. */
    private @Nullable Query createOperand(String text, Mode mode) {
        options.mode = mode;
        options.tieBreaker = mode == Mode.PHRASE ? 0 : 1;
        if (boosts.isEmpty()) {
            return FieldQueries.NO_MATCH;
        }
        options.hasRequirableToken = false;
        Query operand = operands.createQuery(text, boosts);
        if (operand != null && !options.hasRequirableToken) {
            stopWordOperands.add(operand);
        }
        return operand;
    }

    /** Omits each operand of only stop words beside other operands that are required, or that count for {@code minimum_should_match}. */
    private Query omitStopWordOperands(Query query, boolean hasMinimum) {
        if (stopWordOperands.isEmpty() || stopWordOperands.contains(query) || !(query instanceof BooleanQuery bool)) {
            return query;
        }
        Predicate<BooleanClause> isOmitted = clause -> stopWordOperands.contains(clause.query())
                && (clause.occur() == Occur.MUST || (hasMinimum && clause.occur() == Occur.SHOULD));
        if (bool.clauses().stream().allMatch(isOmitted)) {
            stopWordOperands.add(query);
            return query;
        }
        BooleanQuery.Builder builder =
                new BooleanQuery.Builder().setMinimumNumberShouldMatch(bool.getMinimumNumberShouldMatch());
        bool.clauses().stream()
                .map(clause -> new BooleanClause(omitStopWordOperands(clause.query(), false), clause.occur()))
                .filter(isOmitted.negate())
                .forEach(builder::add);
        return builder.build();
    }

    private Query createNormalizedOperand(String text, BiFunction<FieldMapping, String, Query> factory) {
        fieldQueries.budget.addTerms(boosts.size());
        options.tieBreaker = 1;
        FieldGroup group = new FieldGroup(boosts, options, fieldQueries, fieldQueries.budget);
        return group.applyGroupBoost(group.combineFields(field -> {
            Analyzer normalizer = operands.findAnalyzer(field);
            return factory.apply(
                    field,
                    normalizer == null
                            ? text
                            : normalizer.normalize(field.getName(), text).utf8ToString());
        }));
    }
}
