package dev.tidemark.protocol.shard;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.query.SourceFilter;
import dev.tidemark.transport.Request;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A search of those shards of one index that one node answers for.
 *
 * @param searchId identifies the search, together with its sender, in a {@link SearchCancellation}
 * @param body the JSON of a {@link SearchDefinition}
 * @param nowMillis the value of {@code now} in date math, the same on all nodes
 * @param exhaustive false lets the node omit hits, their contents, counts and buckets that the merged response is unlikely to
 *     need. The gateway detects when it does need them, and fetches the hits, or repeats the search with true.
 * @param pendingMappingFilter see {@link SourceFilter}
 * @param allowsLargeHistogramKeys always true; an index node of release 0.5.0 otherwise refuses a bucket 2^62 intervals from the offset
 * @param acceptsTruncatedHits false from a gateway of release 0.5.0, which ignores {@link ShardSearchResponse#hitsTruncated}
 * @param fetch if present, the node returns only these hits of its earlier response, and does not search again
 */
public record ShardSearchRequest(
        long searchId,
        long watermark,
        String indexName,
        List<ShardId> shards,
        byte[] body,
        long nowMillis,
        boolean exhaustive,
        @Nullable SourceFilter pendingMappingFilter,
        boolean allowsLargeHistogramKeys,
        boolean acceptsTruncatedHits,
        @Nullable Fetch fetch)
        implements Request<ShardSearchResponse> {
    /** The status of the {@code ApiException} with which an index node declines a read at a tick that it lacks. */
    public static final int TICK_NOT_HELD_STATUS = 423;

    /** Some of the keys and addresses of a {@link ShardSearchResponse}. */
    public record Fetch(List<byte[]> hitKeys, byte[] hitAddresses) {}

    public ShardSearchRequest(
            long searchId,
            long watermark,
            String indexName,
            List<ShardId> shards,
            byte[] body,
            long nowMillis,
            boolean exhaustive) {
        this(searchId, watermark, indexName, shards, body, nowMillis, exhaustive, null, true, true, null);
    }

    public ShardSearchRequest withFetch(Fetch newFetch) {
        return new ShardSearchRequest(
                searchId,
                watermark,
                indexName,
                shards,
                body,
                nowMillis,
                true,
                pendingMappingFilter,
                allowsLargeHistogramKeys,
                acceptsTruncatedHits,
                newFetch);
    }

    /**
     * Returns whether {@code other} differs at most in {@code searchId}, {@code watermark} and {@code nowMillis}. It uses the
     * record's own equality, so it also compares any component that is added later.
     */
    public boolean isRepeatedBy(ShardSearchRequest other) {
        return Arrays.equals(body, other.body)
                && other.equals(new ShardSearchRequest(
                        other.searchId,
                        other.watermark,
                        indexName,
                        shards,
                        other.body,
                        other.nowMillis,
                        exhaustive,
                        pendingMappingFilter,
                        allowsLargeHistogramKeys,
                        acceptsTruncatedHits,
                        fetch));
    }

    @Override
    public Class<ShardSearchResponse> getResponseType() {
        return ShardSearchResponse.class;
    }
}
