package dev.tidemark.index.build;

import dev.tidemark.core.resources.CurrentTask;
import dev.tidemark.index.memory.InvertedRun;
import dev.tidemark.index.memory.MemoryReader;
import dev.tidemark.index.merge.TermCursor;
import dev.tidemark.index.runtime.YieldCounter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The {@link InvertedRun} of each field of a {@link Run}: each term after its count of occurrences, and a count of 0; the occurrences;
 * and the lengths, if the field has at least as many occurrences as the run has documents.
 */
final class RunPostingsFile implements Closeable {
    private static final int CHUNK_LENGTH = 1 << 13;

    private record FieldEntry(long termsOffset, long occurrencesOffset, int occurrenceCount, boolean isWide) {
        int getIntsPerOccurrence() {
            return isWide ? 2 : 1;
        }
    }

    private final IndexInput input;
    private final Map<String, FieldEntry> fields;
    private final int docCount;

    private RunPostingsFile(IndexInput input, Map<String, FieldEntry> fields, int docCount) {
        this.input = input;
        this.fields = fields;
        this.docCount = docCount;
    }

    /** {@code documents} are the result of {@link MemoryReader#selectForRun}. The caller closes the result. */
    static RunPostingsFile writeFile(MemoryReader documents, Directory directory, String name) throws IOException {
        Map<String, FieldEntry> fields = new HashMap<>();
        try (IndexOutput output = directory.createOutput(name, IOContext.DEFAULT)) {
            for (FieldInfo field : documents.getFieldInfos()) {
                InvertedRun run = documents.invertField(field.name);
                if (run != null) {
                    fields.put(field.name, writeField(run, output));
                }
            }
            CodecUtil.writeFooter(output);
        }
        return new RunPostingsFile(directory.openInput(name, IOContext.DEFAULT), fields, documents.maxDoc());
    }

    private static FieldEntry writeField(InvertedRun run, IndexOutput output) throws IOException {
        long termsOffset = output.getFilePointer();
        YieldCounter yields = new YieldCounter();
        int[] termEnds = run.termEnds();
        for (int ordinal = 0; ordinal < termEnds.length; ordinal++) {
            int count = termEnds[ordinal] - (ordinal == 0 ? 0 : termEnds[ordinal - 1]);
            if (count > 0) {
                BytesRef term = run.terms().apply(ordinal);
                output.writeInt(count);
                output.writeShort((short) term.length);
                output.writeBytes(term.bytes, term.offset, term.length);
            }
            yields.countStep();
        }
        output.writeInt(0);
        FieldEntry field = new FieldEntry(termsOffset, output.getFilePointer(), run.getOccurrenceCount(), run.isWide());
        writeInts(run.occurrences(), field.occurrenceCount() * field.getIntsPerOccurrence(), output);
        if (field.occurrenceCount() >= run.lengths().length) {
            writeInts(run.lengths(), run.lengths().length, output);
        }
        return field;
    }

    private static void writeInts(int[] values, int count, IndexOutput output) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(Math.min(count, CHUNK_LENGTH) * Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
        for (int start = 0; start < count; start += CHUNK_LENGTH) {
            int length = Math.min(count - start, CHUNK_LENGTH);
            buffer.asIntBuffer().put(values, start, length);
            output.writeBytes(buffer.array(), length * Integer.BYTES);
            CurrentTask.yieldCpu();
        }
    }

    void verifyChecksum() throws IOException {
        CodecUtil.checksumEntireFile(input);
    }

    /** Returns null if the field has no terms. The cursor adds {@code docBase} to each doc id. */
    @Nullable
    Cursor openField(String fieldName, int docBase) throws IOException {
        FieldEntry field = fields.get(fieldName);
        return field == null ? null : new Cursor(openInput(field.termsOffset()), input.clone(), field, docBase);
    }

    long countOccurrences(String fieldName) {
        FieldEntry field = fields.get(fieldName);
        return field == null ? 0 : field.occurrenceCount();
    }

    /** Puts the lengths of the documents into the zeroed {@code lengths} from {@code docBase} on. */
    void readLengths(String fieldName, int docBase, int[] lengths) throws IOException {
        FieldEntry field = fields.get(fieldName);
        if (field == null) {
            return;
        }
        IndexInput values = openInput(field.occurrencesOffset());
        if (field.occurrenceCount() >= docCount) {
            values.skipBytes((long) field.occurrenceCount() * field.getIntsPerOccurrence() * Integer.BYTES);
            values.readInts(lengths, docBase, docCount);
            return;
        }
        for (int index = 0; index < field.occurrenceCount(); index++) {
            int first = values.readInt();
            lengths[docBase + (field.isWide() ? values.readInt() : first >>> InvertedRun.POSITION_BITS)]++;
        }
    }

    private IndexInput openInput(long offset) throws IOException {
        IndexInput clone = input.clone();
        clone.seek(offset);
        return clone;
    }

    @Override
    public void close() throws IOException {
        input.close();
    }

    /** Reads one field. The occurrences of each term must be read before the next term. Not thread-safe. */
    static final class Cursor implements TermCursor {
        private static final int POSITION_MASK = (1 << InvertedRun.POSITION_BITS) - 1;
        private static final int BUFFER_LENGTH = 256;

        private final IndexInput terms;
        private final IndexInput occurrences;
        private final boolean isWide;
        private final int docBase;
        private final BytesRef term = new BytesRef();

        /** Most terms have few occurrences in a run, and a read from the file costs more than those. */
        private final int[] buffer = new int[BUFFER_LENGTH];

        private int bufferIndex;
        private int bufferEnd;
        private long unbufferedCount;
        private int remainingCount;

        private Cursor(IndexInput terms, IndexInput occurrences, FieldEntry field, int docBase) throws IOException {
            this.terms = terms;
            this.occurrences = occurrences;
            this.docBase = docBase;
            isWide = field.isWide();
            unbufferedCount = (long) field.occurrenceCount() * field.getIntsPerOccurrence();
            occurrences.seek(field.occurrencesOffset());
        }

        @Override
        public @Nullable BytesRef readTerm() throws IOException {
            if (remainingCount > 0) {
                throw new IllegalStateException(remainingCount + " occurrences of the term " + term + " are unread");
            }
            remainingCount = terms.readInt();
            if (remainingCount == 0) {
                return null;
            }
            term.length = Short.toUnsignedInt(terms.readShort());
            term.bytes = ArrayUtil.growNoCopy(term.bytes, term.length + Long.BYTES);
            terms.readBytes(term.bytes, 0, term.length);
            return term;
        }

        /** Reads up to {@code maxCount} further occurrences of the term into both arrays from {@code offset}, and returns their count. */
        int readOccurrences(int[] docIds, int[] positions, int offset, int maxCount) throws IOException {
            int count = Math.min(remainingCount, maxCount);
            remainingCount -= count;
            for (int index = offset; index < offset + count; ) {
                if (bufferIndex == bufferEnd) {
                    bufferIndex = 0;
                    bufferEnd = (int) Math.min(BUFFER_LENGTH, unbufferedCount);
                    unbufferedCount -= bufferEnd;
                    occurrences.readInts(buffer, 0, bufferEnd);
                }
                if (isWide) {
                    positions[index] = buffer[bufferIndex++];
                    docIds[index++] = docBase + buffer[bufferIndex++];
                } else {
                    int length = Math.min(offset + count - index, bufferEnd - bufferIndex);
                    decodeOccurrences(docIds, positions, index, length);
                    index += length;
                }
            }
            return count;
        }

        private void decodeOccurrences(int[] docIds, int[] positions, int offset, int count) {
            for (int index = 0; index < count; index++) {
                int occurrence = buffer[bufferIndex + index];
                docIds[offset + index] = docBase + (occurrence >>> InvertedRun.POSITION_BITS);
                positions[offset + index] = occurrence & POSITION_MASK;
            }
            bufferIndex += count;
        }
    }
}
