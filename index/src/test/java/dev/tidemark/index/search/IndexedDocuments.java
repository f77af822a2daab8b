package dev.tidemark.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;

/** Describes all that is indexed for each live document of a shard, whichever segments it has. */
final class IndexedDocuments {
    private final LeafReader segment;
    private final List<List<String>> linesByDocId = new ArrayList<>();
    private String fieldName = "";

    private IndexedDocuments(LeafReader segment) {
        this.segment = segment;
        while (linesByDocId.size() < segment.maxDoc()) {
            linesByDocId.add(new ArrayList<>());
        }
    }

    /** Returns sorted lines by id. Without {@code includesUpdatedPoints}, it omits the points of updated documents, which may be stale. */
    static Map<String, List<String>> describeDocuments(IndexReader reader, boolean includesUpdatedPoints)
            throws IOException {
        Map<String, List<String>> linesById = new TreeMap<>();
        for (LeafReaderContext leaf : reader.leaves()) {
            LeafReader segment = leaf.reader();
            IndexedDocuments description = new IndexedDocuments(segment);
            for (FieldInfo field : segment.getFieldInfos()) {
                description.describeField(field);
            }
            StoredDocuments documents = new StoredDocuments(segment);
            for (int docId = 0; docId < segment.maxDoc(); docId++) {
                if (segment.getLiveDocs() == null || segment.getLiveDocs().get(docId)) {
                    DocumentRecord.Put put = documents.readPut(docId, 1);
                    List<String> lines = description.linesByDocId.get(docId);
                    if (!includesUpdatedPoints && put.seqNo() != put.contentSeqNo()) {
                        lines.removeIf(line -> line.contains(" point "));
                    }
                    lines.add("_source " + List.of(put.seqNo(), put.version(), put.externalVersion())
                            + new String(put.source(), UTF_8));
                    linesById.merge(put.id(), lines, (_, _) -> List.of("the id has several documents"));
                    Collections.sort(lines);
                }
            }
        }
        return linesById;
    }

    private void describeField(FieldInfo field) throws IOException {
        fieldName = field.name;
        Terms terms = Terms.getTerms(segment, fieldName);
        TermsEnum iterator = terms.iterator();
        for (BytesRef term = iterator.next(); term != null; term = iterator.next()) {
            PostingsEnum postings = iterator.postings(null, PostingsEnum.POSITIONS);
            while (postings.nextDoc() != NO_MORE_DOCS) {
                for (int index = 0; index < postings.freq(); index++) {
                    int position = terms.hasPositions() ? postings.nextPosition() : -1;
                    addLine(postings.docID(), "term", Term.toString(term) + " at " + position);
                }
            }
        }
        NumericDocValues norms = segment.getNormValues(fieldName);
        while (norms != null && norms.nextDoc() != NO_MORE_DOCS) {
            addLine(norms.docID(), "norm", norms.longValue());
        }
        describePoints(FilterLeafReader.unwrap(segment).getPointValues(fieldName));
        describeDocValues(field);
    }

    private void describePoints(PointValues points) throws IOException {
        if (points == null) {
            return;
        }
        points.intersect(new PointValues.IntersectVisitor() {
            @Override
            public void visit(int docId) {
                throw new AssertionError("doc id " + docId + " is visited without its point");
            }

            @Override
            public void visit(int docId, byte[] point) {
                addLine(docId, "point", HexFormat.of().formatHex(point));
            }

            @Override
            public PointValues.Relation compare(byte[] minimum, byte[] maximum) {
                return PointValues.Relation.CELL_CROSSES_QUERY;
            }
        });
    }

    private void describeDocValues(FieldInfo field) throws IOException {
        switch (field.getDocValuesType()) {
            case NUMERIC, SORTED_NUMERIC -> {
                SortedNumericDocValues values = DocValues.getSortedNumeric(segment, fieldName);
                while (values.nextDoc() != NO_MORE_DOCS) {
                    for (int index = 0; index < values.docValueCount(); index++) {
                        addLine(values.docID(), "number " + index, values.nextValue());
                    }
                }
            }
            case SORTED_SET -> {
                SortedSetDocValues values = DocValues.getSortedSet(segment, fieldName);
                while (values.nextDoc() != NO_MORE_DOCS) {
                    for (int index = 0; index < values.docValueCount(); index++) {
                        addLine(values.docID(), "keyword " + index, Term.toString(values.lookupOrd(values.nextOrd())));
                    }
                }
            }
            case BINARY -> {
                BinaryDocValues values = DocValues.getBinary(segment, fieldName);
                while (!StoredDocuments.isStoredField(fieldName) && values.nextDoc() != NO_MORE_DOCS) {
                    addLine(values.docID(), "bytes", values.binaryValue());
                }
            }
            case SORTED, NONE -> {}
        }
    }

    private void addLine(int docId, String kind, Object value) {
        linesByDocId.get(docId).add(fieldName + " " + kind + " " + value);
    }
}
