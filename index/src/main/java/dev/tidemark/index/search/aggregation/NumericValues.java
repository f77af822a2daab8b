package dev.tidemark.index.search.aggregation;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.mapping.NumericType;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.query.DateMath;
import java.io.IOException;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/**
 * The numeric input of an aggregation.
 *
 * @param missingValue the encoded value of a document that has none, if any
 */
record NumericValues(
        String fieldName,
        NumericType type,
        DateMath dateMath,
        @Nullable Long missingValue) {
    ValueReader openReader(CachedSegment segment) throws IOException {
        return new ValueReader(segment, fieldName, false, missingValue);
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

    /** Reads a bound of a range. */
    double parseBound(JsonObjectReader range, String key, double defaultValue) {
        JsonNode bound = range.findNode(key);
        return bound != null && bound.isString() && isFormatted()
                ? (double) parseValue(bound.asString())
                : range.getDouble(key, defaultValue);
    }

    /**
     * Returns the encoded value nearest to {@code bound} in a floating-point field, as for indexed values. In another
     * field, returns the lowest value that is at least {@code bound} as a double, or else the highest long.
     */
    long encodeBound(double bound) {
        if (type.isFloatingPoint()) {
            // -0.0 has the lower encoding of the two zeros.
            return type.encodeDouble(bound == 0 ? -0.0 : bound);
        }
        long value = (long) Math.ceil(bound);
        while (value > Long.MIN_VALUE && (double) (value - 1) >= bound) {
            value--;
        }
        return value;
    }

    boolean isFormatted() {
        return type == NumericType.DATE || type == NumericType.BOOLEAN;
    }

    String formatValue(double value) {
        return switch (type) {
            case DATE -> dateMath.format().formatMillis((long) value, dateMath.zone());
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
