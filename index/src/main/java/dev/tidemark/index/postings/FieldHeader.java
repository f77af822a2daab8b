package dev.tidemark.index.postings;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * The statistics of one field, and the layout of its dictionary, which has these parts:
 *
 * <ol>
 *   <li>From {@code entriesOffset}, the entries, in term order. Each is a checksum, a byte count, and then a term, its ordinal and its {@link TermHeader}.
 *   <li>From {@code bucketsOffset}, a hash table. A bucket is one cache line of slots and their checksum. A slot is a fingerprint above an entry's
 *       file offset, or 0. A full bucket overflows into the next.
 *   <li>The file offset of each entry.
 *   <li>The {@link TermSignature} of each term.
 * </ol>
 */
record FieldHeader(
        int fieldNumber,
        int termCount,
        int docCount,
        long sumDocFreq,
        long sumTotalTermFreq,
        long entriesOffset,
        long bucketsOffset) {
    static final int ENTRY_PREFIX_BYTES = Integer.BYTES + Character.BYTES;
    static final int BUCKET_BYTES = 64;
    static final int SLOTS_PER_BUCKET = BUCKET_BYTES / Long.BYTES - 1;
    static final int ENTRY_OFFSET_BYTES = 5;

    /**
     * A term that finds this many buckets full stays out of the table, and is found by binary search. So colliding
     * terms cannot make writing quadratic.
     */
    static final int MAX_PROBE_COUNT = 3;

    private static final int MEAN_TERMS_PER_BUCKET = 4;
    private static final long ENTRY_OFFSET_MASK = (1L << (ENTRY_OFFSET_BYTES * Byte.SIZE)) - 1;
    private static final long CHECKSUM_MULTIPLIER = 0x9E3779B97F4A7C15L;

    static FieldHeader readHeader(DataInput input) throws IOException {
        return new FieldHeader(
                input.readVInt(),
                input.readVInt(),
                input.readVInt(),
                input.readVLong(),
                input.readVLong(),
                input.readVLong(),
                input.readVLong());
    }

    void writeHeader(DataOutput output) throws IOException {
        output.writeVInt(fieldNumber);
        output.writeVInt(termCount);
        output.writeVInt(docCount);
        output.writeVLong(sumDocFreq);
        output.writeVLong(sumTotalTermFreq);
        output.writeVLong(entriesOffset);
        output.writeVLong(bucketsOffset);
    }

    static int hashTerm(BytesRef term) {
        return StringHelper.murmurhash3_x86_32(term, 0);
    }

    /** A checksum includes this plus its file offset, so that a page of another file or offset fails it. */
    static long computeChecksumSeed(SegmentInfo segment) {
        return Arrays.hashCode(segment.getId()) * CHECKSUM_MULTIPLIER;
    }

    /** Each step is a bijection, so the result changes whenever exactly one slot does. */
    static long computeBucketChecksum(MemorySegment memory, long offset, long seed) {
        long checksum = seed;
        for (int index = 0; index < SLOTS_PER_BUCKET; index++) {
            checksum = (checksum ^ readSlot(memory, offset, index)) * CHECKSUM_MULTIPLIER;
            checksum ^= checksum >>> Integer.SIZE;
        }
        return checksum;
    }

    /** The {@code index} {@link #SLOTS_PER_BUCKET} has the checksum. */
    static long readSlot(MemorySegment memory, long bucketOffset, int index) {
        return memory.get(MappedFile.LONG_LAYOUT, bucketOffset + (long) index * Long.BYTES);
    }

    static long encodeSlot(int hash, long entryOffset) {
        return ((long) hash << Long.bitCount(ENTRY_OFFSET_MASK)) | entryOffset;
    }

    static long decodeEntryOffset(long slot) {
        return slot & ENTRY_OFFSET_MASK;
    }

    /** Probing does not wrap around. */
    long getTableBytes() {
        return (getHomeBucketCount() + MAX_PROBE_COUNT - 1) * BUCKET_BYTES;
    }

    /** Returns the offset, within the table, of the first bucket for {@code hash}. */
    long computeBucketOffset(int hash) {
        return ((Integer.toUnsignedLong(hash) * getHomeBucketCount()) >>> Integer.SIZE) * BUCKET_BYTES;
    }

    long getEntryOffsetsOffset() {
        return bucketsOffset + getTableBytes();
    }

    long getSignaturesOffset() {
        return getEntryOffsetsOffset() + (long) termCount * ENTRY_OFFSET_BYTES;
    }

    private long getHomeBucketCount() {
        return Math.ceilDiv(termCount, MEAN_TERMS_PER_BUCKET);
    }
}
