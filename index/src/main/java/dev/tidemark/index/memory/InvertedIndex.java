package dev.tidemark.index.memory;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * The terms of one field, each with a linked list of its occurrences in document order. One thread adds occurrences
 * while others read views.
 */
final class InvertedIndex {
    // An occurrence is three ints. Index 0 is unused, so that it can end a list.
    private static final int DOC_ID = 0;
    private static final int POSITION = 1;
    private static final int NEXT = 2;
    private static final int OCCURRENCE_LENGTH = 3;

    private final ArrayAllocator allocator;
    private final TermTable terms;
    private final boolean hasFrequencies;

    /** Two ints per term: its first occurrence and its last. Views read only the first. */
    private int[] lists = new int[0];

    private int[] occurrences = new int[OCCURRENCE_LENGTH];
    private int endIndex = OCCURRENCE_LENGTH;
    private int currentDocId = -1;
    private int documentStartIndex;
    private int docCount;
    private long postingCount;

    InvertedIndex(ArrayAllocator allocator, boolean hasFrequencies) {
        this.allocator = allocator;
        this.hasFrequencies = hasFrequencies;
        terms = new TermTable(allocator);
    }

    /** Returns whether this is the term's first occurrence in the document. */
    boolean addOccurrence(BytesRef term, int docId, int position) {
        if (docId != currentDocId) {
            currentDocId = docId;
            documentStartIndex = endIndex;
            docCount++;
        }
        int listIndex = terms.addTerm(term) * 2;
        lists = allocator.ensureLength(lists, listIndex + 2);
        int lastIndex = lists[listIndex + 1];
        boolean first = lastIndex < documentStartIndex;
        if (first || hasFrequencies) {
            occurrences = allocator.ensureLength(occurrences, endIndex + OCCURRENCE_LENGTH);
            occurrences[endIndex + DOC_ID] = docId;
            occurrences[endIndex + POSITION] = position;
            if (lastIndex == 0) {
                lists[listIndex] = endIndex;
            } else {
                occurrences[lastIndex + NEXT] = endIndex;
            }
            lists[listIndex + 1] = endIndex;
            endIndex += OCCURRENCE_LENGTH;
        }
        postingCount += first ? 1 : 0;
        return first;
    }

    /** Returns the highest doc id with {@code term}, or -1. */
    int findLastDocId(BytesRef term) {
        int termId = terms.findTermId(term);
        return termId == TermTable.ABSENT ? -1 : occurrences[lists[termId * 2 + 1] + DOC_ID];
    }

    View createView() {
        return new View(terms.createView(), lists, occurrences, endIndex, docCount, postingCount);
    }

    /** The index at one moment. Thread-safe. */
    @SuppressWarnings("ArrayRecordComponent")
    record View(TermTable.View terms, int[] lists, int[] occurrences, int endIndex, int docCount, long postingCount) {
        long getOccurrenceCount() {
            return endIndex / OCCURRENCE_LENGTH - 1;
        }

        /** Returns the occurrences of a term, ascending, each with the doc id in the high half and the position below. */
        long[] readOccurrences(int termId, DocumentOrder order) {
            long[] result = new long[4];
            int count = 0;
            // A link changes once, from 0 to at least endIndex, so a racing read ends the list either way.
            for (int index = lists[termId * 2]; index != 0 && index < endIndex; index = occurrences[index + NEXT]) {
                int docId = order.getReaderDocId(occurrences[index + DOC_ID]);
                if (docId >= 0) {
                    if (count == result.length) {
                        result = Arrays.copyOf(result, count * 4);
                    }
                    result[count++] = (long) docId << Integer.SIZE | occurrences[index + POSITION];
                }
            }
            if (order.isSorted()) {
                Arrays.sort(result, 0, count);
            }
            return ArrayUtil.copyOfSubArray(result, 0, count);
        }
    }
}
