package dev.tidemark.index.segment;

import dev.tidemark.index.updates.SegmentUpdates;
import dev.tidemark.index.updates.SegmentUpdates.ValueLookup;
import dev.tidemark.index.updates.UpdateEntry;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterBinaryDocValues;
import org.apache.lucene.index.FilterNumericDocValues;
import org.apache.lucene.index.FilterSortedNumericDocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.BytesRef;

/** Overlays updates on stored doc values. The iteration is unchanged, since an update only replaces a single value. */
final class UpdatedDocValues {
    private UpdatedDocValues() {}

    static NumericDocValues overlayNumeric(NumericDocValues stored, ValueLookup lookup) {
        return new FilterNumericDocValues(stored) {
            @Override
            public long longValue() throws IOException {
                return lookup.readValue(in.docID(), in.longValue());
            }
        };
    }

    static SortedNumericDocValues overlaySortedNumeric(SortedNumericDocValues stored, ValueLookup lookup) {
        NumericDocValues singleValues = DocValues.unwrapSingleton(stored);
        if (singleValues != null) {
            return DocValues.singleton(overlayNumeric(singleValues, lookup));
        }
        return new FilterSortedNumericDocValues(stored) {
            @Override
            public long nextValue() throws IOException {
                return lookup.readValue(in.docID(), in.nextValue());
            }
        };
    }

    /** Verifies the checksum of an updated document's stored value before it computes that of the patched one. */
    static BinaryDocValues overlaySources(LeafReader segment, BinaryDocValues stored, SegmentUpdates updates) {
        return new FilterBinaryDocValues(stored) {
            private final StoredDocuments documents = new StoredDocuments(segment);

            @Override
            public BytesRef binaryValue() throws IOException {
                int docId = in.docID();
                UpdateEntry entry = updates.findEntry(docId);
                if (entry == null) {
                    return in.binaryValue();
                }
                long contentSeqNo = documents.readContentSeqNo(docId);
                StoredDocuments.Content content = documents.decodeContent(in.binaryValue(), docId, contentSeqNo);
                BytesRef source = content.source();
                BytesRef patched = new BytesRef(entry.patch().applyTo(source.bytes, source.offset, source.length));
                return StoredDocuments.encodeContent(
                        new StoredDocuments.Content(content.id(), entry.version(), entry.externalVersion(), patched),
                        contentSeqNo);
            }
        };
    }
}
