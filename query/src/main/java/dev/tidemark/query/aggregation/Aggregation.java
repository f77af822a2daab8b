package dev.tidemark.query.aggregation;

import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** A parsed aggregation. Index nodes collect and export partial results; a gateway reduces them. Immutable. */
public abstract sealed class Aggregation
        permits MetricAggregation, ExtendedStatsAggregation, CountAggregation, BucketAggregation {
    final String name;

    /** The JSON that this was parsed from. Only the parser sets it. */
    JsonNode source = MissingNode.getInstance();

    Aggregation(String name) {
        this.name = name;
    }

    public JsonNode getSource() {
        return source;
    }

    /** Returns whether this takes all documents instead of the matches. */
    public boolean isGlobal() {
        return false;
    }

    public final String getResultName(boolean typedKeys) {
        return typedKeys ? getTypeName() + "#" + name : name;
    }

    /** Returns the prefix of the result's name under {@code typed_keys}. */
    abstract String getTypeName();

    /** Returns whether the aggregator can save, add and subtract a segment's result. */
    public boolean isCacheable() {
        return true;
    }

    /** Returns whether the result can have far more buckets than the request and the partial results together. */
    public boolean mayAddManyEmptyBuckets() {
        return false;
    }

    /** Writes the properties of the result. */
    abstract void writeResult(PartialRows partials, AggregationReducer reducer);

    /** Returns the value that the {@code order} criterion {@code path} names in this aggregation, if any. */
    @Nullable
    ToDoubleFunction<PartialRows> resolveOrderPath(String path) {
        return null;
    }
}
