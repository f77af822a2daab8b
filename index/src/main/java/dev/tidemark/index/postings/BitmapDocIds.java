package dev.tidemark.index.postings;

import static dev.tidemark.index.postings.MappedFile.LONG_LAYOUT;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** One bit per document, for a frequent term. Each bucket is one word of 64 bits. */
public final class BitmapDocIds extends BucketedDocIds {
    static final int WORD_SHIFT = 6;

    BitmapDocIds(MemorySegment memory, long offset, DocIdLayout layout, RangeVerifier verifier) {
        super(memory, offset, layout, verifier);
    }

    @Override
    int findCeilingIndex(int bucket, int docId) {
        return readBucketStart(bucket) + Long.bitCount(readWord(bucket) & ((1L << docId) - 1));
    }

    @Override
    public void readDocIds(int fromIndex, int count, int minDocId, int[] docIds) throws IOException {
        int bucket = findBucketGroup(fromIndex, minDocId, 0);
        verifyBuckets(bucket, findBucketGroup(fromIndex + count - 1, minDocId, 0));
        long word = readWord(bucket);
        for (int index = readBucketStart(bucket); index < fromIndex; index++) {
            word &= word - 1;
        }
        for (int i = 0; i < count; i++) {
            while (word == 0) {
                word = readWord(++bucket);
            }
            docIds[i] = (bucket << WORD_SHIFT) | Long.numberOfTrailingZeros(word);
            word &= word - 1;
        }
    }

    @Override
    void findVerifiedIndexes(int[] docIds, int count, int[] indexes) {
        for (int i = 0; i < count; i++) {
            int docId = docIds[i];
            int absenceMask = ((int) (readWord(docId >>> WORD_SHIFT) >>> docId) & 1) - 1;
            indexes[i] = findCeilingIndex(docId >>> WORD_SHIFT, docId) | absenceMask;
        }
    }

    @Override
    void verifyBuckets(int firstBucket, int lastBucket) throws IOException {
        verifyDirectory(firstBucket, lastBucket);
        verifyValues(firstBucket, lastBucket + 1);
    }

    /** Sets the bits of at least the documents from {@code from} to before {@code to}. Word 0 is that of {@code from}. */
    public void markDocuments(int from, int to, long[] words) throws IOException {
        int firstBucket = from >>> WORD_SHIFT;
        int wordCount = ((to - 1) >>> WORD_SHIFT) - firstBucket + 1;
        verifyValues(firstBucket, firstBucket + wordCount);
        for (int i = 0; i < wordCount; i++) {
            words[i] |= readWord(firstBucket + i);
        }
    }

    /** Adds 1 to the element of {@code matchCounts} of each of the first {@code count} ascending {@code docIds} that has the term. */
    public void countMatches(int[] docIds, int count, int[] matchCounts) throws IOException {
        if (areProbesSparse(count, docIds[0], docIds[count - 1])) {
            for (int i = 0; i < count; i++) {
                verifyValues(docIds[i] >>> WORD_SHIFT, (docIds[i] >>> WORD_SHIFT) + 1);
            }
        } else {
            verifyValues(docIds[0] >>> WORD_SHIFT, (docIds[count - 1] >>> WORD_SHIFT) + 1);
        }
        for (int i = 0; i < count; i++) {
            matchCounts[i] += (int) (readWord(docIds[i] >>> WORD_SHIFT) >>> docIds[i]) & 1;
        }
    }

    /** Returns the number of documents whose bit is set in {@code words}, which cover the segment. */
    public int countIntersection(long[] words) throws IOException {
        verifyValues(0, bucketCount);
        int count = 0;
        for (int i = 0; i < bucketCount; i++) {
            count += Long.bitCount(readWord(i) & words[i]);
        }
        return count;
    }

    private long readWord(int bucket) {
        return memory.get(LONG_LAYOUT, dataOffset + (long) bucket * Long.BYTES);
    }
}
