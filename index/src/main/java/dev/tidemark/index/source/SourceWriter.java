package dev.tidemark.index.source;

import dev.tidemark.index.source.TableSelector.Selection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DocIDMerger;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.packed.PackedInts;
import org.apache.lucene.util.packed.PackedLongValues;
import org.jspecify.annotations.Nullable;

/** Writes the file of {@link SourceFormat}. */
final class SourceWriter extends BinaryFieldConsumer {
    private final SegmentWriteState state;
    private final TableSelector selector;

    private static final class Input extends DocIDMerger.Sub {
        private final boolean copiesStoredValues;
        private BinaryDocValues values;

        Input(MergeState.DocMap docMap, BinaryDocValues values, @Nullable Selection selection) {
            super(docMap);
            this.values = values;
            copiesStoredValues = selection != null && selection.equals(findSelection(values));
        }

        @Override
        public int nextDoc() throws IOException {
            return values.nextDoc();
        }

        /** The formats of earlier releases read only forwards, so {@code opener} may start them again. */
        void seekDocument(int docId, IOSupplier<BinaryDocValues> opener) throws IOException {
            if (values.docID() > docId && !(values instanceof SourceReader.Values)) {
                values = opener.get();
            }
            if (!values.advanceExact(docId)) {
                throw new CorruptIndexException("doc id " + docId + " has no source", values.toString());
            }
        }

        BytesRef encodeValue(@Nullable TokenEncoder encoder) throws IOException {
            if (copiesStoredValues) {
                return ((SourceReader.Values) values).readStoredValue();
            }
            return encoder == null ? values.binaryValue() : encoder.encodeValue(values.binaryValue());
        }
    }

    SourceWriter(SegmentWriteState state, TableSelector selector) {
        this.state = state;
        this.selector = selector;
    }

    @Override
    public void addBinaryField(FieldInfo field, DocValuesProducer producer) throws IOException {
        Selection selection =
                selectTable(List.of(() -> producer.getBinary(field)), new int[] {state.segmentInfo.maxDoc()});
        writeFile(
                DocIDMerger.of(List.of(new Input(docId -> docId, producer.getBinary(field), selection)), false)::next,
                selection);
    }

    @Override
    public void mergeBinaryField(FieldInfo field, MergeState merge) throws IOException {
        List<IOSupplier<BinaryDocValues>> suppliers = new ArrayList<>();
        for (int i = 0; i < merge.maxDocs.length; i++) {
            DocValuesProducer producer = merge.docValuesProducers[i];
            FieldInfo inputField = merge.fieldInfos[i].fieldInfo(field.name);
            suppliers.add(() -> producer.getBinary(inputField));
        }
        Selection selection = selectTable(suppliers, merge.maxDocs);
        List<Input> inputs = new ArrayList<>();
        for (int i = 0; i < suppliers.size(); i++) {
            inputs.add(new Input(merge.docMaps[i], suppliers.get(i).get(), selection));
        }
        writeFile(DocIDMerger.of(inputs, merge.needsIndexSort)::next, selection);
    }

    /** See {@link SourceFormat#copyValues}. */
    void copyValues(
            List<IOSupplier<BinaryDocValues>> suppliers,
            int[] maxDocs,
            IntUnaryOperator inputIndexes,
            IntUnaryOperator inputDocIds)
            throws IOException {
        Selection selection = selectTable(suppliers, maxDocs);
        List<Input> inputs = new ArrayList<>();
        for (IOSupplier<BinaryDocValues> supplier : suppliers) {
            inputs.add(new Input(docId -> docId, supplier.get(), selection));
        }
        PrimitiveIterator.OfInt docIds =
                IntStream.range(0, state.segmentInfo.maxDoc()).iterator();
        writeFile(
                () -> {
                    if (!docIds.hasNext()) {
                        return null;
                    }
                    int docId = docIds.nextInt();
                    int inputIndex = inputIndexes.applyAsInt(docId);
                    inputs.get(inputIndex).seekDocument(inputDocIds.applyAsInt(docId), suppliers.get(inputIndex));
                    return inputs.get(inputIndex);
                },
                selection);
    }

    /** Prefers the table of the largest input that has one. */
    private @Nullable Selection selectTable(List<IOSupplier<BinaryDocValues>> suppliers, int[] maxDocs)
            throws IOException {
        Selection preferred = null;
        int preferredDocCount = 0;
        for (int i = 0; i < maxDocs.length; i++) {
            Selection existing = findSelection(suppliers.get(i).get());
            if (existing != null && maxDocs[i] > preferredDocCount) {
                preferred = existing;
                preferredDocCount = maxDocs[i];
            }
        }
        return selector.selectTable(
                suppliers, Arrays.stream(maxDocs).asLongStream().sum(), preferred);
    }

    @Override
    public void close() {}

    private static @Nullable Selection findSelection(BinaryDocValues values) {
        return values instanceof SourceReader.Values stored ? stored.getSelection() : null;
    }

    /** {@code inputs} returns the input that is at the next document, and finally null. */
    private void writeFile(IOSupplier<@Nullable Input> inputs, @Nullable Selection selection) throws IOException {
        String name =
                IndexFileNames.segmentFileName(state.segmentInfo.name, state.segmentSuffix, SourceFormat.EXTENSION);
        try (IndexOutput output = state.directory.createOutput(name, state.context)) {
            CodecUtil.writeIndexHeader(
                    output, SourceFormat.NAME, SourceFormat.VERSION, state.segmentInfo.getId(), state.segmentSuffix);
            TokenEncoder encoder = selection == null ? null : new TokenEncoder(selection.table());
            PackedLongValues.Builder offsets = PackedLongValues.monotonicBuilder(PackedInts.COMPACT);
            int maxValueBytes = 0;
            for (Input input = inputs.get(); input != null; input = inputs.get()) {
                offsets.add(output.getFilePointer());
                BytesRef value = input.encodeValue(encoder);
                output.writeBytes(value.bytes, value.offset, value.length);
                maxValueBytes = Math.max(maxValueBytes, value.length);
            }
            if (offsets.size() != state.segmentInfo.maxDoc()) {
                throw new IllegalArgumentException("only " + offsets.size() + " of the " + state.segmentInfo.maxDoc()
                        + " documents of file [" + name + "] have a value");
            }
            offsets.add(output.getFilePointer());
            for (PackedLongValues.Iterator iterator = offsets.build().iterator(); iterator.hasNext(); ) {
                long offset = iterator.next();
                output.writeInt((int) offset);
                output.writeByte((byte) (offset >>> Integer.SIZE));
            }
            byte[] slots =
                    selection == null ? BytesRef.EMPTY_BYTES : selection.table().getSlots();
            output.writeBytes(slots, slots.length);
            output.writeInt(slots.length);
            output.writeInt(Float.floatToIntBits(selection == null ? 1 : selection.initialRatio()));
            output.writeInt(maxValueBytes);
            CodecUtil.writeFooter(output);
        }
    }
}
