package dev.tidemark.query.aggregation;

import dev.tidemark.core.Json;
import dev.tidemark.mapping.NumericType;
import dev.tidemark.query.dsl.FieldPatterns;
import dev.tidemark.query.dsl.JsonQueries;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Builds the query for the documents whose input to an aggregation has a value in certain ranges. All values are encoded. */
final class ValueFilter {
    private final NumericValues input;
    private final List<JsonNode> alternatives = new ArrayList<>();

    /** The extremes that a field can hold, and that a query accepts. */
    private final long lowestValue;

    private final long highestValue;

    ValueFilter(NumericValues input) {
        this.input = input;
        NumericType type = input.type();
        int infinityCount = type.isFloatingPoint() ? 1 : 0;
        lowestValue = type == NumericType.BOOLEAN ? 0 : type.getMissingValue(false) + infinityCount;
        highestValue = type == NumericType.BOOLEAN ? 1 : type.getMissingValue(true) - infinityCount;
    }

    static JsonNode createMissingQuery(String fieldName) {
        return fieldName.equals(FieldPatterns.ABSENT_FIELD)
                ? JsonQueries.addFilters(null, List.of())
                : JsonQueries.negateQuery(JsonQueries.createExistsQuery(fieldName));
    }

    /** Adds the values from {@code minimum} to {@code maximum}, inclusive. */
    ValueFilter addRange(long minimum, long maximum) {
        Long missingValue = input.missingValue();
        if (missingValue != null && missingValue >= minimum && missingValue <= maximum) {
            alternatives.add(createMissingQuery(input.fieldName()));
        }
        if (input.fieldName().equals(FieldPatterns.ABSENT_FIELD) || minimum > highestValue || maximum < lowestValue) {
            return this;
        }
        long first = Math.max(minimum, lowestValue);
        long last = Math.min(maximum, highestValue);
        if (input.type() != input.storedType()) {
            alternatives.add(new ValueFilter(
                            new NumericValues(input.fieldName(), input.storedType(), input.dateMath(), null))
                    .addEqualValues(Long.MIN_VALUE, Long.MAX_VALUE, value -> {
                        long converted = input.type().encodeDouble((double) value);
                        return converted < first ? -1 : converted > last ? 1 : 0;
                    })
                    .createQuery());
            return this;
        }
        ObjectNode bounds = Json.MAPPER
                .createObjectNode()
                .put("format", "epoch_millis")
                .put("gte", formatValue(first))
                .put("lte", formatValue(last));
        if (input.scalingFactor() > 0) {
            bounds.put(JsonQueries.NORMALIZED_KEY, true);
        }
        alternatives.add(JsonQueries.createQuery("range", JsonQueries.createQuery(input.fieldName(), bounds)));
        return this;
    }

    /** Adds the values from {@code minimum} to {@code maximum} for which {@code comparison} is 0. Its sign must not decrease among them. */
    ValueFilter addEqualValues(long minimum, long maximum, LongToIntFunction comparison) {
        long last = Math.min(maximum, highestValue);
        long first = findFirstValue(Math.max(minimum, lowestValue), last, value -> comparison.applyAsInt(value) >= 0);
        long next = findFirstValue(first, last, value -> comparison.applyAsInt(value) > 0);
        return comparison.applyAsInt(first) == 0
                ? addRange(first, comparison.applyAsInt(next) == 0 ? next : next - 1)
                : this;
    }

    JsonNode createQuery() {
        return JsonQueries.createDisjunction(alternatives);
    }

    /** Returns the lowest value that meets the monotonic {@code condition}, or else {@code maximum}. */
    private static long findFirstValue(long minimum, long maximum, LongPredicate condition) {
        long low = minimum;
        long high = maximum;
        while (low < high) {
            long middle = low + ((high - low) >>> 1);
            if (condition.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private String formatValue(long value) {
        return switch (input.type()) {
            case BOOLEAN -> Boolean.toString(value != 0);
            case DOUBLE, FLOAT -> Double.toString(input.type().decodeDouble(value));
            default -> Long.toString(value);
        };
    }
}
