package dev.tidemark.index.postings;

import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Postings for a writer, which reads them once: by blocks, or one by one if it is Lucene's. No mapping indexes offsets or payloads. */
public abstract class BlockPostingsEnum extends PostingsEnum implements PostingBlock.Source {
    private final PostingBlock block;
    private int postingCount;
    private int postingIndex;
    private int positionIndex;
    private int endPositionIndex;
    private int docId;

    protected BlockPostingsEnum(boolean hasFrequencies, boolean hasPositions) {
        block = new PostingBlock(hasFrequencies, hasPositions);
    }

    /** Precedes the postings of each term. */
    protected final void resetCursor() {
        postingCount = MappedPostings.BLOCK_SIZE;
        postingIndex = postingCount - 1;
        docId = -1;
    }

    @Override
    public final int nextDoc() throws IOException {
        if (++postingIndex == MappedPostings.BLOCK_SIZE) {
            postingCount = block.readPostings(this);
            postingIndex = 0;
            endPositionIndex = 0;
        }
        docId = postingIndex < postingCount ? block.docIds[postingIndex] : NO_MORE_DOCS;
        positionIndex = endPositionIndex;
        endPositionIndex += block.frequencies[postingIndex];
        return docId;
    }

    @Override
    public final int docID() {
        return docId;
    }

    @Override
    public final int freq() {
        return block.frequencies[postingIndex];
    }

    @Override
    public final int nextPosition() {
        return block.getPositions()[positionIndex++];
    }

    @Override
    public final int advance(int target) throws IOException {
        return slowAdvance(target);
    }

    @Override
    public final long cost() {
        return NO_MORE_DOCS;
    }

    @Override
    public final int startOffset() {
        return -1;
    }

    @Override
    public final int endOffset() {
        return -1;
    }

    @Override
    public final @Nullable BytesRef getPayload() {
        return null;
    }
}
