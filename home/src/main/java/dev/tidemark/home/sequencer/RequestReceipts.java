package dev.tidemark.home.sequencer;

import dev.tidemark.core.record.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The committed receipts of one request, whose first record is at or before {@code firstEntrySeqNo}.
 *
 * @param catalogBatch the batch of a catalog change; null for writes
 */
record RequestReceipts(
        long firstEntrySeqNo,
        List<WriteReceipt> receipts,
        @Nullable Batch catalogBatch) {
    /** The heap that a receipt and its map entry take, apart from the encoded results. */
    private static final int RECEIPT_OVERHEAD_BYTES = 200;

    /** Returns the increase of {@link #computeByteCount()}. */
    long addReceipt(WriteReceipt receipt) {
        receipts.add(receipt);
        return computeByteCount(receipt);
    }

    long computeByteCount() {
        return receipts.stream().mapToLong(this::computeByteCount).sum();
    }

    private long computeByteCount(WriteReceipt receipt) {
        return (long) RECEIPT_OVERHEAD_BYTES
                + receipt.encodedResults().length
                + (catalogBatch == null ? 0 : catalogBatch.payload().length);
    }
}
