package dev.tidemark.index.search.cache;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/** A term in the form in which {@link CachedPostings} looks it up. Immutable. */
public final class TermKey {
    static final int LENGTH_BYTES = 2;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    final int[] words;
    final int hash;

    public TermKey(BytesRef term) {
        words = packBytes(term);
        hash = hashWords(words);
    }

    static int countWords(int termLength) {
        return Math.ceilDiv(LENGTH_BYTES + termLength, Integer.BYTES);
    }

    /** The length comes first, so no key is a prefix of another. An indexed term has fewer than 32,767 bytes. */
    static int[] packBytes(BytesRef term) {
        int[] words = new int[countWords(term.length)];
        words[0] = Math.min(term.length, Character.MAX_VALUE);
        for (int i = 0; i < term.length; i++) {
            int position = LENGTH_BYTES + i;
            words[position >> 2] |= Byte.toUnsignedInt(term.bytes[term.offset + i]) << (position * Byte.SIZE);
        }
        return words;
    }

    static int hashWords(int[] words) {
        long hash = StringHelper.GOOD_FAST_HASH_SEED;
        for (int word : words) {
            hash = (hash ^ (hash >>> 29) ^ word) * HASH_MULTIPLIER;
        }
        return (int) (hash >>> Integer.SIZE);
    }
}
