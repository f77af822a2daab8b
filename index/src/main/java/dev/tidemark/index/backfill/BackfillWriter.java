package dev.tidemark.index.backfill;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.index.store.ShardWriter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Applies live records and chunks to one writer at once, so that an older record never overwrites a newer one (I3).
 * Thread-safe.
 *
 * <p>A chunk is applied only after the live stream has passed its mark. A record in it is therefore outdated exactly if
 * the live stream has applied the same id after that mark, and only such recent ids, deletions included, are kept.
 * An attribute update does not replace the record, which has its content, but is merged into it. See models/backfill.pml.
 */
final class BackfillWriter {
    private static final int LOCK_COUNT = 1024;

    private final ShardWriter writer;
    private final long liveFromSeqNo;
    private final boolean startedEmpty;
    private final Map<String, Long> recentSeqNos = new ConcurrentHashMap<>();
    private final Map<String, DocumentRecord.Update> recentUpdates = new ConcurrentHashMap<>();

    /** Each makes the comparison and the write atomic for its ids. */
    private final Object[] locks = new Object[LOCK_COUNT];

    /** With {@code startedEmpty}, {@code writer} was empty at {@code liveFromSeqNo} and has received no chunk yet. */
    BackfillWriter(ShardWriter writer, long liveFromSeqNo, boolean startedEmpty) {
        this.writer = writer;
        this.liveFromSeqNo = liveFromSeqNo;
        this.startedEmpty = startedEmpty;
        for (int i = 0; i < LOCK_COUNT; i++) {
            locks[i] = new Object();
        }
    }

    /**
     * Applies a live record. The hashes before {@code requestedRange} are complete. Those after it will be read at a
     * mark past the record, so a put or update is left to that chunk. A delete is not, because a local chunk has no tombstones.
     */
    void applyLiveRecord(DocumentRecord record, HashRange requestedRange) throws IOException {
        long hash = HashRange.hashId(record.id());
        if (hash >= requestedRange.end() && !(record instanceof DocumentRecord.Delete)) {
            return;
        }
        if (requestedRange.contains(hash) && record instanceof DocumentRecord.Update update) {
            synchronized (getLock(record)) {
                recentUpdates.put(update.id(), update);
                writer.applyRecord(update, ShardWriter.Mode.BACKFILL_PENDING);
            }
            return;
        }
        if (requestedRange.contains(hash)) {
            // After this block a chunk's record for the id has either been written already or will be skipped.
            synchronized (getLock(record)) {
                recentSeqNos.put(record.id(), record.seqNo());
            }
        }
        writer.applyRecord(record, ShardWriter.Mode.BACKFILL);
    }

    /** Applies the payload of a chunk, and returns the count of documents in it. */
    int applyChunk(byte[] payload) throws IOException {
        List<LogRecord> records = RecordCodec.decodeRecords(payload);
        int documentCount = 0;
        for (LogRecord record : records) {
            DocumentRecord document = (DocumentRecord) record;
            boolean isPut = document instanceof DocumentRecord.Put;
            documentCount += isPut ? 1 : 0;
            // The live stream has applied every delete after liveFromSeqNo, and an empty shard needs no earlier one.
            boolean changedSinceStart = document.seqNo() > liveFromSeqNo;
            if (!isPut && (changedSinceStart || startedEmpty)) {
                continue;
            }
            synchronized (getLock(document)) {
                if (recentSeqNos.getOrDefault(document.id(), 0L) < document.seqNo()) {
                    DocumentRecord.Update update = recentUpdates.get(document.id());
                    writer.applyRecord(
                            update != null && update.seqNo() > document.seqNo()
                                    ? document.mergeRecord(update)
                                    : document,
                            startedEmpty && !changedSinceStart
                                    ? ShardWriter.Mode.BACKFILL_ABSENT
                                    : ShardWriter.Mode.BACKFILL);
                }
            }
        }
        return documentCount;
    }

    int getRecentIdCount() {
        return recentSeqNos.size() + recentUpdates.size();
    }

    /** Forgets the live records that every chunk with a mark of at least {@code minimumMark} reflects. */
    void pruneRecentIds(long minimumMark) {
        recentSeqNos.values().removeIf(seqNo -> seqNo <= minimumMark);
        recentUpdates.values().removeIf(update -> update.seqNo() <= minimumMark);
    }

    /** Forgets the live records outside {@code requestedRange}. A later request has a minimum mark past them. */
    void retainRecentIds(HashRange requestedRange) {
        Predicate<String> isOutside = id -> !requestedRange.contains(HashRange.hashId(id));
        recentSeqNos.keySet().removeIf(isOutside);
        recentUpdates.keySet().removeIf(isOutside);
    }

    private Object getLock(DocumentRecord record) {
        return locks[Math.floorMod(record.id().hashCode(), LOCK_COUNT)];
    }
}
