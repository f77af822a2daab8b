package dev.tidemark.index.search.aggregation;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A {@code range} aggregation. A bucket's key is the index of its range. */
final class RangeAggregation extends BucketAggregation {
    private static final int MAX_RANGE_COUNT = 1024;

    /** The highest end among the ranges up to each index. */
    private final double[] highestEnds;

    private record Range(String key, double from, double to) {}

    private final NumericValues input;
    private final List<Range> ranges = new ArrayList<>();
    private final boolean keyed;

    RangeAggregation(String name, JsonObjectReader parameters, NumericValues input, List<Aggregation> children) {
        super(name, children);
        this.input = input;
        keyed = parameters.getBoolean("keyed", false);
        for (JsonNode json : parameters.listNodes("ranges")) {
            JsonObjectReader range = new JsonObjectReader(json, "ranges", "x_content_parse_exception");
            double from = input.parseBound(range, "from", Double.NEGATIVE_INFINITY);
            double to = input.parseBound(range, "to", Double.POSITIVE_INFINITY);
            ranges.add(new Range(range.getString("key", formatBound(from) + "-" + formatBound(to)), from, to));
            range.rejectUnreadKeys();
        }
        if (ranges.isEmpty() || ranges.size() > MAX_RANGE_COUNT) {
            throw new IllegalArgumentException(
                    "[ranges] of aggregation [" + name + "] must have 1 to " + MAX_RANGE_COUNT + " elements");
        }
        ranges.sort(Comparator.comparingDouble(Range::from).thenComparingDouble(Range::to));
        highestEnds = new double[ranges.size()];
        for (int i = 0; i < highestEnds.length; i++) {
            highestEnds[i] = Math.max(
                    input.roundBound(ranges.get(i).to()), i == 0 ? Double.NEGATIVE_INFINITY : highestEnds[i - 1]);
        }
    }

    private String formatBound(double bound) {
        return Double.isInfinite(bound) ? "*" : input.formatValue(bound);
    }

    @Override
    String getTypeName() {
        return "range";
    }

    @Override
    SegmentCollector openSegment(CachedSegment segment, BucketBudget budget) throws IOException {
        SubAggregations.BucketCollector collector = children.openSegment(segment, budget);
        NumericValues.Reader reader = input.openReader(segment);
        return (docId, accumulator) -> {
            int valueCount = reader.readValues(docId);
            int valueIndex = 0;
            int firstIndex = valueCount == 0 ? 0 : countRangesBelow(reader.getDouble(0));
            // Values and range starts both ascend, so one pass finds the lowest value at or above each start.
            for (int i = firstIndex; i < ranges.size() && valueIndex < valueCount; i++) {
                while (valueIndex < valueCount
                        && reader.getDouble(valueIndex)
                                < input.roundBound(ranges.get(i).from())) {
                    valueIndex++;
                }
                if (valueIndex < valueCount
                        && reader.getDouble(valueIndex)
                                < input.roundBound(ranges.get(i).to())) {
                    collector.collectDocument(docId, getOrCreateBucket(accumulator, (long) i, budget));
                }
            }
        };
    }

    /** Returns how many leading ranges all end at or below {@code value}. */
    private int countRangesBelow(double value) {
        int low = 0;
        for (int high = highestEnds.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (highestEnds[middle] <= value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    ObjectNode reducePartials(List<PartialAggregate> partials, AggregationReducer reducer) {
        Map<Object, MergedBucket> merged = mergeBuckets(partials);
        ObjectNode result = createResult(keyed);
        for (int i = 0; i < ranges.size(); i++) {
            Range range = ranges.get(i);
            ObjectNode json = addBucket(result, range.key());
            if (!keyed) {
                json.put("key", range.key());
            }
            if (Double.isFinite(range.from())) {
                input.putFormattedValue(json.put("from", range.from()), "from", range.from());
            }
            if (Double.isFinite(range.to())) {
                input.putFormattedValue(json.put("to", range.to()), "to", range.to());
            }
            renderBucket(merged.computeIfAbsent((long) i, MergedBucket::new), json, reducer);
        }
        return result;
    }
}
