package dev.tidemark.protocol.shard;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.transport.Request;
import java.util.List;

/** A lookup of documents by id, in shards that one node answers for. */
public record ShardGetRequest(long watermark, List<ShardIds> lookups)
        implements Request<ShardGetRequest.FoundDocuments> {
    /** The ids to look up in one shard. */
    public record ShardIds(ShardId shard, List<String> ids) {}

    /** The requested documents that exist. */
    public record FoundDocuments(List<Put> documents) {}

    @Override
    public Class<FoundDocuments> getResponseType() {
        return FoundDocuments.class;
    }
}
