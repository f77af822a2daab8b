package dev.tidemark.index.source;

import static dev.tidemark.index.source.SourceFormat.OFFSET_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.tidemark.index.postings.MappedFile;
import dev.tidemark.index.source.TableSelector.Selection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.EmptyDocValuesProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Reads the file of {@link SourceFormat}. Thread-safe, unlike its values. */
final class SourceReader extends EmptyDocValuesProducer {
    private static final long OFFSET_MASK = (1L << (OFFSET_BYTES * Byte.SIZE)) - 1;

    private final IndexInput input;
    private final MappedFile file;
    private final MemorySegment memory;
    private final int docCount;
    private final int maxValueBytes;
    private final long valuesEndOffset;
    private final @Nullable Selection selection;

    SourceReader(SegmentReadState state) throws IOException {
        docCount = state.segmentInfo.maxDoc();
        input = state.directory.openInput(
                IndexFileNames.segmentFileName(state.segmentInfo.name, state.segmentSuffix, SourceFormat.EXTENSION),
                state.context);
        try {
            CodecUtil.checkIndexHeader(
                    input,
                    SourceFormat.NAME,
                    SourceFormat.VERSION,
                    SourceFormat.VERSION,
                    state.segmentInfo.getId(),
                    state.segmentSuffix);
            long trailerOffset = input.length() - CodecUtil.footerLength() - 3 * Integer.BYTES;
            input.seek(trailerOffset);
            byte[] slots = new byte[input.readInt()];
            float initialRatio = Float.intBitsToFloat(input.readInt());
            maxValueBytes = input.readInt();
            input.seek(trailerOffset - slots.length);
            valuesEndOffset = input.getFilePointer() - (docCount + 1L) * OFFSET_BYTES;
            input.readBytes(slots, 0, slots.length);
            selection = slots.length == 0 ? null : new Selection(TokenTable.internTable(slots), initialRatio);
            file = MappedFile.fromInput(input);
            memory = file.getMemory();
        } catch (IOException | RuntimeException | InternalError e) {
            IOUtils.closeWhileHandlingException(input);
            throw e;
        }
    }

    @Override
    public BinaryDocValues getBinary(FieldInfo field) {
        return new Values();
    }

    @Override
    public void checkIntegrity() {
        // A merge reads each value through the block checksums, which derive from the footer.
    }

    @Override
    public void close() {
        try {
            input.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** It also seeks backward. */
    final class Values extends BinaryDocValues {
        private final BytesRef storedValue = new BytesRef();
        private final BytesRef decodedValue = new BytesRef();
        private int docId = -1;

        @Nullable
        Selection getSelection() {
            return selection;
        }

        BytesRef readStoredValue() throws IOException {
            long entryOffset = valuesEndOffset + (long) docId * OFFSET_BYTES;
            file.verifyRange(entryOffset, 2 * OFFSET_BYTES);
            long offset = memory.get(MappedFile.LONG_LAYOUT, entryOffset) & OFFSET_MASK;
            long length = (memory.get(MappedFile.LONG_LAYOUT, entryOffset + OFFSET_BYTES) & OFFSET_MASK) - offset;
            // A search reads without block checksums, and a corrupt length must not exhaust the heap.
            if (length < 0 || length > maxValueBytes || offset + length > valuesEndOffset) {
                throw new CorruptIndexException(
                        "doc id " + docId + " has a value of " + length + " bytes at offset " + offset, input);
            }
            file.verifyRange(offset, length);
            storedValue.length = (int) length;
            storedValue.bytes = ArrayUtil.growNoCopy(storedValue.bytes, storedValue.length);
            MemorySegment.copy(memory, JAVA_BYTE, offset, storedValue.bytes, 0, storedValue.length);
            return storedValue;
        }

        @Override
        public BytesRef binaryValue() throws IOException {
            return selection == null
                    ? readStoredValue()
                    : selection.table().decodeValue(readStoredValue(), decodedValue);
        }

        @Override
        public boolean advanceExact(int target) {
            return advance(target) != NO_MORE_DOCS;
        }

        @Override
        public int docID() {
            return docId;
        }

        @Override
        public int nextDoc() {
            return advance(docId + 1);
        }

        @Override
        public int advance(int target) {
            docId = target < docCount ? target : NO_MORE_DOCS;
            return docId;
        }

        @Override
        public long cost() {
            return docCount;
        }
    }
}
