package dev.tidemark.home.store;

import java.util.function.Predicate;

/** Reads documents from a state that only moves forward. Thread-safe. */
public interface DocumentReader {
    /** Returns a position through which every record is visible to a read that starts afterwards. */
    long getReadableSeqNo();

    /** Blocks for the lookup. Throws status 503 if the store is corrupt. */
    DocumentState readDocument(DocumentKey key, boolean withSource);

    /** As {@link #readDocument(DocumentKey, boolean)}. It may omit the source if {@code needsSource} is false for the state without it. */
    default DocumentState readDocument(DocumentKey key, Predicate<DocumentState> needsSource) {
        DocumentState state = readDocument(key, false);
        return state.lacksSource() && needsSource.test(state) ? readDocument(key, true) : state;
    }

    /** Returns whether enough lookups wait for the disk that {@link #prefetchDocument} saves more than it costs. */
    default boolean isPrefetchUseful() {
        return false;
    }

    /** Announces a lookup, so that its blocks can be read meanwhile. Does not block, and may do nothing. */
    default void prefetchDocument(DocumentKey key, boolean withSource) {}
}
