package dev.tidemark.index.search.execution;

import java.io.IOException;

/** Passes a sparse batch to {@code scorer} in blocks, so that each is bounded by its own range of doc ids. */
record BlockwiseScorer(Workspace workspace, BatchScorer scorer, int maxDoc) implements BatchScorer {
    /** Scoring this many documents costs several times as much as computing a bound. */
    private static final int MIN_BLOCK_SIZE = 32;

    private static final int MAX_BLOCKS_PER_SEGMENT = 12;

    @Override
    public void computeScores(int[] docIds, int count, double minScore, float[] scores) throws IOException {
        int[] blockDocIds = workspace.ints.acquireElement();
        float[] blockScores = workspace.floats.acquireElement();
        for (int start = 0; start < count; ) {
            int end = Math.max(
                    start + MIN_BLOCK_SIZE,
                    Matcher.findCeilingIndex(docIds, count, docIds[start] + maxDoc / MAX_BLOCKS_PER_SEGMENT));
            int length = minScore == 0 || end + MIN_BLOCK_SIZE / 2 > count ? count - start : end - start;
            System.arraycopy(docIds, start, blockDocIds, 0, length);
            scorer.computeScores(blockDocIds, length, minScore, blockScores);
            System.arraycopy(blockScores, 0, scores, start, length);
            start += length;
        }
        workspace.floats.releaseElement();
        workspace.ints.releaseElement();
    }
}
