package dev.tidemark.index.build;

import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.codecs.DocValuesConsumer;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.NormsConsumer;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.codecs.PointsWriter;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.EmptyDocValuesProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.jspecify.annotations.Nullable;

/** Writes doc values, norms and points of a segment from the {@link Selection} that has each field. Not thread-safe. */
final class ColumnWriter {
    private final SegmentWriteState state;
    private final Function<String, Selection> selections;
    private final long[] buffer;

    /** Each of the {@code selections} keeps the order within its inputs, unless the field has at most one value per document. */
    ColumnWriter(SegmentWriteState state, Function<String, Selection> selections) {
        this.state = state;
        this.selections = selections;
        buffer = new long[state.segmentInfo.maxDoc()];
    }

    void writeDocValues(DocValuesFormat format, String suffix, List<FieldInfo> fields) throws IOException {
        try (DocValuesConsumer consumer = format.fieldsConsumer(new SegmentWriteState(state, suffix))) {
            for (FieldInfo field : fields) {
                switch (field.getDocValuesType()) {
                    case NUMERIC -> consumer.addNumericField(field, createNumberProducer(readNumbers(field)));
                    case SORTED_NUMERIC ->
                        consumer.addSortedNumericField(field, createNumberProducer(readNumbers(field)));
                    case SORTED_SET -> writeTerms(field, consumer);
                    case BINARY -> writeBinaryValues(field, consumer);
                    case SORTED, NONE ->
                        throw new IllegalArgumentException(
                                "field [" + field.name + "] has unsupported doc values " + field.getDocValuesType());
                }
            }
        }
    }

    void writeNorms() throws IOException {
        if (state.fieldInfos.hasNorms()) {
            try (NormsConsumer consumer =
                    state.segmentInfo.getCodec().normsFormat().normsConsumer(state)) {
                NormsProducer norms = createNormsProducer();
                for (FieldInfo field : state.fieldInfos) {
                    if (field.hasNorms()) {
                        consumer.addNormsField(field, norms);
                    }
                }
            }
        }
    }

    /** Writes the points of {@code fields}, which must be all that the segment's reader will be asked for. */
    void writePoints(List<FieldInfo> fields, long maxBufferBytes) throws IOException {
        try (PointsWriter writer = state.segmentInfo.getCodec().pointsFormat().fieldsWriter(state)) {
            for (FieldInfo field : fields) {
                PointColumn points = PointColumn.isDerivable(field)
                        ? PointColumn.fromDocValues(field, readNumbers(field), maxBufferBytes)
                        : PointColumn.fromTrees(field, selections.apply(field.name), maxBufferBytes);
                writer.writeField(field, points.createReader());
            }
            writer.finish();
        }
    }

    /** Returns the norms of one field at a time, which are valid until the next use of this writer. */
    NormsProducer createNormsProducer() {
        return new NormsProducer() {
            private @Nullable NumberColumn column;
            private int fieldNumber;

            @Override
            public NumericDocValues getNorms(FieldInfo field) throws IOException {
                if (column == null || fieldNumber != field.number) {
                    column = NumberColumn.readSingleValues(
                            selections.apply(field.name), input -> input.getNormValues(field.name), buffer);
                    fieldNumber = field.number;
                }
                return column.openSingleValues();
            }

            @Override
            public void checkIntegrity() {}

            @Override
            public void close() {}
        };
    }

    private NumberColumn readNumbers(FieldInfo field) throws IOException {
        return new NumberColumn(
                selections.apply(field.name),
                input -> DocValues.getSortedNumeric(input, field.name),
                buffer,
                (_, _) -> {});
    }

    private static EmptyDocValuesProducer createNumberProducer(NumberColumn column) {
        return new EmptyDocValuesProducer() {
            @Override
            public NumericDocValues getNumeric(FieldInfo field) throws IOException {
                return column.openSingleValues();
            }

            @Override
            public SortedNumericDocValues getSortedNumeric(FieldInfo field) throws IOException {
                return column.openValues();
            }
        };
    }

    private void writeTerms(FieldInfo field, DocValuesConsumer consumer) throws IOException {
        TermColumn column = new TermColumn(selections.apply(field.name), field.name, buffer);
        consumer.addSortedSetField(field, new EmptyDocValuesProducer() {
            @Override
            public SortedSetDocValues getSortedSet(FieldInfo sameField) throws IOException {
                return column.openValues();
            }
        });
    }

    private void writeBinaryValues(FieldInfo field, DocValuesConsumer consumer) throws IOException {
        SelectedValues<BinaryDocValues> documents = new SelectedValues<>(
                selections.apply(field.name), input -> DocValues.getBinary(input, field.name), (_, _, _) -> {});
        consumer.addBinaryField(field, new EmptyDocValuesProducer() {
            @Override
            public BinaryDocValues getBinary(FieldInfo sameField) throws IOException {
                return new BinaryColumn(documents);
            }
        });
    }
}
