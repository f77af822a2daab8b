package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.query.JsonQueries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A {@code filter} or a {@code global} aggregation. Its one bucket has the key 0. */
public final class SingleBucketAggregation extends BucketAggregation {
    /** Null for {@code global}, which has no aggregator. */
    private final @Nullable JsonNode filter;

    /** Computes aggregations on an index node. */
    public interface PassExecutor {
        /** Returns the finished pass over the matches of {@code query}, or over all documents if that is null. */
        AggregationPass executePass(@Nullable JsonNode query, List<Aggregation> aggregations);
    }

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

    /**
     * Computes a {@code global} aggregation over {@code docCount} documents. A {@code filter} directly below it runs as a
     * query, instead of testing every document. See {@link Aggregator#exportPartial} for the flags.
     */
    public PartialAggregate computeGlobalPartial(
            long docCount, PassExecutor executor, boolean complete, boolean exhaustive) {
        List<Aggregation> unfiltered = children.stream()
                .filter(child -> !(child instanceof SingleBucketAggregation))
                .toList();
        AggregationPass unfilteredPass = unfiltered.isEmpty() ? null : executor.executePass(null, unfiltered);
        List<PartialAggregate> partials = new ArrayList<>();
        for (Aggregation child : children) {
            if (child instanceof SingleBucketAggregation filtered) {
                AggregationPass pass = executor.executePass(filtered.filter, filtered.children);
                partials.add(PartialAggregate.ofSingleBucket(
                        pass.getMatchCount(),
                        filtered.children.stream()
                                .map(inner -> pass.exportPartial(inner, complete, exhaustive))
                                .toList()));
            } else {
                partials.add(Objects.requireNonNull(unfilteredPass).exportPartial(child, complete, exhaustive));
            }
        }
        return PartialAggregate.ofSingleBucket(docCount, partials);
    }

    @Override
    JsonNode createBucketFilter(ResultBucket bucket) {
        return JsonQueries.addFilters(filter, List.of());
    }

    @Override
    KeySource createKeySource(KeySources sources) {
        Query query = sources.parseFilter(Objects.requireNonNull(filter));
        int[] buffer = RowFilter.createBuffer();
        return segment -> {
            RowFilter rowFilter = new RowFilter(sources.context.openFilter(query, segment), buffer);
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
