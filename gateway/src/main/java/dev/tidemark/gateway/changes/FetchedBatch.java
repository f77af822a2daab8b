package dev.tidemark.gateway.changes;

import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.RecordCodec;
import java.util.Map;

/** A batch of the log as a relay has sent it, with the visible fields of each index before and within it. Immutable. */
final class FetchedBatch {
    private static final long OVERHEAD_BYTES = 256;

    /** A decoded record with its id, and its header in the buffer of a {@link ChangeBatch} and in the copy of that. */
    private static final int RENDERING_BYTES_PER_RECORD = 384;

    /** The decoded block, the records' sources, the buffer and its copy. */
    private static final int RENDERING_BYTES_PER_DECODED_BYTE = 4;

    final Batch batch;
    final long epochId;

    /** By index id, for the indexes that hide a field. */
    final Map<Long, SourceVisibility> visibilities;

    private final Map<Long, SourceVisibility> previousVisibilities;

    FetchedBatch(
            Batch batch,
            long epochId,
            Map<Long, SourceVisibility> previousVisibilities,
            Map<Long, SourceVisibility> visibilities) {
        this.batch = batch;
        this.epochId = epochId;
        this.previousVisibilities = previousVisibilities;
        this.visibilities = visibilities;
    }

    /** {@code seqNo} is in this batch, or directly before it. A catalog is always the first record of its batch. */
    SourceVisibility getVisibility(long indexId, long seqNo) {
        return (seqNo < batch.firstSeqNo() ? previousVisibilities : visibilities)
                .getOrDefault(indexId, SourceVisibility.ALL);
    }

    long getHeapBytes() {
        return OVERHEAD_BYTES + batch.payload().length;
    }

    long estimateRenderingBytes() {
        long decodedBytes = RecordCodec.getDecodedSize(batch.payload());
        // The batch of a restore spans positions that have no record.
        long recordCount = Math.min(batch.lastSeqNo() - batch.firstSeqNo() + 1, decodedBytes / 4);
        return RENDERING_BYTES_PER_RECORD * recordCount + RENDERING_BYTES_PER_DECODED_BYTE * decodedBytes;
    }
}
