package dev.tidemark.index.search.aggregation;

import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** A parsed aggregation. Index nodes collect and export partial results; a gateway reduces them. Immutable. */
public abstract sealed class Aggregation permits MetricAggregation, CountAggregation, BucketAggregation {
    final String name;

    Aggregation(String name) {
        this.name = name;
    }

    /** Returns the prefix of the result's name under {@code typed_keys}. */
    abstract String getTypeName();

    abstract Aggregator createAggregator(AggregationContext context);

    /** Writes the properties of the result. */
    abstract void writeResult(PartialRows partials, AggregationReducer reducer);

    /** Returns the value that the {@code order} criterion {@code path} names in this aggregation, if any. */
    @Nullable
    ToDoubleFunction<PartialRows> resolveOrderPath(String path) {
        return null;
    }
}
