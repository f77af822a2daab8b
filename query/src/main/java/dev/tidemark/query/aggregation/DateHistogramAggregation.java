package dev.tidemark.query.aggregation;

import dev.tidemark.core.JsonObjectReader;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.apache.lucene.internal.hppc.LongArrayList;
import tools.jackson.databind.JsonNode;

/** A {@code date_histogram} aggregation. A bucket's key is its start in milliseconds. */
public final class DateHistogramAggregation extends BucketAggregation {
    /** The starts of two buckets. */
    private record Bounds(long min, long max) {}

    private final NumericValues input;
    private final DateRounding rounding;
    private final int minDocCount;
    private final boolean keyed;
    private final BucketOrder order;
    private final Bounds extendedBounds;
    private final Bounds hardBounds;

    DateHistogramAggregation(
            String name, JsonObjectReader parameters, NumericValues input, List<Aggregation> children) {
        super(name, children);
        this.input = input;
        rounding = DateRounding.parseRounding(parameters, input.dateMath().zone());
        minDocCount = parameters.getInt("min_doc_count", 0, 0, Integer.MAX_VALUE);
        keyed = parameters.getBoolean("keyed", false);
        order = BucketOrder.parseOrder(parameters, children, false);
        extendedBounds = parseBounds(
                parameters, "extended_bounds", rounding.offsetMillis(), new Bounds(Long.MAX_VALUE, Long.MIN_VALUE));
        hardBounds = parseBounds(parameters, "hard_bounds", 0, new Bounds(Long.MIN_VALUE, Long.MAX_VALUE));
    }

    /** As in OpenSearch, a bound is rounded without the offset, and then shifted by {@code shiftMillis}. */
    private Bounds parseBounds(JsonObjectReader parameters, String key, long shiftMillis, Bounds defaults) {
        JsonNode json = parameters.findNode(key);
        if (json == null) {
            return defaults;
        }
        JsonObjectReader reader = new JsonObjectReader(json, key, "x_content_parse_exception");
        String min = reader.findString("min");
        String max = reader.findString("max");
        reader.rejectUnreadKeys();
        ToLongFunction<JsonNode> parser = bound -> LongMath.addSaturated(
                shiftMillis,
                rounding.removeOffset()
                        .roundDown(
                                bound.canConvertToExactIntegral() && bound.canConvertToLong()
                                        ? bound.asLong()
                                        : input.parseValue(bound.asString())));
        Bounds bounds = new Bounds(
                min == null ? defaults.min() : parser.applyAsLong(json.get("min")),
                max == null ? defaults.max() : parser.applyAsLong(json.get("max")));
        if (min != null && max != null && bounds.min() > bounds.max()) {
            throw new IllegalArgumentException("[" + key + "] has a [min] above its [max]");
        }
        return bounds;
    }

    public NumericValues getInput() {
        return input;
    }

    public DateRounding getRounding() {
        return rounding;
    }

    @Override
    String getTypeName() {
        return "date_histogram";
    }

    @Override
    JsonNode createBucketFilter(ResultBucket bucket) {
        long start = bucket.getProperty("key").asLong();
        long[] boundaries = rounding.listMonotonicBoundaries(start);
        ValueFilter filter = new ValueFilter(input);
        for (int i = 1; i < boundaries.length; i++) {
            long lastMillis = boundaries[i] == Long.MAX_VALUE ? Long.MAX_VALUE : boundaries[i] - 1;
            filter.addEqualValues(
                    boundaries[i - 1], lastMillis, millis -> Long.compare(rounding.roundDown(millis), start));
        }
        return filter.createQuery();
    }

    public boolean isWithinHardBounds(long key) {
        return key >= hardBounds.min() && (key < hardBounds.max() || hardBounds.max() == Long.MAX_VALUE);
    }

    public boolean hasHardBounds() {
        return hardBounds.min() != Long.MIN_VALUE || hardBounds.max() != Long.MAX_VALUE;
    }

    @Override
    void writeResult(PartialRows partials, AggregationReducer reducer) {
        long[] allKeys = minDocCount == 0 ? listAllKeys(partials, reducer.budget) : new long[0];
        MergedBuckets merged = new MergedBuckets(partials, allKeys.length, reducer);
        Arrays.stream(allKeys).forEach(merged::assignOrdinal);
        int[] ordinals = order.selectFirst(
                merged, merged.buckets.filterByCount(merged.listOrdinals(), minDocCount), Integer.MAX_VALUE);
        long[] keys = merged.buckets.keys();
        IntFunction<String> names = i -> input.formatMillis(keys[ordinals[i]]);
        writeBuckets(
                merged,
                ordinals,
                keyed ? names : null,
                i -> reducer.generator
                        .writeStringProperty("key_as_string", names.apply(i))
                        .writeNumberProperty("key", keys[ordinals[i]]),
                reducer);
    }

    private long[] listAllKeys(PartialRows partials, BucketBudget budget) {
        long firstKey = extendedBounds.min();
        long lastKey = extendedBounds.max();
        for (int node = 0; node < partials.rows().length; node++) {
            long[] keys = partials.partials().get(node).keys();
            for (int i = partials.getFirstBucket(node); i < partials.getEndBucket(node); i++) {
                firstKey = Math.min(firstKey, keys[i]);
                lastKey = Math.max(lastKey, keys[i]);
            }
        }
        LongArrayList keys = new LongArrayList();
        for (long key = firstKey; key <= lastKey; key = rounding.findNextStart(key)) {
            keys.add(key);
            budget.checkCapacity(keys.size());
            if (key == Long.MAX_VALUE) {
                break;
            }
        }
        return keys.toArray();
    }
}
