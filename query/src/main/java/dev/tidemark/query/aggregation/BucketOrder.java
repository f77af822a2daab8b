package dev.tidemark.query.aggregation;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntBinaryOperator;
import java.util.function.ToDoubleFunction;
import tools.jackson.databind.JsonNode;

/**
 * The {@code order} of buckets. The last criterion is the key, so the order is total.
 *
 * @param criteria the canonical form of each criterion, such as {@code _count desc}
 */
record BucketOrder(List<String> criteria, List<Function<MergedBuckets, IntBinaryOperator>> comparatorFactories) {
    static final String COUNT_DESCENDING = "_count desc";
    static final String KEY_ASCENDING = "_key asc";
    static final String KEY_DESCENDING = "_key desc";
    private static final int MAX_CRITERION_COUNT = 64;

    static BucketOrder parseOrder(JsonObjectReader parameters, List<Aggregation> children, boolean defaultByCount) {
        List<Map.Entry<String, Boolean>> requested = new ArrayList<>();
        for (JsonNode element : parameters.listNodes("order")) {
            JsonObjectReader criterion = new JsonObjectReader(element, "order", "x_content_parse_exception");
            String path = criterion.getOnlyUnreadKey("criterion");
            requested.add(
                    Map.entry(path, criterion.getChoice(path, "asc", "desc").equals("desc")));
        }
        if (requested.size() > MAX_CRITERION_COUNT) {
            throw parameters.createError("[order] has more than " + MAX_CRITERION_COUNT + " criteria");
        }
        if (requested.isEmpty() && defaultByCount) {
            requested.add(Map.entry("_count", true));
        }
        requested.add(Map.entry("_key", false));
        List<String> criteria = new ArrayList<>();
        List<Function<MergedBuckets, IntBinaryOperator>> factories = new ArrayList<>();
        for (Map.Entry<String, Boolean> criterion : requested) {
            criteria.add(criterion.getKey() + (criterion.getValue() ? " desc" : " asc"));
            factories.add(createComparatorFactory(criterion.getKey(), criterion.getValue(), children));
        }
        return new BucketOrder(criteria, factories);
    }

    /** Returns the first {@code maxCount} of {@code ordinals}, in order. */
    int[] selectFirst(MergedBuckets merged, int[] ordinals, int maxCount) {
        merged.reserveSortValues(comparatorFactories.size());
        IntBinaryOperator[] comparators = new IntBinaryOperator[comparatorFactories.size()];
        Arrays.setAll(comparators, i -> comparatorFactories.get(i).apply(merged));
        return Buckets.selectFirst(ordinals, maxCount, (left, right) -> {
            int result = 0;
            for (int i = 0; result == 0 && i < comparators.length; i++) {
                result = comparators[i].applyAsInt(left, right);
            }
            return result;
        });
    }

    private static Function<MergedBuckets, IntBinaryOperator> createComparatorFactory(
            String path, boolean descending, List<Aggregation> children) {
        int sign = descending ? -1 : 1;
        if (path.equals("_key")) {
            return merged -> (left, right) -> sign * merged.buckets.compareKeys(left, right);
        }
        if (path.equals("_count")) {
            return merged -> (left, right) -> sign * merged.buckets.compareCounts(left, right);
        }
        for (int i = 0; i < children.size(); i++) {
            int childIndex = i;
            ToDoubleFunction<PartialRows> value = children.get(i).resolveOrderPath(path);
            if (value != null) {
                return merged -> {
                    double[] values = new double[merged.getBucketCount()];
                    Arrays.setAll(
                            values, ordinal -> sign * value.applyAsDouble(merged.selectChild(ordinal, childIndex)));
                    // NaN, the average of no values, is last in both directions.
                    return (left, right) -> Double.compare(values[left], values[right]);
                };
            }
        }
        throw new ApiException(
                400,
                "aggregation_execution_exception",
                "[order] path [" + path + "] is not _key, _count, or a metric or filter among the sub-aggregations");
    }
}
