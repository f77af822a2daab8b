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
    /** Probes that are this far apart verify their own blocks, instead of all blocks between them. */
    private static final int MIN_BUCKETS_PER_SEPARATE_PROBE = 64;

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
    private final RangeVerifier directoryVerifier;

    BucketedDocIds(MemorySegment memory, long offset, DocIdLayout layout, RangeVerifier verifier) {
        this.memory = memory;
        this.verifier = verifier;
        directoryVerifier = verifier.createSibling();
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

    final boolean areProbesSparse(int count, int minDocId, int maxDocId) {
        return (maxDocId - minDocId) >>> shift > (long) count * MIN_BUCKETS_PER_SEPARATE_PROBE;
    }

    private void verifyProbes(int[] docIds, int count, int minDocId, int maxDocId) throws IOException {
        if (areProbesSparse(count, minDocId, maxDocId)) {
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
        verifyDirectory(firstBucket, lastBucket + 1);
        verifyValues(readBucketStart(firstBucket), readBucketStart(lastBucket + 1));
    }

    final void verifyDirectory(int firstBucket, int lastBucket) throws IOException {
        directoryVerifier.verifyBytes(
                directoryOffset + (long) firstBucket * Integer.BYTES,
                directoryOffset + (lastBucket + 1L) * Integer.BYTES);
    }

    final void verifyValues(int fromIndex, int toIndex) throws IOException {
        verifier.verifyBytes(dataOffset + (long) fromIndex * valueBytes, dataOffset + (long) toIndex * valueBytes);
    }

    /** Returns the number of postings before {@code docId}, which is in {@code bucket}. */
    abstract int findCeilingIndex(int bucket, int docId);

    /** The entry of {@code bucket} must be verified. */
    final int readBucketStart(int bucket) {
        return memory.get(INT_LAYOUT, directoryOffset + (long) bucket * Integer.BYTES);
    }

    /** As {@link #readBucketStart}, but it verifies the entry, and {@code bucket} may exceed the segment. */
    final int readClampedBucketStart(int bucket) throws IOException {
        int clampedBucket = Math.min(bucket, bucketCount);
        verifyDirectory(clampedBucket, clampedBucket);
        return readBucketStart(clampedBucket);
    }

    /** Returns the group of {@code 1 << groupShift} buckets with the posting at {@code index}, by an exponential search from that of {@code minDocId}. */
    final int findBucketGroup(int index, int minDocId, int groupShift) throws IOException {
        int group = minDocId >>> (shift + groupShift);
        int step = 1;
        for (; readClampedBucketStart((group + step) << groupShift) <= index; step <<= 1) {
            group += step;
        }
        for (step >>= 1; step > 0; step >>= 1) {
            group += readClampedBucketStart((group + step) << groupShift) <= index ? step : 0;
        }
        return group;
    }
}
