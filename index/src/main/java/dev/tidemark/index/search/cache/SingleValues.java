package dev.tidemark.index.search.cache;

import dev.tidemark.index.runtime.CpuScheduler;
import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.search.DocIdSetIterator;

/** An iterator over the numbers, or the term ordinals, of a field. It is empty if a document has several values. */
record SingleValues(DocIdSetIterator documents, ValueReader reader) {
    private static final int DOCUMENTS_PER_YIELD = 4096;

    /** Reads the current document's value. */
    interface ValueReader {
        long readValue() throws IOException;
    }

    static SingleValues openField(LeafReader segment, String fieldName) throws IOException {
        FieldInfo field = segment.getFieldInfos().fieldInfo(fieldName);
        if (field != null && field.getDocValuesType() == DocValuesType.SORTED_SET) {
            SortedDocValues terms = DocValues.unwrapSingleton(DocValues.getSortedSet(segment, fieldName));
            if (terms != null) {
                return new SingleValues(terms, terms::ordValue);
            }
        } else {
            NumericDocValues numbers = DocValues.unwrapSingleton(DocValues.getSortedNumeric(segment, fieldName));
            if (numbers != null) {
                return new SingleValues(numbers, numbers::longValue);
            }
        }
        return new SingleValues(DocIdSetIterator.empty(), () -> 0);
    }

    boolean advanceDocument() throws IOException {
        if (documents.docID() % DOCUMENTS_PER_YIELD == 0) {
            CpuScheduler.yieldCpu();
        }
        return documents.nextDoc() != DocIdSetIterator.NO_MORE_DOCS;
    }
}
