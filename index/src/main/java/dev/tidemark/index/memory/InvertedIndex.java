package dev.tidemark.index.memory;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.LongsRef;

/**
 * The terms of one field, each with a linked list of its occurrences in document order. One thread adds occurrences
 * while others read views.
 */
final class InvertedIndex implements OccurrenceStore {
    // An occurrence is three ints. Index 0 is unused, so that it can end a list.
    private static final int DOC_ID = 0;
    private static final int POSITION = 1;
    private static final int NEXT = 2;
    private static final int OCCURRENCE_LENGTH = 3;

    private static final int MIN_COPIED_LIST_LENGTH = 16;

    /** The encoded occurrences of a term up to the one at {@code lastIndex}. Immutable. */
    @SuppressWarnings("ArrayRecordComponent")
    record ListCopy(long[] occurrences, int lastIndex) {}

    /** The long lists that have been read, by term id. Following a link costs a cache miss, so views share them. */
    private final Map<Integer, ListCopy> listCopies = new ConcurrentHashMap<>();

    private final ArrayAllocator allocator;
    private final TermTable terms;
    private final boolean hasFrequencies;

    /** Two ints per term: its first occurrence and its last. Views read only the first. */
    private int[] lists = new int[0];

    /** The number of occurrences, by doc id. */
    private int[] lengths = new int[0];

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

    @Override
    public int addOccurrences(TokenBatch batch, int docId) {
        if (docId != currentDocId && batch.count > 0) {
            currentDocId = docId;
            documentStartIndex = endIndex;
            docCount++;
        }
        terms.addTerms(batch);
        lists = allocator.ensureLength(lists, terms.getTermCount() * 2);
        occurrences = allocator.ensureLength(occurrences, endIndex + batch.count * OCCURRENCE_LENGTH);
        for (int token = 0; token < batch.count; token++) {
            batch.prefetchSum += lists[batch.termIds[token] * 2];
        }
        int newTermCount = 0;
        for (int token = 0; token < batch.count; token++) {
            int listIndex = batch.termIds[token] * 2;
            int lastIndex = lists[listIndex + 1];
            boolean first = lastIndex < documentStartIndex;
            newTermCount += first ? 1 : 0;
            if (first || hasFrequencies) {
                occurrences[endIndex + DOC_ID] = docId;
                occurrences[endIndex + POSITION] = batch.positions[token];
                if (lastIndex == 0) {
                    lists[listIndex] = endIndex;
                } else {
                    occurrences[lastIndex + NEXT] = endIndex;
                }
                lists[listIndex + 1] = endIndex;
                endIndex += OCCURRENCE_LENGTH;
            }
        }
        postingCount += newTermCount;
        if (batch.count > 0) {
            lengths = allocator.ensureLength(lengths, docId + 1);
            lengths[docId] = (endIndex - documentStartIndex) / OCCURRENCE_LENGTH;
        }
        return newTermCount;
    }

    /** Returns the highest doc id with {@code term}, or -1. */
    int findLastDocId(BytesRef term) {
        int termId = terms.findTermId(term);
        return termId == TermTable.ABSENT ? -1 : occurrences[lists[termId * 2 + 1] + DOC_ID];
    }

    @Override
    public View createView() {
        return new ListView(
                terms.createView(), lists, lengths, occurrences, endIndex, docCount, postingCount, listCopies);
    }

    @SuppressWarnings("ArrayRecordComponent")
    record ListView(
            TermTable.View terms,
            int[] lists,
            int[] lengths,
            int[] occurrences,
            int endIndex,
            int docCount,
            long postingCount,
            Map<Integer, ListCopy> listCopies)
            implements View {
        int getLength(int docId) {
            return docId < lengths.length ? lengths[docId] : 0;
        }

        @Override
        public int getOccurrenceCount() {
            return endIndex / OCCURRENCE_LENGTH - 1;
        }

        @Override
        public LongsRef readOccurrences(int termId) {
            ListCopy copy = listCopies.get(termId);
            long[] result = copy == null ? LongsRef.EMPTY_LONGS : copy.occurrences();
            int count = result.length;
            int lastIndex = copy == null ? 0 : copy.lastIndex();
            if (lastIndex >= endIndex) {
                // The copy is from a later view, and a view has whole documents.
                int lastDocId = occurrences[endIndex - OCCURRENCE_LENGTH + DOC_ID];
                // No occurrence has the position -1, so the search misses just before those of later documents.
                long key = OccurrenceStore.encodeOccurrence(lastDocId + 1, 0) - 1;
                return new LongsRef(result, 0, -Arrays.binarySearch(result, key) - 1);
            }
            // A link changes once, from 0 to at least endIndex, so a racing read ends the list either way.
            int firstIndex = copy == null ? lists[termId * 2] : occurrences[lastIndex + NEXT];
            for (int index = firstIndex; index != 0 && index < endIndex; index = occurrences[index + NEXT]) {
                if (count == result.length) {
                    result = Arrays.copyOf(result, 2 * count + MIN_COPIED_LIST_LENGTH);
                }
                lastIndex = index;
                result[count++] =
                        OccurrenceStore.encodeOccurrence(occurrences[index + DOC_ID], occurrences[index + POSITION]);
            }
            if (count >= MIN_COPIED_LIST_LENGTH && (copy == null || lastIndex > copy.lastIndex())) {
                listCopies.put(termId, new ListCopy(Arrays.copyOf(result, count), lastIndex));
            }
            return new LongsRef(result, 0, count);
        }

        /** A counting sort, whose cache misses overlap; those of following a list do not. */
        @Override
        public IntFunction<LongsRef> sortOccurrences(DocumentOrder order) {
            int[] termOrdinals = terms.getOrdinals();
            int[] ordinals = new int[endIndex / OCCURRENCE_LENGTH];
            for (int termId = 0; termId < terms.getTermCount(); termId++) {
                ordinals[lists[termId * 2] / OCCURRENCE_LENGTH] = termOrdinals[termId];
            }
            int[] documentStarts = new int[order.getDocCount()];
            int[] termStarts = new int[terms.getTermCount() + 1];
            for (int index = OCCURRENCE_LENGTH; index < endIndex; index += OCCURRENCE_LENGTH) {
                int ordinal = ordinals[index / OCCURRENCE_LENGTH];
                int nextIndex = occurrences[index + NEXT];
                ordinals[nextIndex < endIndex ? nextIndex / OCCURRENCE_LENGTH : 0] = ordinal;
                int docId = order.getReaderDocId(occurrences[index + DOC_ID]);
                if (docId >= 0) {
                    termStarts[ordinal + 1]++;
                    documentStarts[docId] = documentStarts[docId] == 0 ? index : documentStarts[docId];
                }
            }
            for (int ordinal = 0; ordinal < terms.getTermCount(); ordinal++) {
                termStarts[ordinal + 1] += termStarts[ordinal];
            }
            long[] sorted = new long[termStarts[terms.getTermCount()]];
            int[] termEnds = termStarts.clone();
            for (int docId = 0; docId < documentStarts.length; docId++) {
                int segmentDocId = order.getSegmentDocId(docId);
                for (int index = documentStarts[docId];
                        index != 0 && index < endIndex && occurrences[index + DOC_ID] == segmentDocId;
                        index += OCCURRENCE_LENGTH) {
                    sorted[termEnds[ordinals[index / OCCURRENCE_LENGTH]]++] =
                            OccurrenceStore.encodeOccurrence(docId, occurrences[index + POSITION]);
                }
            }
            return ordinal -> new LongsRef(sorted, termStarts[ordinal], termEnds[ordinal] - termStarts[ordinal]);
        }
    }
}
