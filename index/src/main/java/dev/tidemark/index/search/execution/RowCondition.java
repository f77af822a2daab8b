package dev.tidemark.index.search.execution;

import dev.tidemark.index.rows.PackedField;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * A test of one word of a packed row: whether a field's code is in any of some ranges, or if {@code negated}, in none.
 *
 * @param codeRanges pairs of an inclusive lowest and highest code; a range wraps around if its lowest code is the higher one
 */
record RowCondition(PackedField field, long[] codeRanges, boolean negated) {
    /** Each range takes one pass over a batch. */
    static final int MAX_RANGE_COUNT = 16;

    /** One long has a bit for each code of such a field. */
    private static final int MAX_BIT_SET_FIELD_BITS = 6;

    static final RowCondition LIVE = createRange(PackedField.LIVENESS, 1, 1);

    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

    static RowCondition createRange(PackedField field, long lowestCode, long highestCode) {
        return new RowCondition(field, new long[] {lowestCode, highestCode}, false);
    }

    /** {@code codes} ascend. */
    static RowCondition createSet(PackedField field, long[] codes) {
        long[] ranges = new long[2 * codes.length];
        int length = 0;
        for (long code : codes) {
            if (length == 0 || code != ranges[length - 1] + 1) {
                ranges[length] = code;
                length += 2;
            }
            ranges[length - 1] = code;
        }
        return new RowCondition(field, Arrays.copyOf(ranges, length), false);
    }

    RowCondition negateCondition() {
        return new RowCondition(field, codeRanges, !negated);
    }

    /**
     * Clears the bit in {@code matchBits} of each of the first {@code count} {@code words} that fails. It reads {@code words} up to
     * the next multiple of 64.
     */
    void clearMismatches(long[] words, int count, long[] matchBits) {
        int shift = field.shift();
        long mask = field.getMaxCode() << shift;
        long inversion = negated ? -1 : 0;
        if (IntBatches.USES_VECTORS && codeRanges.length > 2 && field.bitCount() <= MAX_BIT_SET_FIELD_BITS) {
            clearAbsentCodes(words, count, shift, field.getMaxCode(), computeCodeBits() ^ inversion, matchBits);
        } else if (IntBatches.USES_VECTORS && codeRanges.length > 2 && hasFewCodes()) {
            clearUnequalCodes(words, count, mask, inversion, matchBits);
        } else {
            clearOutsideRanges(words, count, mask, inversion, matchBits);
        }
    }

    private long computeCodeBits() {
        long bits = 0;
        for (int i = 0; i < codeRanges.length; i += 2) {
            long width = (codeRanges[i + 1] - codeRanges[i]) & field.getMaxCode();
            for (long offset = 0; offset <= width; offset++) {
                bits |= 1L << ((codeRanges[i] + offset) & field.getMaxCode());
            }
        }
        return bits;
    }

    private static void clearAbsentCodes(
            long[] words, int count, int shift, long maxCode, long codeBits, long[] matchBits) {
        for (int start = 0; start < count; start += Long.SIZE) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += SPECIES.length()) {
                LongVector codes = LongVector.fromArray(SPECIES, words, start + lane)
                        .lanewise(VectorOperators.LSHR, shift)
                        .and(maxCode);
                bits |= LongVector.broadcast(SPECIES, codeBits)
                                .lanewise(VectorOperators.LSHR, codes)
                                .and(1L)
                                .compare(VectorOperators.NE, 0L)
                                .toLong()
                        << lane;
            }
            matchBits[start / Long.SIZE] &= bits;
        }
    }

    /** Returns whether there are at most four ranges, each of one code. */
    private boolean hasFewCodes() {
        boolean few = codeRanges.length <= 8;
        for (int i = 0; few && i < codeRanges.length; i += 2) {
            few = codeRanges[i] == codeRanges[i + 1];
        }
        return few;
    }

    private void clearUnequalCodes(long[] words, int count, long mask, long inversion, long[] matchBits) {
        long first = codeRanges[0] << field.shift();
        long second = codeRanges[2] << field.shift();
        long third = codeRanges[4 % codeRanges.length] << field.shift();
        long fourth = codeRanges[6 % codeRanges.length] << field.shift();
        for (int start = 0; start < count; start += Long.SIZE) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += SPECIES.length()) {
                LongVector codes =
                        LongVector.fromArray(SPECIES, words, start + lane).and(mask);
                bits |= codes.eq(first)
                                .or(codes.eq(second))
                                .or(codes.eq(third))
                                .or(codes.eq(fourth))
                                .toLong()
                        << lane;
            }
            matchBits[start / Long.SIZE] &= bits ^ inversion;
        }
    }

    private void clearOutsideRanges(long[] words, int count, long mask, long inversion, long[] matchBits) {
        int shift = field.shift();
        for (int start = 0; start < count; start += Long.SIZE) {
            long bits = 0;
            for (int i = 0; i < codeRanges.length && matchBits[start / Long.SIZE] != 0; i += 2) {
                bits |= testWords(
                        words,
                        start,
                        mask,
                        codeRanges[i] << shift,
                        ((codeRanges[i + 1] - codeRanges[i]) << shift) & mask);
            }
            matchBits[start / Long.SIZE] &= bits ^ inversion;
        }
    }

    private static long testWords(long[] words, int start, long mask, long lowest, long width) {
        long bits = 0;
        if (!IntBatches.USES_VECTORS) {
            for (int lane = 0; lane < Long.SIZE; lane++) {
                // The inverted borrow of an unsigned subtraction needs no branch.
                long offset = (words[start + lane] - lowest) & mask;
                bits |= (~((~width & offset) | ((~width | offset) & (width - offset))) >>> (Long.SIZE - 1)) << lane;
            }
            return bits;
        }
        for (int lane = 0; lane < Long.SIZE; lane += SPECIES.length()) {
            bits |= LongVector.fromArray(SPECIES, words, start + lane)
                            .sub(lowest)
                            .and(mask)
                            .compare(VectorOperators.ULE, width)
                            .toLong()
                    << lane;
        }
        return bits;
    }
}
