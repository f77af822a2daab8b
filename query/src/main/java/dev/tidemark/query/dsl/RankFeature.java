package dev.tidemark.query.dsl;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.NumericType;
import dev.tidemark.mapping.RankFeatureMapping;
import dev.tidemark.mapping.Schema;
import dev.tidemark.query.dsl.FunctionScoreQuery.ScoreFunction;
import java.io.IOException;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** The function of a {@code rank_feature} query. {@code curve} never falls. */
record RankFeature(String fieldName, DoubleUnaryOperator curve) implements ValueFunction {
    private static final List<String> CURVE_TYPES = List.of("saturation", "log", "sigmoid", "linear");

    /** A saturation whose pivot is about the geometric mean of the shard's live values. */
    private record DefaultSaturation(String fieldName) implements ShardDependentQuery.Expansion {
        @Override
        public Query expandQuery(ShardSearcher searcher) throws IOException {
            float pivot = searcher.computeFeaturePivot(fieldName);
            return createQuery(fieldName, value -> computeSaturation(value, pivot));
        }

        @Override
        public Stream<Query> streamUnexpandedQueries() {
            return Stream.empty();
        }

        @Override
        public boolean affectsMatches() {
            return false;
        }
    }

    static Query parseQuery(Schema schema, JsonObjectReader body) {
        String name = body.getString("field");
        List<String> types =
                CURVE_TYPES.stream().filter(type -> body.findNode(type) != null).toList();
        if (types.size() > 1) {
            throw body.createError("takes one function, got " + types);
        }
        FieldMapping field = schema.resolveField(name);
        if (field == null) {
            return FieldQueries.NO_MATCH;
        }
        if (!(field instanceof RankFeatureMapping feature)) {
            throw FieldQueries.createTypeError(field, RankFeatureMapping.TYPE_NAME);
        }
        DoubleUnaryOperator curve = null;
        for (String type : types) {
            JsonObjectReader parameters = new JsonObjectReader(body.getNode(type), type, "x_content_parse_exception");
            curve = parseCurve(type, parameters, feature);
            parameters.rejectUnreadKeys();
        }
        return curve == null ? new ShardDependentQuery(new DefaultSaturation(name)) : createQuery(name, curve);
    }

    /** Returns null for a saturation without a pivot. */
    private static @Nullable DoubleUnaryOperator parseCurve(
            String type, JsonObjectReader parameters, RankFeatureMapping field) {
        return switch (type) {
            case "linear" -> DoubleUnaryOperator.identity();
            case "log" -> {
                float scalingFactor = readPositiveFloat(parameters, "scaling_factor");
                if (scalingFactor < 1 || !field.hasPositiveScoreImpact()) {
                    throw new IllegalArgumentException(
                            "[log] needs a field with [positive_score_impact], and a [scaling_factor] of at least 1");
                }
                yield value -> Math.log(scalingFactor + value);
            }
            case "sigmoid" -> {
                float pivot = readPositiveFloat(parameters, "pivot");
                float exponent = readPositiveFloat(parameters, "exponent");
                yield value -> computeSigmoid(value, pivot, exponent);
            }
            default -> {
                if (parameters.findNode("pivot") == null) {
                    yield null;
                }
                float pivot = readPositiveFloat(parameters, "pivot");
                yield value -> computeSaturation(value, pivot);
            }
        };
    }

    private static float readPositiveFloat(JsonObjectReader parameters, String key) {
        parameters.getNode(key);
        float value = (float) parameters.getDouble(key, 0);
        if (!(value >= Float.MIN_NORMAL && Float.isFinite(value))) {
            throw new IllegalArgumentException("[" + key + "] must be finite and positive, got [" + value + "]");
        }
        return value;
    }

    private static Query createQuery(String fieldName, DoubleUnaryOperator curve) {
        return new FunctionScoreQuery(
                new ColumnQuery(new NumericRange(fieldName, 1, Integer.MAX_VALUE), false),
                List.of(new ScoreFunction(null, 1, new RankFeature(fieldName, curve))),
                ScoreFormula.PRODUCT);
    }

    /** Unlike {@code value / (value + pivot)}, this form is monotonic after rounding. */
    static double computeSaturation(double value, double pivot) {
        return 1 - pivot / (value + pivot);
    }

    static double computeSigmoid(double value, double pivot, double exponent) {
        return computeSaturation(Math.pow(value / pivot, exponent), 1);
    }

    @Override
    public String findFieldName() {
        return fieldName;
    }

    @Override
    public double computeValue(long encoded) {
        return curve.applyAsDouble(NumericType.FLOAT.decodeDouble(encoded));
    }

    @Override
    public double computeMissingValue() {
        return 0;
    }

    /** The bounds of a column may exceed its values, and the encoding of the largest float. */
    @Override
    public double computeMaxValue(long minEncoded, long maxEncoded) {
        return computeValue(Math.clamp(maxEncoded, 0, Float.floatToIntBits(Float.MAX_VALUE)));
    }
}
