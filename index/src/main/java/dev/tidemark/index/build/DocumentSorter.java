package dev.tidemark.index.build;

import dev.tidemark.index.runtime.YieldCounter;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.IndexSorter;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.util.TimSorter;

/** Puts documents into the order of an index sort. Inputs that have this order already are only merged. */
final class DocumentSorter extends TimSorter {

    /** By sort field and index in the unsorted selection, ascending. */
    private final long[][] keys;

    private final int[] docIds;
    private final int[] savedDocIds;
    private final YieldCounter yields = new YieldCounter();

    private DocumentSorter(long[][] keys, int docCount) {
        super(docCount / 2);
        this.keys = keys;
        docIds = new int[docCount];
        Arrays.setAll(docIds, docId -> docId);
        savedDocIds = new int[docCount / 2];
    }

    /**
     * Returns the doc ids of {@code documents} in the order of {@code sort}. {@code keySource} has the same documents, with the values
     * of the configured keys. Both keep the order within each input.
     */
    static int[] sortDocuments(Selection documents, Selection keySource, Sort sort) throws IOException {
        long[][] keys = new long[sort.getSort().length][];
        for (int index = 0; index < keys.length; index++) {
            SortField field = sort.getSort()[index];
            keys[index] = readKeys(StoredDocuments.isStoredField(field.getField()) ? documents : keySource, field);
        }
        DocumentSorter sorter = new DocumentSorter(keys, documents.getDocCount());
        sorter.sort(0, documents.getDocCount());
        return sorter.docIds;
    }

    private static long[] readKeys(Selection documents, SortField field) throws IOException {
        IndexSorter.ComparableProvider[] providers =
                field.getIndexSorter().getComparableProviders(documents.getInputs());
        YieldCounter yields = new YieldCounter();
        long[] keys = new long[documents.getDocCount()];
        for (int docId = 0; docId < keys.length; docId++) {
            long key = providers[documents.getInputIndex(docId)].getAsComparableLong(documents.getInputDocId(docId));
            keys[docId] = field.getReverse() ? ~key : key;
            yields.countStep();
        }
        return keys;
    }

    private int compareDocuments(int left, int right) {
        yields.countStep();
        for (long[] column : keys) {
            if (column[left] != column[right]) {
                return Long.compare(column[left], column[right]);
            }
        }
        return 0;
    }

    @Override
    protected int compare(int left, int right) {
        return compareDocuments(docIds[left], docIds[right]);
    }

    @Override
    protected int compareSaved(int savedIndex, int index) {
        return compareDocuments(savedDocIds[savedIndex], docIds[index]);
    }

    @Override
    protected void swap(int left, int right) {
        int docId = docIds[left];
        docIds[left] = docIds[right];
        docIds[right] = docId;
    }

    @Override
    protected void copy(int source, int target) {
        docIds[target] = docIds[source];
    }

    @Override
    protected void save(int start, int count) {
        System.arraycopy(docIds, start, savedDocIds, 0, count);
    }

    @Override
    protected void restore(int savedIndex, int index) {
        docIds[index] = savedDocIds[savedIndex];
    }
}
