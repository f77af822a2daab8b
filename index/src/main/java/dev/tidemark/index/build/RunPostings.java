package dev.tidemark.index.build;

import static dev.tidemark.index.postings.MappedPostings.BLOCK_SIZE;

import dev.tidemark.index.postings.BlockPostingsEnum;
import dev.tidemark.index.postings.PostingBlock;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.Terms;

/** Concatenates the occurrences that consecutive runs have for one term. */
final class RunPostings extends BlockPostingsEnum {
    private static final int INITIAL_CAPACITY = 1024;

    private final List<RunPostingsFile.Cursor> runs;
    private int[] matches = new int[0];
    private int matchCount;
    private int matchIndex;

    // The buffered occurrences.
    private int[] docIds = new int[INITIAL_CAPACITY];
    private int[] positions = new int[INITIAL_CAPACITY];
    private int occurrenceCount;

    /** The first occurrence of each buffered posting, and then their count. The last posting may continue beyond the buffer. */
    private int[] starts = new int[INITIAL_CAPACITY + 1];

    private int postingCount;
    private int postingIndex;

    RunPostings(Terms field, List<RunPostingsFile.Cursor> runs) {
        super(field.hasFreqs(), field.hasPositions());
        this.runs = runs;
    }

    /** Starts on the current term of the runs whose ascending indexes are the first {@code runCount} of {@code runIndexes}. */
    void openTerm(int[] runIndexes, int runCount) {
        resetCursor();
        matches = runIndexes;
        matchCount = runCount;
        matchIndex = 0;
        occurrenceCount = 0;
        postingCount = 0;
        postingIndex = 0;
        starts[0] = 0;
    }

    @Override
    public int readBlock(PostingBlock block) throws IOException {
        while (postingCount - postingIndex <= BLOCK_SIZE && matchIndex < matchCount) {
            fillBuffer();
        }
        int count = Math.min(BLOCK_SIZE, postingCount - postingIndex);
        for (int index = 0; index < count; index++) {
            int start = starts[postingIndex + index];
            block.docIds[index] = docIds[start];
            block.frequencies[index] = starts[postingIndex + index + 1] - start;
        }
        block.addPositions(positions, starts[postingIndex], starts[postingIndex + count] - starts[postingIndex]);
        postingIndex += count;
        return count;
    }

    private void fillBuffer() throws IOException {
        int keptStart = starts[postingIndex];
        occurrenceCount -= keptStart;
        if (2 * occurrenceCount > docIds.length) {
            docIds = Arrays.copyOf(docIds, 2 * docIds.length);
            positions = Arrays.copyOf(positions, docIds.length);
            starts = new int[docIds.length + 1];
        }
        if (occurrenceCount > 0) {
            System.arraycopy(docIds, keptStart, docIds, 0, occurrenceCount);
            System.arraycopy(positions, keptStart, positions, 0, occurrenceCount);
        }
        while (occurrenceCount < docIds.length && matchIndex < matchCount) {
            occurrenceCount += runs.get(matches[matchIndex])
                    .readOccurrences(docIds, positions, occurrenceCount, docIds.length - occurrenceCount);
            matchIndex += occurrenceCount < docIds.length ? 1 : 0;
        }
        findPostings();
    }

    private void findPostings() {
        int count = 0;
        int previousDocId = -1;
        for (int index = 0; index < occurrenceCount; index++) {
            starts[count] = index;
            // A branch would be unpredictable.
            count += (previousDocId - docIds[index]) >>> (Integer.SIZE - 1);
            previousDocId = docIds[index];
        }
        starts[count] = occurrenceCount;
        postingCount = count;
        postingIndex = 0;
    }
}
