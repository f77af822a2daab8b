package dev.tidemark.index.memory;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/** A reusable run of the tokens of one field value, which are looked up together. */
final class TokenBatch {
    private static final int CAPACITY = 128;

    final int[] positions = new int[CAPACITY];
    final long[] heads = new long[CAPACITY];
    final int[] tails = new int[CAPACITY];
    final int[] termIds = new int[CAPACITY];
    int count;

    /** Receives the results of loads that only fill the cache, so that the compiler keeps them. */
    int prefetchSum;

    private final int[] offsets = new int[CAPACITY + 1];
    private final BytesRefBuilder bytes = new BytesRefBuilder();
    private final BytesRef term = new BytesRef();

    boolean isFull() {
        return count == CAPACITY;
    }

    void addToken(BytesRef token, int position) {
        bytes.append(token);
        positions[count] = position;
        offsets[++count] = bytes.length();
    }

    /** Returns a reference that the next call overwrites. */
    BytesRef getTerm(int token) {
        term.bytes = bytes.bytes();
        term.offset = offsets[token];
        term.length = offsets[token + 1] - offsets[token];
        return term;
    }

    void clearTokens() {
        count = 0;
        bytes.clear();
    }
}
