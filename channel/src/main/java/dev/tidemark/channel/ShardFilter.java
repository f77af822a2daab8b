package dev.tidemark.channel;

import dev.tidemark.core.record.HashRange;

/**
 * Passes ticks, catalog records, and the documents of one index whose id hash is in {@code range}.
 *
 * @param generation that of the subscribing shard. It selects no records, and only ranks the subscription.
 */
public record ShardFilter(long indexId, int generation, HashRange range) {}
