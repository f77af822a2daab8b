package dev.tidemark.index.postings;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.BytesRef;

/**
 * An int that holds a term's length above one bit for each of its characters, modulo the number of bits. One edit
 * changes the length by at most 1, sets at most one bit and clears at most one. Signatures are stored, so changing their definition changes the file format.
 */
public final class TermSignature {
    private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;
    static final int LANE_COUNT = SPECIES.length();

    private static final int CHARACTER_BITS = 27;
    private static final int CHARACTER_MASK = (1 << CHARACTER_BITS) - 1;

    private TermSignature() {}

    /** Takes the last byte of each character of UTF-8, and accepts other bytes too. */
    public static int computeSignature(BytesRef term) {
        int characters = 0;
        int length = 0;
        for (int i = 0; i < term.length; i++) {
            if (i + 1 == term.length || (term.bytes[term.offset + i + 1] & 0xC0) != 0x80) {
                characters |= 1 << (Byte.toUnsignedInt(term.bytes[term.offset + i]) % CHARACTER_BITS);
                length++;
            }
        }
        return (Math.min(length, -1 >>> CHARACTER_BITS) << CHARACTER_BITS) | characters;
    }

    /** Returns a lower bound of the edit distance between two terms. */
    public static int computeMinDistance(int left, int right) {
        // The insertions that make a term longer remove none of its characters.
        int growth = (right >>> CHARACTER_BITS) - (left >>> CHARACTER_BITS);
        return Math.max(
                Integer.bitCount(left & ~right & CHARACTER_MASK) + Math.max(0, growth),
                Integer.bitCount(right & ~left & CHARACTER_MASK) + Math.max(0, -growth));
    }

    /**
     * Returns a bit for each of the {@link #LANE_COUNT} signatures from {@code offset} that may be within {@code editCount} edits of
     * {@code target}.
     */
    static long findSimilarLanes(int target, int editCount, MemorySegment memory, long offset) {
        if (!BucketedDocIds.USES_VECTORS || offset + SPECIES.vectorByteSize() > memory.byteSize()) {
            return compareLanes(target, editCount, memory, offset);
        }
        IntVector signatures = IntVector.fromMemorySegment(SPECIES, memory, offset, ByteOrder.LITTLE_ENDIAN);
        IntVector growth =
                signatures.lanewise(VectorOperators.LSHR, CHARACTER_BITS).sub(target >>> CHARACTER_BITS);
        IntVector removedCounts = signatures.not().and(target & CHARACTER_MASK).lanewise(VectorOperators.BIT_COUNT);
        IntVector addedCounts = signatures.and(~target & CHARACTER_MASK).lanewise(VectorOperators.BIT_COUNT);
        return removedCounts
                .add(growth.max(0))
                .max(addedCounts.sub(growth.min(0)))
                .compare(VectorOperators.LE, editCount)
                .toLong();
    }

    private static long compareLanes(int target, int editCount, MemorySegment memory, long offset) {
        long lanes = 0;
        for (long lane = 0; lane < Math.min(LANE_COUNT, (memory.byteSize() - offset) / Integer.BYTES); lane++) {
            int signature = memory.get(MappedFile.INT_LAYOUT, offset + lane * Integer.BYTES);
            lanes |= computeMinDistance(target, signature) <= editCount ? 1L << lane : 0;
        }
        return lanes;
    }
}
