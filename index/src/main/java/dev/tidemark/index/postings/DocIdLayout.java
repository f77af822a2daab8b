package dev.tidemark.index.postings;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.function.IntUnaryOperator;

/**
 * How the doc ids of one term are stored. It is derived from {@code docFreq} and the segment's size and is not stored, so
 * changing a constant here changes the file format.
 */
record DocIdLayout(Encoding encoding, int docFreq, int shift, int bucketCount) {
    /** A term in one of this many documents gets a bitmap. */
    private static final int BITMAP_DOCS_PER_POSTING = 16;

    /** With fewer documents per posting, 16-bit values save more than their directory costs. */
    private static final int SHORT_DOCS_PER_POSTING = 1 << 15;

    /** The mean bucket has between half of this and this many bytes, so nearly all fit a vector of 64 bytes. */
    private static final int MAX_MEAN_BUCKET_BYTES = 32;

    enum Encoding {
        INTS,
        SHORTS,
        BITMAP
    }

    static DocIdLayout selectLayout(int docFreq, int maxDoc) {
        int docsPerPosting = maxDoc / docFreq;
        if (docsPerPosting < BITMAP_DOCS_PER_POSTING) {
            return createLayout(Encoding.BITMAP, docFreq, maxDoc);
        }
        return createLayout(docsPerPosting < SHORT_DOCS_PER_POSTING ? Encoding.SHORTS : Encoding.INTS, docFreq, maxDoc);
    }

    static DocIdLayout createLayout(Encoding encoding, int docFreq, int maxDoc) {
        int shift = switch (encoding) {
            case INTS -> Math.min(Integer.SIZE - 1, computeShift(Integer.BYTES, docFreq, maxDoc));
            case SHORTS -> Math.min(Character.SIZE, computeShift(Character.BYTES, docFreq, maxDoc));
            case BITMAP -> BitmapDocIds.WORD_SHIFT;
        };
        return new DocIdLayout(encoding, docFreq, shift, ((maxDoc - 1) >>> shift) + 1);
    }

    private static int computeShift(int valueBytes, int docFreq, int maxDoc) {
        long maxDocsPerBucket = (long) maxDoc * (MAX_MEAN_BUCKET_BYTES / valueBytes) / docFreq;
        return Long.SIZE - 1 - Long.numberOfLeadingZeros(maxDocsPerBucket);
    }

    long getDirectoryBytes() {
        return (bucketCount + 1L) * Integer.BYTES;
    }

    /** Returns the size of a doc id, or of a word of the bitmap. */
    int getValueBytes() {
        return switch (encoding) {
            case INTS -> Integer.BYTES;
            case SHORTS -> Character.BYTES;
            case BITMAP -> Long.BYTES;
        };
    }

    long getTotalBytes() {
        return getDirectoryBytes() + (long) (encoding == Encoding.BITMAP ? bucketCount : docFreq) * getValueBytes();
    }

    DocIdList openList(MemorySegment memory, long offset, RangeVerifier verifier) {
        return switch (encoding) {
            case INTS -> new IntDocIds(memory, offset, this, verifier);
            case SHORTS -> new ShortDocIds(memory, offset, this, verifier);
            case BITMAP -> new BitmapDocIds(memory, offset, this, verifier);
        };
    }

    /** {@code docIds} maps the index of a posting to its doc id. */
    void writeList(IntUnaryOperator docIds, BitWriter output) throws IOException {
        for (int bucket = 0, index = 0; bucket <= bucketCount; bucket++) {
            while (index < docFreq && docIds.applyAsInt(index) >>> shift < bucket) {
                index++;
            }
            output.writeBits(index, Integer.SIZE);
        }
        switch (encoding) {
            case INTS -> writeLowBits(docIds, Integer.SIZE, output);
            case SHORTS -> writeLowBits(docIds, Character.SIZE, output);
            case BITMAP -> writeBitmap(docIds, output);
        }
    }

    private void writeLowBits(IntUnaryOperator docIds, int bitCount, BitWriter output) throws IOException {
        for (int index = 0; index < docFreq; index++) {
            output.writeBits(docIds.applyAsInt(index) & ((1L << bitCount) - 1), bitCount);
        }
    }

    private void writeBitmap(IntUnaryOperator docIds, BitWriter output) throws IOException {
        for (int bucket = 0, index = 0; bucket < bucketCount; bucket++) {
            long word = 0;
            for (; index < docFreq && docIds.applyAsInt(index) >>> shift == bucket; index++) {
                word |= 1L << docIds.applyAsInt(index);
            }
            output.writeLong(word);
        }
    }
}
