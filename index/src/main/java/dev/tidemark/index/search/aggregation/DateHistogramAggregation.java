package dev.tidemark.index.search.aggregation;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.HeapColumn;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A {@code date_histogram} aggregation. A bucket's key is its start in milliseconds. */
final class DateHistogramAggregation extends BucketAggregation {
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

    @Override
    KeySource createKeySource(KeySources sources) {
        RoundingCache cache = new RoundingCache(rounding);
        return segment -> openSegment(segment, cache);
    }

    /** Returns null if the buckets need more than a count of each run of dates. */
    @Nullable
    DateRuns createRuns() {
        return children.isEmpty() && !hasHardBounds() ? new DateRuns(input, rounding) : null;
    }

    private boolean isWithinHardBounds(long key) {
        return key >= hardBounds.min() && (key < hardBounds.max() || hardBounds.max() == Long.MAX_VALUE);
    }

    private boolean hasHardBounds() {
        return hardBounds.min() != Long.MIN_VALUE || hardBounds.max() != Long.MAX_VALUE;
    }

    private KeyReader openSegment(CachedSegment segment, RoundingCache cache) throws IOException {
        ValueReader reader = input.openReader(segment);
        if (reader.isSingleValued() && !hasHardBounds()) {
            HeapColumn column = reader.getColumn();
            return (docIds, count, keys) -> {
                if (column != null && column.isMonotonic() && tryFillKeys(column, docIds, count, cache, keys)) {
                    return;
                }
                reader.readBlock(docIds, count, keys);
                for (int i = 0; i < keys.count; i++) {
                    keys.values[i] = cache.roundDown(keys.values[i]);
                }
            };
        }
        return (docIds, count, keys) -> {
            for (int row = 0; row < count; row++) {
                int valueCount = reader.readDocument(docIds[row]);
                long previousKey = Long.MIN_VALUE;
                for (int i = 0; i < valueCount; i++) {
                    long key = cache.roundDown(reader.values[i]);
                    if ((i == 0 || key != previousKey) && isWithinHardBounds(key)) {
                        keys.addValue(row, key);
                    }
                    previousKey = key;
                }
            }
        };
    }

    /** In a segment that is sorted by the field, a block's first and last document can show that all have one key. */
    private boolean tryFillKeys(HeapColumn column, int[] docIds, int count, RoundingCache cache, RowBlock keys) {
        long first = column.readValue(docIds[0], 0);
        long last = column.readValue(docIds[count - 1], 0);
        long key = cache.roundDown(first);
        if (key != cache.roundDown(last) || !rounding.isWithinOneBucket(Math.min(first, last), Math.max(first, last))) {
            return false;
        }
        for (int row = 0; row < count; row++) {
            keys.rows[row] = row;
        }
        Arrays.fill(keys.values, 0, count, key);
        keys.count = count;
        return true;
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
