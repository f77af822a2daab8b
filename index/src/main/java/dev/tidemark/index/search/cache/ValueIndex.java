package dev.tidemark.index.search.cache;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;

/**
 * The doc ids of a single-valued field of one segment, grouped into small buckets by ascending key. It finds a slight
 * superset of a range's documents with two binary searches. Immutable.
 */
public final class ValueIndex implements FieldCopy {

    private static final int MEAN_BUCKET_SIZE = 16;

    /** The lowest key of each bucket. */
    private final long[] minKeys;

    /** Each bucket's first index in {@code docIds}, and then the length of that array. */
    private final int[] starts;

    private final int[] docIds;
    private final int maxDoc;

    private ValueIndex(long[] minKeys, int[] starts, int[] docIds, int maxDoc) {
        this.maxDoc = maxDoc;
        this.minKeys = minKeys;
        this.starts = starts;
        this.docIds = docIds;
    }

    /** Returns null if there are no values, or if a document has several. */
    static @Nullable ValueIndex indexField(LeafReader segment, String fieldName, LongUnaryOperator keys)
            throws IOException {
        long[] samples = new long[segment.maxDoc() / MEAN_BUCKET_SIZE + 2];
        Arrays.fill(samples, Long.MIN_VALUE);
        int valueCount = 0;
        for (SingleValues values = SingleValues.openField(segment, fieldName); values.advanceDocument(); valueCount++) {
            if (valueCount % MEAN_BUCKET_SIZE == 0) {
                samples[valueCount / MEAN_BUCKET_SIZE] =
                        keys.applyAsLong(values.reader().readValue());
            }
        }
        if (valueCount == 0) {
            return null;
        }
        long[] minKeys = Arrays.stream(samples).sorted().distinct().toArray();
        int[] starts = new int[minKeys.length + 1];
        int[] buckets = new int[segment.maxDoc()];
        Arrays.fill(buckets, -1);
        for (SingleValues values = SingleValues.openField(segment, fieldName); values.advanceDocument(); ) {
            int bucket = findBucket(minKeys, keys.applyAsLong(values.reader().readValue()));
            buckets[values.documents().docID()] = bucket;
            starts[bucket]++;
        }
        for (int bucket = 1; bucket < starts.length; bucket++) {
            starts[bucket] += starts[bucket - 1];
        }
        int[] docIds = new int[valueCount];
        for (int docId = buckets.length - 1; docId >= 0; docId--) {
            if (buckets[docId] >= 0) {
                docIds[--starts[buckets[docId]]] = docId;
            }
        }
        return new ValueIndex(minKeys, starts, docIds, buckets.length);
    }

    private static int findBucket(long[] minKeys, long key) {
        int low = 0;
        for (int length = minKeys.length; length > 1; length -= length >> 1) {
            low += minKeys[low + (length >> 1)] <= key ? length >> 1 : 0;
        }
        return low;
    }

    @Override
    public long getByteCount() {
        return (long) minKeys.length * Long.BYTES + ((long) starts.length + docIds.length) * Integer.BYTES;
    }

    /**
     * Converts pairs of an inclusive lowest and highest key to pairs of a start and an end in {@link #getDocIds}. Two
     * slices may share a bucket.
     */
    public int[] findSlices(long[] keyRanges) {
        int[] slices = new int[keyRanges.length];
        // The searches advance together, so that their cache misses overlap.
        for (int length = minKeys.length; length > 1; length -= length >> 1) {
            for (int i = 0; i < slices.length; i++) {
                slices[i] += minKeys[slices[i] + (length >> 1)] <= keyRanges[i] ? length >> 1 : 0;
            }
        }
        for (int i = 0; i < slices.length; i++) {
            slices[i] = starts[slices[i] + (i & 1)];
        }
        return slices;
    }

    public int getMaxDoc() {
        return maxDoc;
    }

    /** The caller must not modify the result. */
    public int[] getDocIds() {
        return docIds;
    }
}
