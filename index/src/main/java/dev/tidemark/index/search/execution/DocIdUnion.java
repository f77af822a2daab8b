package dev.tidemark.index.search.execution;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/**
 * Unites ascending doc ids with a bitonic merge network, one vector at a time. Unlike a {@link WindowBitSet}, it accepts
 * windows of any width. It needs {@link IntBatches#USES_VECTORS}. Not thread-safe.
 */
final class DocIdUnion {
    private static final VectorSpecies<Integer> SPECIES =
            IntVector.SPECIES_PREFERRED.length() >= 16 ? IntVector.SPECIES_512 : IntVector.SPECIES_256;
    private static final int LANE_COUNT = SPECIES.length();
    private static final int PADDING_COUNT = 2 * LANE_COUNT;
    private static final VectorShuffle<Integer> REVERSAL = createSwap(LANE_COUNT - 1);

    // The compiler generates vector instructions only for constants, so the stages are not elements of an array.
    private static final VectorShuffle<Integer> SWAP_8 = createSwap(8 % LANE_COUNT);
    private static final VectorShuffle<Integer> SWAP_4 = createSwap(4);
    private static final VectorShuffle<Integer> SWAP_2 = createSwap(2);
    private static final VectorShuffle<Integer> SWAP_1 = createSwap(1);
    private static final VectorMask<Integer> UPPER_8 = VectorMask.fromLong(SPECIES, 0xFF00);
    private static final VectorMask<Integer> UPPER_4 = VectorMask.fromLong(SPECIES, 0xF0F0);
    private static final VectorMask<Integer> UPPER_2 = VectorMask.fromLong(SPECIES, 0xCCCC);
    private static final VectorMask<Integer> UPPER_1 = VectorMask.fromLong(SPECIES, 0xAAAA);

    private final int[] unitedIds = new int[Workspace.BATCH_SIZE + PADDING_COUNT];
    private final int[] addedIds = new int[Workspace.BATCH_SIZE + PADDING_COUNT];
    private final int[] mergedIds = new int[2 * Workspace.BATCH_SIZE + PADDING_COUNT];

    private static VectorShuffle<Integer> createSwap(int laneMask) {
        return VectorShuffle.fromOp(SPECIES, lane -> lane ^ laneMask);
    }

    /** As {@link Lead#readMatches}, for the union of {@code clauses}. It is fastest if their costs ascend. */
    int readMatches(List<Matcher> clauses, int from, int to, int[] docIds) throws IOException {
        int count = 0;
        for (Matcher clause : clauses) {
            clause.workspace.maybeCheckDeadline();
            int addedCount = clause.readMatches(from, to, count == 0 ? unitedIds : addedIds);
            if (count == 0 || addedCount == 0) {
                count += addedCount;
            } else {
                Arrays.fill(unitedIds, count, count + PADDING_COUNT, Integer.MAX_VALUE);
                Arrays.fill(addedIds, addedCount, addedCount + PADDING_COUNT, Integer.MAX_VALUE);
                mergeDocIds(count + addedCount);
                count = copyDistinctDocIds(count + addedCount);
            }
        }
        System.arraycopy(unitedIds, 0, docIds, 0, count);
        return count;
    }

    /**
     * Merges the {@code totalCount} padded {@link #unitedIds} and {@link #addedIds} into {@link #mergedIds}. The stages are
     * written out, because a vector that crosses a call that is not inlined becomes an object.
     */
    private void mergeDocIds(int totalCount) {
        IntVector high = IntVector.fromArray(SPECIES, unitedIds, 0);
        int unitedIndex = LANE_COUNT;
        int addedIndex = 0;
        int index = 0;
        for (; index < totalCount; index += LANE_COUNT) {
            boolean readsUnited = unitedIds[unitedIndex] <= addedIds[addedIndex];
            IntVector next = IntVector.fromArray(
                            SPECIES, readsUnited ? unitedIds : addedIds, readsUnited ? unitedIndex : addedIndex)
                    .rearrange(REVERSAL);
            unitedIndex += readsUnited ? LANE_COUNT : 0;
            addedIndex += readsUnited ? 0 : LANE_COUNT;
            IntVector low = high.min(next);
            high = high.max(next);
            IntVector swapped;
            if (LANE_COUNT > 8) {
                swapped = low.rearrange(SWAP_8);
                low = low.min(swapped).blend(low.max(swapped), UPPER_8);
                swapped = high.rearrange(SWAP_8);
                high = high.min(swapped).blend(high.max(swapped), UPPER_8);
            }
            swapped = low.rearrange(SWAP_4);
            low = low.min(swapped).blend(low.max(swapped), UPPER_4);
            swapped = high.rearrange(SWAP_4);
            high = high.min(swapped).blend(high.max(swapped), UPPER_4);
            swapped = low.rearrange(SWAP_2);
            low = low.min(swapped).blend(low.max(swapped), UPPER_2);
            swapped = high.rearrange(SWAP_2);
            high = high.min(swapped).blend(high.max(swapped), UPPER_2);
            swapped = low.rearrange(SWAP_1);
            low.min(swapped).blend(low.max(swapped), UPPER_1).intoArray(mergedIds, index);
            swapped = high.rearrange(SWAP_1);
            high = high.min(swapped).blend(high.max(swapped), UPPER_1);
        }
        mergedIds[index] = Integer.MAX_VALUE;
    }

    /** Copies each of the {@code totalCount} {@link #mergedIds} that differs from its successor to {@link #unitedIds}. */
    private int copyDistinctDocIds(int totalCount) {
        int count = 0;
        for (int index = 0; index < totalCount; index += LANE_COUNT) {
            IntVector docIds = IntVector.fromArray(SPECIES, mergedIds, index);
            VectorMask<Integer> distinct =
                    docIds.compare(VectorOperators.NE, IntVector.fromArray(SPECIES, mergedIds, index + 1));
            docIds.compress(distinct).intoArray(unitedIds, count);
            count += distinct.trueCount();
        }
        return count;
    }
}
