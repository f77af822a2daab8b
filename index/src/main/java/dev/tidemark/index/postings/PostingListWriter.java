package dev.tidemark.index.postings;

import static dev.tidemark.index.postings.MappedPostings.BLOCK_SIZE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes the lists of one field, as {@link MappedPostings} reads them. A list's layout depends on its length, so it is
 * buffered first, in 8 bytes of native memory per document of the segment. Not thread-safe.
 */
final class PostingListWriter {
    private final BitWriter listOutput;
    private final BitWriter positionOutput;
    private final boolean hasFrequencies;

    private final byte[] norms;
    private final FixedBitSet documentsWithTerms;

    private final PostingBlock block;

    /** In a long text field it soon passes the last document, and the remaining lists skip {@code documentsWithTerms}. */
    private int firstDocIdWithoutTerms;

    // The current list.
    private final MemorySegment docIds;
    private final MemorySegment impacts;
    private final MemorySegment blocks;
    private int docFreq;
    private long totalTermFreq;
    private int maxFrequency;
    private int minNorm;
    private int maxNorm;

    /** {@code norms} has one element per document of the segment. */
    PostingListWriter(BitWriter listOutput, BitWriter positionOutput, IndexOptions options, byte[] norms, Arena arena) {
        this.listOutput = listOutput;
        this.positionOutput = positionOutput;
        this.norms = norms;
        hasFrequencies = MappedPostingsFormat.hasFrequencies(options);
        block = new PostingBlock(hasFrequencies, MappedPostingsFormat.hasPositions(options));
        documentsWithTerms = new FixedBitSet(norms.length);
        docIds = arena.allocate(JAVA_INT, norms.length);
        impacts = arena.allocate(JAVA_INT, norms.length);
        blocks = arena.allocate(JAVA_LONG, Math.ceilDiv(norms.length, BLOCK_SIZE));
    }

    /** Returns null, and writes nothing, if {@code postings} is empty. */
    @Nullable
    TermHeader writeList(PostingsEnum postings) throws IOException {
        docFreq = 0;
        totalTermFreq = 0;
        maxFrequency = 0;
        minNorm = Integer.MAX_VALUE;
        maxNorm = 0;
        for (int count = block.readPostings(postings);
                count > 0;
                count = count < BLOCK_SIZE ? 0 : block.readPostings(postings)) {
            appendBlock(count);
        }
        if (docFreq == 0) {
            return null;
        }
        while (firstDocIdWithoutTerms < norms.length && documentsWithTerms.get(firstDocIdWithoutTerms)) {
            firstDocIdWithoutTerms++;
        }
        int normBits = BitWriter.countRequiredBits(maxNorm - minNorm);
        long listOffset = listOutput.alignToByte();
        DocIdLayout.selectLayout(docFreq, norms.length)
                .writeList(index -> docIds.getAtIndex(JAVA_INT, index), listOutput);
        writeImpacts(normBits, TermHeader.computeImpactBits(maxFrequency, normBits));
        if (hasFrequencies) {
            for (int index = 0; index < Math.ceilDiv(docFreq, BLOCK_SIZE); index++) {
                listOutput.writeLong(blocks.getAtIndex(JAVA_LONG, index));
            }
        }
        long byteCount = listOutput.alignToByte() - listOffset;
        int checksum = byteCount > RecordChecksums.MAX_LIST_BYTES ? 0 : listOutput.computeLastChecksum((int) byteCount);
        return new TermHeader(listOffset, docFreq, totalTermFreq, maxFrequency, minNorm, normBits, checksum);
    }

    /** Returns the number of documents in any of the written lists. */
    int countDocuments() {
        return documentsWithTerms.cardinality();
    }

    private void appendBlock(int count) throws IOException {
        for (int i = 0; i < count && firstDocIdWithoutTerms < norms.length; i++) {
            documentsWithTerms.set(block.docIds[i]);
        }
        int blockMaxFrequency = 0;
        int blockMinNorm = Integer.MAX_VALUE;
        for (int i = 0; i < count; i++) {
            int docId = block.docIds[i];
            int frequency = block.frequencies[i];
            int norm = Byte.toUnsignedInt(norms[docId]);
            docIds.setAtIndex(JAVA_INT, (long) docFreq + i, docId);
            impacts.setAtIndex(JAVA_INT, (long) docFreq + i, MappedPostings.encodeImpact(frequency, norm));
            totalTermFreq += frequency;
            blockMaxFrequency = Math.max(blockMaxFrequency, frequency);
            blockMinNorm = Math.min(blockMinNorm, norm);
            maxNorm = Math.max(maxNorm, norm);
        }
        if (blockMaxFrequency > MappedPostings.MAX_FREQUENCY) {
            throw new IllegalArgumentException(
                    "term frequency " + blockMaxFrequency + " exceeds the limit of " + MappedPostings.MAX_FREQUENCY);
        }
        long positionOffset = positionOutput.alignToByte();
        long entry = MappedPostings.encodeBlock(blockMaxFrequency, blockMinNorm, writePositions(), positionOffset);
        blocks.setAtIndex(JAVA_LONG, docFreq / BLOCK_SIZE, entry);
        maxFrequency = Math.max(maxFrequency, blockMaxFrequency);
        minNorm = Math.min(minNorm, blockMinNorm);
        docFreq += count;
    }

    /** Returns the width in which it wrote the block's positions. */
    private int writePositions() throws IOException {
        int[] positions = block.getPositions();
        int usedBits = 0;
        for (int i = 0; i < block.getPositionCount(); i++) {
            usedBits |= positions[i];
        }
        int positionBits = BitWriter.countRequiredBits(usedBits);
        positionOutput.writeValues(positions, block.getPositionCount(), positionBits);
        return positionBits;
    }

    private void writeImpacts(int normBits, int impactBits) throws IOException {
        for (int index = 0; index < docFreq; index++) {
            int impact = impacts.getAtIndex(JAVA_INT, index);
            long frequencyCode = MappedPostings.decodeFrequency(impact) - 1L;
            listOutput.writeBits(
                    (frequencyCode << normBits) | (MappedPostings.decodeNorm(impact) - minNorm), impactBits);
        }
        listOutput.alignToByte();
    }
}
