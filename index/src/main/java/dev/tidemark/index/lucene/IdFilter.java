package dev.tidemark.index.lucene;

import dev.tidemark.core.resources.CurrentTask;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * A Bloom filter of the id terms of one segment. All bits of an id are in one word, so a probe is one cache miss, where
 * a seek in the terms dictionary is about ten. Immutable.
 */
final class IdFilter {
    /** About 1 in 80 absent ids passes. */
    private static final int IDS_PER_WORD = 5;

    /** Bounds a filter at 16 MB. That of a larger segment passes more absent ids. */
    private static final int MAX_WORD_COUNT = 1 << 21;

    private final long[] words;

    IdFilter(LeafReader segment) throws IOException {
        words = new long[Math.min(segment.maxDoc() / IDS_PER_WORD + 1, MAX_WORD_COUNT)];
        TermsEnum ids = Terms.getTerms(segment, StoredDocuments.ID_FIELD).iterator();
        for (BytesRef id = ids.next(); id != null; id = ids.next()) {
            CurrentTask.yieldCpu();
            int hash = hashId(id);
            words[getWordIndex(hash)] |= computeMask(hash);
        }
    }

    /** The hash that starts an id term is no substitute: its high bits are the same throughout a shard. */
    static int hashId(BytesRef idTerm) {
        return StringHelper.murmurhash3_x86_32(idTerm, StringHelper.GOOD_FAST_HASH_SEED);
    }

    boolean mayContain(int hash) {
        long mask = computeMask(hash);
        return (words[getWordIndex(hash)] & mask) == mask;
    }

    private int getWordIndex(int hash) {
        return (int) ((Integer.toUnsignedLong(hash) * words.length) >>> Integer.SIZE);
    }

    private static long computeMask(int hash) {
        // A shift of a long uses the low six bits of its distance.
        long bits = hash * 0x9E3779B97F4A7C15L;
        return 1L << (bits >>> 58) | 1L << (bits >>> 52) | 1L << (bits >>> 46) | 1L << (bits >>> 40);
    }
}
