package dev.tidemark.query.dsl;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.config.Units;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.GeoPoint;
import dev.tidemark.mapping.GeoPointMapping;
import dev.tidemark.mapping.KeywordMapping;
import dev.tidemark.mapping.NumericMapping;
import dev.tidemark.mapping.NumericType;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.query.dsl.FunctionScoreQuery.ScoreFunction;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Compiles {@code function_score}, {@code script_score} and {@code boosting}. {@code clauseParser} compiles their inner queries. */
record FunctionScoreParser(Schema schema, SearchTime now, QueryBudget budget, Function<JsonNode, Query> clauseParser) {
    private static final String ERROR_TYPE = "parsing_exception";
    private static final List<String> FUNCTION_TYPES =
            List.of("field_value_factor", "random_score", "script_score", "gauss", "exp", "linear");

    Query parseBoosting(JsonObjectReader body) {
        body.getNode("negative_boost");
        return new FunctionScoreQuery(
                clauseParser.apply(body.getNode("positive")),
                List.of(
                        new ScoreFunction(
                                clauseParser.apply(body.getNode("negative")),
                                readWeight(body, "negative_boost", 1),
                                null),
                        // Unlike the boost of a function_score, this one multiplies the result.
                        new ScoreFunction(null, readWeight(body, "boost", 1), null)),
                ScoreFormula.PRODUCT);
    }

    Query parseScriptScore(JsonObjectReader body) {
        return FunctionScoreQuery.createScriptScore(
                clauseParser.apply(body.getNode("query")),
                ScoreScriptParser.parseScript(body.getNode("script"), schema, budget),
                (float) body.getDouble("min_score", Double.NEGATIVE_INFINITY));
    }

    Query parseFunctionScore(JsonObjectReader body) {
        List<ScoreFunction> functions = new ArrayList<>();
        for (JsonNode element : body.listNodes("functions")) {
            budget.addClause();
            JsonObjectReader reader = new JsonObjectReader(element, "function_score.functions", ERROR_TYPE);
            JsonNode filter = reader.findNode("filter");
            ScoreFunction function =
                    findFunction(reader, filter == null || filter.has("match_all") ? null : clauseParser.apply(filter));
            reader.rejectUnreadKeys();
            if (function == null) {
                throw reader.createError("needs a [weight] or one of " + FUNCTION_TYPES);
            }
            functions.add(function);
        }
        ScoreFunction onlyFunction = findFunction(body, null);
        if (onlyFunction != null) {
            if (body.findNode("functions") != null) {
                throw body.createError("has both [functions] and a function outside of it");
            }
            functions.add(onlyFunction);
        }
        ScoreFormula.FunctionMode mode = readEnum(body, "score_mode", ScoreFormula.FunctionMode.values());
        ScoreFormula.BoostMode boostMode = readEnum(body, "boost_mode", ScoreFormula.BoostMode.values());
        JsonNode query = body.findNode("query");
        return new FunctionScoreQuery(
                query == null ? MatchAllDocsQuery.INSTANCE : clauseParser.apply(query),
                List.copyOf(functions),
                new ScoreFormula(
                        // As in OpenSearch, the mode "avg" does not cancel the weight of a single unfiltered function.
                        functions.size() == 1 && functions.getFirst().filter() == null
                                ? ScoreFormula.FunctionMode.FIRST
                                : mode,
                        functions.isEmpty() ? ScoreFormula.BoostMode.MULTIPLY : boostMode,
                        readWeight(body, "max_boost", Float.MAX_VALUE),
                        (float) body.getDouble("min_score", Double.NEGATIVE_INFINITY)));
    }

    private @Nullable ScoreFunction findFunction(JsonObjectReader parent, @Nullable Query filter) {
        List<String> types = FUNCTION_TYPES.stream()
                .filter(type -> parent.findNode(type) != null)
                .toList();
        float weight = readWeight(parent, "weight", 1);
        if (types.isEmpty()) {
            return parent.findNode("weight") == null ? null : new ScoreFunction(filter, weight, null);
        }
        if (types.size() > 1) {
            throw parent.createError("has the functions " + types + " in one object; list them in [functions]");
        }
        String type = types.getFirst();
        JsonObjectReader reader = new JsonObjectReader(parent.getNode(type), type, ERROR_TYPE);
        ValueFunction values = switch (type) {
            case "field_value_factor" -> parseFieldValueFactor(reader);
            case "random_score" -> parseRandomScore(reader);
            case "script_score" -> ScoreScriptParser.parseScript(reader.getNode("script"), schema, budget);
            default -> parseDecay(type, reader);
        };
        reader.rejectUnreadKeys();
        return new ScoreFunction(filter, weight, values);
    }

    private ValueFunction parseFieldValueFactor(JsonObjectReader reader) {
        String name = reader.getString("field");
        double missingValue = reader.getDouble("missing", Double.NaN);
        NumericType type = NumericType.LONG;
        boolean readsField = schema.resolveField(name) != null || Double.isNaN(missingValue);
        if (readsField) {
            if (!(resolveField(name) instanceof NumericMapping numeric)) {
                throw reader.createError("needs a numeric field, got [" + name + "]");
            }
            type = numeric.getType();
        }
        return new FieldValueFactor(
                readsField ? name : FieldPatterns.ABSENT_FIELD,
                type,
                (float) reader.getDouble("factor", 1),
                readEnum(reader, "modifier", FieldValueFactor.Modifier.values()),
                missingValue);
    }

    private ValueFunction parseRandomScore(JsonObjectReader reader) {
        String seed = reader.findString("seed");
        String name = reader.getString(
                "field", seed == null ? StoredDocuments.CONTENT_SEQ_NO_FIELD : StoredDocuments.ID_FIELD);
        boolean numeric = name.equals(StoredDocuments.CONTENT_SEQ_NO_FIELD)
                || !(name.equals(StoredDocuments.ID_FIELD) || resolveField(name) instanceof KeywordMapping);
        return new RandomScore(name, numeric, seed == null ? now.readMillis() : HashRange.hashId(seed));
    }

    private ValueFunction parseDecay(String type, JsonObjectReader body) {
        DecayFunction.MultiValueMode mode = readEnum(body, "multi_value_mode", DecayFunction.MultiValueMode.values());
        String name = body.getOnlyUnreadKey("field");
        JsonObjectReader reader = new JsonObjectReader(body.getNode(name), type, "parse_exception");
        if (schema.resolveField(name) == null) {
            throw body.createError("names the unmapped field [" + name + "]");
        }
        DecayFunction.Origin origin;
        ToDoubleFunction<String> distanceParser;
        switch (resolveField(name)) {
            case GeoPointMapping _ -> {
                origin = new DecayFunction.GeoOrigin(GeoPoint.parsePoint(reader.getNode("origin")));
                distanceParser = text -> Distances.parseLength(text, "m");
            }
            case NumericMapping date
            when date.getType() == NumericType.DATE -> {
                long millis = new DateMath(date.getDateFormat(), ZoneOffset.UTC, now)
                        .evaluateMillis(reader.getString("origin", "now"), false);
                origin = new DecayFunction.NumericOrigin(NumericType.DATE, (double) millis);
                distanceParser = text -> (double) Units.parseDateDistance(text).toMillis();
            }
            case NumericMapping number
            when number.getType() != NumericType.BOOLEAN -> {
                reader.getNode("origin");
                origin = new DecayFunction.NumericOrigin(number.getType(), reader.getDouble("origin", 0));
                distanceParser = Double::parseDouble;
            }
            default -> throw body.createError("needs a number, date or geo_point field, got [" + name + "]");
        }
        double scale = distanceParser.applyAsDouble(reader.getString("scale"));
        double offset = distanceParser.applyAsDouble(reader.getString("offset", "0"));
        double decay = reader.getDouble("decay", 0.5);
        reader.rejectUnreadKeys();
        if (!(scale > 0 && offset >= 0 && decay > 0 && decay < 1)) {
            throw new IllegalArgumentException("[" + type + "] needs scale > 0, offset >= 0 and 0 < decay < 1, got "
                    + List.of(scale, offset, decay));
        }
        DecayFunction.Curve curve = DecayFunction.Curve.valueOf(type.toUpperCase(Locale.ROOT));
        return new DecayFunction(name, origin, curve, offset, curve.computeRate(scale, decay), mode);
    }

    private FieldMapping resolveField(String name) {
        FieldMapping field = schema.resolveField(name);
        if (field == null || !field.hasDocValues()) {
            throw new IllegalArgumentException("field [" + name + "] has no doc values, which a score function needs");
        }
        return field;
    }

    private static float readWeight(JsonObjectReader reader, String key, float defaultValue) {
        float weight = (float) reader.getDouble(key, defaultValue);
        if (weight < 0 || Float.isInfinite(weight)) {
            throw ApiException.illegalArgument("[" + key + "] must be finite and not negative, got [" + weight + "]");
        }
        return weight;
    }

    /** The first of {@code constants} is the default. */
    private static <E extends Enum<E>> E readEnum(JsonObjectReader reader, String key, E[] constants) {
        String value = reader.getString(key, constants[0].name());
        for (E constant : constants) {
            if (constant.name().equalsIgnoreCase(value)) {
                return constant;
            }
        }
        throw ApiException.illegalArgument("[" + key + "] must be one of "
                + Arrays.toString(constants).toLowerCase(Locale.ROOT) + ", got [" + value + "]");
    }
}
