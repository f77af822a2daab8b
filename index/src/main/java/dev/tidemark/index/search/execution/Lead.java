package dev.tidemark.index.search.execution;

import dev.tidemark.index.rows.ColumnVersion;
import java.io.IOException;
import java.util.List;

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
     * Passes the words in {@code column} of the table of all live matches from {@code from} to before {@code to}. Returns false, and has no
     * effect, unless it can do so without their doc ids.
     */
    default boolean tryVisitWords(int from, int to, ColumnVersion column, UnorderedScan.WordVisitor visitor)
            throws IOException {
        return false;
    }

    /**
     * Returns leads that together list each match once, for a reader that needs no order among them. A read of one invalidates this lead.
     * Returns none unless reading them is much cheaper than reading and ranking the matches in order.
     */
    default List<Lead> listPartitions() throws IOException {
        return List.of();
    }

    /**
     * Returns the number of live matches in {@code range}, or at least {@code limit} of them, after which no call is valid.
     * Returns -1, and has no effect, unless that is much cheaper than reading them.
     */
    default int countLiveMatches(DocRange range, long limit) throws IOException {
        return -1;
    }
}
