package dev.tidemark.index.source;

import dev.tidemark.index.source.TableSelector.Selection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.index.BinaryDocValues;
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
        private final BinaryDocValues values;
        private final boolean copiesStoredValues;

        Input(MergeState.DocMap docMap, BinaryDocValues values, @Nullable Selection selection) {
            super(docMap);
            this.values = values;
            copiesStoredValues = selection != null && selection.equals(findSelection(values));
        }

        @Override
        public int nextDoc() throws IOException {
            return values.nextDoc();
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
                selector.selectTable(List.of(() -> producer.getBinary(field)), state.segmentInfo.maxDoc(), null);
        writeFile(
                DocIDMerger.of(List.of(new Input(docId -> docId, producer.getBinary(field), selection)), false),
                selection);
    }

    @Override
    public void mergeBinaryField(FieldInfo field, MergeState merge) throws IOException {
        List<IOSupplier<BinaryDocValues>> suppliers = new ArrayList<>();
        Selection preferred = null;
        int preferredDocCount = 0;
        for (int i = 0; i < merge.maxDocs.length; i++) {
            DocValuesProducer producer = merge.docValuesProducers[i];
            FieldInfo inputField = merge.fieldInfos[i].fieldInfo(field.name);
            suppliers.add(() -> producer.getBinary(inputField));
            Selection existing = findSelection(producer.getBinary(inputField));
            if (existing != null && merge.maxDocs[i] > preferredDocCount) {
                preferred = existing;
                preferredDocCount = merge.maxDocs[i];
            }
        }
        Selection selection = selector.selectTable(
                suppliers, Arrays.stream(merge.maxDocs).asLongStream().sum(), preferred);
        List<Input> inputs = new ArrayList<>();
        for (int i = 0; i < suppliers.size(); i++) {
            inputs.add(new Input(merge.docMaps[i], suppliers.get(i).get(), selection));
        }
        writeFile(DocIDMerger.of(inputs, merge.needsIndexSort), selection);
    }

    @Override
    public void close() {}

    private static @Nullable Selection findSelection(BinaryDocValues values) {
        return values instanceof SourceReader.Values stored ? stored.getSelection() : null;
    }

    private void writeFile(DocIDMerger<Input> inputs, @Nullable Selection selection) throws IOException {
        String name =
                IndexFileNames.segmentFileName(state.segmentInfo.name, state.segmentSuffix, SourceFormat.EXTENSION);
        try (IndexOutput output = state.directory.createOutput(name, state.context)) {
            CodecUtil.writeIndexHeader(
                    output, SourceFormat.NAME, SourceFormat.VERSION, state.segmentInfo.getId(), state.segmentSuffix);
            TokenEncoder encoder = selection == null ? null : new TokenEncoder(selection.table());
            PackedLongValues.Builder offsets = PackedLongValues.monotonicBuilder(PackedInts.COMPACT);
            int maxValueBytes = 0;
            for (Input input = inputs.next(); input != null; input = inputs.next()) {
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
