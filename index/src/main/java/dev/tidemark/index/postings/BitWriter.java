package dev.tidemark.index.postings;

import java.io.IOException;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BitUtil;

/** Appends values of any width to a file, lowest bit first. Not thread-safe. */
final class BitWriter {
    /** Readers load whole words and vectors, which may extend past the last value. The largest vector has 2,048 bits. */
    private static final int PADDING_BYTES = 256;

    private static final int BUFFER_BYTES = 1 << 16;
    private static final int MAX_BIT_COUNT = 56;

    private final IndexOutput output;
    private final byte[] buffer = new byte[BUFFER_BYTES + Long.BYTES];
    private int bufferedBytes;

    // The bits of an incomplete byte.
    private long pendingBits;
    private int pendingBitCount;

    BitWriter(IndexOutput output) {
        this.output = output;
    }

    /** Returns the number of bits that the values from 0 to {@code maxValue} need; 0 for a {@code maxValue} of 0. */
    static int countRequiredBits(int maxValue) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(maxValue);
    }

    /** Returns the value at {@code bitOffset}, given the little-endian {@code word} at byte {@code bitOffset / 8}. */
    static int extractBits(long word, long bitOffset, int bitCount) {
        return (int) ((word >>> (bitOffset & 7)) & ((1L << bitCount) - 1));
    }

    /** {@code value} fits {@code bitCount} bits, which are at most {@link #MAX_BIT_COUNT}. */
    void writeBits(long value, int bitCount) throws IOException {
        long bits = pendingBits | (value << pendingBitCount);
        int totalBitCount = pendingBitCount + bitCount;
        BitUtil.VH_LE_LONG.set(buffer, bufferedBytes, bits);
        bufferedBytes += totalBitCount >>> 3;
        pendingBits = bits >>> (totalBitCount & ~7);
        pendingBitCount = totalBitCount & 7;
        if (bufferedBytes >= BUFFER_BYTES) {
            flushBuffer(RecordChecksums.MAX_LIST_BYTES);
        }
    }

    /** Writes the first {@code count} of {@code values}, each of which fits {@code bitCount} bits. */
    void writeValues(int[] values, int count, int bitCount) throws IOException {
        int index = 0;
        if (bitCount <= MAX_BIT_COUNT / 4) {
            for (; index + 4 <= count; index += 4) {
                long low = values[index] | (long) values[index + 1] << bitCount;
                long high = values[index + 2] | (long) values[index + 3] << bitCount;
                writeBits(low | high << (2 * bitCount), 4 * bitCount);
            }
        }
        for (; index < count; index++) {
            writeBits(values[index], bitCount);
        }
    }

    void writeLong(long value) throws IOException {
        writeBits(value & 0xFFFF_FFFFL, Integer.SIZE);
        writeBits(value >>> Integer.SIZE, Integer.SIZE);
    }

    /** Completes the current byte with zeros, and returns the file offset of the next one. */
    long alignToByte() throws IOException {
        writeBits(0, -pendingBitCount & 7);
        return output.getFilePointer() + bufferedBytes;
    }

    /** Returns the checksum of the last {@code byteCount} bytes, which are at most {@link RecordChecksums#MAX_LIST_BYTES}. */
    int computeLastChecksum(int byteCount) {
        return RecordChecksums.computeChecksum(buffer, bufferedBytes - byteCount, byteCount);
    }

    /** Must follow the last value. */
    void finishOutput() throws IOException {
        alignToByte();
        flushBuffer(0);
        output.writeBytes(new byte[PADDING_BYTES], PADDING_BYTES);
    }

    private void flushBuffer(int retainedBytes) throws IOException {
        output.writeBytes(buffer, bufferedBytes - retainedBytes);
        System.arraycopy(buffer, bufferedBytes - retainedBytes, buffer, 0, retainedBytes);
        bufferedBytes = retainedBytes;
    }
}
