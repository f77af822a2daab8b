package dev.tidemark.home.sequencer;

import dev.tidemark.core.FormatVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.UUID;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.jspecify.annotations.Nullable;

/**
 * The older part of {@link CommittedReceipts}. It evicts from the sender with the most bytes, so other senders cannot displace the
 * last receipts of a paused one. A request id consists of the sender's id and a request number. Not thread-safe.
 */
final class SenderReceipts {
    /** Each start of a gateway adds a sender of writes and one of catalog changes. */
    private static final int MAX_SENDER_COUNT = 256;

    /** The first byte of a snapshot. That of a {@link LogEntry} is its positive version. */
    private static final byte SNAPSHOT_TAG = -1;

    private static final FormatVersion FORMAT_VERSION = new FormatVersion(1, 1);

    private static final class Sender {
        final SequencedMap<UUID, RequestReceipts> receiptsByRequest = new LinkedHashMap<>();
        long byteCount;
        long maxEvictedRequestNumber = Long.MIN_VALUE;
        long maxFirstEntrySeqNo;
    }

    private final long maxBytes;
    private final SequencedMap<Long, Sender> sendersById = new LinkedHashMap<>();
    private long byteCount;

    /** {@link #sendersById} records the eviction of every request whose records all follow this position. */
    private long trackedAfterSeqNo;

    SenderReceipts(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    void restartAfter(long seqNo) {
        sendersById.clear();
        byteCount = 0;
        trackedAfterSeqNo = seqNo;
    }

    static boolean isSnapshot(byte[] row) {
        return row[0] == SNAPSHOT_TAG;
    }

    byte[] encodeSnapshot() {
        ByteBuffersDataOutput output = new ByteBuffersDataOutput(byteCount);
        try {
            output.writeByte(SNAPSHOT_TAG);
            output.writeVInt(FORMAT_VERSION.current());
            output.writeVLong(trackedAfterSeqNo);
            output.writeVInt(sendersById.size());
            for (Map.Entry<Long, Sender> entry : sendersById.entrySet()) {
                Sender sender = entry.getValue();
                output.writeLong(entry.getKey());
                output.writeLong(sender.maxEvictedRequestNumber);
                output.writeVLong(sender.maxFirstEntrySeqNo);
                output.writeVInt(sender.receiptsByRequest.size());
                for (RequestReceipts request : sender.receiptsByRequest.values()) {
                    request.writeTo(output);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toArrayCopy();
    }

    /** Replaces all state with {@code snapshot}, which may come from a node with another {@code maxBytes}. */
    void restoreSnapshot(byte[] snapshot) {
        ByteArrayDataInput input = new ByteArrayDataInput(snapshot, 1, snapshot.length - 1);
        FORMAT_VERSION.checkReadable(input.readVInt(), "snapshot of write receipts");
        restartAfter(input.readVLong());
        for (int senderCount = input.readVInt(); senderCount > 0; senderCount--) {
            Sender sender = new Sender();
            sendersById.put(input.readLong(), sender);
            sender.maxEvictedRequestNumber = input.readLong();
            sender.maxFirstEntrySeqNo = input.readVLong();
            for (int requestCount = input.readVInt(); requestCount > 0; requestCount--) {
                RequestReceipts request = RequestReceipts.readFrom(input);
                sender.receiptsByRequest.put(request.receipts().getFirst().requestId(), request);
                addBytes(sender, request.computeByteCount());
            }
        }
        evictRequests();
    }

    /** Requests must be added in the order of their first entries. */
    void addRequest(UUID requestId, RequestReceipts request) {
        long senderId = requestId.getMostSignificantBits();
        Sender sender = Objects.requireNonNullElseGet(sendersById.get(senderId), Sender::new);
        sendersById.putLast(senderId, sender);
        RequestReceipts replaced = sender.receiptsByRequest.put(requestId, request);
        sender.maxFirstEntrySeqNo = request.firstEntrySeqNo();
        addBytes(sender, request.computeByteCount() - (replaced == null ? 0 : replaced.computeByteCount()));
        evictRequests();
    }

    /** Adds a further {@code receipt} of a request, if that is retained. */
    void addReceipt(WriteReceipt receipt) {
        Sender sender = sendersById.get(receipt.requestId().getMostSignificantBits());
        RequestReceipts request = findRequest(receipt.requestId());
        if (sender != null && request != null) {
            addBytes(sender, request.addReceipt(receipt));
            evictRequests();
        }
    }

    @Nullable
    RequestReceipts findRequest(UUID requestId) {
        Sender sender = sendersById.get(requestId.getMostSignificantBits());
        return sender == null ? null : sender.receiptsByRequest.get(requestId);
    }

    /** Any records of the request must follow {@code afterSeqNo}. */
    boolean mayHaveEvicted(UUID requestId, long afterSeqNo) {
        Sender sender = sendersById.get(requestId.getMostSignificantBits());
        return afterSeqNo < trackedAfterSeqNo
                || (sender != null && requestId.getLeastSignificantBits() <= sender.maxEvictedRequestNumber);
    }

    private void evictRequests() {
        if (sendersById.size() > MAX_SENDER_COUNT) {
            Sender oldest = sendersById.pollFirstEntry().getValue();
            trackedAfterSeqNo = oldest.maxFirstEntrySeqNo;
            byteCount -= oldest.byteCount;
        }
        while (byteCount > maxBytes) {
            Sender largest =
                    Collections.max(sendersById.values(), Comparator.comparingLong(sender -> sender.byteCount));
            // The eviction of several requests amortizes that search.
            long targetByteCount = largest.byteCount * 15 / 16;
            while (largest.byteCount > targetByteCount) {
                Map.Entry<UUID, RequestReceipts> oldest = largest.receiptsByRequest.pollFirstEntry();
                largest.maxEvictedRequestNumber = Math.max(
                        largest.maxEvictedRequestNumber, oldest.getKey().getLeastSignificantBits());
                addBytes(largest, -oldest.getValue().computeByteCount());
            }
        }
    }

    private void addBytes(Sender sender, long addedByteCount) {
        sender.byteCount += addedByteCount;
        byteCount += addedByteCount;
    }
}
