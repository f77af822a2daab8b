package dev.tidemark.index.postings;

import static dev.tidemark.index.postings.MappedFile.INT_LAYOUT;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.Constants;

/**
 * A list that starts with a directory. A bucket is a range of {@code 1 << shift} doc ids, and the directory has the index
 * of each bucket's first posting, followed by {@code docFreq}.
 */
abstract sealed class BucketedDocIds implements DocIdList permits IntDocIds, ShortDocIds, BitmapDocIds {
    /** Reads that are this far apart verify their own blocks, instead of all blocks between them. */
    static final int MIN_POSTINGS_PER_SEPARATE_PROBE = 1024;

    /** Without the optimizing compiler, each vector is an object. */
    static final boolean USES_VECTORS = !Constants.IS_CLIENT_VM;

    final MemorySegment memory;
    final int shift;

    /** The offset of what follows the directory. */
    final long dataOffset;

    private final long directoryOffset;
    final int bucketCount;
    private final int valueBytes;
    private final RangeVerifier verifier;

    BucketedDocIds(MemorySegment memory, long offset, DocIdLayout layout, RangeVerifier verifier) {
        this.memory = memory;
        this.verifier = verifier;
        valueBytes = layout.getValueBytes();
        shift = layout.shift();
        bucketCount = layout.bucketCount();
        directoryOffset = offset;
        dataOffset = offset + layout.getDirectoryBytes();
    }

    @Override
    public final int countPostingsBefore(int docId) throws IOException {
        int bucket = docId >>> shift;
        if (bucket >= bucketCount || docId == 0) {
            return readClampedBucketStart(bucket);
        }
        verifyBuckets(bucket, bucket);
        return findCeilingIndex(bucket, docId);
    }

    @Override
    public final void findIndexes(int[] docIds, int count, int minDocId, int maxDocId, int[] indexes)
            throws IOException {
        verifyProbes(docIds, count, minDocId, maxDocId);
        findVerifiedIndexes(docIds, count, indexes);
    }

    final void verifyProbes(int[] docIds, int count, int minDocId, int maxDocId) throws IOException {

        int spannedPostingCount = readBucketStart(maxDocId >>> shift) - readBucketStart(minDocId >>> shift);
        if (spannedPostingCount > (long) count * MIN_POSTINGS_PER_SEPARATE_PROBE) {
            for (int i = 0; i < count; i++) {
                verifyBuckets(docIds[i] >>> shift, docIds[i] >>> shift);
            }
        } else {
            verifyBuckets(minDocId >>> shift, maxDocId >>> shift);
        }
    }

    /** As {@link #findIndexes}, once the buckets of {@code docIds} are verified. */
    abstract void findVerifiedIndexes(int[] docIds, int count, int[] indexes);

    void verifyBuckets(int firstBucket, int lastBucket) throws IOException {
        verifyValues(readBucketStart(firstBucket), readBucketStart(lastBucket + 1));
    }

    final void verifyValues(int fromIndex, int toIndex) throws IOException {
        verifier.verifyBytes(dataOffset + (long) fromIndex * valueBytes, dataOffset + (long) toIndex * valueBytes);
    }

    /** Returns the number of postings before {@code docId}, which is in {@code bucket}. */
    abstract int findCeilingIndex(int bucket, int docId);

    final int readBucketStart(int bucket) {
        return memory.get(INT_LAYOUT, directoryOffset + (long) bucket * Integer.BYTES);
    }

    /** As {@link #readBucketStart}, but {@code bucket} may exceed the segment. */
    final int readClampedBucketStart(int bucket) {
        return readBucketStart(Math.min(bucket, bucketCount));
    }

    /** Returns the bucket of the posting at {@code index}, by an exponential search from that of {@code minDocId}. */
    final int findBucket(int index, int minDocId) {
        int bucket = minDocId >>> shift;
        int step = 1;
        for (; readClampedBucketStart(bucket + step) <= index; step <<= 1) {
            bucket += step;
        }
        for (step >>= 1; step > 0; step >>= 1) {
            bucket += readClampedBucketStart(bucket + step) <= index ? step : 0;
        }
        return bucket;
    }
}
