package dev.tidemark.home.sequencer;

import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest state of every document that this term has written after {@link #getEvictedSeqNo}. That includes every
 * write that the store does not show yet. {@link #findState} is thread-safe; the rest is confined to the event loop.
 */
final class RecentWrites {
    private static final int ENTRY_OVERHEAD_BYTES = 192;

    private record Entry(DocumentKey key, DocumentState state) {
        int getByteCount() {
            return ENTRY_OVERHEAD_BYTES + key.id().length() + state.getSourceLength();
        }
    }

    private final Map<DocumentKey, DocumentState> states = new ConcurrentHashMap<>();
    private final Deque<Entry> entries = new ArrayDeque<>();
    private long byteCount;
    private long evictedSeqNo;

    @Nullable
    DocumentState findState(DocumentKey key) {
        return states.get(key);
    }

    void addState(DocumentKey key, DocumentState state) {
        Entry entry = new Entry(key, state);
        states.put(key, state);
        entries.addLast(entry);
        byteCount += entry.getByteCount();
    }

    /** Evicts the oldest writes, none after {@code maxSeqNo}, until at most {@code retainedBytes} are left. */
    void evictWrites(long maxSeqNo, long retainedBytes) {
        while (byteCount > retainedBytes && entries.getFirst().state().seqNo() <= maxSeqNo) {
            Entry entry = entries.removeFirst();
            states.remove(entry.key(), entry.state());
            byteCount -= entry.getByteCount();
            evictedSeqNo = entry.state().seqNo();
        }
    }

    long getByteCount() {
        return byteCount;
    }

    long getEvictedSeqNo() {
        return evictedSeqNo;
    }
}
