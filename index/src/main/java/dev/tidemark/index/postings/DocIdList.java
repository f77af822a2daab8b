package dev.tidemark.index.postings;

import java.io.IOException;

/**
 * The ascending doc ids of one term, deleted documents included. The index of a posting is its rank in that order. A list
 * has no cursor, so calls may come in any order. Not thread-safe.
 */
public interface DocIdList {
    /** Returns the number of postings before {@code docId}, which is not negative and may exceed the segment. */
    int countPostingsBefore(int docId) throws IOException;

    /**
     * Reads the doc ids of {@code count} postings from {@code fromIndex}. {@code count} is positive. {@code minDocId} is
     * at most the first of those doc ids, and the call is cheaper the closer it is. It may overwrite all of {@code docIds}.
     */
    void readDocIds(int fromIndex, int count, int minDocId, int[] docIds) throws IOException;

    /**
     * Writes the index of each of the first {@code count} {@code docIds} to {@code indexes}, or -1 if the list lacks it.
     * The doc ids are from {@code minDocId} to {@code maxDocId}, which are in the segment. They may be in any order, and {@code count} is positive. The two arrays are distinct.
     */
    void findIndexes(int[] docIds, int count, int minDocId, int maxDocId, int[] indexes) throws IOException;
}
