package dev.tidemark.index.updates;

import dev.tidemark.index.rows.InterpolationSearch;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;

/** The doc ids of a table's entries, and their ranks. It takes at most 1.5 bits per document of the segment. Immutable. */
sealed interface DocIdIndex {
    /** {@code docIds} ascend. */
    static DocIdIndex createIndex(int[] docIds) {
        int endDocId = docIds.length == 0 ? 0 : docIds[docIds.length - 1] + 1;
        return docIds.length < endDocId / Integer.SIZE ? new Sparse(docIds, endDocId) : new Dense(docIds, endDocId);
    }

    /**
     * Returns the rank of {@code docId}, or a negative number if it is absent. Ascending calls are faster if each passes
     * the previous one's result as {@code previousResult}, which is otherwise -1.
     */
    int findRank(int docId, int previousResult);

    /** Returns the lowest doc id that is at least {@code target}, or {@code NO_MORE_DOCS}. */
    int findNextDocId(int target);

    long getHeapBytes();

    /** Sorted doc ids. */
    final class Sparse implements DocIdIndex {
        private final int[] docIds;
        private final int endDocId;

        private Sparse(int[] docIds, int endDocId) {
            this.endDocId = endDocId;
            this.docIds = docIds;
        }

        @Override
        public long getHeapBytes() {
            return (long) docIds.length * Integer.BYTES;
        }

        @Override
        public int findRank(int docId, int previousResult) {
            int nextRank = previousResult < 0 ? ~previousResult : previousResult + 1;
            int nextDocId = nextRank < docIds.length ? docIds[nextRank] : DocIdSetIterator.NO_MORE_DOCS;
            if (docId <= nextDocId && (nextRank == 0 || docIds[nextRank - 1] < docId)) {
                return docId == nextDocId ? nextRank : ~nextRank;
            }
            int rank = findCeilingRank(docId);
            return rank < docIds.length && docIds[rank] == docId ? rank : ~rank;
        }

        private int findCeilingRank(int docId) {
            return InterpolationSearch.findCeilingIndex(rank -> docIds[rank], 0, docIds.length, 0, endDocId, docId);
        }

        @Override
        public int findNextDocId(int target) {
            int rank = findCeilingRank(target);
            return rank < docIds.length ? docIds[rank] : DocIdSetIterator.NO_MORE_DOCS;
        }
    }

    /** A bit set, and the rank of each of its words. */
    final class Dense implements DocIdIndex {
        private final FixedBitSet bits;
        private final int[] wordRanks;

        private Dense(int[] docIds, int endDocId) {
            bits = new FixedBitSet(endDocId);
            for (int docId : docIds) {
                bits.set(docId);
            }
            long[] words = bits.getBits();
            wordRanks = new int[words.length];
            for (int i = 1; i < words.length; i++) {
                wordRanks[i] = wordRanks[i - 1] + Long.bitCount(words[i - 1]);
            }
        }

        @Override
        public long getHeapBytes() {
            return (long) wordRanks.length * (Long.BYTES + Integer.BYTES);
        }

        @Override
        public int findRank(int docId, int previousResult) {
            if (docId >= bits.length() || !bits.get(docId)) {
                return -1;
            }
            int wordIndex = docId / Long.SIZE;
            return wordRanks[wordIndex] + Long.bitCount(bits.getBits()[wordIndex] & ((1L << docId) - 1));
        }

        @Override
        public int findNextDocId(int target) {
            return target < bits.length() ? bits.nextSetBit(target) : DocIdSetIterator.NO_MORE_DOCS;
        }
    }
}
