package dev.tidemark.index.search.execution;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads the matches of a clause of terms before the other clauses are opened. In a small segment there usually are none, or
 * none that is competitive, and opening the filters costs more than finding that out.
 */
final class EagerMatches {
    /** With more estimated matches and no minimum score, an empty result is unlikely. */
    private static final int MAX_ESTIMATED_COUNT = 4;

    /** Scoring more matches costs more than opening the filters, which may remove most of them. */
    private static final int MAX_SCORED_COUNT = 256;

    private EagerMatches() {}

    /** Returns {@code matcher}, which {@code clause} has opened with the same arguments, or a replacement for it. */
    static @Nullable Matcher maybeReadMatches(
            Plan clause, Matcher matcher, DocRange range, long leadCost, double minScore) throws IOException {
        if (range.start() >= range.end()
                || matcher.getCost() > Math.min(leadCost, Workspace.BATCH_SIZE / 2)
                || (minScore == 0 && matcher.estimateMatchCount(range) > MAX_ESTIMATED_COUNT)) {
            return matcher;
        }
        Workspace workspace = clause.workspace;
        int[] docIds = workspace.ints.acquireElement();
        int[] windowIds = workspace.ints.acquireElement();
        int count = 0;
        // The cost of a matcher of terms is an upper bound of its matches, so they fit one batch.
        for (int from = range.start(), to; from < range.end(); from = to) {
            to = Math.min(range.end(), matcher.findWindowEnd(from, Workspace.BATCH_SIZE));
            int windowCount = matcher.readMatches(from, to, windowIds);
            System.arraycopy(windowIds, 0, docIds, count, windowCount);
            count += windowCount;
        }
        if (minScore > 0 && count > 0 && count <= MAX_SCORED_COUNT) {
            float[] scores = workspace.floats.acquireElement();
            clause.openScorer(range.segment()).computeScores(docIds, count, minScore, scores);
            count = IntBatches.selectByScore(docIds, count, scores, minScore, docIds, windowIds);
            workspace.floats.releaseElement();
        }
        Matcher result = count == 0 ? null : DocSetMatcher.wrapSortedIds(workspace, Arrays.copyOf(docIds, count));
        workspace.ints.releaseElement();
        workspace.ints.releaseElement();
        return result;
    }
}
