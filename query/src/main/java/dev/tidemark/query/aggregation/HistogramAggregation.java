package dev.tidemark.query.aggregation;

import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import java.util.Arrays;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A {@code histogram} aggregation. */
public final class HistogramAggregation extends BucketAggregation {
    private record Bounds(double min, double max) {}

    private final NumericValues input;
    private final HistogramKeys bucketKeys;
    private final int minDocCount;
    private final boolean keyed;
    private final BucketOrder order;
    private final Bounds extendedBounds;
    private final Bounds hardBounds;

    HistogramAggregation(String name, JsonObjectReader parameters, NumericValues input, List<Aggregation> children) {
        super(name, children);
        this.input = input;
        double interval = parameters.getDouble("interval", 0);
        if (interval <= 0) {
            throw new IllegalArgumentException("[interval] of aggregation [" + name + "] must be greater than 0");
        }
        bucketKeys = HistogramKeys.createKeys(interval, parameters.getDouble("offset", 0), input.scalingFactor());
        minDocCount = parameters.getInt("min_doc_count", 0, 0, Integer.MAX_VALUE);
        keyed = parameters.getBoolean("keyed", false);
        order = BucketOrder.parseOrder(parameters, children, false);
        extendedBounds = parseBounds(parameters, "extended_bounds");
        hardBounds = parseBounds(parameters, "hard_bounds");
    }

    private Bounds parseBounds(JsonObjectReader parameters, String key) {
        JsonNode json = parameters.findNode(key);
        JsonObjectReader reader = new JsonObjectReader(
                json == null ? Json.MAPPER.createObjectNode() : json, key, "x_content_parse_exception");
        Bounds bounds = new Bounds(
                reader.getDouble("min", Double.NEGATIVE_INFINITY), reader.getDouble("max", Double.POSITIVE_INFINITY));
        reader.rejectUnreadKeys();
        if (bounds.min() > bounds.max()) {
            throw reader.createError("has a [min] above its [max]");
        }
        return bounds;
    }

    public NumericValues getInput() {
        return input;
    }

    public HistogramKeys getBucketKeys() {
        return bucketKeys;
    }

    public boolean hasHardBounds() {
        return !Double.isInfinite(hardBounds.min()) || !Double.isInfinite(hardBounds.max());
    }

    @Override
    String getTypeName() {
        return "histogram";
    }

    @Override
    JsonNode createBucketFilter(ResultBucket bucket) {
        double start = bucket.getProperty("key").asDouble();
        return new ValueFilter(input)
                .addEqualValues(Long.MIN_VALUE, Long.MAX_VALUE, value -> (int) Math.signum(
                        bucketKeys.computeDistance(input.type().decodeDouble(value)) + bucketKeys.offset() - start))
                .createQuery();
    }

    /** As in OpenSearch, the bounds apply to a bucket's start without the offset. */
    public boolean isWithinHardBounds(double value) {
        double distance = bucketKeys.computeExactDistance(value);
        return distance >= hardBounds.min() && distance <= hardBounds.max();
    }

    @Override
    void writeResult(PartialRows partials, AggregationReducer reducer) {
        MergedBuckets merged =
                minDocCount == 0 ? mergeWithEmptyBuckets(partials, reducer) : new MergedBuckets(partials, 0, reducer);
        int[] ordinals = order.selectFirst(
                merged, merged.buckets.filterByCount(merged.listOrdinals(), minDocCount), Integer.MAX_VALUE);
        double[] starts = new double[ordinals.length];
        Arrays.setAll(starts, i -> bucketKeys.computeStart(merged.buckets.keys()[ordinals[i]]));
        writeBuckets(
                merged,
                ordinals,
                keyed ? i -> input.formatValue(starts[i]) : null,
                i -> {
                    input.writeFormattedValue(reducer.generator, "key", starts[i]);
                    reducer.generator.writeNumberProperty("key", starts[i]);
                },
                reducer);
    }

    private MergedBuckets mergeWithEmptyBuckets(PartialRows partials, AggregationReducer reducer) {
        long firstKey = Double.isFinite(extendedBounds.min())
                ? bucketKeys.computeKey(extendedBounds.min(), true)
                : Long.MAX_VALUE;
        long lastKey = Double.isFinite(extendedBounds.max())
                ? bucketKeys.computeKey(extendedBounds.max(), true)
                : Long.MIN_VALUE;
        for (int node = 0; node < partials.rows().length; node++) {
            long[] keys = partials.partials().get(node).keys();
            for (int i = partials.getFirstBucket(node); i < partials.getEndBucket(node); i++) {
                firstKey = Math.min(firstKey, keys[i]);
                lastKey = Math.max(lastKey, keys[i]);
            }
        }
        long keyCount = firstKey <= lastKey ? LongMath.addSaturated(LongMath.addSaturated(lastKey, -firstKey), 1) : 0;
        reducer.budget.checkCapacity(keyCount);
        MergedBuckets merged = new MergedBuckets(partials, (int) keyCount, reducer);
        for (int i = 0; i < keyCount; i++) {
            merged.assignOrdinal(bucketKeys.normalizeKey(firstKey + i));
        }
        return merged;
    }
}
