package dev.tidemark.index.search.execution;

import dev.tidemark.index.postings.MappedPostings;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Documents that were gathered in any order: as a sorted array if they are few, else as a bit set. Stateless. */
final class DocSetMatcher extends Matcher {
    /** Sorting one doc id costs about as much as allocating and scanning this many bits. */
    private static final int BITS_PER_SORTED_DOCUMENT = 1024;

    private final @Nullable FixedBitSet bits;
    private final int[] sortedIds;
    private final int size;

    private DocSetMatcher(Workspace workspace, long maxCount, @Nullable FixedBitSet bits, int[] sortedIds, int size) {
        super(workspace, maxCount);
        this.bits = bits;
        this.sortedIds = sortedIds;
        this.size = size;
    }

    /** {@code sortedIds} is not empty, and has no repetition. */
    static DocSetMatcher wrapSortedIds(Workspace workspace, int[] sortedIds) {
        return new DocSetMatcher(workspace, sortedIds.length, null, sortedIds, sortedIds.length);
    }

    /** Accepts repeated documents. */
    static final class Builder {
        private final Workspace workspace;
        private final int maxDoc;
        private @Nullable FixedBitSet bits;
        private int[] unsortedIds = new int[0];
        private long addedCount;

        Builder(Workspace workspace, int maxDoc) {
            this.workspace = workspace;
            this.maxDoc = maxDoc;
        }

        void addDocuments(int[] docIds, int from, int to) {
            if (bits == null && addedCount + to - from <= 16 + maxDoc / BITS_PER_SORTED_DOCUMENT) {
                unsortedIds = ArrayUtil.grow(unsortedIds, Math.max(16, (int) addedCount + to - from));
                System.arraycopy(docIds, from, unsortedIds, (int) addedCount, to - from);
            } else {
                if (bits == null) {
                    bits = new FixedBitSet(maxDoc);
                    setBits(bits.getBits(), unsortedIds, 0, (int) addedCount);
                }
                setBits(bits.getBits(), docIds, from, to);
            }
            addedCount += to - from;
        }

        void addPostings(MappedPostings postings) throws IOException {
            int[] docIds = workspace.ints.acquireElement();
            for (int index = 0, minDocId = 0; index < postings.getDocFreq(); ) {
                int count = Math.min(docIds.length, postings.getDocFreq() - index);
                postings.getDocIds().readDocIds(index, count, minDocId, docIds);
                addDocuments(docIds, 0, count);
                minDocId = docIds[count - 1];
                index += count;
            }
            workspace.ints.releaseElement();
        }

        void addIterator(DocIdSetIterator iterator) throws IOException {
            int[] docIds = workspace.ints.acquireElement();
            for (int docId = iterator.nextDoc(); docId != DocIdSetIterator.NO_MORE_DOCS; ) {
                int count = 0;
                for (; count < docIds.length && docId != DocIdSetIterator.NO_MORE_DOCS; docId = iterator.nextDoc()) {
                    docIds[count++] = docId;
                }
                addDocuments(docIds, 0, count);
            }
            workspace.ints.releaseElement();
        }

        private static void setBits(long[] words, int[] docIds, int from, int to) {
            for (int i = from; i < to; i++) {
                words[docIds[i] >> 6] |= 1L << docIds[i];
            }
        }

        /** Returns null if there are no documents. */
        @Nullable
        DocSetMatcher buildMatcher() {
            if (bits != null || addedCount == 0) {
                return bits == null
                        ? null
                        : new DocSetMatcher(workspace, Math.min(addedCount, maxDoc), bits, unsortedIds, 0);
            }
            Arrays.sort(unsortedIds, 0, (int) addedCount);
            int distinctCount = 1;
            for (int i = 1; i < (int) addedCount; i++) {
                if (unsortedIds[i] != unsortedIds[distinctCount - 1]) {
                    unsortedIds[distinctCount++] = unsortedIds[i];
                }
            }
            return new DocSetMatcher(workspace, distinctCount, null, unsortedIds, distinctCount);
        }
    }

    @Override
    public int findWindowEnd(int from, int maxCount) {

        if (bits == null) {
            int index = findCeilingIndex(sortedIds, size, from) + maxCount;
            return index < size ? sortedIds[index] : Integer.MAX_VALUE;
        }
        long[] words = bits.getBits();
        int endIndex = Math.min(words.length, (from + WindowBitSet.MAX_WIDTH) >> 6);
        int index = getCost() <= maxCount ? endIndex : from >> 6;
        for (int count = 0; index < endIndex && (count += Long.bitCount(words[index])) <= maxCount; ) {
            index++;
        }
        return Math.max(index << 6, from + maxCount);
    }

    @Override
    public int readMatches(int from, int to, int[] docIds) throws IOException {
        if (bits != null) {
            WindowBitSet window = workspace.bitSets.acquireElement();
            window.addMatches(this, from, to);
            int count = window.drainMatches(from, to, docIds);
            workspace.bitSets.releaseElement();
            return count;
        }
        int firstIndex = findCeilingIndex(sortedIds, size, from);
        int count = findCeilingIndex(sortedIds, size, to) - firstIndex;
        System.arraycopy(sortedIds, firstIndex, docIds, 0, count);
        return count;
    }

    @Override
    boolean isStateless() {
        return true;
    }

    /** Few of a sorted array's documents are in a batch, so the negation moves the runs between them. */
    @Override
    Matcher negateMatcher() {
        return bits != null
                ? super.negateMatcher()
                : new Matcher(workspace, VERIFICATION_COST - 1) {
                    @Override
                    boolean isStateless() {
                        return true;
                    }

                    @Override
                    public int retainMatches(int[] docIds, int count) {
                        return removeSortedIds(docIds, count);
                    }
                };
    }

    private int removeSortedIds(int[] docIds, int count) {
        int retainedCount = 0;
        int start = 0;
        for (int i = findCeilingIndex(sortedIds, size, docIds[0]);
                i < size && start < count && sortedIds[i] <= docIds[count - 1];
                i++) {
            // The moved runs are below the remaining doc ids, which is all that the search needs.
            int index = findFloorIndex(docIds, count, sortedIds[i]);
            if (docIds[index] == sortedIds[i]) {
                System.arraycopy(docIds, start, docIds, retainedCount, index - start);
                retainedCount += index - start;
                start = index + 1;
            }
        }
        if (start > 0) {
            System.arraycopy(docIds, start, docIds, retainedCount, count - start);
        }
        return retainedCount + count - start;
    }

    @Override
    boolean canMarkMatches() {
        return true;
    }

    @Override
    void markMatches(int from, int to, long[] words) {
        int firstWord = from >> 6;
        if (bits != null) {
            long[] ownWords = bits.getBits();
            for (int i = firstWord; i <= (to - 1) >> 6; i++) {
                words[i - firstWord] |= ownWords[i];
            }
            return;
        }
        for (int i = findCeilingIndex(sortedIds, size, from); i < size && sortedIds[i] < to; i++) {
            words[(sortedIds[i] >> 6) - firstWord] |= 1L << sortedIds[i];
        }
    }

    @Override
    public int retainMatches(int[] docIds, int count) throws IOException {
        return new CountingMatcher(List.of(this), 1, 1, 0).retainMatches(docIds, count);
    }

    @Override
    void countMatches(int[] docIds, int count, int[] matchCounts) {
        if (bits != null) {
            long[] words = bits.getBits();
            for (int i = 0; i < count; i++) {
                matchCounts[i] += (int) (words[docIds[i] >> 6] >>> docIds[i]) & 1;
            }
            return;
        }
        for (int i = findCeilingIndex(sortedIds, size, docIds[0]); i < size && sortedIds[i] <= docIds[count - 1]; i++) {
            int index = findFloorIndex(docIds, count, sortedIds[i]);
            matchCounts[index] += docIds[index] == sortedIds[i] ? 1 : 0;
        }
    }
}
