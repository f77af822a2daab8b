package dev.tidemark.index.postings;

import java.io.IOException;

/**
 * Finds doc ids in a part of a list that has about as many postings as there are doc ids. It marks the postings in a small hash table,
 * and probes the list only for the doc ids whose slots are marked. Not thread-safe.
 */
public final class ProbeFilter {
    /** More postings would mark over a fifth of the slots. */
    public static final int MAX_POSTING_COUNT = 8192;

    private static final int SLOT_COUNT = 1 << 15;
    private static final int BATCH_SIZE = 2048;
    private static final ThreadLocal<ProbeFilter> CURRENT = ThreadLocal.withInitial(ProbeFilter::new);

    /** A slot is marked if it equals {@code generation}. No slot is cleared, since a stale mark only costs a probe. */
    private final byte[] slots = new byte[SLOT_COUNT];

    private final int[] candidates = new int[BATCH_SIZE];
    private byte generation;

    private ProbeFilter() {}

    public static ProbeFilter getCurrent() {
        return CURRENT.get();
    }

    /** Replaces the marks with {@code postingCount} postings from {@code fromIndex}, none of which precedes {@code minDocId}. */
    public void markPostings(DocIdList list, int fromIndex, int postingCount, int minDocId) throws IOException {
        byte[] table = slots;
        int[] docIds = candidates;
        byte mark = ++generation;
        for (int offset = 0; offset < postingCount; offset += BATCH_SIZE) {
            int count = Math.min(BATCH_SIZE, postingCount - offset);
            list.readDocIds(fromIndex + offset, count, minDocId, docIds);
            for (int i = 0; i < count; i++) {
                table[docIds[i] & (table.length - 1)] = mark;
            }
        }
    }

    /**
     * Writes the index in the batch and the index in {@code list} of each of the first {@code count} {@code docIds} that is in the list, and
     * returns their number. {@code count} is at most 2,048. The doc ids ascend, and the postings from the first to the last must be marked.
     */
    public int findPostings(DocIdList list, int[] docIds, int count, int[] batchIndexes, int[] postingIndexes)
            throws IOException {
        int candidateCount = selectMarked(docIds, count, batchIndexes);
        if (candidateCount == 0) {
            return 0;
        }
        for (int i = 0; i < candidateCount; i++) {
            candidates[i] = docIds[batchIndexes[i]];
        }
        list.findIndexes(candidates, candidateCount, candidates[0], candidates[candidateCount - 1], postingIndexes);
        int matchCount = 0;
        for (int i = 0; i < candidateCount; i++) {
            int postingIndex = postingIndexes[i];
            batchIndexes[matchCount] = batchIndexes[i];
            postingIndexes[matchCount] = postingIndex;
            matchCount += ~postingIndex >>> (Integer.SIZE - 1);
        }
        return matchCount;
    }

    /** Writes the indexes of those of the first {@code count} {@code docIds} whose slots are marked, and returns their number. */
    public int selectMarked(int[] docIds, int count, int[] indexes) {
        byte[] table = slots;
        int mark = generation;
        int selectedCount = 0;
        for (int i = 0; i < count; i++) {
            indexes[selectedCount] = i;
            selectedCount += (((table[docIds[i] & (table.length - 1)] ^ mark) & 0xFF) - 1) >>> (Integer.SIZE - 1);
        }
        return selectedCount;
    }
}
