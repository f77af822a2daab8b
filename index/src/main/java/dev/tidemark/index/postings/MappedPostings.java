package dev.tidemark.index.postings;

import static dev.tidemark.index.postings.MappedFile.LONG_LAYOUT;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.IndexOptions;
import org.jspecify.annotations.Nullable;

/**
 * The postings of one term in one field, read from a mapped file: the doc ids, an impact per posting, and, if the field
 * has frequencies, an entry per block of postings. An impact is a frequency above a norm byte. It verifies the bytes that it reads,
 * so it serves one search or one pass of a merge. Not thread-safe.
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

    /** For each width, the first bit of each value that fits a word at any bit offset. */
    private static final long[] FIRST_BITS_BY_WIDTH = IntStream.range(0, Integer.SIZE)
            .mapToLong(MappedPostings::markFirstBits)
            .toArray();

    /** Reads of impacts that are this far apart verify their own blocks, instead of all blocks between them. */
    private static final int MIN_POSTINGS_PER_SEPARATE_READ = 1024;

    /** The file has at least this much padding. */
    private static final int MAX_PREFETCHED_BYTES = 4 * Prefetcher.CACHE_LINE_BYTES;

    private final MappedTerms.SegmentFiles files;
    private final MemorySegment memory;
    private final int ordinal;
    private final TermHeader header;
    private final IndexOptions options;

    // These are set by the first call of getDocIds.
    private @Nullable DocIdList docIds;
    private RangeVerifier impactVerifier = RangeVerifier.VERIFIED;
    private RangeVerifier blockVerifier = RangeVerifier.VERIFIED;
    private int impactBits;
    private long impactsOffset = Long.MIN_VALUE;
    private long blocksOffset = Long.MIN_VALUE;

    MappedPostings(MappedTerms.SegmentFiles files, int ordinal, TermHeader header, IndexOptions options) {
        this.ordinal = ordinal;
        this.files = files;
        this.header = header;
        this.options = options;
        memory = files.lists().getMemory();
    }

    public static int encodeImpact(int frequency, int norm) {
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

    /** Returns the rank of the term in its field. */
    public int getOrdinal() {
        return ordinal;
    }

    public boolean hasFrequencies() {
        return MappedPostingsFormat.hasFrequencies(options);
    }

    /** Counts deleted documents too. */
    public int getDocFreq() {
        return header.docFreq();
    }

    /** Returns the mean number of postings among {@code docCount} documents. */
    public long estimatePostingCount(int docCount) {
        return (long) docCount * header.docFreq() / files.maxDoc();
    }

    /** Returns a number that no other list of the segment has. */
    public long getOffset() {
        return header.listOffset();
    }

    /** Must precede the methods that take the index of a posting or of a block. */
    public DocIdList getDocIds() throws IOException {
        if (docIds == null) {
            docIds = openList();
        }
        return docIds;
    }

    /** Loads the first cache lines of a list with frequencies; a keyword's list is often not read. */
    void prefetchStart(Prefetcher prefetcher) {
        if (MappedPostingsFormat.hasFrequencies(options)) {
            // The additional line covers the directory, the block entries and the alignment.
            long byteCount =
                    (long) header.docFreq() * Character.BYTES + header.getImpactBytes() + Prefetcher.CACHE_LINE_BYTES;
            prefetcher.addRange(files.lists(), header.listOffset(), Math.min(MAX_PREFETCHED_BYTES, byteCount));
        }
    }

    private DocIdList openList() throws IOException {
        DocIdLayout layout = DocIdLayout.selectLayout(header.docFreq(), files.maxDoc());
        long offset = header.listOffset();
        impactBits = header.getImpactBits();
        impactsOffset = offset + layout.getTotalBytes();
        blocksOffset = impactsOffset + header.getImpactBytes();
        long blockCount = MappedPostingsFormat.hasFrequencies(options) ? Math.ceilDiv(header.docFreq(), BLOCK_SIZE) : 0;
        long byteCount = blocksOffset + blockCount * Long.BYTES - offset;
        MappedFile file = files.lists();
        if (byteCount > RecordChecksums.MAX_LIST_BYTES) {

            impactVerifier = new RangeVerifier(file);
            blockVerifier = new RangeVerifier(file);
            return layout.openList(memory, offset, new RangeVerifier(file));
        }
        file.loadRange(offset, byteCount);
        if (RecordChecksums.computeListChecksum(memory, offset, (int) byteCount) != header.listChecksum()) {
            throw new CorruptIndexException("checksum mismatch in the list at offset " + offset, files.listsName());
        }
        return layout.openList(memory, offset, RangeVerifier.VERIFIED);
    }

    public ImpactsEnum openCursor() throws IOException {
        return new MappedPostingsEnum(this);
    }

    /** Returns null if the field has no positions. */
    public @Nullable PositionCursor openPositions() {
        return MappedPostingsFormat.hasPositions(options) ? new PositionCursor(this, files.positions()) : null;
    }

    /** Counts each bit of the frequencies in a whole word of impacts at once. */
    long sumFrequencies(int fromIndex, int toIndex) throws IOException {
        long sum = (long) toIndex - fromIndex;
        int normBits = header.normBits();
        long bitOffset = (long) fromIndex * impactBits;
        long endBitOffset = normBits == impactBits ? bitOffset : (long) toIndex * impactBits;
        verifyImpacts(fromIndex, toIndex);
        long firstBits = FIRST_BITS_BY_WIDTH[impactBits];
        for (int step = Long.bitCount(firstBits) * impactBits; bitOffset < endBitOffset; bitOffset += step) {
            long word = memory.get(LONG_LAYOUT, impactsOffset + (bitOffset >>> 3)) >>> (bitOffset & 7);
            long mask = firstBits & ((1L << Math.min(step, endBitOffset - bitOffset)) - 1);
            for (int bit = normBits; bit < impactBits; bit++) {
                sum += (long) Long.bitCount((word >>> bit) & mask) << (bit - normBits);
            }
        }
        return sum;
    }

    private static long markFirstBits(int width) {
        long bits = 0;
        for (int bit = 0; width > 0 && bit + width <= Long.SIZE - Byte.SIZE; bit += width) {
            bits |= 1L << bit;
        }
        return bits;
    }

    public int readImpact(int index) throws IOException {
        verifyImpacts(index, index + 1);
        return readVerifiedImpact(index);
    }

    /** Replaces each of the first {@code count} ascending {@code indexes} with its posting's impact. */
    public void readImpacts(int[] indexes, int count) throws IOException {
        if (count > 0 && indexes[count - 1] - indexes[0] <= (long) count * MIN_POSTINGS_PER_SEPARATE_READ) {
            verifyImpacts(indexes[0], indexes[count - 1] + 1);
        } else {
            for (int i = 0; i < count; i++) {
                verifyImpacts(indexes[i], indexes[i] + 1);
            }
        }
        for (int i = 0; i < count; i++) {
            indexes[i] = readVerifiedImpact(indexes[i]);
        }
    }

    /** Writes the impact of each posting. */
    public void readAllImpacts(int[] impacts) throws IOException {
        verifyImpacts(0, header.docFreq());
        for (int i = 0; i < header.docFreq(); i++) {
            impacts[i] = readVerifiedImpact(i);
        }
    }

    private void verifyImpacts(int fromIndex, int toIndex) throws IOException {
        impactVerifier.verifyBytes(
                impactsOffset + (((long) fromIndex * impactBits) >>> 3),
                impactsOffset + (((long) toIndex * impactBits) >>> 3) + 1);
    }

    private int readVerifiedImpact(int index) {
        long bitOffset = (long) index * impactBits;
        int code = BitWriter.extractBits(
                memory.get(LONG_LAYOUT, impactsOffset + (bitOffset >>> 3)), bitOffset, impactBits);
        int normBits = header.normBits();
        return encodeImpact((code >>> normBits) + 1, header.minNorm() + (code & ((1 << normBits) - 1)));
    }

    /** Reads the frequencies of {@code count} postings from {@code fromIndex}, and returns their sum, which must fit an int. */
    int readFrequencies(int fromIndex, int count, int[] frequencies) throws IOException {
        long bitOffset = impactsOffset * Byte.SIZE + (long) fromIndex * impactBits;
        impactVerifier.verifyBytes(bitOffset >>> 3, ((bitOffset + (count - 1L) * impactBits) >>> 3) + Long.BYTES);
        int sum = 0;
        for (int i = 0; i < count; i++, bitOffset += impactBits) {
            int code = BitWriter.extractBits(memory.get(LONG_LAYOUT, bitOffset >>> 3), bitOffset, impactBits);
            frequencies[i] = (code >>> header.normBits()) + 1;
            sum += frequencies[i];
        }
        return sum;
    }

    /** Returns an impact that scores at least as much as each of the list's. */
    public int getMaxImpact() {
        return encodeImpact(header.maxFrequency(), header.minNorm());
    }

    /** Returns an impact that scores at least as much as each of the postings of {@code block}. */
    public int readMaxImpact(int block) throws IOException {
        if (!MappedPostingsFormat.hasFrequencies(options)) {
            return getMaxImpact();
        }
        int impact = (int) readBlock(block) & ((1 << POSITION_BITS_SHIFT) - 1);
        return decodeFrequency(impact) == SATURATED_FREQUENCY ? getMaxImpact() : impact;
    }

    int readPositionBits(int block) throws IOException {
        return ((int) readBlock(block) & ((1 << POSITION_OFFSET_SHIFT) - 1)) >>> POSITION_BITS_SHIFT;
    }

    long readPositionOffset(int block) throws IOException {
        return readBlock(block) >>> POSITION_OFFSET_SHIFT;
    }

    private long readBlock(int block) throws IOException {
        long offset = blocksOffset + (long) block * Long.BYTES;
        blockVerifier.verifyBytes(offset, offset + Long.BYTES);
        return memory.get(LONG_LAYOUT, offset);
    }
}
