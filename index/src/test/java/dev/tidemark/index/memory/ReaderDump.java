package dev.tidemark.index.memory;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;

/** Describes everything that a search can read from a segment, as sorted lines. */
final class ReaderDump {
    private final List<String> lines = new ArrayList<>();
    private String fieldName = "";

    private ReaderDump() {}

    static List<String> describeReader(LeafReader reader) throws IOException {
        ReaderDump dump = new ReaderDump();
        for (FieldInfo field : reader.getFieldInfos()) {
            dump.fieldName = field.name;
            dump.addLine(field.getIndexOptions(), field.hasNorms(), field.getDocValuesType());
            dump.describeTerms(reader.terms(field.name));
            dump.describePoints(reader.getPointValues(field.name));
            NumericDocValues norms = reader.getNormValues(field.name);
            while (norms != null && norms.nextDoc() != NO_MORE_DOCS) {
                dump.addLine("norm", norms.docID(), norms.longValue());
            }
            dump.describeDocValues(reader, field);
        }
        return dump.lines.stream().sorted().toList();
    }

    private void describeTerms(Terms terms) throws IOException {
        if (terms == null) {
            return;
        }
        addLine("statistics", terms.size(), terms.getDocCount(), terms.getSumDocFreq(), terms.getSumTotalTermFreq());
        TermsEnum iterator = terms.iterator();
        TermsEnum seeker = terms.iterator();
        int ordinal = 0;
        for (BytesRef term = iterator.next(); term != null; term = iterator.next()) {
            addLine("term", ordinal++, term, iterator.docFreq(), iterator.totalTermFreq(), seeker.seekExact(term));
            PostingsEnum postings = seeker.postings(null, PostingsEnum.POSITIONS);
            while (postings.nextDoc() != NO_MORE_DOCS) {
                for (int index = 0; index < postings.freq(); index++) {
                    addLine(term, postings.docID(), terms.hasPositions() ? postings.nextPosition() : index);
                }
            }
            postings = iterator.postings(null);
            while (postings.advance(postings.docID() + 7) != NO_MORE_DOCS) {
                addLine("advance", term, postings.docID());
            }
            BytesRef prefix = new BytesRef(term.bytes, term.offset, term.length * 2 / 3);
            addLine("ceiling", term, seeker.seekExact(prefix), seeker.seekCeil(prefix), seeker.term());
        }
    }

    private void describePoints(PointValues points) throws IOException {
        if (points == null) {
            return;
        }
        HexFormat hex = HexFormat.of();
        addLine("bounds", hex.formatHex(points.getMinPackedValue()), hex.formatHex(points.getMaxPackedValue()));
        addLine("points", points.size(), points.getDocCount(), points.getNumDimensions());
        int rankStep = points.getNumDimensions() == 1 ? 1 : 0;
        points.intersect(new PointValues.IntersectVisitor() {
            // Only one-dimensional points have a specified order.
            private int rank;

            @Override
            public void visit(int docId) {
                addLine("inside", docId);
            }

            @Override
            public void visit(int docId, byte[] point) {
                addLine("point", rank, docId, hex.formatHex(point));
                rank += rankStep;
            }

            @Override
            public PointValues.Relation compare(byte[] minimum, byte[] maximum) {
                return PointValues.Relation.CELL_CROSSES_QUERY;
            }
        });
    }

    private void describeDocValues(LeafReader reader, FieldInfo field) throws IOException {
        switch (field.getDocValuesType()) {
            case NUMERIC, SORTED_NUMERIC -> {
                SortedNumericDocValues values = DocValues.getSortedNumeric(reader, field.name);
                for (int docId = 0; docId < reader.maxDoc(); docId++) {
                    int valueCount = values.advanceExact(docId) ? values.docValueCount() : 0;
                    for (int index = 0; index < valueCount; index++) {
                        addLine("number", docId, index, values.nextValue());
                    }
                }
            }
            case SORTED_SET -> {
                SortedSetDocValues values = reader.getSortedSetDocValues(field.name);
                while (values.nextDoc() != NO_MORE_DOCS) {
                    for (int index = 0; index < values.docValueCount(); index++) {
                        long ordinal = values.nextOrd();
                        addLine("ordinal", values.docID(), index, ordinal, values.lookupOrd(ordinal));
                    }
                }
            }
            case BINARY -> {
                BinaryDocValues values = reader.getBinaryDocValues(field.name);
                while (values.nextDoc() != NO_MORE_DOCS) {
                    addLine("bytes", values.docID(), values.binaryValue().hashCode());
                }
            }
            case SORTED, NONE -> {}
        }
    }

    private void addLine(Object... parts) {
        lines.add(fieldName + List.of(parts));
    }
}
