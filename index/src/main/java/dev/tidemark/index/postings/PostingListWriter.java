package dev.tidemark.index.postings;

import static dev.tidemark.index.postings.MappedPostings.BLOCK_SIZE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.ArrayUtil;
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
    private final boolean hasPositions;
    private final byte[] norms;
    private final FixedBitSet documentsWithTerms;

    private final int[] blockDocIds = new int[BLOCK_SIZE];
    private final int[] blockFrequencies = new int[BLOCK_SIZE];
    private int[] blockPositions = new int[BLOCK_SIZE];
    private int blockPositionCount;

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
        hasPositions = MappedPostingsFormat.hasPositions(options);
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
        for (int count = readBlock(postings); count > 0; count = count < BLOCK_SIZE ? 0 : readBlock(postings)) {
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
            for (int block = 0; block < Math.ceilDiv(docFreq, BLOCK_SIZE); block++) {
                listOutput.writeLong(blocks.getAtIndex(JAVA_LONG, block));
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

    /** Returns the number of postings read, which is below {@code BLOCK_SIZE} only if {@code postings} is exhausted. */
    private int readBlock(PostingsEnum postings) throws IOException {
        int count = 0;
        blockPositionCount = 0;
        for (; count < BLOCK_SIZE && postings.nextDoc() != PostingsEnum.NO_MORE_DOCS; count++) {
            int frequency = hasFrequencies ? postings.freq() : 1;
            if (frequency > MappedPostings.MAX_FREQUENCY) {
                throw new IllegalArgumentException("term frequency " + frequency + " of doc id " + postings.docID()
                        + " exceeds the limit of " + MappedPostings.MAX_FREQUENCY);
            }
            blockDocIds[count] = postings.docID();
            blockFrequencies[count] = frequency;
            if (hasPositions) {
                if (blockPositions.length < blockPositionCount + frequency) {
                    blockPositions = ArrayUtil.grow(blockPositions, blockPositionCount + frequency);
                }
                for (int i = 0; i < frequency; i++) {
                    blockPositions[blockPositionCount++] = postings.nextPosition();
                }
            }
        }
        return count;
    }

    private void appendBlock(int count) throws IOException {
        for (int i = 0; i < count && firstDocIdWithoutTerms < norms.length; i++) {
            documentsWithTerms.set(blockDocIds[i]);
        }
        int blockMaxFrequency = 0;
        int blockMinNorm = Integer.MAX_VALUE;
        for (int i = 0; i < count; i++) {
            int docId = blockDocIds[i];
            int frequency = blockFrequencies[i];
            int norm = Byte.toUnsignedInt(norms[docId]);
            docIds.setAtIndex(JAVA_INT, (long) docFreq + i, docId);
            impacts.setAtIndex(JAVA_INT, (long) docFreq + i, MappedPostings.encodeImpact(frequency, norm));
            totalTermFreq += frequency;
            blockMaxFrequency = Math.max(blockMaxFrequency, frequency);
            blockMinNorm = Math.min(blockMinNorm, norm);
            maxNorm = Math.max(maxNorm, norm);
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
        int usedBits = 0;
        for (int i = 0; i < blockPositionCount; i++) {
            usedBits |= blockPositions[i];
        }
        int positionBits = BitWriter.countRequiredBits(usedBits);
        for (int i = 0; i < blockPositionCount; i++) {
            positionOutput.writeBits(blockPositions[i], positionBits);
        }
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
