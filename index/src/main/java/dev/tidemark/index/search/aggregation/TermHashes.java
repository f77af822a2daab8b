package dev.tidemark.index.search.aggregation;

import dev.tidemark.core.runtime.HeapBudget.FixedPool;
import dev.tidemark.index.segment.ContentCache;
import dev.tidemark.index.segment.SegmentContent;
import dev.tidemark.query.aggregation.CountAggregation;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.time.Duration;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedSetDocValues;

/** The hashes of a keyword field's terms in one segment. Searches share them, since decoding a term is slow. Not thread-safe. */
final class TermHashes {
    /** Lucene compresses this many terms together, so they are hashed together. */
    private static final int TERMS_PER_BLOCK = 64;

    private static final long MAX_CACHED_BYTES = FixedPool.TERM_HASHES.getBytes();

    /** Opaque access makes the reads and writes of an element atomic. */
    private static final VarHandle ELEMENTS = MethodHandles.arrayElementVarHandle(long[].class);

    /** By ordinal, the hash or 0. Racing threads fill an array on demand, with equal values. */
    private static final ContentCache<String, long[]> CACHE = new ContentCache<>(
            MAX_CACHED_BYTES, Duration.ofMinutes(1), (_, hashes) -> (long) hashes.length * Long.BYTES);

    private final SortedSetDocValues terms;
    private final long missingHash;

    /** Covers only the first ordinals of a dictionary that is too large for the cache. */
    private final long[] hashes;

    TermHashes(SegmentContent segment, String fieldName, long missingHash) throws IOException {
        this.missingHash = missingHash;
        terms = DocValues.getSortedSet(segment.getReader(), fieldName);
        int length = (int) Math.min(terms.getValueCount(), MAX_CACHED_BYTES / 2 / Long.BYTES);
        // An in-memory segment's ordinals change, and it does not compress its terms.
        hashes = segment.isInMemory() ? new long[0] : CACHE.loadValue(segment, fieldName, _ -> new long[length]);
    }

    /** Replaces the first {@code count} {@code ordinals} with hashes. A negative one stands for the missing term. */
    void convertOrdinals(long[] ordinals, int count) throws IOException {
        for (int i = 0; i < count; i++) {
            int ordinal = (int) ordinals[i];
            long hash = ordinal >= 0 && ordinal < hashes.length ? (long) ELEMENTS.getOpaque(hashes, ordinal) : 0;
            ordinals[i] = hash == 0 ? computeHash(ordinal) : hash;
        }
    }

    private long computeHash(int ordinal) throws IOException {
        if (ordinal < 0 || ordinal >= hashes.length) {
            return ordinal < 0 ? missingHash : CountAggregation.hashTerm(terms.lookupOrd(ordinal));
        }
        int first = ordinal - ordinal % TERMS_PER_BLOCK;
        for (int i = first; i < Math.min(hashes.length, first + TERMS_PER_BLOCK); i++) {
            ELEMENTS.setOpaque(hashes, i, CountAggregation.hashTerm(terms.lookupOrd(i)));
        }
        return (long) ELEMENTS.getOpaque(hashes, ordinal);
    }
}
