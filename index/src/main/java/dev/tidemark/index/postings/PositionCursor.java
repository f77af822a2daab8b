package dev.tidemark.index.postings;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** Reads the positions of a {@link MappedPostings}. Postings may come in any order, but ascending ones are cheapest. Not thread-safe. */
public final class PositionCursor {
    private final MappedPostings postings;
    private final MemorySegment memory;
    private final RangeVerifier verifier;

    /** The posting after the current one. */
    private int nextIndex;

    // The bit offsets of the current posting's next position, and of the end of its positions.
    private long bitOffset;
    private long endBitOffset;
    private int positionBits;

    PositionCursor(MappedPostings postings, MappedFile file) {
        this.postings = postings;
        memory = file.getMemory();
        verifier = new RangeVerifier(file);
    }

    /** Moves to the posting at {@code index}, and returns its number of positions. */
    public int seekPosting(int index) throws IOException {
        int block = index / MappedPostings.BLOCK_SIZE;
        if (nextIndex <= block * MappedPostings.BLOCK_SIZE || nextIndex > index) {
            nextIndex = block * MappedPostings.BLOCK_SIZE;
            positionBits = postings.readPositionBits(block);
            endBitOffset = postings.readPositionOffset(block) * Byte.SIZE;
        }
        int frequency = MappedPostings.decodeFrequency(postings.readImpact(index));
        bitOffset = endBitOffset + (nextIndex == index ? 0 : postings.sumFrequencies(nextIndex, index) * positionBits);
        endBitOffset = bitOffset + (long) frequency * positionBits;
        nextIndex = index + 1;
        verifier.verifyBytes(bitOffset >>> 3, (endBitOffset >>> 3) + 1);
        return frequency;
    }

    /** Reads all {@code count} positions of {@code block}, without moving this cursor. */
    void readBlock(int block, int count, int[] positions) throws IOException {
        int bitCount = postings.readPositionBits(block);
        long offset = postings.readPositionOffset(block) * Byte.SIZE;
        verifier.verifyBytes(offset >>> 3, ((offset + (long) count * bitCount) >>> 3) + 1);
        for (int i = 0; i < count; i++, offset += bitCount) {
            positions[i] = BitWriter.extractBits(memory.get(MappedFile.LONG_LAYOUT, offset >>> 3), offset, bitCount);
        }
    }

    public int readNextPosition() {
        int position =
                BitWriter.extractBits(memory.get(MappedFile.LONG_LAYOUT, bitOffset >>> 3), bitOffset, positionBits);
        bitOffset += positionBits;
        return position;
    }
}
