package dev.tidemark.index.search.execution;

import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.Constants;

/** Vectorized loops over the arrays of a batch. */
final class IntBatches {
    private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;

    /** Narrower vectors have no instruction for {@code compress}, and without the optimizing compiler each is an object. */
    static final boolean USES_VECTORS = SPECIES.vectorBitSize() >= 256 && !Constants.IS_CLIENT_VM;

    private static final int[] INDEXES =
            IntStream.range(0, Workspace.BATCH_SIZE).toArray();

    private IntBatches() {}

    /** Keeps those of the first {@code count} {@code values} that are not negative, writes their former {@code indexes}, and returns their number. */
    static int compactNonNegative(int[] values, int count, int[] indexes) {
        int retainedCount = 0;
        int i = 0;
        for (int end = USES_VECTORS ? SPECIES.loopBound(count) : 0; i < end; i += SPECIES.length()) {
            IntVector vector = IntVector.fromArray(SPECIES, values, i);
            VectorMask<Integer> mask = vector.compare(VectorOperators.GE, 0);
            vector.compress(mask).intoArray(values, retainedCount);
            IntVector.fromArray(SPECIES, INDEXES, i).compress(mask).intoArray(indexes, retainedCount);
            retainedCount += mask.trueCount();
        }
        for (; i < count; i++) {
            int value = values[i];
            values[retainedCount] = value;
            indexes[retainedCount] = i;
            retainedCount += ~value >>> (Integer.SIZE - 1);
        }
        return retainedCount;
    }

    /** Keeps those of the first {@code count} {@code docIds} whose element of {@code values} is at least {@code minValue}; returns their number. */
    static int retainAtLeast(int[] docIds, int count, int[] values, int minValue) {
        int retainedCount = 0;
        int i = 0;
        for (int end = USES_VECTORS ? SPECIES.loopBound(count) : 0; i < end; i += SPECIES.length()) {
            VectorMask<Integer> mask = IntVector.fromArray(SPECIES, values, i).compare(VectorOperators.GE, minValue);
            IntVector.fromArray(SPECIES, docIds, i).compress(mask).intoArray(docIds, retainedCount);
            retainedCount += mask.trueCount();
        }
        for (; i < count; i++) {
            docIds[retainedCount] = docIds[i];
            retainedCount += ~(values[i] - minValue) >>> (Integer.SIZE - 1);
        }
        return retainedCount;
    }

    /** Writes {@code count} consecutive values from {@code first}. */
    static void fillAscending(int[] values, int first, int count) {
        for (int i = 0; i < count; i++) {
            values[i] = first + INDEXES[i];
        }
    }

    /** Writes {@code first} plus the index of each of the first {@code count} {@code bits} that is set. The later bits of the last word are clear. */
    static void listSetBits(long[] bits, int count, int first, int[] values) {
        int valueCount = 0;
        for (int offset = 0; offset < count; offset += Long.SIZE) {
            for (long word = bits[offset >>> 6]; word != 0; word &= word - 1) {
                values[valueCount++] = first + offset + Long.numberOfTrailingZeros(word);
            }
        }
    }

    /** Keeps those of the first {@code count} {@code values} whose bit is set. */
    static void retainMarked(int[] values, int count, long[] bits) {
        int retainedCount = 0;
        int i = 0;
        for (int end = USES_VECTORS ? SPECIES.loopBound(count) : 0; i < end; i += SPECIES.length()) {
            VectorMask<Integer> mask = VectorMask.fromLong(SPECIES, bits[i >>> 6] >>> i);
            IntVector.fromArray(SPECIES, values, i).compress(mask).intoArray(values, retainedCount);
            retainedCount += mask.trueCount();
        }
        for (; i < count; i++) {
            values[retainedCount] = values[i];
            retainedCount += (int) (bits[i >>> 6] >>> i) & 1;
        }
    }

    /**
     * Subtracts {@code losses[i] & lossMask} from each of the first {@code count} {@code slacks}. It keeps those that still have all bits of
     * {@code guards}, with their {@code docIds} and {@code indexes}, and returns their number.
     */
    static int subtractLosses(
            int[] slacks, int[] losses, int lossMask, int guards, int[] docIds, int[] indexes, int count) {
        int retainedCount = 0;
        int i = 0;
        for (int end = USES_VECTORS ? SPECIES.loopBound(count) : 0; i < end; i += SPECIES.length()) {
            IntVector slack = IntVector.fromArray(SPECIES, slacks, i)
                    .sub(IntVector.fromArray(SPECIES, losses, i).and(lossMask));
            VectorMask<Integer> mask = slack.and(guards).compare(VectorOperators.EQ, guards);
            slack.compress(mask).intoArray(slacks, retainedCount);
            IntVector.fromArray(SPECIES, docIds, i).compress(mask).intoArray(docIds, retainedCount);
            IntVector.fromArray(SPECIES, indexes, i).compress(mask).intoArray(indexes, retainedCount);
            retainedCount += mask.trueCount();
        }
        for (; i < count; i++) {
            int slack = slacks[i] - (losses[i] & lossMask);
            slacks[retainedCount] = slack;
            docIds[retainedCount] = docIds[i];
            indexes[retainedCount] = indexes[i];
            retainedCount += ((~slack & guards) - 1) >>> (Integer.SIZE - 1);
        }
        return retainedCount;
    }

    /** Returns the bits of the lowest float that is at least {@code minScore}, which is not negative. */
    static int computeCeilingBits(double minScore) {
        return Float.floatToRawIntBits((float) minScore) + ((float) minScore < minScore ? 1 : 0);
    }

    /** Writes the documents whose score is at least {@code minScore}, and their {@code indexes} in the batch; returns their number. No score is negative. */
    static int selectByScore(
            int[] docIds, int count, float[] scores, double minScore, int[] selectedIds, int[] indexes) {
        // The bits of floats that are not negative compare as the floats do.
        int minBits = computeCeilingBits(minScore);
        for (int i = 0; i < count; i++) {
            selectedIds[i] = docIds[i]
                    | (((Float.floatToRawIntBits(scores[i]) & Integer.MAX_VALUE) - minBits) >> (Integer.SIZE - 1));
        }
        return compactNonNegative(selectedIds, count, indexes);
    }
}
