package dev.tidemark.index.postings;

import static dev.tidemark.index.postings.MappedFile.LONG_LAYOUT;

import java.lang.foreign.MemorySegment;

/** One bit per document, for a frequent term. Each bucket is one word of 64 bits. */
final class BitmapDocIds extends BucketedDocIds {
    static final int WORD_SHIFT = 6;

    BitmapDocIds(MemorySegment memory, long offset, DocIdLayout layout) {
        super(memory, offset, layout);
    }

    @Override
    int findCeilingIndex(int bucket, int docId) {
        return readBucketStart(bucket) + Long.bitCount(readWord(bucket) & ((1L << docId) - 1));
    }

    @Override
    public void readDocIds(int fromIndex, int count, int minDocId, int[] docIds) {
        int bucket = findBucket(fromIndex, minDocId);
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
    public void findIndexes(int[] docIds, int count, int[] indexes) {
        for (int i = 0; i < count; i++) {
            int docId = docIds[i];
            int absenceMask = ((int) (readWord(docId >>> WORD_SHIFT) >>> docId) & 1) - 1;
            indexes[i] = findCeilingIndex(docId >>> WORD_SHIFT, docId) | absenceMask;
        }
    }

    private long readWord(int bucket) {
        return memory.get(LONG_LAYOUT, dataOffset + (long) bucket * Long.BYTES);
    }
}
