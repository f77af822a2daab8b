package dev.tidemark.index.merge;

import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Interleaves the postings that the inputs of a merge have for one term. For the ten inputs of a merge, a minimum without
 * branches is cheaper than a heap. No mapping indexes offsets or payloads.
 */
final class MergedPostings extends PostingsEnum {
    private final MergeInput[] inputs;

    /** The doc id of each input in the high half, and its index in the low half. */
    private final long[] heads;

    private int inputCount;
    private int inputIndex;
    private int docId;
    private int positionIndex;

    MergedPostings(MergeInput[] inputs) {
        this.inputs = inputs;
        heads = new long[inputs.length];
    }

    /** Starts on the current term of the first {@code matchCount} inputs. */
    void openTerm(int matchCount, int flags) throws IOException {
        inputCount = matchCount;
        for (int index = 0; index < inputCount; index++) {
            inputs[index].openPostings(flags);
        }
        // The first call of nextDoc advances input 0.
        for (int index = 1; index < inputCount; index++) {
            advanceInput(index);
        }
        inputIndex = 0;
        docId = -1;
    }

    @Override
    public int nextDoc() throws IOException {
        advanceInput(inputIndex);
        long minimum = heads[0];
        for (int index = 1; index < inputCount; index++) {
            long difference = heads[index] - minimum;
            minimum += difference & (difference >> 63);
        }
        inputIndex = (int) minimum;
        docId = (int) (minimum >>> Integer.SIZE);
        positionIndex = 0;
        return docId;
    }

    @Override
    public int docID() {
        return docId;
    }

    @Override
    public int advance(int target) throws IOException {
        return slowAdvance(target);
    }

    @Override
    public long cost() {
        return NO_MORE_DOCS;
    }

    @Override
    public int freq() {
        return inputs[inputIndex].getFrequency();
    }

    @Override
    public int nextPosition() {
        return inputs[inputIndex].getPosition(positionIndex++);
    }

    @Override
    public int startOffset() {
        return -1;
    }

    @Override
    public int endOffset() {
        return -1;
    }

    @Override
    public @Nullable BytesRef getPayload() {
        return null;
    }

    private void advanceInput(int index) throws IOException {
        heads[index] = (long) inputs[index].advanceDocument() << Integer.SIZE | index;
    }
}
