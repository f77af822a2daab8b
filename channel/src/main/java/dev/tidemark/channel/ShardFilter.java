package dev.tidemark.channel;

import dev.tidemark.core.record.HashRange;

/** Passes ticks, catalog records, and the documents of one index whose id hash is in {@code range}. */
public record ShardFilter(long indexId, HashRange range) {}
