package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.cache.CachedSegment;
import java.util.Arrays;
import java.util.TreeMap;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The documents that were deleted from one segment between the ticks that searches have read. The live documents are
 * compared once per tick, for all cached results. A segment only loses documents, so their number identifies its state.
 * Thread-safe.
 */
final class DeletionLog {
    /** The log keeps the newest deletions, up to one for this many documents; replaying more costs as much as a search. */
    private static final int DOCUMENTS_PER_RETAINED_DELETION = 32;

    /** Covers the minute for which an unused result is kept, at 30 ticks a second. */
    private static final int MAX_STEP_COUNT = 2048;

    private final int maxRetainedCount;

    /** The documents deleted after each state, by the state's number of deleted documents. */
    private final TreeMap<Integer, int[]> steps = new TreeMap<>();

    private long[] liveWords;
    private int deletedCount;

    DeletionLog(CachedSegment segment) {
        maxRetainedCount = segment.getReader().maxDoc() / DOCUMENTS_PER_RETAINED_DELETION;
        liveWords = readLiveWords(segment);
        deletedCount = segment.getReader().numDeletedDocs();
    }

    private static long[] readLiveWords(CachedSegment segment) {
        long[] words = segment.getLiveWords();
        if (words != null) {
            return words;
        }
        FixedBitSet allLive = new FixedBitSet(segment.getReader().maxDoc());
        allLive.set(0, allLive.length());
        return allLive.getBits();
    }

    /**
     * Returns the documents that are deleted in {@code segment} and were live when it had {@code startCount} deleted
     * documents, in any order. Returns null if the log does not have both states.
     */
    synchronized int @Nullable [] listDeletions(int startCount, CachedSegment segment) {
        addState(segment);
        int[] docIds = new int[segment.getReader().numDeletedDocs() - startCount];
        for (int length = 0; length < docIds.length; ) {
            int[] step = steps.get(startCount + length);
            if (step == null || step.length > docIds.length - length) {
                return null;
            }
            System.arraycopy(step, 0, docIds, length, step.length);
            length += step.length;
        }
        return docIds;
    }

    /** Records the state of {@code segment}, if it is the newest. */
    synchronized void addState(CachedSegment segment) {
        int newDeletedCount = segment.getReader().numDeletedDocs();
        if (newDeletedCount <= deletedCount) {
            return;
        }
        long[] newWords = readLiveWords(segment);
        int[] step = new int[newDeletedCount - deletedCount];
        for (int index = 0, length = 0; length < step.length; index++) {
            index += Arrays.mismatch(liveWords, index, liveWords.length, newWords, index, liveWords.length);
            if ((newWords[index] & ~liveWords[index]) != 0) {
                throw new IllegalStateException(
                        "a deleted document of segment " + segment.getReader() + " is live again");
            }
            for (long bits = liveWords[index] ^ newWords[index]; bits != 0; bits &= bits - 1) {
                step[length++] = index * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
        }
        steps.put(deletedCount, step);
        steps.headMap(newDeletedCount - maxRetainedCount).clear();
        if (steps.size() > MAX_STEP_COUNT) {
            steps.pollFirstEntry();
        }
        liveWords = newWords;
        deletedCount = newDeletedCount;
    }
}
