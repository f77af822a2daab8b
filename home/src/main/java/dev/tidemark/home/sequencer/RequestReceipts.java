package dev.tidemark.home.sequencer;

import dev.tidemark.core.record.Batch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataOutput;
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

    /** Returns the increase of {@link #computeByteCount()}. Ignores a receipt that is replayed after a snapshot that has it. */
    long addReceipt(WriteReceipt receipt) {
        if (!receipts.isEmpty() && receipt.firstIndex() <= receipts.getLast().firstIndex()) {
            return 0;
        }
        receipts.add(receipt);
        return computeByteCount(receipt);
    }

    long computeByteCount() {
        return receipts.stream().mapToLong(this::computeByteCount).sum();
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeVLong(firstEntrySeqNo);
        output.writeVInt(receipts.size());
        for (WriteReceipt receipt : receipts) {
            receipt.writeTo(output);
        }
        byte[] catalogEntry = catalogBatch == null
                ? new byte[0]
                : new LogEntry(0, 0, catalogBatch, Map.of(), List.of()).encodeEntry();
        output.writeVInt(catalogEntry.length);
        output.writeBytes(catalogEntry, catalogEntry.length);
    }

    static RequestReceipts readFrom(ByteArrayDataInput input) {
        long firstEntrySeqNo = input.readVLong();
        List<WriteReceipt> receipts = new ArrayList<>(1);
        for (int count = input.readVInt(); count > 0; count--) {
            receipts.add(WriteReceipt.readFrom(input));
        }
        byte[] catalogEntry = new byte[input.readVInt()];
        input.readBytes(catalogEntry, 0, catalogEntry.length);
        return new RequestReceipts(
                firstEntrySeqNo,
                receipts,
                catalogEntry.length == 0
                        ? null
                        : LogEntry.decodeEntry(catalogEntry).batch());
    }

    private long computeByteCount(WriteReceipt receipt) {
        return (long) RECEIPT_OVERHEAD_BYTES
                + receipt.encodedResults().length
                + (catalogBatch == null ? 0 : catalogBatch.payload().length);
    }
}
