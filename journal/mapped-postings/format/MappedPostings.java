package dev.tidemark.index.postings;

import static dev.tidemark.index.postings.MappedFile.LONG_LAYOUT;

import java.lang.foreign.MemorySegment;

/**
 * The postings of one term in one field, read from a mapped file: the doc ids, an impact per posting, and, if the field
 * has frequencies, an entry per block of postings. An impact is a frequency above a norm byte. Immutable, and valid while
 * the segment is open.
 */
public final class MappedPostings {
    public static final int BLOCK_SIZE = 64;

    /** A higher frequency would not fit an impact. */
    static final int MAX_FREQUENCY = Integer.MAX_VALUE >> Byte.SIZE;

    // A block's entry has, from the lowest bit: the lowest norm, the highest frequency, the width of its positions, and
    // their file offset.
    private static final int SATURATED_FREQUENCY = 0xFF;
    private static final int POSITION_BITS_SHIFT = 16;
    private static final int POSITION_OFFSET_SHIFT = 21;

    private final MemorySegment memory;
    private final TermHeader header;
    private final DocIdList docIds;
    private final int impactBits;
    private final long impactsOffset;
    private final long blocksOffset;
    private final boolean hasFrequencies;

    MappedPostings(MemorySegment memory, TermHeader header, int maxDoc, boolean hasFrequencies) {
        this.memory = memory;
        this.header = header;
        DocIdLayout layout = DocIdLayout.selectLayout(header.docFreq(), maxDoc);
        docIds = layout.openList(memory, header.listOffset());
        impactBits = header.getImpactBits();
        impactsOffset = header.listOffset() + layout.getTotalBytes();
        blocksOffset = impactsOffset + header.getImpactBytes();
        this.hasFrequencies = hasFrequencies;
    }

    static long computeTotalBytes(TermHeader header, int maxDoc, boolean hasFrequencies) {
        long blockCount = hasFrequencies ? Math.ceilDiv(header.docFreq(), BLOCK_SIZE) : 0;
        return DocIdLayout.selectLayout(header.docFreq(), maxDoc).getTotalBytes()
                + header.getImpactBytes()
                + blockCount * Long.BYTES;
    }

    static int encodeImpact(int frequency, int norm) {
        return (frequency << Byte.SIZE) | norm;
    }

    public static int decodeFrequency(int impact) {
        return impact >>> Byte.SIZE;
    }

    public static int decodeNorm(int impact) {
        return impact & 0xFF;
    }

    static long encodeBlock(int maxFrequency, int minNorm, int positionBits, long positionOffset) {
        return encodeImpact(Math.min(maxFrequency, SATURATED_FREQUENCY), minNorm)
                | ((long) positionBits << POSITION_BITS_SHIFT)
                | (positionOffset << POSITION_OFFSET_SHIFT);
    }

    /** Counts deleted documents too. */
    public int getDocFreq() {
        return header.docFreq();
    }

    public DocIdList getDocIds() {
        return docIds;
    }

    public int readImpact(int index) {
        long bitOffset = (long) index * impactBits;
        int code = BitWriter.extractBits(
                memory.get(LONG_LAYOUT, impactsOffset + (bitOffset >>> 3)), bitOffset, impactBits);
        int normBits = header.normBits();
        return encodeImpact((code >>> normBits) + 1, header.minNorm() + (code & ((1 << normBits) - 1)));
    }

    /** Returns an impact that scores at least as much as each of the list's. */
    public int getMaxImpact() {
        return encodeImpact(header.maxFrequency(), header.minNorm());
    }

    /** Returns an impact that scores at least as much as each of the postings of {@code block}. */
    public int readMaxImpact(int block) {
        if (!hasFrequencies) {
            return getMaxImpact();
        }
        int impact = (int) readBlock(block) & ((1 << POSITION_BITS_SHIFT) - 1);
        return decodeFrequency(impact) == SATURATED_FREQUENCY ? getMaxImpact() : impact;
    }

    int readPositionBits(int block) {
        return ((int) readBlock(block) & ((1 << POSITION_OFFSET_SHIFT) - 1)) >>> POSITION_BITS_SHIFT;
    }

    long readPositionOffset(int block) {
        return readBlock(block) >>> POSITION_OFFSET_SHIFT;
    }

    private long readBlock(int block) {
        return memory.get(LONG_LAYOUT, blocksOffset + (long) block * Long.BYTES);
    }
}
