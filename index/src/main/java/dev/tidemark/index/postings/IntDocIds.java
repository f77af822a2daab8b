package dev.tidemark.index.postings;

import static dev.tidemark.index.postings.MappedFile.INT_LAYOUT;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Whole doc ids, for a term so rare that a directory entry per 65,536 documents would be larger. Its loops mirror those
 * of {@link ShortDocIds}, because vector instructions are generated only where the species is a constant.
 */
final class IntDocIds extends BucketedDocIds {
    private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;
    private static final int LANE_COUNT = USES_VECTORS ? SPECIES.length() : 1;

    IntDocIds(MemorySegment memory, long offset, DocIdLayout layout, RangeVerifier verifier) {
        super(memory, offset, layout, verifier);
    }

    @Override
    int findCeilingIndex(int bucket, int docId) {
        int low = readBucketStart(bucket);
        for (int high = readBucketStart(bucket + 1); low < high; ) {
            int middle = (low + high) >>> 1;
            if (memory.get(INT_LAYOUT, getOffset(middle)) < docId) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    public void readDocIds(int fromIndex, int count, int minDocId, int[] docIds) throws IOException {
        verifyValues(fromIndex, fromIndex + count);
        MemorySegment.copy(memory, INT_LAYOUT, getOffset(fromIndex), docIds, 0, count);
    }

    @Override
    void findVerifiedIndexes(int[] docIds, int count, int[] indexes) {
        for (int i = 0; i < count; i++) {
            indexes[i] = readBucketStart(docIds[i] >>> shift);
        }
        for (int i = 0; i < count; i++) {
            int docId = docIds[i];
            int start = indexes[i];
            int end = readBucketStart((docId >>> shift) + 1);
            while (end - start > LANE_COUNT) {
                int middle = (start + end) >>> 1;
                boolean precedesMiddle = docId < memory.get(INT_LAYOUT, getOffset(middle));
                start = precedesMiddle ? start : middle;
                end = precedesMiddle ? middle : end;
            }
            int lane = findLane(start, docId);
            indexes[i] = (start + lane) | ((end - 1 - start - lane) >> (Integer.SIZE - 1));
        }
    }

    private long getOffset(int index) {
        return dataOffset + (long) index * Integer.BYTES;
    }

    /** Returns the distance of {@code docId} from the index {@code start}, or {@link #LANE_COUNT}. */
    private int findLane(int start, int docId) {
        if (!USES_VECTORS) {
            return memory.get(INT_LAYOUT, getOffset(start)) == docId ? 0 : 1;
        }
        return IntVector.fromMemorySegment(SPECIES, memory, getOffset(start), ByteOrder.LITTLE_ENDIAN)
                .eq(docId)
                .firstTrue();
    }
}
