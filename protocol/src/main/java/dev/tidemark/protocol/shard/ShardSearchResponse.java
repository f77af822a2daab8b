package dev.tidemark.protocol.shard;

import dev.tidemark.query.aggregation.PartialAggregate;
import java.util.List;

/**
 * One node's part of a search. Several searches can receive the same instance, so none may modify its arrays.
 *
 * @param hitCountExact false if {@code hitCount} is a lower bound
 * @param maxScore NaN if there is none
 * @param hitsTruncated whether the node has collected fewer than {@code from + size} hits, and may have more after the last key
 * @param hitKeys of the best {@code from + size} hits, in order. A key is unique, and its unsigned byte order is the order of the hits.
 * @param hitJsons for each key, the element of the response's {@code hits} array; empty if the node omitted it
 * @param hitAddresses the {@link HitAddresses} of all hits; may be empty if none is omitted
 */
public record ShardSearchResponse(
        long hitCount,
        boolean hitCountExact,
        float maxScore,
        boolean hitsTruncated,
        List<byte[]> hitKeys,
        List<byte[]> hitJsons,
        byte[] hitAddresses,
        List<PartialAggregate> aggregates) {
    /** The length of a hit's address: a segment index, a doc id and a score. */
    public static final int ADDRESS_BYTES = 2 * Integer.BYTES + Float.BYTES;

    /** For the key, the address and the array headers of a hit. */
    private static final int OVERHEAD_BYTES_PER_HIT = 64;

    public long estimateHeapBytes() {
        long byteCount = PartialAggregate.sumHeapBytes(aggregates);
        for (int i = 0; i < hitKeys.size(); i++) {
            byteCount += (long) OVERHEAD_BYTES_PER_HIT + hitKeys.get(i).length + hitJsons.get(i).length;
        }
        return byteCount;
    }
}
