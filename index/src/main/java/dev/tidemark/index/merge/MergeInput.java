package dev.tidemark.index.merge;

import dev.tidemark.index.postings.MappedPostings;
import dev.tidemark.index.postings.MappedPostingsEnum;
import dev.tidemark.index.postings.PostingBlock;
import dev.tidemark.index.runtime.YieldCounter;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * One field of one input of a merge. Postings are decoded a batch at a time, and their doc ids are mapped in a loop of
 * its own, in which the processor overlaps the cache misses.
 */
final class MergeInput implements TermCursor {
    private static final int BATCH_DOC_COUNT = 128;

    /** A batch ends with the document that reaches this many positions. */
    private static final int BATCH_POSITION_COUNT = 4096;

    private final TermsEnum terms;
    private final DocIdMap docIdMap;
    private final boolean hasFrequencies;
    private final YieldCounter yields = new YieldCounter();
    private final boolean hasPositions;

    private @Nullable PostingsEnum postings;
    private int undecodedDocCount;

    private final int[] docIds = new int[BATCH_DOC_COUNT];
    private final int[] frequencies = new int[BATCH_DOC_COUNT];
    private final int[] positionStarts = new int[BATCH_DOC_COUNT];
    private int[] positions = new int[BATCH_POSITION_COUNT];
    private int batchDocCount;
    private int docIndex;

    MergeInput(Terms field, DocIdMap docIdMap) throws IOException {
        terms = field.iterator();
        hasFrequencies = field.hasFreqs();
        hasPositions = field.hasPositions();
        this.docIdMap = docIdMap;
    }

    @Override
    public @Nullable BytesRef readTerm() throws IOException {
        return terms.next();
    }

    /** Moves to the first selected document of the current term, and returns its new doc id or {@code NO_MORE_DOCS}. */
    int openPostings(int flags) throws IOException {
        postings = terms.postings(postings, flags);
        undecodedDocCount = terms.docFreq();
        return readBatch();
    }

    /** Copies the current posting to {@code blockIndex} of {@code block}, and returns the next new doc id or {@code NO_MORE_DOCS}. */
    int movePosting(PostingBlock block, int blockIndex) throws IOException {
        block.docIds[blockIndex] = docIds[docIndex];
        block.frequencies[blockIndex] = frequencies[docIndex];
        block.addPositions(positions, positionStarts[docIndex], frequencies[docIndex]);
        return ++docIndex < batchDocCount ? docIds[docIndex] : readBatch();
    }

    private int readBatch() throws IOException {
        while (undecodedDocCount > 0) {

            mapBatch(decodeBatch(Objects.requireNonNull(postings)));
            if (batchDocCount > 0) {
                return docIds[0];
            }
        }
        return DocIdSetIterator.NO_MORE_DOCS;
    }

    /** Returns the count of documents, deleted ones included. */
    private int decodeBatch(PostingsEnum source) throws IOException {
        if (source instanceof MappedPostingsEnum mapped
                && mapped.getMaxFrequency() <= BATCH_POSITION_COUNT / MappedPostings.BLOCK_SIZE) {
            return decodeBlock(mapped);
        }
        int maxDocCount = Math.min(undecodedDocCount, BATCH_DOC_COUNT);
        int docCount = 0;
        int positionCount = 0;
        for (; docCount < maxDocCount && positionCount < BATCH_POSITION_COUNT; docCount++) {
            docIds[docCount] = source.nextDoc();
            int frequency = hasFrequencies ? source.freq() : 1;
            frequencies[docCount] = frequency;
            positionStarts[docCount] = positionCount;
            if (hasPositions) {
                if (positions.length < positionCount + frequency) {
                    positions = ArrayUtil.grow(positions, positionCount + frequency);
                }
                for (int index = 0; index < frequency; index++) {
                    positions[positionCount++] = source.nextPosition();
                }
            }
        }
        undecodedDocCount -= docCount;
        return docCount;
    }

    private int decodeBlock(MappedPostingsEnum source) throws IOException {
        int docCount = source.readBlock(docIds, frequencies, positions);
        int positionCount = 0;
        for (int index = 0; index < docCount; index++) {
            positionStarts[index] = positionCount;
            positionCount += frequencies[index];
        }
        undecodedDocCount -= docCount;
        return docCount;
    }

    private void mapBatch(int docCount) {
        yields.countSteps(docCount);
        int liveCount = 0;
        for (int index = 0; index < docCount; index++) {
            int docId = docIds[index];
            docIds[liveCount] = docId;
            frequencies[liveCount] = frequencies[index];
            positionStarts[liveCount] = positionStarts[index];
            // A branch would be unpredictable.
            liveCount += docIdMap.getSelectionBit(docId);
        }
        for (int index = 0; index < liveCount; index++) {
            docIds[index] = docIdMap.getNewDocId(docIds[index]);
        }
        batchDocCount = liveCount;
        docIndex = 0;
    }
}
