package dev.tidemark.index.search.cache;

import org.apache.lucene.util.Bits;

/**
 * Filters batches of doc ids in place. A filter first computes a mask of 64 results, and then moves the doc ids. If
 * it stored each at once, the address of the store would depend on a cache miss, and a processor without speculative
 * store bypass, as in many virtual machines, would wait for each miss before it starts the next.
 */
public final class Batches {
    private Batches() {}

    /** Keeps those of the first {@code count} {@code docIds} that are set in {@code liveDocs}; returns how many. */
    public static int retainLive(int[] docIds, int count, Bits liveDocs) {
        int retainedCount = 0;
        for (int start = 0; start < count; start += Long.SIZE) {
            long mask = 0;
            for (int i = Math.min(count, start + Long.SIZE) - 1; i >= start; i--) {
                mask = (mask << 1) | (liveDocs.get(docIds[i]) ? 1 : 0);
            }
            retainedCount = appendMasked(docIds, start, mask, retainedCount);
        }
        return retainedCount;
    }

    /** Moves {@code docIds[start + i]} to the end of the retained ones for each bit i of {@code mask}. */
    static int appendMasked(int[] docIds, int start, long mask, int retainedCount) {
        int end = retainedCount;
        for (long remaining = mask; remaining != 0; remaining &= remaining - 1) {
            docIds[end++] = docIds[start + Long.numberOfTrailingZeros(remaining)];
        }
        return end;
    }
}
