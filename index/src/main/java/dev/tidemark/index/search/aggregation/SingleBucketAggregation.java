package dev.tidemark.index.search.aggregation;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A {@code filter} or a {@code global} aggregation. Its one bucket has the key 0. */
final class SingleBucketAggregation extends BucketAggregation {
    /** Null for {@code global}, whose aggregator is given all documents instead of the matches. */
    private final @Nullable JsonNode filter;

    SingleBucketAggregation(String name, @Nullable JsonNode filter, List<Aggregation> children) {
        super(name, children);
        this.filter = filter;
    }

    @Override
    public boolean isGlobal() {
        return filter == null;
    }

    @Override
    String getTypeName() {
        return isGlobal() ? "global" : "filter";
    }

    @Override
    KeySource createKeySource(KeySources sources) {
        Query query = filter == null ? null : sources.parseFilter(filter);
        int[] buffer = RowFilter.createBuffer();
        return segment -> {
            RowFilter rowFilter = new RowFilter(
                    query == null ? (_, count) -> count : sources.context.openFilter(query, segment), buffer);
            // No one else writes the keys' values, so they stay 0.
            return (docIds, count, keys) -> keys.count = rowFilter.selectRows(docIds, count, keys.rows);
        };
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
