package dev.tidemark.index.search.execution;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Adds scores as doubles, as Lucene does. */
record SumScorer(Workspace workspace, List<BatchScorer> scorers) implements BatchScorer {
    @Override
    public void computeScores(int[] docIds, int count, double minScore, float[] scores) throws IOException {
        double[] sums = workspace.doubles.acquireElement();
        Arrays.fill(sums, 0, count, 0);
        for (BatchScorer scorer : scorers) {
            workspace.maybeCheckDeadline();
            scorer.computeScores(docIds, count, 0, scores);
            for (int i = 0; i < count; i++) {
                sums[i] += scores[i];
            }
        }
        for (int i = 0; i < count; i++) {
            scores[i] = (float) sums[i];
        }
        workspace.doubles.releaseElement();
    }
}
