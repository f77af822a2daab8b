package dev.tidemark.query.aggregation;

import dev.tidemark.core.settings.SearchSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import tools.jackson.core.JsonGenerator;

/** Merges the nodes' partial aggregates of one search, and streams the response's JSON. Not thread-safe. */
public final class AggregationReducer {
    final BucketBudget budget;
    final JsonGenerator generator;
    private final boolean typedKeys;
    private final LongConsumer memoryReserver;
    private long workingMemoryBytes;
    private boolean exact = true;

    /** {@code memoryReserver} receives the bytes of heap that merging is about to use, and may throw. */
    public AggregationReducer(JsonGenerator generator, int maxBuckets, boolean typedKeys, LongConsumer memoryReserver) {
        this.generator = generator;
        this.budget = new BucketBudget(SearchSettings.MAX_BUCKETS.key(), maxBuckets);
        this.typedKeys = typedKeys;
        this.memoryReserver = memoryReserver;
    }

    /**
     * Writes an object of the results by name. Each element of {@code partialsByNode} has one partial per aggregation.
     * Returns false, with incomplete output, if a bucket that a node omitted could change the results.
     */
    public boolean writeAggregations(List<Aggregation> aggregations, List<List<PartialAggregate>> partialsByNode) {
        generator.writeStartObject();
        for (int i = 0; i < aggregations.size(); i++) {
            List<PartialAggregate> partials = new ArrayList<>(partialsByNode.size());
            for (List<PartialAggregate> nodePartials : partialsByNode) {
                partials.add(nodePartials.get(i));
            }
            writeAggregation(aggregations.get(i), new PartialRows(partials, new int[partials.size()]));
        }
        generator.writeEndObject();
        return exact;
    }

    void writeAggregation(Aggregation aggregation, PartialRows partials) {
        if (exact) {
            generator.writeObjectPropertyStart(aggregation.getResultName(typedKeys));
            aggregation.writeResult(partials, this);
            generator.writeEndObject();
        }
    }

    /** The buckets of one parent are merged at a time, so only the largest amount stays reserved. */
    void reserveWorkingMemory(long byteCount) {
        if (byteCount > workingMemoryBytes) {
            memoryReserver.accept(byteCount - workingMemoryBytes);
            workingMemoryBytes = byteCount;
        }
    }

    void markInexact() {
        exact = false;
    }
}
