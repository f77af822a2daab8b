package dev.tidemark.home.sequencer;

import dev.tidemark.core.runtime.HeapBudget.FixedPool;
import dev.tidemark.home.api.WriteResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.UUID;

/**
 * The receipts of the entries that this log node has applied most recently. They are only in memory: a restart restores
 * those that it replays, and {@link #findResults} reports what it cannot know. Thread-safe.
 */
public final class CommittedReceipts {
    private static final long DEFAULT_MAX_BYTES = FixedPool.WRITE_RECEIPTS.getBytes();

    /** The heap that a receipt and its map entry take, apart from the encoded results. */
    private static final int RECEIPT_OVERHEAD_BYTES = 200;

    /** The first record of the request is at or before {@code firstEntrySeqNo}. */
    private record RequestReceipts(long firstEntrySeqNo, List<WriteReceipt> receipts) {}

    private final long maxBytes;
    private final SequencedMap<UUID, RequestReceipts> receiptsByRequest = new LinkedHashMap<>();
    private long byteCount;

    /** Every request whose records all follow this position has all its receipts here. */
    private long completeAfterSeqNo;

    public CommittedReceipts() {
        this(DEFAULT_MAX_BYTES);
    }

    public CommittedReceipts(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Discards all receipts, because the node continues from a stored state at {@code seqNo}. */
    public synchronized void restartAfter(long seqNo) {
        receiptsByRequest.clear();
        byteCount = 0;
        completeAfterSeqNo = seqNo;
    }

    /** Adds the receipts of the next committed entry, which must happen before its writes are acknowledged. */
    public synchronized void addEntry(LogEntry entry) {
        for (WriteReceipt receipt : entry.receipts()) {
            if (receipt.firstIndex() == 0) {
                receiptsByRequest.put(
                        receipt.requestId(), new RequestReceipts(entry.batch().lastSeqNo(), new ArrayList<>(1)));
            }
            RequestReceipts request = receiptsByRequest.get(receipt.requestId());
            if (request != null) {
                request.receipts().add(receipt);
                byteCount += computeByteCount(receipt);
            }
        }
        while (byteCount > maxBytes) {
            RequestReceipts oldest = receiptsByRequest.pollFirstEntry().getValue();
            completeAfterSeqNo = oldest.firstEntrySeqNo();
            byteCount -= oldest.receipts().stream()
                    .mapToLong(CommittedReceipts::computeByteCount)
                    .sum();
        }
    }

    /**
     * Returns the results of the request's operations through the last one that has a committed record, or empty if they
     * are unknown. Any records of the request must follow {@code afterSeqNo}.
     */
    synchronized Optional<List<WriteResult>> findResults(UUID requestId, long afterSeqNo) {
        RequestReceipts request = receiptsByRequest.get(requestId);
        if (request == null) {
            return afterSeqNo >= completeAfterSeqNo ? Optional.of(List.of()) : Optional.empty();
        }
        return Optional.of(request.receipts().stream()
                .flatMap(receipt -> receipt.decodeResults().stream())
                .toList());
    }

    private static long computeByteCount(WriteReceipt receipt) {
        return (long) RECEIPT_OVERHEAD_BYTES + receipt.encodedResults().length;
    }
}
