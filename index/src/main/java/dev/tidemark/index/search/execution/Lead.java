package dev.tidemark.index.search.execution;

import java.io.IOException;

/** Lists documents of one segment, window by window. Doc ids ascend within and across calls. It may omit deleted documents. */
public interface Lead {
    /**
     * Returns the end of a window from {@code from} that has at most {@code maxCount} matches. It exceeds {@code from},
     * and may exceed the segment. {@code maxCount} is positive.
     */
    default int findWindowEnd(int from, int maxCount) throws IOException {
        return from + maxCount;
    }

    /**
     * Reads the matches from {@code from} to before {@code to}, and returns their number. The window is not empty, lies
     * in the segment, and is no wider than one from {@link #findWindowEnd} or than {@link Workspace#BATCH_SIZE}.
     */
    int readMatches(int from, int to, int[] docIds) throws IOException;

    /**
     * Returns the number of live matches in {@code range}, or at least {@code limit} of them, after which no call is valid.
     * Returns -1, and has no effect, unless that is much cheaper than reading them.
     */
    default int countLiveMatches(DocRange range, long limit) throws IOException {
        return -1;
    }
}
