package dev.tidemark.index.search;

import dev.tidemark.index.search.aggregation.PartialAggregate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's part of a search.
 *
 * @param hitCountExact false if {@code hitCount} is a lower bound
 * @param maxScore NaN if there is none
 * @param hits the best {@code from + size}, in order
 */
public record ShardSearchResponse(
        long hitCount, boolean hitCountExact, float maxScore, List<Hit> hits, List<PartialAggregate> aggregates) {
    /**
     * One hit.
     *
     * @param key unique; its unsigned byte order is the order of the hits
     * @param json the element of the response's {@code hits} array, or null if the node omitted it
     */
    public record Hit(byte[] key, byte @Nullable [] json) {}
}
