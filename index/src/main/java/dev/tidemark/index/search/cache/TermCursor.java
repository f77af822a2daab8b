package dev.tidemark.index.search.cache;

import java.io.IOException;
import org.apache.lucene.search.similarities.Similarity.SimScorer;

/**
 * The postings of one term in one segment, deleted documents included, for one search. A search calls either {@link
 * #readDocuments} or {@link #retainDocuments}. Doc ids ascend within and across the calls of each method.
 */
public sealed interface TermCursor permits HeapPostings.Cursor, LuceneTermCursor {
    int getDocFreq();

    /** Counts the documents whose bit in {@code liveWords} is set. It does not move the cursor. */
    int countLiveDocuments(long[] liveWords) throws IOException;

    /** Reads the next doc ids, and returns their number, which is less than {@code maxCount} only at the end. */
    int readDocuments(int[] docIds, int maxCount) throws IOException;

    /** Keeps those of the first {@code count} {@code docIds} that have the term, and returns how many. */
    int retainDocuments(int[] docIds, int count) throws IOException;

    /** Adds the term's score to {@code scores} for the first {@code count} {@code docIds}, which all have the term. */
    void addScores(int[] docIds, int count, SimScorer scorer, double[] scores) throws IOException;
}
