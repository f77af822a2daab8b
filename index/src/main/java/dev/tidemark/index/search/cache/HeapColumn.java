package dev.tidemark.index.search.cache;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.paths.FieldCodec;
import dev.tidemark.index.rows.PackedField;
import dev.tidemark.index.rows.RowTable;
import dev.tidemark.index.rows.WordReader;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.List;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.packed.PackedInts;
import org.jspecify.annotations.Nullable;

/** The doc values of a single-valued field of one segment. */
record HeapColumn(Column column, long byteCount) implements FieldCopy {
    /** Returns null if there are no values, or if the codes would not fit in a long. */
    static @Nullable HeapColumn copyField(LeafReader segment, String fieldName) throws IOException {
        int maxDoc = segment.maxDoc();
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        int valueCount = 0;
        boolean rises = false;
        boolean falls = false;
        for (SingleValues values = SingleValues.openField(segment, fieldName); values.advanceDocument(); valueCount++) {
            long value = values.reader().readValue();
            rises |= value > minimum;
            falls |= value < maximum;
            minimum = Math.min(minimum, value);
            maximum = Math.max(maximum, value);
        }
        if (minimum > maximum || maximum - minimum == -1) {
            return null;
        }
        long[] codes = new long[maxDoc];
        for (SingleValues values = SingleValues.openField(segment, fieldName); values.advanceDocument(); ) {
            codes[values.documents().docID()] = values.reader().readValue() - minimum + 1;
        }
        PackedField field = new PackedField(0, 0, PackedInts.unsignedBitsRequired(maximum - minimum + 1));
        int wordBytes = field.bitCount() > Integer.SIZE ? Long.BYTES : Integer.BYTES;
        WordReader words = new RowTable(maxDoc, List.of(wordBytes), (_, docId) -> codes[docId], Arena.ofAuto())
                .getVersion()
                .columns()
                .getFirst();
        boolean dense = valueCount == maxDoc;
        long[] samples = dense && !(rises && falls) ? Column.readSamples(field, words, maxDoc) : new long[0];
        return new HeapColumn(
                new Column(FieldCodec.createFixed(field, minimum, maximum), words, maxDoc, dense, samples),
                (long) maxDoc * wordBytes);
    }

    @Override
    public long getByteCount() {
        return byteCount;
    }
}
