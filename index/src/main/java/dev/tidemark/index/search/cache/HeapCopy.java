package dev.tidemark.index.search.cache;

/** An immutable copy of one field of one segment. */
sealed interface HeapCopy permits HeapColumn, HeapPostings {
    long getHeapBytes();
}
