package dev.tidemark.index.memory;

import dev.tidemark.core.resources.CurrentTask;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.apache.lucene.util.LongsRef;

/**
 * The tokens of one field in order of arrival, at four bytes each. It cannot be searched: only a flush inverts it. Its
 * field has frequencies, so no norm depends on the count of distinct terms.
 */
final class TokenLog implements OccurrenceStore {
    /** With its header, a page fills one region of a 4 GB heap, so the collector neither copies nor pads it. */
    private static final int PAGE_LENGTH = (1 << 19) - 8;

    private static final int SORTED_PAGE_LENGTH = (1 << 20) - 8;

    private final ArrayAllocator allocator;
    private final TermTable terms;

    /** An entry is a term id, or the complement of the next token's position increment if that is not 1. */
    private int[][] pages = {new int[0]};

    private int[] page = pages[0];
    private int pageIndex;

    /** The entries of document {@code d} are from {@code starts[d]} to {@code starts[d + 1]}. */
    private int[] starts = new int[1];

    private int endDocId;
    private int docCount;
    private int lastPosition;
    private int maxPosition;

    /** {@code terms} may have terms of other segments. */
    TokenLog(ArrayAllocator allocator, TermTable terms) {
        this.allocator = allocator;
        this.terms = terms;
    }

    @Override
    public int addOccurrences(TokenBatch batch, int docId) {
        terms.addTerms(batch);
        for (int token = 0; token < batch.count; token++) {
            addOccurrence(batch.termIds[token], docId, batch.positions[token]);
        }
        return 0;
    }

    void addOccurrence(int termId, int docId, int position) {
        if (docId >= endDocId) {
            starts = allocator.ensureLength(starts, docId + 2);
            Arrays.fill(starts, endDocId + 1, docId + 2, starts[endDocId]);
            endDocId = docId + 1;
            docCount++;
            lastPosition = -1;
        }
        if (position != lastPosition + 1) {
            appendEntry(~(position - lastPosition));
        }
        lastPosition = position;
        maxPosition = Math.max(maxPosition, position);
        appendEntry(termId);
    }

    @Override
    public View createView() {
        return new LogView(terms.createView(), pages.clone(), starts, endDocId, docCount, maxPosition);
    }

    private void appendEntry(int entry) {
        if (pageIndex == page.length) {
            growPages();
        }
        page[pageIndex++] = entry;
        starts[endDocId]++;
    }

    private void growPages() {
        if (pageIndex == PAGE_LENGTH) {
            pages = Arrays.copyOf(pages, pages.length + 1);
            page = new int[0];
            pageIndex = 0;
        }
        int length = pages.length > 1 ? PAGE_LENGTH : Math.min(PAGE_LENGTH, 2 * page.length + 64);
        allocator.addBytes((long) (length - page.length) * Integer.BYTES);
        page = Arrays.copyOf(page, length);
        pages[pages.length - 1] = page;
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record LogView(
            TermTable.View terms, int[][] pages, int[] starts, int endDocId, int docCount, int maxPosition)
            implements View {
        /** An upper bound: a flush computes its own statistics. */
        @Override
        public long postingCount() {
            return getOccurrenceCount();
        }

        @Override
        public int getOccurrenceCount() {
            return starts[endDocId];
        }

        @Override
        public LongsRef readOccurrences(int termId) {
            throw new UnsupportedOperationException("a segment of a backfill is searchable only after its flush");
        }

        /** A counting sort. Its output is in pages, because the heap may lack a contiguous range for all of it. */
        @Override
        public IntFunction<LongsRef> sortOccurrences(DocumentOrder order) {
            // These count the omitted documents too, which leaves unused space after some terms.
            int[] termEnds = countOccurrences();
            int[] sortedIds = terms.getSortedIds();
            int[] termStarts = new int[sortedIds.length];
            int totalCount = 0;
            for (int ordinal = 0; ordinal < sortedIds.length; ordinal++) {
                termStarts[ordinal] = totalCount;
                totalCount += termEnds[sortedIds[ordinal]];
                termEnds[sortedIds[ordinal]] = termStarts[ordinal];
            }
            long[][] sorted = new long[totalCount / SORTED_PAGE_LENGTH + 1][];
            for (int index = 0; index < sorted.length; index++) {
                sorted[index] = new long[Math.min(SORTED_PAGE_LENGTH, totalCount - index * SORTED_PAGE_LENGTH)];
            }
            for (int docId = 0; docId < order.getDocCount(); docId++) {
                CurrentTask.yieldCpu();
                distributeDocument(order.getSegmentDocId(docId), docId, termEnds, sorted);
            }
            return ordinal -> readRange(sorted, termStarts[ordinal], termEnds[sortedIds[ordinal]]);
        }

        /** As {@link #sortOccurrences}, into one array of half the size. */
        @Override
        public InvertedRun invertRun(DocumentOrder order) {
            if (maxPosition >>> InvertedRun.POSITION_BITS != 0 || order.hasGaps()) {
                return InvertedRun.createWide(this, order);
            }
            int[] cursors = countOccurrences();
            int[] sortedIds = terms.getSortedIds();
            int[] usedIds = new int[sortedIds.length + 1];
            int[] termEnds = new int[sortedIds.length + 1];
            int usedCount = 0;
            int totalCount = 0;
            for (int termId : sortedIds) {
                int count = cursors[termId];
                cursors[termId] = totalCount;
                totalCount += count;
                usedIds[usedCount] = termId;
                termEnds[usedCount] = totalCount;
                usedCount += -count >>> (Integer.SIZE - 1);
            }
            int[] occurrences = new int[totalCount];
            int[] lengths = new int[order.getDocCount()];
            for (int docId = 0; docId < endDocId; docId++) {
                CurrentTask.yieldCpu();
                lengths[docId] = packDocument(docId, cursors, occurrences);
            }
            return new InvertedRun(
                    terms.copyTerms(Arrays.copyOf(usedIds, usedCount)),
                    Arrays.copyOf(termEnds, usedCount),
                    occurrences,
                    false,
                    lengths);
        }

        /** Returns the count of the document's tokens. */
        private int packDocument(int docId, int[] cursors, int[] occurrences) {
            int occurrence = (docId << InvertedRun.POSITION_BITS) - 1;
            int tokenCount = 0;
            for (int index = starts[docId]; index < starts[docId + 1]; index++) {
                int entry = pages[index / PAGE_LENGTH][index % PAGE_LENGTH];
                if (entry < 0) {
                    occurrence += ~entry - 1;
                } else {
                    occurrences[cursors[entry]++] = ++occurrence;
                    tokenCount++;
                }
            }
            return tokenCount;
        }

        private int[] countOccurrences() {
            int[] counts = new int[terms.getTermCount()];
            for (int index = 0; index < pages.length; index++) {
                CurrentTask.yieldCpu();
                int[] entries = pages[index];
                int entryCount = Math.min(PAGE_LENGTH, starts[endDocId] - index * PAGE_LENGTH);
                for (int entry = 0; entry < entryCount; entry++) {
                    if (entries[entry] >= 0) {
                        counts[entries[entry]]++;
                    }
                }
            }
            return counts;
        }

        private void distributeDocument(int segmentDocId, int docId, int[] termEnds, long[][] sorted) {
            int endIndex = starts[Math.min(segmentDocId + 1, endDocId)];
            int position = -1;
            for (int index = starts[Math.min(segmentDocId, endDocId)]; index < endIndex; index++) {
                int entry = pages[index / PAGE_LENGTH][index % PAGE_LENGTH];
                if (entry < 0) {
                    position += ~entry - 1;
                } else {
                    int target = termEnds[entry]++;
                    sorted[target / SORTED_PAGE_LENGTH][target % SORTED_PAGE_LENGTH] =
                            OccurrenceStore.encodeOccurrence(docId, ++position);
                }
            }
        }

        private static LongsRef readRange(long[][] sorted, int start, int end) {
            if (start % SORTED_PAGE_LENGTH + end - start <= SORTED_PAGE_LENGTH) {
                return new LongsRef(sorted[start / SORTED_PAGE_LENGTH], start % SORTED_PAGE_LENGTH, end - start);
            }
            long[] joined = new long[end - start];
            for (int index = start; index < end; index++) {
                joined[index - start] = sorted[index / SORTED_PAGE_LENGTH][index % SORTED_PAGE_LENGTH];
            }
            return new LongsRef(joined, 0, joined.length);
        }
    }
}
