package dev.tidemark.index.postings;

import static dev.tidemark.index.postings.MappedFile.INT_LAYOUT;

import java.lang.foreign.MemorySegment;

/**
 * A list that starts with a directory. A bucket is a range of {@code 1 << shift} doc ids, and the directory has the index
 * of each bucket's first posting, followed by {@code docFreq}.
 */
abstract sealed class BucketedDocIds implements DocIdList permits IntDocIds, ShortDocIds, BitmapDocIds {
    final MemorySegment memory;
    final int shift;

    /** The offset of what follows the directory. */
    final long dataOffset;

    private final long directoryOffset;
    private final int bucketCount;

    BucketedDocIds(MemorySegment memory, long offset, DocIdLayout layout) {
        this.memory = memory;
        shift = layout.shift();
        bucketCount = layout.bucketCount();
        directoryOffset = offset;
        dataOffset = offset + layout.getDirectoryBytes();
    }

    @Override
    public final int countPostingsBefore(int docId) {
        int bucket = docId >>> shift;
        return bucket >= bucketCount ? readBucketStart(bucketCount) : findCeilingIndex(bucket, docId);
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
