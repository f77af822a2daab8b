package dev.tidemark.protocol.shard;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.transport.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read of the terms and statistics of shards that one node answers for. It is timed and cancelled like a search.
 *
 * @param explainedId the document whose score under the query in {@code body} is explained; null if {@code body} is the
 *     {@code suggest} object of a search
 */
public record ShardInspectRequest(
        long searchId,
        long watermark,
        List<ShardId> shards,
        @Nullable String explainedId,
        byte[] body,
        long nowMillis,
        long timeoutMillis,
        boolean hasPendingMappingFilter)
        implements Request<ShardInspectRequest.Result> {
    public record Result(byte[] json) {}

    @Override
    public Class<Result> getResponseType() {
        return Result.class;
    }
}
