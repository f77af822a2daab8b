package dev.tidemark.index.search.aggregation;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.mapping.NumericType;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A {@code histogram} aggregation. A bucket's key is the number of intervals between the offset and its start. */
final class HistogramAggregation extends BucketAggregation {
    private record Bounds(double min, double max) {}

    private final NumericValues input;
    private final double interval;
    private final double offset;
    private final int minDocCount;
    private final boolean keyed;
    private final BucketOrder order;
    private final Bounds extendedBounds;
    private final Bounds hardBounds;

    HistogramAggregation(String name, JsonObjectReader parameters, NumericValues input, List<Aggregation> children) {
        super(name, children);
        this.input = input;
        interval = parameters.getDouble("interval", 0);
        if (interval <= 0) {
            throw new IllegalArgumentException("[interval] of aggregation [" + name + "] must be greater than 0");
        }
        offset = parameters.getDouble("offset", 0);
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

    private double countIntervals(double value) {
        return Math.floor((value - offset) / interval);
    }

    private long computeKey(double value) {
        double key = countIntervals(value);
        if (!(Math.abs(key) < 0x1p62)) {
            throw ApiException.illegalArgument(
                    "[interval] of aggregation [" + name + "] is too small for the value " + value);
        }
        return (long) key;
    }

    @Override
    String getTypeName() {
        return "histogram";
    }

    @Override
    JsonNode createBucketFilter(ResultBucket bucket) {
        double start = bucket.getProperty("key").asDouble();
        return new ValueFilter(input)
                .addEqualValues(Long.MIN_VALUE, Long.MAX_VALUE, value ->
                        (int) Math.signum(countIntervals(input.type().decodeDouble(value)) * interval + offset - start))
                .createQuery();
    }

    @Override
    KeySource createKeySource(KeySources sources) {
        return this::openSegment;
    }

    private KeyReader openSegment(CachedSegment segment) throws IOException {
        ValueReader reader = input.openReader(segment);
        if (reader.isSingleValued() && Double.isInfinite(hardBounds.min()) && Double.isInfinite(hardBounds.max())) {
            return (docIds, count, keys) -> {
                reader.readBlock(docIds, count, keys);
                NumericType type = input.type();
                for (int i = 0; i < keys.count; i++) {
                    keys.values[i] = computeKey(type.decodeDouble(keys.values[i]));
                }
            };
        }
        return (docIds, count, keys) -> {
            for (int row = 0; row < count; row++) {
                int valueCount = reader.readDocument(docIds[row]);
                long previousKey = Long.MIN_VALUE;
                for (int i = 0; i < valueCount; i++) {
                    long key = computeKey(input.type().decodeDouble(reader.values[i]));
                    if (key != previousKey && isWithinHardBounds(key)) {
                        keys.addValue(row, key);
                    }
                    previousKey = key;
                }
            }
        };
    }

    private boolean isWithinHardBounds(long key) {
        return key * interval >= hardBounds.min() && key * interval <= hardBounds.max();
    }

    @Override
    void writeResult(PartialRows partials, AggregationReducer reducer) {
        MergedBuckets merged =
                minDocCount == 0 ? mergeWithEmptyBuckets(partials, reducer) : new MergedBuckets(partials, 0, reducer);
        int[] ordinals = order.selectFirst(
                merged, merged.buckets.filterByCount(merged.listOrdinals(), minDocCount), Integer.MAX_VALUE);
        double[] starts = new double[ordinals.length];
        Arrays.setAll(starts, i -> merged.buckets.keys()[ordinals[i]] * interval + offset);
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
        long firstKey = Double.isFinite(extendedBounds.min()) ? computeKey(extendedBounds.min()) : Long.MAX_VALUE;
        long lastKey = Double.isFinite(extendedBounds.max()) ? computeKey(extendedBounds.max()) : Long.MIN_VALUE;
        for (int node = 0; node < partials.rows().length; node++) {
            long[] keys = partials.partials().get(node).keys();
            for (int i = partials.getFirstBucket(node); i < partials.getEndBucket(node); i++) {
                firstKey = Math.min(firstKey, keys[i]);
                lastKey = Math.max(lastKey, keys[i]);
            }
        }
        long keyCount = firstKey <= lastKey ? lastKey - firstKey + 1 : 0;
        reducer.budget.checkCapacity(keyCount);
        MergedBuckets merged = new MergedBuckets(partials, (int) keyCount, reducer);
        for (int i = 0; i < keyCount; i++) {
            merged.assignOrdinal(firstKey + i);
        }
        return merged;
    }
}
