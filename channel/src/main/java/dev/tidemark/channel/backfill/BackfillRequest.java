package dev.tidemark.channel.backfill;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.transport.Request;

/**
 * Asks for the documents and tombstones of a prefix of {@code range} whose {@code seqNo} exceeds {@code sinceSeqNo}.
 * Requests for disjoint ranges are independent, so they can be pipelined. A log node answers from the home store,
 * which other nodes reach through {@link BackfillClient}; an index node answers from its active generation.
 *
 * @param minimumMark the source reads at this position or a later one, or fails with status 503
 * @param maxBytes the chunk ends at the first hash boundary after this many bytes of source
 * @param omitsTombstones set by a shard that started empty, and so discards them. Release 0.5.0 and earlier send them regardless.
 */
public record BackfillRequest(
        long indexId,
        HashRange range,
        long sinceSeqNo,
        long minimumMark,
        int maxBytes,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean omitsTombstones)
        implements Request<BackfillChunk> {
    /** Asks for the tombstones too. */
    public BackfillRequest(long indexId, HashRange range, long sinceSeqNo, long minimumMark, int maxBytes) {
        this(indexId, range, sinceSeqNo, minimumMark, maxBytes, false);
    }

    @Override
    public Class<BackfillChunk> getResponseType() {
        return BackfillChunk.class;
    }
}
