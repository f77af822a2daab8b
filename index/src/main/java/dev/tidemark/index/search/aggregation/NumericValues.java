package dev.tidemark.index.search.aggregation;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.mapping.NumericType;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.query.DateMath;
import java.io.IOException;
import java.math.RoundingMode;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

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
    /** The encoded values of one segment's documents. */
    final class Reader {
        private final SortedNumericDocValues docValues;
        long[] values = new long[1];

        private Reader(SortedNumericDocValues docValues) {
            this.docValues = docValues;
        }

        /** Reads a document's values into {@code values}, ascending, and returns their number. */
        int readValues(int docId) throws IOException {
            if (!docValues.advanceExact(docId)) {
                values[0] = missingValue == null ? 0 : missingValue;
                return missingValue == null ? 0 : 1;
            }
            int valueCount = docValues.docValueCount();
            values = ArrayUtil.growNoCopy(values, valueCount);
            for (int i = 0; i < valueCount; i++) {
                values[i] = docValues.nextValue();
            }
            return valueCount;
        }

        double getDouble(int valueIndex) {
            return type.decodeDouble(values[valueIndex]);
        }
    }

    Reader openReader(CachedSegment segment) throws IOException {
        return new Reader(DocValues.getSortedNumeric(segment.getReader(), fieldName));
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

    /** Rounds {@code bound} as a value of the field is rounded when it is indexed. */
    double roundBound(double bound) {
        return type == NumericType.FLOAT ? (double) (float) bound : bound;
    }

    private boolean isFormatted() {
        return type == NumericType.DATE || type == NumericType.BOOLEAN;
    }

    String formatValue(double value) {
        return switch (type) {
            case DATE -> dateMath.format().formatMillis((long) value);
            case BOOLEAN -> Boolean.toString(value != 0);
            default -> Double.toString(value);
        };
    }

    /** Adds the {@code _as_string} form of the property {@code key}, which dates and booleans have. */
    void putFormattedValue(ObjectNode object, String key, double value) {
        if (isFormatted()) {
            object.put(key + "_as_string", formatValue(value));
        }
    }
}
