package dev.tidemark.index.search.execution;

import dev.tidemark.index.rows.PackedField;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Vectorized loops over the words of a batch of rows. */
public final class WordBatches {
    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

    /** Moving one word by its bit costs about as much as compressing this many. */
    private static final int MIN_WORDS_PER_MOVED_WORD = 16;

    private WordBatches() {}

    /** Keeps those {@code markedCount} of the first {@code count} {@code words} whose bit is set. The later bits of the last element are clear. */
    static void retainMarked(long[] words, int count, long[] bits, int markedCount) {
        if (markedCount * MIN_WORDS_PER_MOVED_WORD < count) {
            for (int offset = 0, retainedCount = 0; offset < count; offset += Long.SIZE) {
                for (long remaining = bits[offset >>> 6]; remaining != 0; remaining &= remaining - 1) {
                    words[retainedCount++] = words[offset + Long.numberOfTrailingZeros(remaining)];
                }
            }
        } else if (markedCount < count) {
            compressWords(words, count, bits);
        }
    }

    private static void compressWords(long[] words, int count, long[] bits) {
        int retainedCount = 0;
        int i = 0;
        for (int end = IntBatches.USES_VECTORS ? SPECIES.loopBound(count) : 0; i < end; i += SPECIES.length()) {
            VectorMask<Long> mask = VectorMask.fromLong(SPECIES, bits[i >>> 6] >>> i);
            LongVector.fromArray(SPECIES, words, i).compress(mask).intoArray(words, retainedCount);
            retainedCount += mask.trueCount();
        }
        for (; i < count; i++) {
            words[retainedCount] = words[i];
            retainedCount += (int) (bits[i >>> 6] >>> i) & 1;
        }
    }

    /** Returns the number of the first {@code count} {@code words} whose {@code field} is in the inclusive range of unsigned codes. */
    public static int countCodeRange(long[] words, int count, PackedField field, long lowestCode, long highestCode) {
        long mask = field.getMaxCode() << field.shift();
        long lowest = lowestCode << field.shift();
        long width = (highestCode - lowestCode) << field.shift();
        int matchCount = 0;
        int i = 0;
        for (int end = IntBatches.USES_VECTORS ? SPECIES.loopBound(count) : 0; i < end; i += SPECIES.length()) {
            matchCount += LongVector.fromArray(SPECIES, words, i)
                    .sub(lowest)
                    .and(mask)
                    .compare(VectorOperators.ULE, width)
                    .trueCount();
        }
        for (; i < count; i++) {
            matchCount += Long.compareUnsigned((words[i] - lowest) & mask, width) <= 0 ? 1 : 0;
        }
        return matchCount;
    }

    /** Increments the element of {@code counts} at the code of {@code field} in each of the first {@code count} {@code words}. */
    public static void countCodes(long[] words, int count, PackedField field, int[] counts) {
        int shift = field.shift();
        int mask = (int) field.getMaxCode();
        if (IntBatches.USES_VECTORS && counts.length <= SPECIES.length()) {
            // With few codes, a pass for each costs less than increments that wait for one another.
            counts[0] += count;
            for (int code = 1; code < counts.length; code++) {
                int codeCount = countCodeRange(words, count, field, code, code);
                counts[code] += codeCount;
                counts[0] -= codeCount;
            }
            return;
        }
        for (int i = 0; i < count; i++) {
            counts[(int) (words[i] >>> shift) & mask]++;
        }
    }
}
