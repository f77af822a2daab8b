package dev.tidemark.index.build;

import dev.tidemark.index.memory.MemoryPostings;
import dev.tidemark.index.memory.TermSorter;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/**
 * The occurrences of the terms of a {@link Run}. Each field is a sequence of slices in term order, and a count of 0. A slice has the
 * count of its occurrences, its term, and whether it is wide. An occurrence is an int with the doc id above a position of 16 bits, or
 * in a wide slice a long with the doc id in its high half.
 */
final class RunPostingsFile implements Closeable {
    static final int MAX_DOC_COUNT = 1 << Short.SIZE;

    private static final long WIDE_POSITION_BITS = 0xFFFF_0000L;

    private record FieldEntry(long offset, long occurrenceCount) {}

    private final IndexInput input;
    private final Map<String, FieldEntry> fields;

    private RunPostingsFile(IndexInput input, Map<String, FieldEntry> fields) {
        this.input = input;
        this.fields = fields;
    }

    /** The postings of {@code documents} are {@link MemoryPostings}. The caller closes the result. */
    static RunPostingsFile writeFile(LeafReader documents, Directory directory, String name) throws IOException {
        Map<String, FieldEntry> fields = new HashMap<>();
        try (IndexOutput output = directory.createOutput(name, IOContext.DEFAULT)) {
            for (FieldInfo field : documents.getFieldInfos()) {
                Terms terms = documents.terms(field.name);
                if (terms != null) {
                    fields.put(field.name, new FieldEntry(output.getFilePointer(), terms.getSumTotalTermFreq()));
                    writeField(terms.iterator(), output);
                }
            }
            CodecUtil.writeFooter(output);
        }
        return new RunPostingsFile(directory.openInput(name, IOContext.DEFAULT), fields);
    }

    private static void writeField(TermsEnum terms, IndexOutput output) throws IOException {
        byte[] bytes = BytesRef.EMPTY_BYTES;
        for (BytesRef term = terms.next(); term != null; term = terms.next()) {
            LongsRef occurrences = ((MemoryPostings) terms.postings(null)).getOccurrences();
            if (occurrences.length > 0) {
                output.writeVInt(occurrences.length);
                output.writeVInt(term.length);
                output.writeBytes(term.bytes, term.offset, term.length);
                bytes = ArrayUtil.growNoCopy(bytes, occurrences.length * Integer.BYTES);
                writeOccurrences(occurrences, bytes, output);
            }
        }
        output.writeVInt(0);
    }

    private static void writeOccurrences(LongsRef occurrences, byte[] bytes, IndexOutput output) throws IOException {
        long usedBits = 0;
        for (int index = 0; index < occurrences.length; index++) {
            long occurrence = occurrences.longs[occurrences.offset + index];
            usedBits |= occurrence;
            BitUtil.VH_LE_INT.set(bytes, index * Integer.BYTES, (int) ((occurrence >>> Short.SIZE) | occurrence));
        }
        boolean isWide = (usedBits & WIDE_POSITION_BITS) != 0;
        output.writeByte((byte) (isWide ? 1 : 0));
        if (isWide) {
            for (int index = 0; index < occurrences.length; index++) {
                output.writeLong(occurrences.longs[occurrences.offset + index]);
            }
        } else {
            output.writeBytes(bytes, occurrences.length * Integer.BYTES);
        }
    }

    void verifyChecksum() throws IOException {
        CodecUtil.checksumEntireFile(input);
    }

    /** Returns null if the field has no terms. The cursor adds {@code docBase} to each doc id. */
    @Nullable
    Cursor openField(String fieldName, int docBase) throws IOException {
        FieldEntry field = fields.get(fieldName);
        return field == null
                ? null
                : new Cursor(input.slice(fieldName, field.offset(), input.length() - field.offset()), docBase);
    }

    /** The result is approximate. */
    long countOccurrences(String fieldName) {
        FieldEntry field = fields.get(fieldName);
        return field == null ? 0 : field.occurrenceCount();
    }

    @Override
    public void close() throws IOException {
        input.close();
    }

    /** Reads the slices of one field. Not thread-safe. */
    static final class Cursor {
        private final IndexInput input;
        private final int docBase;
        private final BytesRef term = new BytesRef();
        private long termPrefix;
        private boolean isWide;
        private int remainingCount;

        private Cursor(IndexInput input, int docBase) {
            this.input = input;
            this.docBase = docBase;
        }

        /** Moves to the next term, or returns false after the last. */
        boolean advanceTerm() throws IOException {
            if (remainingCount > 0) {
                input.skipBytes((long) remainingCount * (isWide ? Long.BYTES : Integer.BYTES));
            }
            remainingCount = input.readVInt();
            if (remainingCount == 0) {
                return false;
            }
            term.length = input.readVInt();
            term.bytes = ArrayUtil.growNoCopy(term.bytes, term.length + Long.BYTES);
            input.readBytes(term.bytes, 0, term.length);
            termPrefix = TermSorter.encodePrefix(term);
            isWide = input.readByte() != 0;
            return true;
        }

        BytesRef getTerm() {
            return term;
        }

        int compareTerm(Cursor other) {
            return termPrefix != other.termPrefix
                    ? Long.compareUnsigned(termPrefix, other.termPrefix)
                    : term.compareTo(other.term);
        }

        int getDocBase() {
            return docBase;
        }

        /** Reads up to {@code maxCount} further occurrences of the term into both arrays from {@code offset}, and returns their count. */
        int readOccurrences(int[] docIds, int[] positions, int offset, int maxCount) throws IOException {
            int count = Math.min(remainingCount, maxCount);
            remainingCount -= count;
            if (isWide) {
                for (int index = offset; index < offset + count; index++) {
                    positions[index] = input.readInt();
                    docIds[index] = docBase + input.readInt();
                }
                return count;
            }
            input.readInts(positions, offset, count);
            for (int index = offset; index < offset + count; index++) {
                docIds[index] = docBase + (positions[index] >>> Short.SIZE);
                positions[index] &= 0xFFFF;
            }
            return count;
        }
    }
}
