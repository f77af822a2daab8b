package dev.tidemark.index.merge;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;

/**
 * Maps the selected documents of one input segment to new doc ids. It takes 4 bytes for each of them, and 1.5 bits for each
 * document of the input. Immutable.
 */
public final class DocIdMap {
    private final FixedBitSet selectedDocs;
    private final long[] words;
    private final int[] wordRanks;
    private final int[] newDocIds;

    private DocIdMap(FixedBitSet selectedDocs) {
        this.selectedDocs = selectedDocs;
        words = selectedDocs.getBits();
        wordRanks = new int[words.length];
        int rank = 0;
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            wordRanks[wordIndex] = rank;
            rank += Long.bitCount(words[wordIndex]);
        }
        newDocIds = new int[rank];
    }

    /** {@code docMap} returns -1 for a document that is not selected. */
    public static DocIdMap fromFunction(int maxDoc, IntUnaryOperator docMap) {
        FixedBitSet selectedDocs = new FixedBitSet(maxDoc);
        for (int docId = 0; docId < maxDoc; docId++) {
            if (docMap.applyAsInt(docId) >= 0) {
                selectedDocs.set(docId);
            }
        }
        DocIdMap map = new DocIdMap(selectedDocs);
        for (int docId = 0, rank = 0; docId < maxDoc; docId++) {
            if (selectedDocs.get(docId)) {
                map.newDocIds[rank++] = docMap.applyAsInt(docId);
            }
        }
        return map;
    }

    /** Returns the map of each input, given the input and the old doc id of each new doc id. */
    public static List<DocIdMap> invertSequence(int[] maxDocs, int[] inputIndexes, int[] inputDocIds) {
        FixedBitSet[] selectedDocs =
                Arrays.stream(maxDocs).mapToObj(FixedBitSet::new).toArray(FixedBitSet[]::new);
        for (int docId = 0; docId < inputDocIds.length; docId++) {
            selectedDocs[inputIndexes[docId]].set(inputDocIds[docId]);
        }
        DocIdMap[] maps = Arrays.stream(selectedDocs).map(DocIdMap::new).toArray(DocIdMap[]::new);
        for (int docId = 0; docId < inputDocIds.length; docId++) {
            DocIdMap map = maps[inputIndexes[docId]];
            map.newDocIds[map.computeRank(inputDocIds[docId])] = docId;
        }
        return List.of(maps);
    }

    public boolean isSelected(int docId) {
        return getSelectionBit(docId) != 0;
    }

    public DocIdSetIterator iterateSelectedDocs() {
        return new BitSetIterator(selectedDocs, newDocIds.length);
    }

    /** Returns 1 if {@code docId} is selected, and otherwise 0. */
    int getSelectionBit(int docId) {
        return (int) (words[docId >>> 6] >>> docId) & 1;
    }

    /** {@code docId} is selected. */
    public int getNewDocId(int docId) {
        return newDocIds[computeRank(docId)];
    }

    private int computeRank(int docId) {
        return wordRanks[docId >>> 6] + Long.bitCount(words[docId >>> 6] & ((1L << docId) - 1));
    }
}
