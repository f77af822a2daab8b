package dev.tidemark.index.search.aggregation;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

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

    private long computeKey(double value) {
        double key = Math.floor((value - offset) / interval);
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
    SegmentCollector openSegment(CachedSegment segment, BucketBudget budget) throws IOException {
        SubAggregations.BucketCollector collector = children.openSegment(segment, budget);
        NumericValues.Reader reader = input.openReader(segment);
        return (docId, accumulator) -> {
            int valueCount = reader.readValues(docId);
            long previousKey = Long.MIN_VALUE;
            for (int i = 0; i < valueCount; i++) {
                long key = computeKey(reader.getDouble(i));
                if (key != previousKey && key * interval >= hardBounds.min() && key * interval <= hardBounds.max()) {
                    collector.collectDocument(docId, getOrCreateBucket(accumulator, key, budget));
                }
                previousKey = key;
            }
        };
    }

    @Override
    ObjectNode reducePartials(List<PartialAggregate> partials, AggregationReducer reducer) {
        Map<Object, MergedBucket> merged = mergeBuckets(partials);
        if (minDocCount == 0) {
            addEmptyBuckets(merged, reducer.budget);
        }
        ObjectNode result = createResult(keyed);
        merged.values().stream()
                .filter(bucket -> bucket.docCount >= minDocCount)
                .sorted(order.comparator())
                .forEachOrdered(bucket -> {
                    double start = (Long) bucket.key * interval + offset;
                    ObjectNode json = addBucket(result, input.formatValue(start));
                    input.putFormattedValue(json, "key", start);
                    renderBucket(bucket, json.put("key", start), reducer);
                });
        return result;
    }

    private void addEmptyBuckets(Map<Object, MergedBucket> merged, BucketBudget budget) {
        LongSummaryStatistics keys =
                merged.keySet().stream().mapToLong(Long.class::cast).summaryStatistics();
        long firstKey = Double.isFinite(extendedBounds.min())
                ? Math.min(keys.getMin(), computeKey(extendedBounds.min()))
                : keys.getMin();
        long lastKey = Double.isFinite(extendedBounds.max())
                ? Math.max(keys.getMax(), computeKey(extendedBounds.max()))
                : keys.getMax();
        if (firstKey <= lastKey) {
            budget.checkCapacity(lastKey - firstKey + 1);
            for (long key = firstKey; key <= lastKey; key++) {
                merged.computeIfAbsent(key, MergedBucket::new);
            }
        }
    }
}
