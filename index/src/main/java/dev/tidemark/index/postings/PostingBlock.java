package dev.tidemark.index.postings;

import static dev.tidemark.index.postings.MappedPostings.BLOCK_SIZE;

import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.ArrayUtil;

/** Up to {@link MappedPostings#BLOCK_SIZE} consecutive postings of one term, as the writer receives them. Not thread-safe. */
public final class PostingBlock {
    public final int[] docIds = new int[BLOCK_SIZE];

    /** Each is 1 if the field has no frequencies. */
    public final int[] frequencies = new int[BLOCK_SIZE];

    private final boolean hasFrequencies;
    private final boolean hasPositions;
    private int[] positions = new int[BLOCK_SIZE];
    private int positionCount;

    /** A {@link PostingsEnum} that fills a block without a call per posting. */
    public interface Source {
        /** Fills the empty {@code block}, and returns its count of postings, which is below {@code BLOCK_SIZE} only at the end. */
        int readBlock(PostingBlock block) throws IOException;
    }

    public PostingBlock(boolean hasFrequencies, boolean hasPositions) {
        this.hasFrequencies = hasFrequencies;
        this.hasPositions = hasPositions;
    }

    /** Replaces the content with the next of {@code postings}, and returns their count, which is below {@code BLOCK_SIZE} only at the end. */
    public int readPostings(PostingsEnum postings) throws IOException {
        positionCount = 0;
        if (postings instanceof Source source) {
            return source.readBlock(this);
        }
        int count = 0;
        for (; count < BLOCK_SIZE && postings.nextDoc() != PostingsEnum.NO_MORE_DOCS; count++) {
            int frequency = hasFrequencies ? postings.freq() : 1;
            docIds[count] = postings.docID();
            frequencies[count] = frequency;
            if (hasPositions) {
                reservePositions(frequency);
                for (int i = 0; i < frequency; i++) {
                    positions[positionCount++] = postings.nextPosition();
                }
            }
        }
        return count;
    }

    /** Appends {@code count} positions, if the field has any. */
    public void addPositions(int[] source, int offset, int count) {
        if (!hasPositions) {
            return;
        }
        reservePositions(count);
        if (count == 1) {
            positions[positionCount] = source[offset];
        } else {
            System.arraycopy(source, offset, positions, positionCount, count);
        }
        positionCount += count;
    }

    /** Returns the positions of one posting after another. */
    int[] getPositions() {
        return positions;
    }

    int getPositionCount() {
        return positionCount;
    }

    private void reservePositions(int count) {
        if (positions.length < positionCount + count) {
            positions = ArrayUtil.grow(positions, positionCount + count);
        }
    }
}
