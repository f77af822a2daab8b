package dev.tidemark.index.rows;

import java.lang.foreign.SegmentAllocator;
import java.util.Arrays;

/** Replaces the class in ../rows with a copy-on-write tree on the heap: a root, nodes of 64 pages, and pages of 512 bytes. */
final class VersionedColumn {
    private static final long[] EMPTY_PAGE = new long[64];

    private final PendingWrites pendingWrites = new PendingWrites();

    /** 1 if a long holds two values, else 0. */
    private final int packingShift;

    private long[][][] root;
    private ColumnVersion version;

    VersionedColumn(int length, int valueBytes, SegmentAllocator unusedAllocator) {
        packingShift = valueBytes == Integer.BYTES ? 1 : 0;
        root = new long[(length >> (12 + packingShift)) + 1][64][];
        for (long[][] node : root) {
            Arrays.fill(node, EMPTY_PAGE);
        }
        version = new ColumnVersion(root, packingShift);
    }

    void initializeValue(int index, long value) {
        int word = index >> packingShift;
        long[][] node = root[word >> 12];
        if (node[(word >> 6) & 63] == EMPTY_PAGE) {
            node[(word >> 6) & 63] = new long[64];
        }
        long[] page = node[(word >> 6) & 63];
        int shift = (index & packingShift) * Integer.SIZE;
        page[word & 63] = packingShift == 0 ? value : (page[word & 63] & ~(0xFFFFFFFFL << shift)) | (value << shift);
    }

    long getValue(int index) {
        int position = pendingWrites.findPosition(index);
        return position < 0 ? version.getValue(index) : pendingWrites.getValue(position);
    }

    void setValue(int index, long value) {
        pendingWrites.putValue(index, value);
    }

    ColumnVersion publishVersion() {
        int count = pendingWrites.getCount();
        if (count == 0) {
            return version;
        }
        int[] indexes = new int[count];
        long[] values = new long[count];
        pendingWrites.drainSorted(indexes, values);
        // This read only lets the cache misses overlap.
        version.readValues(indexes, count, new long[count]);
        root = root.clone();
        for (int i = 0, previousWord = -1; i < count; i++) {
            int word = indexes[i] >> packingShift;
            if (word >> 12 != previousWord >> 12) {
                root[word >> 12] = root[word >> 12].clone();
            }
            if (word >> 6 != previousWord >> 6) {
                root[word >> 12][(word >> 6) & 63] = root[word >> 12][(word >> 6) & 63].clone();
            }
            initializeValue(indexes[i], values[i]);
            previousWord = word;
        }
        version = new ColumnVersion(root, packingShift);
        return version;
    }
}
