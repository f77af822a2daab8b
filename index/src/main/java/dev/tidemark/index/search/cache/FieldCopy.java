package dev.tidemark.index.search.cache;

/** An immutable copy of one field of one segment. */
sealed interface FieldCopy extends AutoCloseable permits HeapColumn, ValueIndex {
    long getByteCount();

    /** Frees memory outside the heap. No search may use the copy any more. */
    @Override
    default void close() {}
}
