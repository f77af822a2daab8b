package dev.tidemark.index.search.execution;

import java.io.IOException;

/** The scores of a clause in one segment. Doc ids ascend within and across calls. Not thread-safe. */
public interface BatchScorer {
    /**
     * Writes the scores of the first {@code count} {@code docIds}, of which there is at least one. A score that is below
     * {@code minScore} may be written too low.
     */
    void computeScores(int[] docIds, int count, double minScore, float[] scores) throws IOException;
}
