package dev.tidemark.query.dsl;

import dev.tidemark.core.ApiException;
import dev.tidemark.mapping.NumericType;

/** The {@code field_value_factor} function. {@code missingValue} is NaN if every document must have a value. */
public record FieldValueFactor(String fieldName, NumericType type, float factor, Modifier modifier, double missingValue)
        implements ValueFunction {
    public enum Modifier {
        NONE,
        LOG,
        LOG1P,
        LOG2P,
        LN,
        LN1P,
        LN2P,
        SQUARE,
        SQRT,
        RECIPROCAL
    }

    @Override
    public String findFieldName() {
        return fieldName;
    }

    @Override
    public double computeValue(long encoded) {
        return computeCheckedValue(type.decodeDouble(encoded));
    }

    @Override
    public double computeMissingValue() {
        if (Double.isNaN(missingValue)) {
            throw ApiException.illegalArgument(
                    "[field_value_factor] needs [missing], because a document has no value for [" + fieldName + "]");
        }
        return computeCheckedValue(missingValue);
    }

    /** Each modifier is monotonic or convex on the positive numbers, so its maximum is at one end. */
    @Override
    public double computeMaxValue(long minEncoded, long maxEncoded) {
        double first = applyModifier(type.decodeDouble(minEncoded));
        double last = applyModifier(type.decodeDouble(maxEncoded));
        return first >= 0 && last >= 0 ? Math.max(first, last) : Double.POSITIVE_INFINITY;
    }

    private double computeCheckedValue(double value) {
        double result = applyModifier(value);
        if (!(result >= 0)) {
            throw ApiException.illegalArgument("[field_value_factor] must not be negative, got [" + result
                    + "] for the value [" + value + "] of [" + fieldName + "]");
        }
        return result;
    }

    private double applyModifier(double value) {
        double product = value * factor;
        return switch (modifier) {
            case NONE -> product;
            case LOG -> Math.log10(product);
            case LOG1P -> Math.log10(product + 1);
            case LOG2P -> Math.log10(product + 2);
            case LN -> Math.log(product);
            case LN1P -> Math.log1p(product);
            case LN2P -> Math.log1p(product + 1);
            case SQUARE -> product * product;
            case SQRT -> Math.sqrt(product);
            case RECIPROCAL -> 1 / product;
        };
    }
}
