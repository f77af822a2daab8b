package dev.tidemark.index.memory;

import java.util.Arrays;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/** Iterates over the result of {@link OccurrenceStore.View#readOccurrences}. */
final class MemoryPostings extends PostingsEnum {
    /** From this term frequency on, the end of a document's occurrences is found by binary search. */
    private static final int MAX_SCANNED_COUNT = 16;

    private final long[] occurrences;
    private final int listEndIndex;
    private final int cost;
    private int docId = -1;
    private int startIndex;
    private int endIndex;
    private int positionIndex;

    MemoryPostings(LongsRef list) {
        occurrences = list.longs;
        endIndex = list.offset;
        listEndIndex = list.offset + list.length;
        cost = list.length;
    }

    @Override
    public int docID() {
        return docId;
    }

    @Override
    public int nextDoc() {
        startIndex = endIndex;
        positionIndex = endIndex;
        docId = getDocId(startIndex);
        while (endIndex < listEndIndex && getDocId(endIndex) == docId) {
            endIndex = endIndex - startIndex < MAX_SCANNED_COUNT ? endIndex + 1 : findFirstIndex(docId + 1);
        }
        return docId;
    }

    @Override
    public int advance(int target) {
        if (getDocId(endIndex) < target) {
            endIndex = findFirstIndex(target);
        }
        return nextDoc();
    }

    @Override
    public long cost() {
        return cost;
    }

    @Override
    public int freq() {
        return endIndex - startIndex;
    }

    @Override
    public int nextPosition() {
        return (int) occurrences[positionIndex++];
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

    private int findFirstIndex(int minDocId) {
        // No occurrence has the position -1, so the search misses just before the first one of minDocId.
        long key = ((long) minDocId << Integer.SIZE) - 1;
        return -Arrays.binarySearch(occurrences, endIndex, listEndIndex, key) - 1;
    }

    private int getDocId(int index) {
        return index < listEndIndex ? (int) (occurrences[index] >>> Integer.SIZE) : NO_MORE_DOCS;
    }
}
