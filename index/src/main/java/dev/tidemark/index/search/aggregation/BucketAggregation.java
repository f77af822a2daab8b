package dev.tidemark.index.search.aggregation;

import dev.tidemark.core.Json;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.node.ObjectNode;

/** An aggregation that groups documents by key, with sub-aggregations in each group. */
abstract sealed class BucketAggregation extends Aggregation
        permits TermsAggregation, RangeAggregation, HistogramAggregation {
    final SubAggregations children;

    /** The partial buckets of one key. */
    static final class MergedBucket {
        final Object key;
        final List<List<PartialAggregate>> childrenByNode = new ArrayList<>();
        long docCount;

        /** The sum of {@code maxOmittedCount} over the nodes that exported this bucket. */
        long coveredOmittedCount;

        MergedBucket(Object key) {
            this.key = key;
        }
    }

    BucketAggregation(String name, List<Aggregation> children) {
        super(name);
        this.children = new SubAggregations(children);
    }

    final Accumulator.Bucket getOrCreateBucket(Accumulator accumulator, Object key, BucketBudget budget) {
        Map<Object, Accumulator.Bucket> buckets = ((Accumulator.Buckets) accumulator).buckets;
        Accumulator.Bucket bucket = buckets.get(key);
        if (bucket == null) {
            // Each sub-aggregation's state takes about as much memory as a bucket.
            budget.addBuckets(1L + children.list().size());
            bucket = children.createBucket();
            buckets.put(key, bucket);
        }
        return bucket;
    }

    @Override
    PartialAggregate exportPartial(Accumulator accumulator, boolean complete, boolean exhaustive) {
        return new PartialAggregate(
                null,
                exportBuckets(((Accumulator.Buckets) accumulator).buckets.entrySet(), complete, exhaustive),
                0,
                0,
                null);
    }

    final List<PartialAggregate.Bucket> exportBuckets(
            Collection<Map.Entry<Object, Accumulator.Bucket>> buckets, boolean complete, boolean exhaustive) {
        return buckets.stream()
                .map(entry -> new PartialAggregate.Bucket(
                        entry.getKey() instanceof String term ? term : null,
                        entry.getKey() instanceof Long number ? number : 0,
                        entry.getValue().docCount,
                        children.exportPartials(entry.getValue(), complete, exhaustive)))
                .toList();
    }

    static Map<Object, MergedBucket> mergeBuckets(List<PartialAggregate> partials) {
        Map<Object, MergedBucket> merged = new HashMap<>();
        for (PartialAggregate partial : partials) {
            for (PartialAggregate.Bucket bucket : partial.buckets()) {
                MergedBucket target = merged.computeIfAbsent(bucket.getKey(), MergedBucket::new);
                target.docCount += bucket.docCount();
                target.coveredOmittedCount += partial.maxOmittedCount();
                target.childrenByNode.add(bucket.children());
            }
        }
        return merged;
    }

    /** Adds the count and the sub-aggregations of {@code bucket} to {@code json}, which has its key. */
    final void renderBucket(MergedBucket bucket, ObjectNode json, AggregationReducer reducer) {
        reducer.budget.addBuckets(1);
        json.put("doc_count", bucket.docCount)
                .setAll(reducer.reduceAggregations(children.list(), bucket.childrenByNode));
    }

    /** Returns a result without buckets, to which {@link #addBucket} appends. */
    static ObjectNode createResult(boolean keyed) {
        return Json.MAPPER
                .createObjectNode()
                .set("buckets", keyed ? Json.MAPPER.createObjectNode() : Json.MAPPER.createArrayNode());
    }

    static ObjectNode addBucket(ObjectNode result, String key) {
        return result.get("buckets") instanceof ObjectNode keyed
                ? keyed.putObject(key)
                : result.withArrayProperty("buckets").addObject();
    }
}
