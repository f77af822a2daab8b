package dev.tidemark.index.replica;

import dev.tidemark.channel.ChannelClient;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.resources.NodeResources;
import dev.tidemark.index.backfill.ChunkSource;
import dev.tidemark.index.runtime.IndexExecutors;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.NodeStorage;
import dev.tidemark.transport.RoleContext;

/**
 * Everything outside the replicas' own logic: real in a node process, simulated in a test.
 *
 * @param homeChunks reads the home store, within the budget of the region's link
 */
public record NodeServices(
        RoleContext context, NodeStorage storage, ChannelClient channel, ChunkSource homeChunks, IndexMetrics metrics) {
    NodeResources getResources() {
        return context.resources();
    }

    IndexExecutors getExecutors(ShardId shard) {
        return IndexExecutors.createExecutors(context.resources(), shard);
    }
}
