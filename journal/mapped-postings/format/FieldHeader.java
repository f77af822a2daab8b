package dev.tidemark.index.postings;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * The statistics of one field, and the layout of its dictionary. The dictionary has the entries in term order, from
 * {@code samplesOffset} the file offset of every {@link #SAMPLE_INTERVAL}th entry, and then a hash table with linear
 * probing. An entry is a term, its ordinal and its {@link TermHeader}. A slot is a fingerprint above an entry's file
 * offset, or 0.
 */
record FieldHeader(
        int fieldNumber, int termCount, int docCount, long sumDocFreq, long sumTotalTermFreq, long samplesOffset) {
    static final int SAMPLE_INTERVAL = 16;

    /**
     * A term that finds this many slots occupied stays out of the table, and is found by binary search. So colliding
     * terms cannot make writing quadratic.
     */
    static final int MAX_PROBE_COUNT = 16;

    private static final long ENTRY_OFFSET_MASK = (1L << 48) - 1;

    static FieldHeader readHeader(DataInput input) throws IOException {
        return new FieldHeader(
                input.readVInt(),
                input.readVInt(),
                input.readVInt(),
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
        output.writeVLong(samplesOffset);
    }

    static int hashTerm(BytesRef term) {
        return StringHelper.murmurhash3_x86_32(term, 0);
    }

    static long encodeSlot(int hash, long entryOffset) {
        return ((long) hash << Long.bitCount(ENTRY_OFFSET_MASK)) | entryOffset;
    }

    static long decodeEntryOffset(long slot) {
        return slot & ENTRY_OFFSET_MASK;
    }

    int getSampleCount() {
        return Math.ceilDiv(termCount, SAMPLE_INTERVAL);
    }

    long getSlotsOffset() {
        return samplesOffset + (long) getSampleCount() * Long.BYTES;
    }

    /** The table is half full, and probing does not wrap around. */
    long getSlotCount() {
        return 2L * termCount + MAX_PROBE_COUNT;
    }

    long computeFirstSlot(int hash) {
        return (Integer.toUnsignedLong(hash) * 2 * termCount) >>> Integer.SIZE;
    }
}
