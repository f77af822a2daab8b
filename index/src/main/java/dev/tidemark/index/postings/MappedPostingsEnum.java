package dev.tidemark.index.postings;

import static dev.tidemark.index.postings.MappedPostings.BLOCK_SIZE;

import java.io.IOException;
import org.apache.lucene.index.FreqAndNormBuffer;
import org.apache.lucene.index.Impacts;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Lucene's cursor over a {@link MappedPostings}, for merges, phrases and Lucene's own scorers. Not thread-safe. */
public final class MappedPostingsEnum extends ImpactsEnum {
    /** Few doc ids are decoded after a skip, since another skip usually follows. */
    private static final int DOC_COUNT_AFTER_SKIP = 8;

    private final MappedPostings postings;
    private final DocIdList docIds;

    /** Null if the field has no positions. */
    private final @Nullable PositionCursor positions;

    // The doc ids of the postings from bufferStart to before bufferEnd.
    private final int[] buffer;
    private int bufferStart;
    private int bufferEnd;

    private int index = -1;
    private int docId = -1;

    /** The posting whose positions were last read. */
    private int positionedIndex = -1;

    MappedPostingsEnum(MappedPostings postings) throws IOException {
        this.postings = postings;
        docIds = postings.getDocIds();
        positions = postings.openPositions();
        buffer = new int[Math.min(2 * BLOCK_SIZE, postings.getDocFreq())];
    }

    /** Returns the highest frequency in the list. */
    public int getMaxFrequency() {
        return MappedPostings.decodeFrequency(postings.getMaxImpact());
    }

    /**
     * Reads the next block, which must exist, and returns its count of postings. No other method may have moved this
     * cursor. {@code blockPositions} receives the positions of one posting after another, if the field has any.
     */
    public int readBlock(int[] blockDocIds, int[] frequencies, int[] blockPositions) throws IOException {
        int startIndex = index + 1;
        int count = Math.min(BLOCK_SIZE, postings.getDocFreq() - startIndex);
        docIds.readDocIds(startIndex, count, docId + 1, blockDocIds);
        index += count;
        docId = blockDocIds[count - 1];
        int positionCount = postings.readFrequencies(startIndex, count, frequencies);
        if (positions != null) {
            positions.readBlock(startIndex / BLOCK_SIZE, positionCount, blockPositions);
        }
        return count;
    }

    @Override
    public int docID() {
        return docId;
    }

    @Override
    public int nextDoc() throws IOException {
        index++;
        docId = index < bufferEnd ? buffer[index - bufferStart] : fillBuffer(docId + 1, buffer.length);
        return docId;
    }

    @Override
    public int advance(int target) throws IOException {
        if (bufferEnd > 0 && target <= buffer[bufferEnd - 1 - bufferStart]) {
            do {
                docId = buffer[++index - bufferStart];
            } while (docId < target);
        } else {
            index = docIds.countPostingsBefore(target);
            docId = fillBuffer(target, DOC_COUNT_AFTER_SKIP);
        }
        return docId;
    }

    /** Returns the doc id at {@code index}, or {@code NO_MORE_DOCS}. */
    private int fillBuffer(int minDocId, int maxCount) throws IOException {
        int count = Math.min(maxCount, postings.getDocFreq() - index);
        if (count <= 0) {
            return NO_MORE_DOCS;
        }
        docIds.readDocIds(index, count, minDocId, buffer);
        bufferStart = index;
        bufferEnd = index + count;
        return buffer[0];
    }

    @Override
    public long cost() {
        return postings.getDocFreq();
    }

    @Override
    public int freq() throws IOException {
        return MappedPostings.decodeFrequency(postings.readImpact(index));
    }

    @Override
    public int nextPosition() throws IOException {
        if (positions == null) {
            return -1;
        }
        if (positionedIndex != index) {
            positions.seekPosting(index);
            positionedIndex = index;
        }
        return positions.readNextPosition();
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

    @Override
    public void advanceShallow(int target) {}

    /** Returns one bound for the whole list. */
    @Override
    public Impacts getImpacts() {
        FreqAndNormBuffer bound = new FreqAndNormBuffer();
        int impact = postings.getMaxImpact();
        // Lucene's norms are sign-extended bytes.
        bound.add(MappedPostings.decodeFrequency(impact), (byte) MappedPostings.decodeNorm(impact));
        return new Impacts() {
            @Override
            public int numLevels() {
                return 1;
            }

            @Override
            public int getDocIdUpTo(int level) {
                return NO_MORE_DOCS;
            }

            @Override
            public FreqAndNormBuffer getImpacts(int level) {
                return bound;
            }
        };
    }
}
