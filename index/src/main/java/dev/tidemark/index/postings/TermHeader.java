package dev.tidemark.index.postings;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * What the dictionary stores about one term's list.
 *
 * @param minNorm the lowest unsigned norm byte of the list's documents
 * @param normBits the width of a norm's difference from {@code minNorm}
 * @param listChecksum 0 for a list of over {@link RecordChecksums#MAX_LIST_BYTES}
 */
record TermHeader(
        long listOffset,
        int docFreq,
        long totalTermFreq,
        int maxFrequency,
        int minNorm,
        int normBits,
        int listChecksum) {
    static TermHeader readHeader(DataInput input) throws IOException {
        return new TermHeader(
                input.readVLong(),
                input.readVInt(),
                input.readVLong(),
                input.readVInt(),
                input.readVInt(),
                input.readVInt(),
                input.readInt());
    }

    void writeHeader(DataOutput output) throws IOException {
        output.writeVLong(listOffset);
        output.writeVInt(docFreq);
        output.writeVLong(totalTermFreq);
        output.writeVInt(maxFrequency);
        output.writeVInt(minNorm);
        output.writeVInt(normBits);
        output.writeInt(listChecksum);
    }

    int getImpactBits() {
        return computeImpactBits(maxFrequency, normBits);
    }

    static int computeImpactBits(int maxFrequency, int normBits) {
        return BitWriter.countRequiredBits(maxFrequency - 1) + normBits;
    }

    long getImpactBytes() {
        return Math.ceilDiv((long) docFreq * getImpactBits(), Byte.SIZE);
    }
}
