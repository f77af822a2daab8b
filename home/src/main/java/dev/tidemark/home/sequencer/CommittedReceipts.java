package dev.tidemark.home.sequencer;

import dev.tidemark.core.record.Batch;
import dev.tidemark.core.runtime.HeapBudget.FixedPool;
import dev.tidemark.home.store.StoredReceipts;
import dev.tidemark.protocol.home.WriteResult;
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
 * The receipts of the entries that this log node has applied most recently. A quarter of the memory holds older
 * {@link SenderReceipts}. For restarts and checkpoints, the store keeps a snapshot of those, and a row for each later entry.
 * {@link #findResults} reports what it cannot know. Thread-safe.
 */
public final class CommittedReceipts {
    private static final long DEFAULT_MAX_BYTES = FixedPool.WRITE_RECEIPTS.getBytes();

    private final long maxRecentBytes;
    private final SenderReceipts olderReceipts;
    private final SequencedMap<UUID, RequestReceipts> receiptsByRequest = new LinkedHashMap<>();
    private long byteCount;

    /** Every request whose records all follow this position has all its receipts in {@link #receiptsByRequest}. */
    private long completeAfterSeqNo;

    /** The value of {@link #completeAfterSeqNo} at the last snapshot or restart. */
    private long snapshotSeqNo;

    private long displacedBytesSinceSnapshot;

    public CommittedReceipts() {
        this(DEFAULT_MAX_BYTES);
    }

    public CommittedReceipts(long maxBytes) {
        maxRecentBytes = maxBytes - maxBytes / 4;
        olderReceipts = new SenderReceipts(maxBytes / 4);
    }

    /** Discards all receipts, because the node continues from a stored state at {@code seqNo}. */
    public synchronized void restartAfter(long seqNo) {
        receiptsByRequest.clear();
        olderReceipts.restartAfter(seqNo);
        byteCount = 0;
        completeAfterSeqNo = seqNo;
        snapshotSeqNo = seqNo;
        displacedBytesSinceSnapshot = 0;
    }

    /** Replaces all receipts with those that the store has collected from {@link #encodeUpdate}. */
    public synchronized void restoreReceipts(StoredReceipts stored) {
        restartAfter(stored.completeAfterSeqNo());
        stored.rowsBySeqNo().forEach((seqNo, row) -> {
            if (seqNo > stored.completeAfterSeqNo()) {
                addEntry(LogEntry.decodeEntry(row));
            } else if (SenderReceipts.isSnapshot(row)) {
                olderReceipts.restoreSnapshot(row);
            }
        });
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
        // A snapshot delays the next entry, so the store keeps up to twice maxRecentBytes of rows instead.
        if (displacedBytesSinceSnapshot > maxRecentBytes) {
            displacedBytesSinceSnapshot = 0;
            snapshotSeqNo = completeAfterSeqNo;
            rowsBySeqNo.put(snapshotSeqNo, olderReceipts.encodeSnapshot());
        }
        return new StoredReceipts(snapshotSeqNo, rowsBySeqNo);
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
                byteCount += request.addReceipt(receipt);
            } else {
                olderReceipts.addReceipt(receipt);
            }
        }
        // The requests of one entry move together, because a snapshot replaces the whole row of that entry.
        while (byteCount > maxRecentBytes
                || (!receiptsByRequest.isEmpty()
                        && receiptsByRequest.firstEntry().getValue().firstEntrySeqNo() == completeAfterSeqNo)) {
            Map.Entry<UUID, RequestReceipts> oldest = receiptsByRequest.pollFirstEntry();
            completeAfterSeqNo = oldest.getValue().firstEntrySeqNo();
            long requestBytes = oldest.getValue().computeByteCount();
            byteCount -= requestBytes;
            displacedBytesSinceSnapshot += requestBytes;
            olderReceipts.addRequest(oldest.getKey(), oldest.getValue());
        }
    }

    /**
     * Returns the results of the request's operations through the last one that has a committed record, or empty if they
     * are unknown. Any records of the request must follow {@code afterSeqNo}.
     */
    synchronized Optional<List<WriteResult>> findResults(UUID requestId, long afterSeqNo) {
        RequestReceipts request = findRequest(requestId);
        if (request == null) {
            return mayHaveEvicted(requestId, afterSeqNo) ? Optional.empty() : Optional.of(List.of());
        }
        return Optional.of(request.receipts().stream()
                .flatMap(receipt -> receipt.decodeResults().stream())
                .toList());
    }

    /** Returns the batch of the catalog change {@code requestId}, if it is committed and its receipt is retained. */
    public synchronized Optional<Batch> findCatalogBatch(UUID requestId) {
        return Optional.ofNullable(findRequest(requestId)).map(RequestReceipts::catalogBatch);
    }

    /** Returns whether the receipts of every request whose records all follow {@code seqNo} are retained. */
    synchronized boolean isCompleteAfter(long seqNo) {
        return seqNo >= completeAfterSeqNo;
    }

    /** Returns whether the request may have committed receipts that are not retained. Any of its records must follow {@code afterSeqNo}. */
    public synchronized boolean mayHaveEvicted(UUID requestId, long afterSeqNo) {
        return !isCompleteAfter(afterSeqNo) && olderReceipts.mayHaveEvicted(requestId, afterSeqNo);
    }

    private @Nullable RequestReceipts findRequest(UUID requestId) {
        RequestReceipts request = receiptsByRequest.get(requestId);
        return request != null ? request : olderReceipts.findRequest(requestId);
    }
}
