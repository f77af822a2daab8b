package dev.tidemark.index.build;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Concatenates the slices that consecutive runs have for one term. */
final class RunPostings extends PostingsEnum {
    private static final int INITIAL_CAPACITY = 2048;

    private final List<RunPostingsFile.Cursor> slices;
    private int sliceIndex;

    // The buffered occurrences. They include all of the current document's.
    private int[] docIds = new int[INITIAL_CAPACITY];
    private int[] positions = new int[INITIAL_CAPACITY];
    private int bufferedCount;

    private int startIndex;
    private int endIndex;
    private int positionIndex;
    private int docId;

    RunPostings(List<RunPostingsFile.Cursor> slices) {
        this.slices = slices;
    }

    /** Starts on the cursors that the list of the constructor has now. */
    void openTerm() {
        sliceIndex = 0;
        bufferedCount = 0;
        endIndex = 0;
        docId = -1;
    }

    @Override
    public int nextDoc() throws IOException {
        startIndex = endIndex;
        if (endIndex == bufferedCount && !fillBuffer()) {
            docId = NO_MORE_DOCS;
            return docId;
        }
        docId = docIds[startIndex];
        do {
            endIndex++;
        } while ((endIndex < bufferedCount || fillBuffer()) && docIds[endIndex] == docId);
        positionIndex = startIndex;
        return docId;
    }

    /** Keeps the occurrences from {@code startIndex} on, and returns false if there is no further one. */
    private boolean fillBuffer() throws IOException {
        if (sliceIndex == slices.size()) {
            return false;
        }
        int keptCount = bufferedCount - startIndex;
        if (2 * keptCount > docIds.length) {
            docIds = Arrays.copyOf(docIds, 2 * docIds.length);
            positions = Arrays.copyOf(positions, docIds.length);
        }
        System.arraycopy(docIds, startIndex, docIds, 0, keptCount);
        System.arraycopy(positions, startIndex, positions, 0, keptCount);
        startIndex = 0;
        endIndex = keptCount;
        bufferedCount = keptCount;
        while (bufferedCount < docIds.length && sliceIndex < slices.size()) {
            bufferedCount += slices.get(sliceIndex)
                    .readOccurrences(docIds, positions, bufferedCount, docIds.length - bufferedCount);
            sliceIndex += bufferedCount < docIds.length ? 1 : 0;
        }
        return bufferedCount > keptCount;
    }

    @Override
    public int freq() {
        return endIndex - startIndex;
    }

    @Override
    public int nextPosition() {
        return positions[positionIndex++];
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
}
