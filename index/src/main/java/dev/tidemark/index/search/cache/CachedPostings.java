package dev.tidemark.index.search.cache;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.function.Consumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The terms and postings of one field of one segment, outside the heap, laid out so that finding a term costs two cache
 * misses. It holds frequencies and norms, never scores, so it stays valid while the shard's statistics change.
 * Thread-safe.
 *
 * <p>An <i>impact</i> is a pair of a frequency and a norm. Impacts are numbered from 1, roughly in the order of their
 * scores. A <i>posting</i> is one int, a doc id above an impact number. The memory starts with a hash table of longs,
 * each 0 or a term's hash above the offset of its entry. An entry has these ints:
 *
 * <ol>
 *   <li>the {@link TermKey};
 *   <li>the highest impact number, and the number of postings;
 *   <li>the postings;
 *   <li>the highest impact number of each complete block of {@link #BLOCK_SIZE} postings;
 *   <li>for a {@linkplain #hasBitSet frequent} term, a bit for each document, and then the number of postings before each 64 documents.
 * </ol>
 *
 * <p>Between the table and the entries are the entries' offsets, and then their {@link TermSignature}s. All three are in the order of the terms.
 */
public final class CachedPostings implements FieldCopy {
    static final int BLOCK_SIZE = 64;
    static final int HEADER_WORDS = 2;

    private static final int MIN_BIT_SET_DOC_FREQ = 256;
    private static final int SIGNATURES_PER_BATCH = 2048;

    final MemorySegment memory;
    final int impactBits;
    final int maxDoc;
    final int termCount;
    private final Arena arena;
    private final int slotCount;

    /** The frequency above the norm byte, by impact number. */
    private final int[] impacts;

    private volatile @Nullable ImpactFactors lastFactors;

    /**
     * The {@linkplain LengthNormalization#computeFactor factors} by impact number, and their running maxima. Both are 0
     * at index 0.
     */
    record ImpactFactors(float averageLength, float[] factors, float[] maxFactors) {}

    CachedPostings(Arena arena, MemorySegment memory, int termCount, int impactBits, int maxDoc, int[] impacts) {
        this.arena = arena;
        this.memory = memory;
        this.termCount = termCount;
        slotCount = countSlots(termCount);
        this.impactBits = impactBits;
        this.maxDoc = maxDoc;
        this.impacts = impacts;
    }

    static boolean hasBitSet(int docFreq, int maxDoc) {
        return docFreq >= MIN_BIT_SET_DOC_FREQ && docFreq >= maxDoc / Integer.SIZE;
    }

    static int countSlots(int termCount) {
        return termCount + termCount / 2 + 1;
    }

    static int selectFirstSlot(int hash, int slotCount) {
        return (int) ((Integer.toUnsignedLong(hash) * slotCount) >>> Integer.SIZE);
    }

    static int selectNextSlot(int slot, int slotCount) {
        return slot + 1 == slotCount ? 0 : slot + 1;
    }

    @Override
    public long getByteCount() {
        return memory.byteSize();
    }

    @Override
    public void close() {
        arena.close();
    }

    public @Nullable PostingList findTerm(TermKey key) {
        int keyOffset = findKeyOffset(key);
        return keyOffset == 0 ? null : openList(keyOffset);
    }

    /** Passes at least the terms with {@code prefix} within {@code editCount} edits of {@code term} to {@code visitor}, which must not keep them. */
    public void visitSimilarTerms(BytesRef term, BytesRef prefix, int editCount, Consumer<BytesRef> visitor) {
        int signature = TermSignature.computeSignature(term);
        BytesRefBuilder candidate = new BytesRefBuilder();
        int[] values = new int[SIGNATURES_PER_BATCH];
        int[] keyOffsets = new int[SIGNATURES_PER_BATCH];
        // UTF-8 has no byte 0xFF.
        BytesRef afterPrefix =
                new BytesRef(Arrays.copyOfRange(prefix.bytes, prefix.offset, prefix.offset + prefix.length + 1));
        afterPrefix.bytes[prefix.length] = (byte) 0xFF;
        int end = prefix.length == 0 ? termCount : findCeilingOrdinal(afterPrefix);
        for (int first = prefix.length == 0 ? 0 : findCeilingOrdinal(prefix); first < end; first += values.length) {
            int count = Math.min(values.length, end - first);
            MemorySegment.copy(
                    memory,
                    ValueLayout.JAVA_INT_UNALIGNED,
                    (2L * slotCount + termCount + first) * Integer.BYTES,
                    values,
                    0,
                    count);
            for (int i = 0; i < count; i++) {
                values[i] = TermSignature.computeMinDistance(signature, values[i]);
            }
            int candidateCount = 0;
            for (int i = 0; i < count; i++) {
                if (values[i] <= editCount) {
                    keyOffsets[candidateCount++] = getKeyOffset(first + i);
                }
            }
            // These loads only let the cache misses overlap.
            for (int i = 0; i < candidateCount; i++) {
                values[i] = readWord(keyOffsets[i]);
            }
            for (int i = 0; i < candidateCount; i++) {
                visitor.accept(readTerm(keyOffsets[i], candidate));
            }
        }
    }

    /** Returns the ordinal of the first term that is at least {@code target}, or the number of terms. */
    int findCeilingOrdinal(BytesRef target) {
        BytesRefBuilder term = new BytesRefBuilder();
        int low = 0;
        for (int high = termCount; low < high; ) {
            int middle = (low + high) >>> 1;
            if (readTerm(getKeyOffset(middle), term).compareTo(target) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    int getKeyOffset(int ordinal) {
        return readWord(2 * slotCount + ordinal);
    }

    BytesRef readTerm(int keyOffset, BytesRefBuilder term) {
        int length = (char) readWord(keyOffset);
        term.growNoCopy(length);
        term.setLength(length);
        for (int i = 0; i < length; i++) {
            int position = TermKey.LENGTH_BYTES + i;
            term.setByteAt(i, (byte) (readWord(keyOffset + (position >> 2)) >>> (position * Byte.SIZE)));
        }
        return term.get();
    }

    PostingList openList(int keyOffset) {
        int start = keyOffset + TermKey.countWords((char) readWord(keyOffset)) + HEADER_WORDS;
        return new PostingList(this, start, readWord(start - 1));
    }

    /** Returns 0 if the field lacks the term. */
    int findKeyOffset(TermKey key) {
        for (int slot = selectFirstSlot(key.hash, slotCount); ; slot = selectNextSlot(slot, slotCount)) {
            long content = readSlot(slot);
            if (content == 0) {
                return 0;
            }
            if ((int) (content >> Integer.SIZE) == key.hash && hasKey((int) content, key.words)) {
                return (int) content;
            }
        }
    }

    /** The searches of one tick share the result. */
    ImpactFactors getFactors(LengthNormalization normalization) {
        ImpactFactors result = lastFactors;
        if (result == null || result.averageLength() != normalization.getAverageLength()) {
            float[] factors = new float[impacts.length];
            float[] maxFactors = new float[impacts.length];
            for (int i = 1; i < impacts.length; i++) {
                factors[i] = normalization.computeFactor(impacts[i] >>> Byte.SIZE, impacts[i]);
                maxFactors[i] = Math.max(maxFactors[i - 1], factors[i]);
            }
            result = new ImpactFactors(normalization.getAverageLength(), factors, maxFactors);
            lastFactors = result;
        }
        return result;
    }

    int getImpact(int impactNumber) {
        return impacts[impactNumber];
    }

    int readWord(int offset) {
        return memory.getAtIndex(ValueLayout.JAVA_INT_UNALIGNED, offset);
    }

    private long readSlot(int slot) {
        return memory.getAtIndex(ValueLayout.JAVA_LONG_UNALIGNED, slot);
    }

    private boolean hasKey(int offset, int[] words) {
        for (int i = 0; i < words.length; i++) {
            if (readWord(offset + i) != words[i]) {
                return false;
            }
        }
        return true;
    }
}
