package dev.tidemark.index.search;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.transport.Request;
import java.util.List;

/**
 * A search of those shards of one index that one node answers for.
 *
 * @param searchId identifies the search, together with its sender, in a {@link SearchCancellation}
 * @param body the JSON of a {@link SearchDefinition}
 * @param nowMillis the value of {@code now} in date math, the same on all nodes
 * @param exhaustive false lets the node omit hit contents, counts and buckets that the merged response is unlikely to
 *     need. The gateway detects when it does need them, and repeats the search with true.
 */
public record ShardSearchRequest(
        long searchId,
        long watermark,
        String indexName,
        List<ShardId> shards,
        byte[] body,
        long nowMillis,
        boolean exhaustive)
        implements Request<ShardSearchResponse> {
    @Override
    public Class<ShardSearchResponse> getResponseType() {
        return ShardSearchResponse.class;
    }
}
