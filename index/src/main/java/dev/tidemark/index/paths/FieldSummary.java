package dev.tidemark.index.paths;

import dev.tidemark.index.rows.PackedField;
import dev.tidemark.index.rows.RowTable;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.Sort;
import org.apache.lucene.util.packed.PackedInts;
import org.jspecify.annotations.Nullable;

/**
 * What the layout needs to know of one single-valued field of a segment.
 *
 * @param dense whether every document has a value
 * @param monotonic whether it is dense, and the values never rise or never fall with the doc id
 */
record FieldSummary(String name, Type type, long minimum, long maximum, boolean dense, boolean monotonic) {
    private static final int SPARE_BIT_COUNT = 2;

    /** The codes of a missing value, and of the outliers on either side. */
    private static final int RESERVED_CODE_COUNT = 3;

    enum Type {
        ORDINAL,
        FIXED_NUMBER,
        UPDATABLE_NUMBER
    }

    /** Reads all values. Returns null if there is none, if a document has several, or if the codes would not fit in a long. */
    static @Nullable FieldSummary summarizeField(LeafReader reader, String fieldName) throws IOException {
        if (DerivedFields.isTermBits(fieldName)) {
            long bitCount = DerivedFields.countTermBits(reader, fieldName);
            // With the minimum 1, a word is its own code.
            return bitCount <= 0
                    ? null
                    : new FieldSummary(fieldName, Type.FIXED_NUMBER, 1, (1L << bitCount) - 1, false, false);
        }
        String sourceName = DerivedFields.getSourceName(fieldName);
        if (DerivedFields.isTermHash(fieldName)) {
            return DerivedFields.canHashTerms(reader, sourceName)
                    ? new FieldSummary(fieldName, Type.FIXED_NUMBER, Long.MIN_VALUE + 1, Long.MAX_VALUE, false, false)
                    : null;
        }
        Type type = findType(reader, sourceName);
        if (type == null
                || (DerivedFields.isDerived(fieldName) && !DerivedFields.hasNumberArrays(reader, sourceName))) {
            return null;
        }
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        int valueCount = 0;
        boolean rises = false;
        boolean falls = false;
        SingleValues source = new SingleValues(reader, fieldName);
        for (int start = 0; start < reader.maxDoc(); start += RowTable.BATCH_SIZE) {
            int count = source.readBatch(start, Math.min(RowTable.BATCH_SIZE, reader.maxDoc() - start));
            for (int i = 0; i < count; i++) {
                long value = source.values[i];
                rises |= value > minimum;
                falls |= value < maximum;
                minimum = Math.min(minimum, value);
                maximum = Math.max(maximum, value);
            }
            valueCount += count;
            if (rises && falls && source.getDenseTermCount() > 0) {
                return new FieldSummary(fieldName, type, 0, source.getDenseTermCount() - 1L, true, false);
            }
        }
        if (valueCount == 0 || Long.compareUnsigned(maximum - minimum, -RESERVED_CODE_COUNT) >= 0) {
            return null;
        }
        boolean dense = valueCount == reader.maxDoc();
        return new FieldSummary(fieldName, type, minimum, maximum, dense, dense && !(rises && falls));
    }

    /** Returns null for a field without suitable doc values, as another generation may map it. */
    private static @Nullable Type findType(LeafReader reader, String fieldName) {
        if (fieldName.equals(StoredDocuments.UPDATE_SEQ_NO_FIELD)) {
            return Type.UPDATABLE_NUMBER;
        }
        FieldInfo field = reader.getFieldInfos().fieldInfo(fieldName);
        if (field == null) {
            return null;
        }
        return switch (field.getDocValuesType()) {
            case SORTED_SET -> Type.ORDINAL;
            case NUMERIC -> Type.FIXED_NUMBER;
            // A boolean has terms, whose ordinals are its values.
            case SORTED_NUMERIC ->
                field.getIndexOptions() != IndexOptions.NONE
                        ? Type.ORDINAL
                        : canBeAttribute(reader, field) ? Type.UPDATABLE_NUMBER : Type.FIXED_NUMBER;
            default -> null;
        };
    }

    /** Excludes geo points and the index sort. */
    private static boolean canBeAttribute(LeafReader reader, FieldInfo field) {
        Sort sort = reader.getMetaData().sort();
        return field.getPointDimensionCount() < 2
                && (sort == null || Arrays.stream(sort.getSort()).noneMatch(key -> field.name.equals(key.getField())));
    }

    int getMinBitCount() {
        return type == Type.UPDATABLE_NUMBER
                ? Math.min(
                        Long.SIZE,
                        PackedInts.unsignedBitsRequired(maximum - minimum + RESERVED_CODE_COUNT) + SPARE_BIT_COUNT)
                : PackedInts.unsignedBitsRequired(maximum - minimum + 1);
    }

    FieldCodec createCodec(PackedField field) {
        return type == Type.UPDATABLE_NUMBER
                ? FieldCodec.createUpdatable(field, minimum, maximum)
                : FieldCodec.createFixed(field, minimum, maximum);
    }
}
