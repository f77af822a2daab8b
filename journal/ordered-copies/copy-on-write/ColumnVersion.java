package dev.tidemark.index.rows;

/** Replaces the class in ../rows with one root of a copy-on-write tree. */
public final class ColumnVersion {
    private final long[][][] root;
    private final int packingShift;

    ColumnVersion(long[][][] root, int packingShift) {
        this.root = root;
        this.packingShift = packingShift;
    }

    public void readRange(int start, int count, long[] values) {
        int pageLength = 64 << packingShift;
        for (int readCount = 0; readCount < count; ) {
            int word = (start + readCount) >> packingShift;
            long[] page = root[word >> 12][(word >> 6) & 63];
            int offset = (start + readCount) & (pageLength - 1);
            int length = Math.min(count - readCount, pageLength - offset);
            if (packingShift == 0) {
                System.arraycopy(page, offset, values, readCount, length);
            } else {
                for (int i = 0; i < length; i++) {
                    values[readCount + i] = (page[(offset + i) >> 1] >>> ((offset + i) << 5)) & 0xFFFFFFFFL;
                }
            }
            readCount += length;
        }
    }

    public void readValues(int[] indexes, int count, long[] values) {
        for (int i = 0; i < count; i++) {
            values[i] = getValue(indexes[i]);
        }
    }

    long getValue(int index) {
        int word = index >> packingShift;
        long value = root[word >> 12][(word >> 6) & 63][word & 63];
        return packingShift == 0 ? value : (value >>> (index << 5)) & 0xFFFFFFFFL;
    }
}
