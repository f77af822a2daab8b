package dev.tidemark.index.search.aggregation;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.index.search.aggregation.BucketAggregation.MergedBucket;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * The {@code order} of buckets. The last criterion is the key, so the order is total.
 *
 * @param criteria the canonical form of each criterion, such as {@code _count desc}
 */
record BucketOrder(List<String> criteria, Comparator<MergedBucket> comparator) {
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
        Comparator<MergedBucket> comparator = (_, _) -> 0;
        for (Map.Entry<String, Boolean> criterion : requested) {
            criteria.add(criterion.getKey() + (criterion.getValue() ? " desc" : " asc"));
            comparator = comparator.thenComparing(createComparator(criterion.getKey(), criterion.getValue(), children));
        }
        return new BucketOrder(criteria, comparator);
    }

    private static Comparator<MergedBucket> createComparator(
            String path, boolean descending, List<Aggregation> children) {
        int sign = descending ? -1 : 1;
        if (path.equals("_key")) {
            return (left, right) -> sign * Integer.signum(compareKeys(left.key, right.key));
        }
        if (path.equals("_count")) {
            return Comparator.comparingLong(bucket -> sign * bucket.docCount);
        }
        for (int i = 0; i < children.size(); i++) {
            int childIndex = i;
            String metric = children.get(i) instanceof MetricAggregation child ? resolveMetric(child, path) : "";
            if (!metric.isEmpty()) {
                return Comparator.comparing(
                        bucket -> MetricAggregation.computeMetric(
                                AggregationReducer.selectPartials(bucket.childrenByNode, childIndex), metric),
                        // NaN, the average of no values, is last in both directions.
                        Comparator.comparingDouble((Double value) -> sign * value));
            }
        }
        throw new ApiException(
                400,
                "aggregation_execution_exception",
                "[order] path [" + path + "] is not _key, _count or a metric of a direct sub-aggregation");
    }

    /** Returns the metric of {@code child} that {@code path} names, or an empty string. */
    private static String resolveMetric(MetricAggregation child, String path) {
        if (!child.getTypeName().equals("stats")) {
            return path.equals(child.name) || path.equals(child.name + ".value") ? child.getTypeName() : "";
        }
        String metric = path.startsWith(child.name + ".") ? path.substring(child.name.length() + 1) : "";
        return metric.equals("count") || MetricAggregation.METRICS.contains(metric) ? metric : "";
    }

    /** Compares encoded numbers, or terms by code point, which is the order of their UTF-8 bytes. */
    static int compareKeys(Object left, Object right) {
        if (!(left instanceof String leftTerm && right instanceof String rightTerm)) {
            return Long.compare((Long) left, (Long) right);
        }
        for (int i = 0; i < Math.min(leftTerm.length(), rightTerm.length()); i++) {
            if (leftTerm.charAt(i) != rightTerm.charAt(i)) {
                return Integer.compare(leftTerm.codePointAt(i), rightTerm.codePointAt(i));
            }
        }
        return Integer.compare(leftTerm.length(), rightTerm.length());
    }
}
