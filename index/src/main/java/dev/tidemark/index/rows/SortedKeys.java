package dev.tidemark.index.rows;

import dev.tidemark.core.resources.CurrentTask;
import java.lang.foreign.SegmentAllocator;

/** The live rows of a table, sorted outside the heap by a key: their {@link RowKey} above the doc id. Immutable. */
final class SortedKeys {
    private static final int DOC_ID_BITS = 31;
    private static final int DIGIT_BITS = 11;
    private static final int BATCH_SIZE = 1024;

    private final NativeArray keys;
    private final int count;

    /** Takes 16 bytes per row from {@code allocator}. */
    SortedKeys(RowTable.Version rows, RowKey rowKey, SegmentAllocator allocator) {
        if (rowKey.bitCount() > Integer.SIZE) {
            throw new IllegalArgumentException("the bitCount of a key must be at most 32, got " + rowKey.bitCount());
        }
        NativeArray source = new NativeArray(rows.rowCount(), Long.BYTES, allocator);
        NativeArray target = new NativeArray(rows.rowCount(), Long.BYTES, allocator);
        count = collectKeys(rows, rowKey, source);
        for (int shift = 0; shift < rowKey.bitCount(); shift += DIGIT_BITS) {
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

    private static int collectKeys(RowTable.Version rows, RowKey rowKey, NativeArray target) {
        long[] livenessWords = new long[BATCH_SIZE];
        long[] words = new long[BATCH_SIZE];
        int keyCount = 0;
        for (int start = 0; start < rows.rowCount(); start += BATCH_SIZE) {
            CurrentTask.yieldCpu();
            int length = Math.min(BATCH_SIZE, rows.rowCount() - start);
            rows.columns().getFirst().readRange(start, length, livenessWords);
            rows.columns().get(rowKey.field().columnIndex()).readRange(start, length, words);
            for (int i = 0; i < length; i++) {
                target.setValue(
                        keyCount,
                        encodeKey(rowKey.function().applyAsLong(rowKey.field().extractCode(words[i])), start + i));
                keyCount += (int) PackedField.LIVENESS.extractCode(livenessWords[i]);
            }
        }
        return keyCount;
    }

    private static void sortByDigit(NativeArray source, int keyCount, int shift, NativeArray target) {
        int digitMask = (1 << DIGIT_BITS) - 1;
        int[] starts = new int[digitMask + 2];
        for (int start = 0; start < keyCount; start += BATCH_SIZE) {
            CurrentTask.yieldCpu();
            for (int i = start, end = Math.min(keyCount, start + BATCH_SIZE); i < end; i++) {
                starts[((int) (source.getValue(i) >>> shift) & digitMask) + 1]++;
            }
        }
        for (int digit = 1; digit < starts.length; digit++) {
            starts[digit] += starts[digit - 1];
        }
        for (int start = 0; start < keyCount; start += BATCH_SIZE) {
            CurrentTask.yieldCpu();
            for (int i = start, end = Math.min(keyCount, start + BATCH_SIZE); i < end; i++) {
                long key = source.getValue(i);
                target.setValue(starts[(int) (key >>> shift) & digitMask]++, key);
            }
        }
    }
}
