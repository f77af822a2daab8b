package dev.tidemark.index.paths;

import dev.tidemark.core.resources.CurrentTask;
import dev.tidemark.index.rows.RowTable;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.search.DocIdSetIterator;

/** Reads the numbers, or the term ordinals, of a field in batches. It finds none if a document has several. Not thread-safe. */
final class SingleValues {
    // The last batch.
    final int[] docIds = new int[RowTable.BATCH_SIZE];
    final long[] values = new long[RowTable.BATCH_SIZE];

    private final DocIdSetIterator documents;
    private final boolean dense;

    SingleValues(LeafReader segment, String fieldName) throws IOException {
        FieldInfo field = segment.getFieldInfos().fieldInfo(fieldName);
        documents = Objects.requireNonNullElse(
                field != null && field.getDocValuesType() == DocValuesType.SORTED_SET
                        ? DocValues.unwrapSingleton(DocValues.getSortedSet(segment, fieldName))
                        : DocValues.unwrapSingleton(DerivedFields.openNumbers(segment, fieldName)),
                DocIdSetIterator.empty());
        dense = documents.nextDoc() == 0 && documents.docIDRunEnd() == segment.maxDoc();
    }

    /** Returns the number of terms of a keyword field that every document is known to have; otherwise 0. */
    int getDenseTermCount() {
        return dense && documents instanceof SortedDocValues terms ? terms.getValueCount() : 0;
    }

    /** Reads those of the {@code count} documents from {@code start} that have a value, and returns their number. Batches are consecutive. */
    int readBatch(int start, int count) throws IOException {
        CurrentTask.yieldCpu();
        if (dense && documents instanceof NumericDocValues numbers) {
            for (int i = 0; i < count; i++) {
                docIds[i] = start + i;
            }
            numbers.longValues(count, docIds, values, 0);
            return count;
        }
        int valueCount = 0;
        for (int docId = documents.docID(); docId < start + count; docId = documents.nextDoc()) {
            docIds[valueCount] = docId;
            values[valueCount++] = documents instanceof SortedDocValues terms
                    ? terms.ordValue()
                    : ((NumericDocValues) documents).longValue();
        }
        return valueCount;
    }
}
