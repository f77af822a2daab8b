package dev.tidemark.channel.stream;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The decoded batches that were added last. It exceeds its size by at most one batch. Not thread-safe. */
final class DecodedBatchCache {
    private final long maxBytes;
    private final NavigableMap<Long, DecodedBatch> batchesByLastSeqNo = new TreeMap<>();
    private final Deque<DecodedBatch> evictionOrder = new ArrayDeque<>();
    private long heapBytes;

    DecodedBatchCache(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Returns the batch that holds the record after {@code afterSeqNo}, if it is cached. */
    @Nullable
    DecodedBatch findBatch(long afterSeqNo) {
        Map.Entry<Long, DecodedBatch> entry = batchesByLastSeqNo.higherEntry(afterSeqNo);
        return entry != null && entry.getValue().batch().firstSeqNo() <= afterSeqNo + 1 ? entry.getValue() : null;
    }

    void addBatch(DecodedBatch decoded) {
        evictBatches(maxBytes);
        if (batchesByLastSeqNo.putIfAbsent(decoded.batch().lastSeqNo(), decoded) == null) {
            evictionOrder.addLast(decoded);
            heapBytes += decoded.heapBytes();
        }
    }

    /** Removes the batches that were added first, until at most {@code remainingBytes} are left. */
    void evictBatches(long remainingBytes) {
        while (heapBytes > remainingBytes) {
            DecodedBatch oldest = evictionOrder.removeFirst();
            batchesByLastSeqNo.remove(oldest.batch().lastSeqNo());
            heapBytes -= oldest.heapBytes();
        }
    }
}
