package dev.tidemark.index.merge;

import dev.tidemark.index.postings.BlockPostingsEnum;
import dev.tidemark.index.postings.MappedPostings;
import dev.tidemark.index.postings.PostingBlock;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.Terms;

/** Interleaves the postings that the inputs of a merge have for one term. For ten inputs, a minimum without branches is cheaper than a heap. */
final class MergedPostings extends BlockPostingsEnum {
    private final MergeInput[] inputs;

    /** For each input with further postings, the next doc id in the high half, and the input's index in the low half. */
    private final long[] heads;

    /** The inputs of {@code heads}. */
    private final MergeInput[] openInputs;

    private int openCount;

    MergedPostings(Terms field, List<MergeInput> inputs) {
        super(field.hasFreqs(), field.hasPositions());
        this.inputs = inputs.toArray(MergeInput[]::new);
        openInputs = new MergeInput[inputs.size()];
        heads = new long[inputs.size()];
    }

    /** Starts on the current term of the inputs whose indexes are the first {@code matchCount} of {@code matches}. */
    void openTerm(int[] matches, int matchCount, int flags) throws IOException {
        resetCursor();
        openCount = 0;
        for (int match = 0; match < matchCount; match++) {
            MergeInput input = inputs[matches[match]];
            int docId = input.openPostings(flags);
            if (docId != NO_MORE_DOCS) {
                openInputs[openCount] = input;
                heads[openCount] = (long) docId << Integer.SIZE | openCount;
                openCount++;
            }
        }
    }

    @Override
    public int readBlock(PostingBlock block) throws IOException {
        int count = 0;
        for (; count < MappedPostings.BLOCK_SIZE && openCount > 0; count++) {
            long minimum = heads[0];
            for (int index = 1; index < openCount; index++) {
                long difference = heads[index] - minimum;
                minimum += difference & (difference >> 63);
            }
            int index = (int) minimum;
            int docId = openInputs[index].movePosting(block, count);
            if (docId == NO_MORE_DOCS) {
                openCount--;
                openInputs[index] = openInputs[openCount];
                docId = (int) (heads[openCount] >>> Integer.SIZE);
            }
            heads[index] = (long) docId << Integer.SIZE | index;
        }
        return count;
    }
}
