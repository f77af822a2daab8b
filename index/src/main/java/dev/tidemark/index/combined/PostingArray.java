package dev.tidemark.index.combined;

import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.nio.ByteOrder;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.Constants;
import org.jspecify.annotations.Nullable;

/**
 * Ascending doc ids outside the heap, with columns of impacts. Its <em>filter</em> is a Bloom filter with one int for each {@code 1 <<
 * shift} documents, so ascending probes read it in order. The index {@link #getSize} stands for an absent document, whose impacts are 0.
 * Immutable once it is published.
 */
public final class PostingArray {
    /** The filter has between this many bits per posting and twice as many, and accepts about 2% of the absent documents. */
    private static final int MIN_FILTER_BITS_PER_POSTING = 12;

    private static final int HASH_MULTIPLIER = 0x9E3779B9;

    private static final VectorSpecies<Short> SPECIES = ShortVector.SPECIES_PREFERRED;

    /** Most buckets fit one vector. */
    private static final VectorSpecies<Integer> BUCKET_SPECIES = IntVector.SPECIES_256;

    private static final boolean USES_VECTORS = SPECIES.vectorBitSize() >= 256 && !Constants.IS_CLIENT_VM;
    private static final int INTS_PER_CACHE_LINE = 16;
    private static final int MAX_PREFETCHED_LINES_PER_READ = 2;

    private final int size;
    private final int maxDoc;
    private final int shift;

    /** Padded with {@link Integer#MAX_VALUE}. */
    private final MemorySegment docIds;

    private final MemorySegment filter;

    /** The number of postings before each <em>bucket</em>, which is the documents of two ints of the filter. */
    private final MemorySegment startIndexes;

    /** Column by column, and padded for {@link #markImpacts}. */
    private final MemorySegment impacts;

    private @Nullable PostingRows rows;

    /** {@code size} is positive and at most {@code capacity}. {@code allocator} returns zeroed memory. */
    PostingArray(int[] sortedIds, int size, int capacity, int columnCount, int maxDoc, SegmentAllocator allocator) {
        this.size = size;
        this.maxDoc = maxDoc;
        shift = computeShift(capacity, maxDoc);
        int bucketCount = countBuckets(capacity, maxDoc);
        filter = allocator.allocate(2L * bucketCount * Integer.BYTES);
        startIndexes = allocator.allocate((bucketCount + 1L) * Integer.BYTES);
        docIds = allocator.allocate(((long) size + BUCKET_SPECIES.length()) * Integer.BYTES);
        impacts = allocator.allocate(((size + 1L) * columnCount + Long.SIZE) * Character.BYTES);
        MemorySegment.copy(sortedIds, 0, docIds, JAVA_INT_UNALIGNED, 0, size);
        for (int lane = 0; lane < BUCKET_SPECIES.length(); lane++) {
            docIds.setAtIndex(JAVA_INT_UNALIGNED, (long) size + lane, Integer.MAX_VALUE);
        }
        fillFilter(sortedIds, bucketCount);
    }

    /** Returns an upper bound of the bytes that the constructor takes from its allocator. */
    static long computeMaxBytes(int capacity, int columnCount, int maxDoc) {
        return (3L * countBuckets(capacity, maxDoc) + 1 + capacity + BUCKET_SPECIES.length()) * Integer.BYTES
                + ((capacity + 1L) * columnCount + Long.SIZE) * Character.BYTES;
    }

    private static int computeShift(int capacity, int maxDoc) {
        long docsPerInt = (long) maxDoc * Integer.SIZE / capacity / MIN_FILTER_BITS_PER_POSTING;
        return Math.clamp(Long.SIZE - 1L - Long.numberOfLeadingZeros(docsPerInt), 0, Integer.SIZE - 2);
    }

    private static int countBuckets(int capacity, int maxDoc) {
        return ((maxDoc - 1) >>> (computeShift(capacity, maxDoc) + 1)) + 1;
    }

    private static int computeBits(int docId) {
        return (1 << docId) | (1 << ((docId * HASH_MULTIPLIER) >>> (Integer.SIZE - 5)));
    }

    private void fillFilter(int[] sortedIds, int bucketCount) {
        for (int i = 0, bits = 0, previousIndex = 0; i < size; i++) {
            int index = sortedIds[i] >>> shift;
            bits = (bits & ~((previousIndex - index) >> (Integer.SIZE - 1))) | computeBits(sortedIds[i]);
            filter.setAtIndex(JAVA_INT_UNALIGNED, index, bits);
            startIndexes.setAtIndex(JAVA_INT_UNALIGNED, (index >>> 1) + 1L, i + 1);
            previousIndex = index;
        }
        for (int bucket = 0, start = 0; bucket < bucketCount; bucket++) {
            int entry = startIndexes.getAtIndex(JAVA_INT_UNALIGNED, bucket);
            start += (entry - start) & (-entry >> (Integer.SIZE - 1));
            startIndexes.setAtIndex(JAVA_INT_UNALIGNED, bucket, start);
        }
    }

    /** Takes 8 bytes per posting from {@code allocator}. */
    void allocateRows(SegmentAllocator allocator) {
        rows = new PostingRows(this, allocator);
    }

    public @Nullable PostingRows findRows() {
        return rows;
    }

    void setImpact(int column, int index, int impact) {
        impacts.setAtIndex(JAVA_CHAR_UNALIGNED, column * (size + 1L) + index, (char) impact);
    }

    public int getSize() {
        return size;
    }

    /** Returns {@link Integer#MAX_VALUE} for the index {@link #getSize}. */
    public int getDocId(int index) {
        return docIds.getAtIndex(JAVA_INT_UNALIGNED, index);
    }

    public void readDocIds(int startIndex, int count, int[] output) {
        MemorySegment.copy(docIds, JAVA_INT_UNALIGNED, (long) startIndex * Integer.BYTES, output, 0, count);
    }

    /** Returns the number of postings before {@code docId}, which is not negative and may exceed the segment. */
    public int countPostingsBefore(int docId) {
        if (docId == 0 || docId >= maxDoc) {
            return docId == 0 ? 0 : size;
        }
        return advanceIndex(startIndexes.getAtIndex(JAVA_INT_UNALIGNED, docId >>> (shift + 1)), docId);
    }

    /** Returns the first index from {@code minIndex} whose doc id is at least {@code docId}. */
    private int advanceIndex(int minIndex, int docId) {
        int index = minIndex;
        while (getDocId(index + BUCKET_SPECIES.length() - 1) < docId) {
            index += BUCKET_SPECIES.length();
        }
        if (USES_VECTORS) {
            return index
                    + IntVector.fromMemorySegment(
                                    BUCKET_SPECIES, docIds, (long) index * Integer.BYTES, ByteOrder.nativeOrder())
                            .compare(VectorOperators.LT, docId)
                            .trueCount();
        }
        while (getDocId(index) < docId) {
            index++;
        }
        return index;
    }

    /** Writes -1 to {@code masks} for each of the first {@code count} {@code candidates} that the filter rejects, and else 0. */
    public void testFilter(int[] candidates, int count, int[] masks) {
        if (count > 0) {
            masks[0] = prefetchInts(filter, candidates[0] >>> shift, candidates[count - 1] >>> shift, count);
        }
        gatherInts(filter, candidates, shift, count, masks);
        for (int i = 0; i < count; i++) {
            int missingBits = computeBits(candidates[i]) & ~masks[i];
            masks[i] = (missingBits | -missingBits) >> (Integer.SIZE - 1);
        }
    }

    /** Loads each cache line of a range that {@code readCount} reads would mostly touch, which takes a quarter of the time in order. The caller must store the result. */
    private static int prefetchInts(MemorySegment memory, int firstIndex, int lastIndex, int readCount) {
        int sum = 0;
        int end = (lastIndex - firstIndex) / INTS_PER_CACHE_LINE < (long) MAX_PREFETCHED_LINES_PER_READ * readCount
                ? lastIndex
                : firstIndex;
        for (int index = firstIndex; index < end; index += INTS_PER_CACHE_LINE) {
            sum += memory.getAtIndex(JAVA_INT_UNALIGNED, index);
        }
        return sum;
    }

    /** The fewer instructions a loop has, the more of its cache misses overlap. */
    private static void gatherInts(MemorySegment memory, int[] indexes, int indexShift, int count, int[] values) {
        for (int i = 0; i < count; i++) {
            values[i] = memory.getAtIndex(JAVA_INT_UNALIGNED, indexes[i] >>> indexShift);
        }
    }

    /** Writes the index of each of the first {@code count} {@code candidates}, which may be in any order. It overwrites {@code buffer}. */
    public void findIndexes(int[] candidates, int count, int[] indexes, int[] buffer) {
        gatherInts(startIndexes, candidates, shift + 1, count, indexes);
        gatherInts(docIds, indexes, 0, count, buffer);
        for (int i = 0; i < count; i++) {
            int index = advanceIndex(indexes[i], candidates[i]);
            indexes[i] = index + ((size - index) & ((candidates[i] - getDocId(index)) >> (Integer.SIZE - 1)));
        }
    }

    /** Reads the doc ids at the first {@code count} {@code indexes}. */
    public void readDocIds(int[] indexes, int count, int[] output) {
        gatherInts(docIds, indexes, 0, count, output);
    }

    /**
     * Writes one bit for each of {@code count} postings from {@code startIndex}, and returns the number that are set. A bit is clear if the
     * frequency in {@code column} is 0, or is {@code f} of 1 to 3 with a norm of at least {@code normLimits[f - 1]}.
     */
    public int markImpacts(int column, int startIndex, int count, short[] normLimits, long[] bits) {
        long offset = (column * (size + 1L) + startIndex) * Character.BYTES;
        int markedCount = 0;
        for (int start = 0; start < count; start += Long.SIZE) {
            long word =
                    testImpacts(offset + (long) start * Character.BYTES, normLimits[0], normLimits[1], normLimits[2]);
            bits[start >>> 6] = count - start < Long.SIZE ? word & ((1L << count) - 1) : word;
            markedCount += Long.bitCount(bits[start >>> 6]);
        }
        return markedCount;
    }

    private long testImpacts(long offset, short firstLimit, short secondLimit, short thirdLimit) {
        long word = 0;
        for (int lane = 0; lane < Long.SIZE; lane += SPECIES.length()) {
            ShortVector values = ShortVector.fromMemorySegment(
                    SPECIES, impacts, offset + (long) lane * Character.BYTES, ByteOrder.nativeOrder());
            word |= values.sub((short) 0x100)
                            .compare(VectorOperators.ULT, firstLimit)
                            .or(values.sub((short) 0x200).compare(VectorOperators.ULT, secondLimit))
                            .or(values.sub((short) 0x300).compare(VectorOperators.ULT, thirdLimit))
                            .or(values.compare(VectorOperators.UGE, (short) 0x400))
                            .toLong()
                    << lane;
        }
        return word;
    }

    /** Reads {@code column} at the first {@code count} {@code indexes}. */
    public void readImpacts(int column, int[] indexes, int count, int[] output) {
        long offset = column * (size + 1L);
        for (int i = 0; i < count; i++) {
            output[i] = impacts.getAtIndex(JAVA_CHAR_UNALIGNED, offset + indexes[i]);
        }
    }
}
