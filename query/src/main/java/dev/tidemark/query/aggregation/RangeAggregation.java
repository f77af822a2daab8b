package dev.tidemark.query.aggregation;

import dev.tidemark.core.JsonObjectReader;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** A {@code range} aggregation. A bucket's key is the index of its range. */
public final class RangeAggregation extends BucketAggregation {
    private static final int MAX_RANGE_COUNT = 1024;

    /** The range contains the encoded values from {@code minimum} to {@code maximum}. The doubles are for the response. */
    public record Range(@Nullable String key, double from, double to, long minimum, long maximum) {
        static Range createRange(@Nullable String key, double from, double to, BigDecimal start, BigDecimal end) {
            BigDecimal minimum = start.max(BigDecimal.valueOf(Long.MIN_VALUE));
            BigDecimal maximum = end.subtract(BigDecimal.ONE).min(BigDecimal.valueOf(Long.MAX_VALUE));
            return minimum.compareTo(maximum) > 0
                    ? new Range(key, from, to, 1, 0)
                    : new Range(key, from, to, minimum.longValue(), maximum.longValue());
        }
    }

    private final String type;
    private final NumericValues input;
    private final List<Range> ranges = new ArrayList<>();
    private final boolean keyed;

    RangeAggregation(
            String name, String type, JsonObjectReader parameters, NumericValues input, List<Aggregation> children) {
        super(name, children);
        this.input = input;
        this.type = type;
        keyed = parameters.getBoolean("keyed", false);
        for (JsonNode json : parameters.listNodes("ranges")) {
            JsonObjectReader range = new JsonObjectReader(json, "ranges", "x_content_parse_exception");
            double from = input.parseBound(range, "from", Double.NEGATIVE_INFINITY, type.equals("date_range"));
            double to = input.parseBound(range, "to", Double.POSITIVE_INFINITY, type.equals("date_range"));
            ranges.add(Range.createRange(
                    range.findString("key"),
                    from,
                    to,
                    input.encodeBound(range.findNode("from"), from),
                    input.encodeBound(range.findNode("to"), to)));
            range.rejectUnreadKeys();
        }
        if (ranges.isEmpty() || ranges.size() > MAX_RANGE_COUNT) {
            throw new IllegalArgumentException(
                    "[ranges] of aggregation [" + name + "] must have 1 to " + MAX_RANGE_COUNT + " elements");
        }
        ranges.sort(Comparator.comparingDouble(Range::from).thenComparingDouble(Range::to));
    }

    /** A date format can make a default key hundreds of times as long as its range in the request, so it is not stored. */
    private String formatKey(Range range) {
        return Objects.requireNonNullElseGet(
                range.key(), () -> formatBound(range.from()) + "-" + formatBound(range.to()));
    }

    private String formatBound(double bound) {
        return Double.isInfinite(bound) ? "*" : input.formatValue(bound);
    }

    public NumericValues getInput() {
        return input;
    }

    public List<Range> getRanges() {
        return ranges;
    }

    @Override
    String getTypeName() {
        return type;
    }

    @Override
    JsonNode createBucketFilter(ResultBucket bucket) {
        // Of several ranges with one key, a keyed result retains the last.
        Range range = ranges.get(
                keyed ? ranges.stream().map(this::formatKey).toList().lastIndexOf(bucket.name()) : bucket.index());
        return new ValueFilter(input).addRange(range.minimum(), range.maximum()).createQuery();
    }

    @Override
    void writeResult(PartialRows partials, AggregationReducer reducer) {
        MergedBuckets merged = new MergedBuckets(partials, ranges.size(), reducer);
        int[] ordinals = new int[ranges.size()];
        Arrays.setAll(ordinals, merged::assignOrdinal);
        writeBuckets(
                merged,
                ordinals,
                keyed ? i -> formatKey(ranges.get(i)) : null,
                i -> writeKey(ranges.get(i), reducer.generator),
                reducer);
    }

    private void writeKey(Range range, JsonGenerator generator) {
        if (!keyed) {
            generator.writeStringProperty("key", formatKey(range));
        }
        if (Double.isFinite(range.from())) {
            input.writeFormattedValue(generator.writeNumberProperty("from", range.from()), "from", range.from());
        }
        if (Double.isFinite(range.to())) {
            input.writeFormattedValue(generator.writeNumberProperty("to", range.to()), "to", range.to());
        }
    }
}
