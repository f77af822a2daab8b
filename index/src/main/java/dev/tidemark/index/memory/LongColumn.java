package dev.tidemark.index.memory;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Any number of longs per document. One thread appends values while others read views. */
final class LongColumn {
    private final ArrayAllocator allocator;

    /** The values of document {@code d} are from {@code starts[d]} to {@code starts[d + 1]}. */
    private int[] starts = new int[1];

    private long[] values = new long[0];

    private long minimum = Long.MAX_VALUE;
    private long maximum = Long.MIN_VALUE;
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
        minimum = Math.min(minimum, value);
        maximum = Math.max(maximum, value);
    }

    /** Returns null unless {@code docId} has exactly one value. */
    @Nullable
    Long findOnlyValue(int docId) {
        return docId < endDocId && starts[docId + 1] - starts[docId] == 1 ? Long.valueOf(values[starts[docId]]) : null;
    }

    View createView() {
        return new View(starts, values, minimum, maximum, endDocId, docCount);
    }

    /**
     * The column at one moment. Thread-safe.
     *
     * @param docCount the documents that have a value
     */
    @SuppressWarnings("ArrayRecordComponent")
    record View(int[] starts, long[] values, long minimum, long maximum, int endDocId, int docCount) {
        int getValueCount() {
            return starts[endDocId];
        }

        /** Returns a copy with the doc ids of {@code order}, because a flush reads each column several times. */
        View reorderDocuments(DocumentOrder order) {
            if (docCount == 0) {
                return this;
            }
            int[] newStarts = new int[order.getDocCount() + 1];
            long[] newValues = new long[getValueCount()];
            int valueCount = 0;
            int newDocCount = 0;
            for (int docId = 0; docId < order.getDocCount(); docId++) {
                int segmentDocId = order.getSegmentDocId(docId);
                int endIndex = getStartIndex(segmentDocId + 1);
                for (int index = getStartIndex(segmentDocId); index < endIndex; index++) {
                    newValues[valueCount++] = values[index];
                }
                newStarts[docId + 1] = valueCount;
                newDocCount += valueCount > newStarts[docId] ? 1 : 0;
            }
            return new View(newStarts, newValues, minimum, maximum, order.getDocCount(), newDocCount);
        }

        int getStartIndex(int docId) {
            return starts[Math.min(docId, endDocId)];
        }
    }
}
