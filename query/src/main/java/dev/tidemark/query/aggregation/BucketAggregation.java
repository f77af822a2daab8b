package dev.tidemark.query.aggregation;

import dev.tidemark.core.ApiException;
import dev.tidemark.query.dsl.JsonQueries;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** An aggregation that groups documents by key, with sub-aggregations in each group. */
public abstract sealed class BucketAggregation extends Aggregation
        permits TermsAggregation,
                RangeAggregation,
                HistogramAggregation,
                DateHistogramAggregation,
                FiltersAggregation,
                SingleBucketAggregation {
    final List<Aggregation> children;

    /** The buckets that a node exports within one parent bucket. See {@link PartialAggregate} for the counts. */
    public record Selection(int[] ordinals, long omittedDocCount, long maxOmittedCount) {}

    /** A bucket of a response: its index among its siblings, and its property name if they are keyed. */
    record ResultBucket(int index, @Nullable String name, ObjectNode json) {
        /** Returns the scalar property {@code name}. Throws status 400 if the result of a sub-aggregation has replaced it. */
        JsonNode getProperty(String name) {
            JsonNode value = json.get(name);
            if (value.isObject()) {
                throw ApiException.illegalArgument(
                        "an aggregation above [top_hits] cannot have a sub-aggregation named [" + name
                                + "], because its buckets have that property");
            }
            return value;
        }
    }

    BucketAggregation(String name, List<Aggregation> children) {
        super(name);
        this.children = children;
    }

    public final List<Aggregation> getChildren() {
        return children;
    }

    /** Returns a query of the DSL that matches the documents of {@code bucket} among those of its parent. */
    abstract JsonNode createBucketFilter(ResultBucket bucket);

    /** Gives {@code visitor} each bucket of {@code result}, which this aggregation has written, with its {@link #createBucketFilter filter}. */
    public final void visitBuckets(ObjectNode result, BiConsumer<ObjectNode, JsonNode> visitor) {
        List<ResultBucket> buckets = new ArrayList<>();
        if (this instanceof SingleBucketAggregation) {
            buckets.add(new ResultBucket(0, null, result));
        } else if (result.get("buckets") instanceof ObjectNode keyed) {
            keyed.forEachEntry((key, json) -> buckets.add(new ResultBucket(buckets.size(), key, (ObjectNode) json)));
        } else {
            result.get("buckets")
                    .forEach(json -> buckets.add(new ResultBucket(buckets.size(), null, (ObjectNode) json)));
        }
        for (ResultBucket bucket : buckets) {
            boolean empty = bucket.getProperty("doc_count").asLong() == 0;
            visitor.accept(
                    bucket.json(), empty ? JsonQueries.createDisjunction(List.of()) : createBucketFilter(bucket));
        }
    }

    @Override
    public final boolean mayAddManyEmptyBuckets() {
        return switch (this) {
            case HistogramAggregation _, DateHistogramAggregation _ -> true;
            case SingleBucketAggregation _ -> children.stream().anyMatch(Aggregation::mayAddManyEmptyBuckets);
            case TermsAggregation _, RangeAggregation _, FiltersAggregation _ ->
                children.stream().anyMatch(BucketAggregation.class::isInstance);
        };
    }

    @Override
    public final boolean isCacheable() {
        return children.stream().allMatch(Aggregation::isCacheable);
    }

    /**
     * Selects among the {@code ordinals} of one parent bucket.
     *
     * @param complete whether the node has read every shard
     * @param exhaustive whether every bucket that could be in the merged result must be exported
     */
    public Selection selectBuckets(Buckets buckets, int[] ordinals, boolean complete, boolean exhaustive) {
        return new Selection(ordinals, 0, 0);
    }

    /** Writes the count and the sub-aggregations of a bucket, as properties. */
    final void writeBucket(MergedBuckets merged, int ordinal, AggregationReducer reducer) {
        reducer.generator.writeNumberProperty("doc_count", merged.buckets.docCounts()[ordinal]);
        for (int i = 0; i < children.size(); i++) {
            reducer.writeAggregation(children.get(i), merged.selectChild(ordinal, i));
        }
    }

    /**
     * Writes the property {@code buckets} with the buckets {@code ordinals}. The functions take an index of that array.
     *
     * @param names if not null, the buckets are properties with these names instead of array elements
     * @param keyWriter writes the properties that precede the count
     */
    final void writeBuckets(
            MergedBuckets merged,
            int[] ordinals,
            @Nullable IntFunction<String> names,
            IntConsumer keyWriter,
            AggregationReducer reducer) {
        reducer.budget.addBuckets(ordinals.length);
        JsonGenerator generator = names == null
                ? reducer.generator.writeArrayPropertyStart("buckets")
                : reducer.generator.writeObjectPropertyStart("buckets");
        for (int i = 0; i < ordinals.length; i++) {
            if (names != null) {
                generator.writeName(names.apply(i));
            }
            generator.writeStartObject();
            keyWriter.accept(i);
            writeBucket(merged, ordinals[i], reducer);
            generator.writeEndObject();
        }
        if (names == null) {
            generator.writeEndArray();
        } else {
            generator.writeEndObject();
        }
    }
}
