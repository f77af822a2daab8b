package dev.tidemark.index.postings;

import org.apache.lucene.util.BytesRef;

/**
 * An int that holds a term's length above one bit for each of its characters, modulo the number of bits. One edit
 * changes the length by at most 1, sets at most one bit and clears at most one. Signatures are stored, so changing their definition changes the file format.
 */
public final class TermSignature {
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
     * Writes the indexes of the first {@code count} {@code signatures} that may be within {@code editCount} edits of {@code target},
     * and returns their number. It overwrites {@code signatures}.
     */
    static int selectSimilarTerms(int target, int editCount, int[] signatures, int count, int[] indexes) {
        // A loop of its own, which the compiler vectorizes.
        for (int i = 0; i < count; i++) {
            signatures[i] = computeMinDistance(target, signatures[i]);
        }
        int selectedCount = 0;
        for (int i = 0; i < count; i++) {
            if (signatures[i] <= editCount) {
                indexes[selectedCount++] = i;
            }
        }
        return selectedCount;
    }
}
