package dev.tidemark.channel.stream;

import dev.tidemark.core.record.Batch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The newest decoded batches. The event loop, to which this is confined, decodes each batch at most once. */
final class DecodedBatchCache {
    private static final long MAX_BYTES = 16 << 20;

    private final Map<Long, DecodedBatch> batches = new HashMap<>();
    private final Deque<DecodedBatch> evictionOrder = new ArrayDeque<>();
    private long newestSeqNo;
    private long heapBytes;

    /** Returns {@code batch} decoded, or null if it is older than the newest decoded batch and not cached. */
    @Nullable
    DecodedBatch findDecoded(Batch batch) {
        if (batch.lastSeqNo() <= newestSeqNo) {
            return batches.get(batch.lastSeqNo());
        }
        while (heapBytes > MAX_BYTES) {
            DecodedBatch oldest = evictionOrder.removeFirst();
            batches.remove(oldest.batch().lastSeqNo());
            heapBytes -= oldest.heapBytes();
        }
        DecodedBatch decoded = DecodedBatch.decodeBatch(batch);
        newestSeqNo = batch.lastSeqNo();
        batches.put(newestSeqNo, decoded);
        evictionOrder.addLast(decoded);
        heapBytes += decoded.heapBytes();
        return decoded;
    }
}
