package dev.tidemark.home.sequencer;

import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest state of every document that this term has written after {@link #getEvictedSeqNo}. That includes every
 * write that the store does not show yet. The lookups are thread-safe; the rest is confined to the event loop.
 */
final class RecentWrites {
    private static final int ENTRY_OVERHEAD_BYTES = 192;
    private static final int ATTRIBUTE_VALUE_BYTES = 96;

    private static final class Entry {
        final DocumentKey key;
        final long seqNo;
        final int byteCount;

        /** If the state lacks its source, the document's last entry that has one. */
        final @Nullable Entry sourceEntry;

        /** Null after the eviction, so that later entries retain no source. */
        volatile @Nullable DocumentState state;

        Entry(DocumentKey key, DocumentState state, @Nullable Entry previous) {
            this.key = key;
            this.state = state;
            seqNo = state.seqNo();
            byteCount = ENTRY_OVERHEAD_BYTES
                    + key.id().length()
                    + state.getSourceLength()
                    + (state.attributes() == null
                            ? 0
                            : state.attributes().patch().values().size() * ATTRIBUTE_VALUE_BYTES);
            sourceEntry = previous == null || !state.lacksSource()
                    ? null
                    : Objects.requireNonNull(previous.state).lacksSource() ? previous.sourceEntry : previous;
        }
    }

    private final Map<DocumentKey, Entry> newestEntries = new ConcurrentHashMap<>();
    private final Deque<Entry> entries = new ArrayDeque<>();
    private long byteCount;
    private long evictedSeqNo;

    @Nullable
    DocumentState findState(DocumentKey key) {
        Entry entry = newestEntries.get(key);
        return entry == null ? null : entry.state;
    }

    /** Returns the document's last state that has a source, or null if none is recent. */
    @Nullable
    DocumentState findStateWithSource(DocumentKey key) {
        Entry entry = newestEntries.get(key);
        DocumentState state = entry == null ? null : Objects.requireNonNullElse(entry.sourceEntry, entry).state;
        return state == null || state.lacksSource() ? null : state;
    }

    void addState(DocumentKey key, DocumentState state) {
        Entry entry = newestEntries.compute(key, (_, previous) -> new Entry(key, state, previous));
        entries.addLast(entry);
        byteCount += entry.byteCount;
    }

    /** Evicts the writes through {@code maxSeqNo}. */
    void evictWrites(long maxSeqNo) {
        while (!entries.isEmpty() && entries.getFirst().seqNo <= maxSeqNo) {
            Entry entry = entries.removeFirst();
            newestEntries.remove(entry.key, entry);
            entry.state = null;
            byteCount -= entry.byteCount;
            evictedSeqNo = entry.seqNo;
        }
    }

    long getByteCount() {
        return byteCount;
    }

    long getEvictedSeqNo() {
        return evictedSeqNo;
    }
}
