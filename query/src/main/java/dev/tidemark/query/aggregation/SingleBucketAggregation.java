package dev.tidemark.query.aggregation;

import dev.tidemark.query.dsl.JsonQueries;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A {@code filter} or a {@code global} aggregation. Its one bucket has the key 0. */
public final class SingleBucketAggregation extends BucketAggregation {
    /** Null for {@code global}, which has no aggregator. */
    private final @Nullable JsonNode filter;

    SingleBucketAggregation(String name, @Nullable JsonNode filter, List<Aggregation> children) {
        super(name, children);
        this.filter = filter;
    }

    @Override
    public boolean isGlobal() {
        return filter == null;
    }

    public @Nullable JsonNode getFilter() {
        return filter;
    }

    @Override
    String getTypeName() {
        return isGlobal() ? "global" : "filter";
    }

    @Override
    JsonNode createBucketFilter(ResultBucket bucket) {
        return JsonQueries.addFilters(filter, List.of());
    }

    @Override
    void writeResult(PartialRows partials, AggregationReducer reducer) {
        MergedBuckets merged = new MergedBuckets(partials, 1, reducer);
        writeBucket(merged, merged.assignOrdinal(0), reducer);
    }

    @Override
    @Nullable
    ToDoubleFunction<PartialRows> resolveOrderPath(String path) {
        if (path.equals(name) || path.equals(name + ".doc_count")) {
            return partials -> (double) new PartialRows(partials.partials(), findBucketRows(partials)).sumCounts();
        }
        for (int i = 0; i < children.size() && path.startsWith(name + ">"); i++) {
            int childIndex = i;
            ToDoubleFunction<PartialRows> value = children.get(i).resolveOrderPath(path.substring(name.length() + 1));
            if (value != null) {
                return partials -> value.applyAsDouble(
                        PartialRows.ofChild(partials.partials(), childIndex, findBucketRows(partials)));
            }
        }
        return null;
    }

    private static int[] findBucketRows(PartialRows partials) {
        int[] rows = new int[partials.rows().length];
        Arrays.setAll(
                rows,
                node -> partials.getFirstBucket(node) < partials.getEndBucket(node)
                        ? partials.getFirstBucket(node)
                        : PartialRows.NO_ROW);
        return rows;
    }
}
