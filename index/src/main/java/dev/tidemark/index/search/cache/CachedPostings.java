package dev.tidemark.index.search.cache;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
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
 *   <li>for a {@linkplain #hasBitSet frequent} term, for each 32 documents, their bits and the postings before them.
 * </ol>
 */
public final class CachedPostings implements FieldCopy {
    static final int BLOCK_SIZE = 64;
    static final int HEADER_WORDS = 2;

    private static final int MIN_BIT_SET_DOC_FREQ = 256;
    private static final int WORDS_PER_CACHE_LINE = 16;

    final MemorySegment memory;
    final int impactBits;
    final int maxDoc;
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

    CachedPostings(Arena arena, MemorySegment memory, int slotCount, int impactBits, int maxDoc, int[] impacts) {
        this.arena = arena;
        this.memory = memory;
        this.slotCount = slotCount;
        this.impactBits = impactBits;
        this.maxDoc = maxDoc;
        this.impacts = impacts;
    }

    static boolean hasBitSet(int docFreq, int maxDoc) {
        return docFreq >= MIN_BIT_SET_DOC_FREQ && docFreq >= maxDoc / Integer.SIZE;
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

    /**
     * Looks {@code keys[i]} up in each {@code fields[i]} that is not null. The first two loops only load the slots and
     * the entries, without a dependent branch, so that the cache misses of all lookups overlap.
     */
    public static @Nullable PostingList[] findTerms(@Nullable CachedPostings[] fields, TermKey[] keys) {
        int[] loaded = new int[fields.length];
        for (int i = 0; i < fields.length; i++) {
            CachedPostings field = fields[i];
            if (field != null) {
                int slot = selectFirstSlot(keys[i].hash, field.slotCount);
                long first = field.readSlot(slot);
                long second = field.readSlot(selectNextSlot(slot, field.slotCount));
                long differs = -((first >>> Integer.SIZE) ^ Integer.toUnsignedLong(keys[i].hash)) >> (Long.SIZE - 1);
                loaded[i] = (int) ((first & ~differs) | (second & differs));
            }
        }
        for (int i = 0; i < fields.length; i++) {
            CachedPostings field = fields[i];
            if (field != null) {
                loaded[i] = field.readWord(loaded[i]) + field.readWord(loaded[i] + WORDS_PER_CACHE_LINE);
            }
        }
        @Nullable PostingList[] lists = new PostingList[fields.length];
        for (int i = 0; i < fields.length; i++) {
            CachedPostings field = fields[i];
            if (field != null) {
                lists[i] = field.findTerm(keys[i]);
            }
        }
        return lists;
    }

    public @Nullable PostingList findTerm(TermKey key) {
        for (int slot = selectFirstSlot(key.hash, slotCount); ; slot = selectNextSlot(slot, slotCount)) {
            long content = readSlot(slot);
            if (content == 0) {
                return null;
            }
            if ((int) (content >> Integer.SIZE) == key.hash && hasKey((int) content, key.words)) {
                return new PostingList(this, (int) content + key.words.length + HEADER_WORDS);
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
