package dev.tidemark.index.rows;

import java.lang.foreign.SegmentAllocator;

/** The live rows of a table, sorted outside the heap by a key: a field's code above the doc id. Immutable. */
final class SortedKeys {
    private static final int DOC_ID_BITS = 31;
    private static final int DIGIT_BITS = 11;
    private static final int BATCH_SIZE = 1024;

    private final NativeArray keys;
    private final int count;

    /** Takes 16 bytes per row from {@code allocator}. */
    SortedKeys(RowTable.Version rows, PackedField field, SegmentAllocator allocator) {
        if (field.bitCount() > Integer.SIZE) {
            throw new IllegalArgumentException("the bitCount of a key must be at most 32, got " + field.bitCount());
        }
        NativeArray source = new NativeArray(rows.rowCount(), Long.BYTES, allocator);
        NativeArray target = new NativeArray(rows.rowCount(), Long.BYTES, allocator);
        count = collectKeys(rows, field, source);
        for (int shift = 0; shift < field.bitCount(); shift += DIGIT_BITS) {
            sortByDigit(source, count, DOC_ID_BITS + shift, target);
            NativeArray sorted = target;
            target = source;
            source = sorted;
        }
        keys = source;
    }

    static long encodeKey(long code, int docId) {
        return (code << DOC_ID_BITS) | docId;
    }

    static int decodeDocId(long key) {
        return (int) key & Integer.MAX_VALUE;
    }

    static long decodeCode(long key) {
        return key >>> DOC_ID_BITS;
    }

    int getCount() {
        return count;
    }

    long getKey(int rank) {
        return keys.getValue(rank);
    }

    private static int collectKeys(RowTable.Version rows, PackedField field, NativeArray target) {
        long[] livenessWords = new long[BATCH_SIZE];
        long[] words = new long[BATCH_SIZE];
        int keyCount = 0;
        for (int start = 0; start < rows.rowCount(); start += BATCH_SIZE) {
            int length = Math.min(BATCH_SIZE, rows.rowCount() - start);
            rows.columns().getFirst().readRange(start, length, livenessWords);
            rows.columns().get(field.columnIndex()).readRange(start, length, words);
            for (int i = 0; i < length; i++) {
                target.setValue(keyCount, encodeKey(field.extractCode(words[i]), start + i));
                keyCount += (int) PackedField.LIVENESS.extractCode(livenessWords[i]);
            }
        }
        return keyCount;
    }

    private static void sortByDigit(NativeArray source, int keyCount, int shift, NativeArray target) {
        int digitMask = (1 << DIGIT_BITS) - 1;
        int[] starts = new int[digitMask + 2];
        for (int i = 0; i < keyCount; i++) {
            starts[((int) (source.getValue(i) >>> shift) & digitMask) + 1]++;
        }
        for (int digit = 1; digit < starts.length; digit++) {
            starts[digit] += starts[digit - 1];
        }
        for (int i = 0; i < keyCount; i++) {
            long key = source.getValue(i);
            target.setValue(starts[(int) (key >>> shift) & digitMask]++, key);
        }
    }
}
