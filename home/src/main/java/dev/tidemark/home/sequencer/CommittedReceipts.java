package dev.tidemark.home.sequencer;

import dev.tidemark.core.record.Batch;
import dev.tidemark.core.runtime.HeapBudget.FixedPool;
import dev.tidemark.home.api.WriteResult;
import dev.tidemark.home.store.StoredReceipts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The receipts of the entries that this log node has applied most recently. The store keeps a copy for restarts and
 * checkpoints. {@link #findResults} reports what it cannot know. Thread-safe.
 */
public final class CommittedReceipts {
    private static final long DEFAULT_MAX_BYTES = FixedPool.WRITE_RECEIPTS.getBytes();

    /** The heap that a receipt and its map entry take, apart from the encoded results. */
    private static final int RECEIPT_OVERHEAD_BYTES = 200;

    /**
     * The first record of the request is at or before {@code firstEntrySeqNo}.
     *
     * @param catalogBatch the batch of a catalog change; null for writes
     */
    private record RequestReceipts(
            long firstEntrySeqNo,
            List<WriteReceipt> receipts,
            @Nullable Batch catalogBatch) {
        long computeByteCount(WriteReceipt receipt) {
            return (long) RECEIPT_OVERHEAD_BYTES
                    + receipt.encodedResults().length
                    + (catalogBatch == null ? 0 : catalogBatch.payload().length);
        }
    }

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

    /** Replaces all receipts with those that the store has collected from {@link #encodeUpdate}. */
    public synchronized void restoreReceipts(StoredReceipts stored) {
        restartAfter(stored.completeAfterSeqNo());
        stored.rowsBySeqNo().values().forEach(row -> addEntry(LogEntry.decodeEntry(row)));
    }

    /** Returns what the store must write with {@code entry}, which has just been added, or with an entry without records if null. */
    public synchronized StoredReceipts encodeUpdate(@Nullable LogEntry entry) {
        SortedMap<Long, byte[]> rowsBySeqNo = new TreeMap<>();
        if (entry != null && !entry.receipts().isEmpty()) {
            Batch batch = entry.batch();
            Batch retained =
                    batch.hasCatalog() ? batch : new Batch(batch.firstSeqNo(), batch.lastSeqNo(), null, new byte[0]);
            rowsBySeqNo.put(
                    batch.lastSeqNo(),
                    new LogEntry(entry.epochId(), 0, retained, Map.of(), entry.receipts()).encodeEntry());
        }
        return new StoredReceipts(completeAfterSeqNo, rowsBySeqNo);
    }

    /** Adds the receipts of the next committed entry, which must happen before its writes are acknowledged. */
    public synchronized void addEntry(LogEntry entry) {
        for (WriteReceipt receipt : entry.receipts()) {
            if (receipt.firstIndex() == 0) {
                receiptsByRequest.put(
                        receipt.requestId(),
                        new RequestReceipts(
                                entry.batch().lastSeqNo(),
                                new ArrayList<>(1),
                                entry.batch().hasCatalog() ? entry.batch() : null));
            }
            RequestReceipts request = receiptsByRequest.get(receipt.requestId());
            if (request != null) {
                request.receipts().add(receipt);
                byteCount += request.computeByteCount(receipt);
            }
        }
        while (byteCount > maxBytes) {
            RequestReceipts oldest = receiptsByRequest.pollFirstEntry().getValue();
            completeAfterSeqNo = oldest.firstEntrySeqNo();
            byteCount -= oldest.receipts().stream()
                    .mapToLong(oldest::computeByteCount)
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
            return isCompleteAfter(afterSeqNo) ? Optional.of(List.of()) : Optional.empty();
        }
        return Optional.of(request.receipts().stream()
                .flatMap(receipt -> receipt.decodeResults().stream())
                .toList());
    }

    /** Returns the batch of the catalog change {@code requestId}, if it is committed and its receipt is retained. */
    public synchronized Optional<Batch> findCatalogBatch(UUID requestId) {
        return Optional.ofNullable(receiptsByRequest.get(requestId)).map(RequestReceipts::catalogBatch);
    }

    /** Returns whether the receipts of every request whose records all follow {@code seqNo} are retained. */
    public synchronized boolean isCompleteAfter(long seqNo) {
        return seqNo >= completeAfterSeqNo;
    }
}
