package dev.tidemark.index.memory;

import java.util.Arrays;

/** Any number of longs per document. One thread appends values while others read views. */
final class LongColumn {
    private final ArrayAllocator allocator;

    /** The values of document {@code d} are from {@code starts[d]} to {@code starts[d + 1]}. */
    private int[] starts = new int[1];

    private long[] values = new long[0];
    private int endDocId;
    private int docCount;

    LongColumn(ArrayAllocator allocator) {
        this.allocator = allocator;
    }

    /** Appends a value to {@code docId}, which is the last document and is not in any view yet. */
    void addValue(int docId, long value) {
        int valueCount = starts[endDocId];
        if (docId >= endDocId) {
            starts = allocator.ensureLength(starts, docId + 2);
            Arrays.fill(starts, endDocId + 1, docId + 1, valueCount);
            endDocId = docId + 1;
            docCount++;
        }
        values = allocator.ensureLength(values, valueCount + 1);
        values[valueCount] = value;
        starts[endDocId] = valueCount + 1;
    }

    View createView() {
        return new View(starts, values, endDocId, docCount);
    }

    /**
     * The column at one moment. Thread-safe.
     *
     * @param docCount the documents that have a value
     */
    @SuppressWarnings("ArrayRecordComponent")
    record View(int[] starts, long[] values, int endDocId, int docCount) {
        int getValueCount() {
            return starts[endDocId];
        }

        int getStartIndex(int docId) {
            return starts[Math.min(docId, endDocId)];
        }
    }
}
