package dev.tidemark.home.sequencer;

import dev.tidemark.core.record.LogRecord;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * The records of the entries that this node has appended and not yet applied, which spares the leader's store their
 * decompression. Thread-safe for one thread that takes records.
 */
public final class ProposedRecords {
    private static final int MAX_ENTRY_COUNT = 64;

    /** An epoch has one batch at each position, so these identify an entry. */
    private record Entry(long epochId, long firstSeqNo, List<LogRecord> records) {}

    private final Queue<Entry> entries = new ArrayBlockingQueue<>(MAX_ENTRY_COUNT);

    /** Takes entries in log order, and ignores them while it is full. */
    void offerRecords(long epochId, long firstSeqNo, List<LogRecord> records) {
        var _ = entries.offer(new Entry(epochId, firstSeqNo, records));
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Is for a log that commits nothing, so that no thread takes the records. */
    public void discardRecords() {
        entries.clear();
    }

    /**
     * Returns the records of the committed {@code entry} or null, and discards those of earlier entries and other
     * epochs.
     */
    public @Nullable List<LogRecord> takeRecords(LogEntry entry) {
        long firstSeqNo = entry.batch().firstSeqNo();
        for (Entry head = entries.peek(); head != null; head = entries.peek()) {
            boolean sameEpoch = head.epochId() == entry.epochId();
            if (sameEpoch && head.firstSeqNo() > firstSeqNo) {
                break;
            }
            entries.remove();
            if (sameEpoch && head.firstSeqNo() == firstSeqNo) {
                return head.records();
            }
        }
        return null;
    }
}
