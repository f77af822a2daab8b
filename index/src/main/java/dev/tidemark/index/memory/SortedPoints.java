package dev.tidemark.index.memory;

import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.util.IntroSorter;

/**
 * The one-dimensional points of the first documents of a segment, by ascending value and then doc id. Lucene's visitors
 * depend on that order: a set query merges its own values with it. Immutable once it is returned.
 */
final class SortedPoints {
    static final SortedPoints EMPTY = new SortedPoints(new long[0], new int[0], 0);

    /** The bytes of each point, big-endian. */
    final long[] keys;

    final int[] docIds;
    private final int endDocId;

    private SortedPoints(long[] keys, int[] docIds, int endDocId) {
        this.keys = keys;
        this.docIds = docIds;
        this.endDocId = endDocId;
    }

    /**
     * Returns the points of {@code column}, and possibly of later documents. Only points that are not yet in {@code shared},
     * which all readers of the field use, are sorted.
     */
    static SortedPoints sortColumn(LongColumn.View column, AtomicReference<SortedPoints> shared) {
        SortedPoints previous = Objects.requireNonNull(shared.get());
        if (previous.endDocId >= column.endDocId()) {
            return previous;
        }
        SortedPoints result = previous.mergePoints(sortDocuments(column, previous.endDocId));
        shared.accumulateAndGet(result, (left, right) -> left.endDocId >= right.endDocId ? left : right);
        return result;
    }

    private static SortedPoints sortDocuments(LongColumn.View column, int startDocId) {
        int startIndex = column.getStartIndex(startDocId);
        long[] keys = new long[column.getValueCount() - startIndex];
        int[] docIds = new int[keys.length];
        Arrays.setAll(keys, index -> Long.reverseBytes(column.values()[startIndex + index]));
        for (int docId = startDocId; docId < column.endDocId(); docId++) {
            Arrays.fill(
                    docIds,
                    column.getStartIndex(docId) - startIndex,
                    column.getStartIndex(docId + 1) - startIndex,
                    docId);
        }
        new IntroSorter() {
            private long pivotKey;
            private int pivotDocId;

            @Override
            protected void setPivot(int index) {
                pivotKey = keys[index];
                pivotDocId = docIds[index];
            }

            @Override
            protected int comparePivot(int index) {
                return pivotKey == keys[index]
                        ? pivotDocId - docIds[index]
                        : Long.compareUnsigned(pivotKey, keys[index]);
            }

            @Override
            protected void swap(int left, int right) {
                long key = keys[left];
                keys[left] = keys[right];
                keys[right] = key;
                int docId = docIds[left];
                docIds[left] = docIds[right];
                docIds[right] = docId;
            }
        }.sort(0, keys.length);
        return new SortedPoints(keys, docIds, column.endDocId());
    }

    /** Adds the points of {@code later}, whose doc ids are all higher. */
    private SortedPoints mergePoints(SortedPoints later) {
        int count = keys.length + later.keys.length;
        SortedPoints merged = new SortedPoints(new long[count], new int[count], later.endDocId);
        for (int index = 0, laterIndex = 0; index + laterIndex < count; ) {
            boolean takesLater = index == keys.length
                    || (laterIndex < later.keys.length
                            && Long.compareUnsigned(later.keys[laterIndex], keys[index]) < 0);
            merged.keys[index + laterIndex] = takesLater ? later.keys[laterIndex] : keys[index];
            merged.docIds[index + laterIndex] = takesLater ? later.docIds[laterIndex] : docIds[index];
            laterIndex += takesLater ? 1 : 0;
            index += takesLater ? 0 : 1;
        }
        return merged;
    }
}
