package dev.tidemark.query.aggregation;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.NumericType;
import dev.tidemark.query.dsl.DateMath;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/**
 * The numeric input of an aggregation.
 *
 * @param storedType the type of the field. It differs from {@code type} if a fractional {@code missing} makes integers doubles.
 * @param missingValue the encoded value of a document that has none, if any
 * @param scalingFactor that of a {@code scaled_float}, or else 0
 */
public record NumericValues(
        String fieldName,
        NumericType type,
        DateMath dateMath,
        @Nullable Long missingValue,
        NumericType storedType,
        double scalingFactor) {
    private static final Pattern INTEGER = Pattern.compile("[-+]?\\d{1,19}");

    NumericValues(String fieldName, NumericType type, DateMath dateMath, @Nullable Long missingValue) {
        this(fieldName, type, dateMath, missingValue, type, 0);
    }

    /** Applies the parameter {@code missing}. */
    NumericValues withMissingValue(String text) {
        if (!isFormatted() && !type.isFloatingPoint() && Double.parseDouble(text) % 1 != 0) {
            return new NumericValues(
                    fieldName,
                    NumericType.DOUBLE,
                    dateMath,
                    NumericType.DOUBLE.parseNumber(text, RoundingMode.UNNECESSARY),
                    type,
                    scalingFactor);
        }
        return new NumericValues(fieldName, type, dateMath, parseValue(text), type, scalingFactor);
    }

    /** Returns the encoded form of a value in the request. */
    long parseValue(String text) {
        if (type == NumericType.BOOLEAN && (text.equals("true") || text.equals("false"))) {
            return text.equals("true") ? 1 : 0;
        }
        return type == NumericType.DATE
                ? dateMath.evaluateMillis(text, false)
                : type.parseNumber(text, RoundingMode.UNNECESSARY);
    }

    /** Reads a bound of a range. A JSON number is a date in the field's format if {@code parsesNumbers} is true, and else in milliseconds. */
    double parseBound(JsonObjectReader range, String key, double defaultValue, boolean parsesNumbers) {
        JsonNode bound = range.findNode(key);
        if (parsesNumbers && bound != null && bound.isNumber()) {
            return (double) parseValue(Long.toString((long) range.getDouble(key, defaultValue)));
        }
        return bound != null && bound.isString() && isFormatted()
                ? (double) parseValue(bound.asString())
                : range.getDouble(key, defaultValue);
    }

    /**
     * Returns the lowest encoded value that a {@code range} query with {@code gte} matches. It can be outside the range of a long.
     * {@code bound} is the result of {@link #parseBound} for {@code json}, which is null if the bound is open.
     */
    BigDecimal encodeBound(@Nullable JsonNode json, double bound) {
        if (json != null && type.isFloatingPoint()) {
            // Narrowing the double would round twice.
            return BigDecimal.valueOf(
                    type.encodeDouble(type == NumericType.FLOAT ? (double) Float.parseFloat(json.asString()) : bound));
        }
        // A double holds every integer only up to 2^53.
        return json != null
                        && !isFormatted()
                        && (json.isInt() || INTEGER.matcher(json.asString()).matches())
                ? new BigDecimal(json.asString())
                : new BigDecimal(Math.ceil(Math.clamp(bound, -0x1p64, 0x1p64)));
    }

    boolean isFormatted() {
        return type == NumericType.DATE || type == NumericType.BOOLEAN;
    }

    /** Unlike {@link #formatValue}, this is exact for a date beyond 2^53. */
    String formatMillis(long millis) {
        return type == NumericType.DATE
                ? dateMath.format().formatMillis(millis, dateMath.zone())
                : formatValue((double) millis);
    }

    String formatValue(double value) {
        return switch (type) {
            case DATE -> formatMillis((long) value);
            case BOOLEAN -> Boolean.toString(value != 0);
            default -> Double.toString(value);
        };
    }

    /** Writes the {@code _as_string} form of the property {@code key}, which dates and booleans have. */
    void writeFormattedValue(JsonGenerator generator, String key, double value) {
        if (isFormatted()) {
            generator.writeStringProperty(key + "_as_string", formatValue(value));
        }
    }
}
