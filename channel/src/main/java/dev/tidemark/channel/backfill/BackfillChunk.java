package dev.tidemark.channel.backfill;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.HashRange;

/**
 * The exact state of {@code range}, a non-empty prefix of the requested range, at position {@code mark}.
 *
 * @param history the source's history, which must not conflict with the receiver's
 * @param payload document records, as {@code RecordCodec} encodes them
 */
public record BackfillChunk(HashRange range, long mark, History history, byte[] payload) {}
