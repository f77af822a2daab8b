package dev.tidemark.index.postings;

import static dev.tidemark.index.postings.MappedFile.CHAR_LAYOUT;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The low 16 bits of each doc id. No bucket spans two chunks of 65,536 doc ids, so the directory gives the high bits. */
final class ShortDocIds extends BucketedDocIds {
    private static final VectorSpecies<Short> SPECIES = ShortVector.SPECIES_PREFERRED;
    private static final int LANE_COUNT = USES_VECTORS ? SPECIES.length() : 1;
    private static final VectorSpecies<Integer> DOC_ID_SPECIES = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Short> LOW_BITS_SPECIES = VectorSpecies.of(
            short.class, VectorShape.forBitSize(Math.max(Long.SIZE, DOC_ID_SPECIES.vectorBitSize() / 2)));

    ShortDocIds(MemorySegment memory, long offset, DocIdLayout layout, RangeVerifier verifier) {
        super(memory, offset, layout, verifier);
    }

    @Override
    int findCeilingIndex(int bucket, int docId) {
        int low = readBucketStart(bucket);
        for (int high = readBucketStart(bucket + 1); low < high; ) {
            int middle = (low + high) >>> 1;
            if (readLowBits(middle) < (char) docId) {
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
        int chunkShift = Character.SIZE - shift;
        int chunk = findBucketGroup(fromIndex, minDocId, chunkShift);
        for (int start = 0; start < count; chunk++) {
            int end = Math.min(count, readClampedBucketStart((chunk + 1) << chunkShift) - fromIndex);
            int highBits = chunk << Character.SIZE;
            int i = start;
            // The last vector may exceed the chunk, and the next chunk overwrites those lanes.
            int vectorEnd = USES_VECTORS ? Math.min(end, docIds.length - DOC_ID_SPECIES.length() + 1) : 0;
            for (; i < vectorEnd; i += DOC_ID_SPECIES.length()) {
                long offset = dataOffset + ((long) fromIndex + i) * Character.BYTES;
                IntVector lowBits = (IntVector)
                        ShortVector.fromMemorySegment(LOW_BITS_SPECIES, memory, offset, ByteOrder.LITTLE_ENDIAN)
                                .convertShape(VectorOperators.S2I, DOC_ID_SPECIES, 0);
                lowBits.and(Character.MAX_VALUE).or(highBits).intoArray(docIds, i);
            }
            for (; i < end; i++) {
                docIds[i] = highBits | readLowBits((long) fromIndex + i);
            }
            start = end;
        }
    }

    @Override
    void findVerifiedIndexes(int[] docIds, int count, int[] indexes) {
        // In a loop of their own, more of the directory's cache misses overlap.
        for (int i = 0; i < count; i++) {
            indexes[i] = readBucketStart(docIds[i] >>> shift);
        }
        for (int i = 0; i < count; i++) {
            int docId = docIds[i];
            int start = indexes[i];
            int end = readBucketStart((docId >>> shift) + 1);
            while (end - start > LANE_COUNT) {
                int middle = (start + end) >>> 1;
                boolean precedesMiddle = (char) docId < readLowBits(middle);
                start = precedesMiddle ? start : middle;
                end = precedesMiddle ? middle : end;
            }
            int lane = findLane(start, docId);
            // A lane past the bucket gives -1, without a branch.
            indexes[i] = (start + lane) | ((end - 1 - start - lane) >> (Integer.SIZE - 1));
        }
    }

    private char readLowBits(long index) {
        return memory.get(CHAR_LAYOUT, dataOffset + index * Character.BYTES);
    }

    /** Returns the distance of {@code docId} from the index {@code start}, or {@link #LANE_COUNT}. */
    private int findLane(int start, int docId) {
        if (!USES_VECTORS) {
            return readLowBits(start) == (char) docId ? 0 : 1;
        }
        return ShortVector.fromMemorySegment(
                        SPECIES, memory, dataOffset + (long) start * Character.BYTES, ByteOrder.LITTLE_ENDIAN)
                .eq((short) docId)
                .firstTrue();
    }
}
