package dev.tidemark.index.search.cache;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.packed.PackedInts;
import org.jspecify.annotations.Nullable;

/**
 * The doc values of a single-valued field of one segment, as fixed-width codes: 0 for no value, else the value's
 * distance from the minimum plus 1. Immutable.
 */
public final class HeapColumn implements HeapCopy {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The widest code that one unaligned read of 8 bytes covers at any bit offset. */
    private static final int MAX_PACKED_BITS = 57;

    private final byte[] codes;
    private final int bitsPerCode;
    private final long codeMask;
    private final long minimum;
    private final long maximum;
    private final boolean dense;

    /** Whether every document has a value, and the values never rise or never fall with the doc id. */
    private final boolean monotonic;

    private HeapColumn(SingleValues values, int maxDoc, long minimum, long maximum, int bitsPerCode)
            throws IOException {
        this.minimum = minimum;
        this.maximum = maximum;
        this.bitsPerCode = bitsPerCode;
        codeMask = -1L >>> (Long.SIZE - bitsPerCode);
        codes = new byte[(int) ((long) maxDoc * bitsPerCode / Byte.SIZE) + 2 * Long.BYTES];
        int valueCount = 0;
        boolean rises = false;
        boolean falls = false;
        for (long previous = 0; values.advanceDocument(); valueCount++) {
            long code = values.reader().readValue() - minimum + 1;
            long bitOffset = (long) values.documents().docID() * bitsPerCode;
            int offset = (int) (bitOffset >>> 3);
            LONGS.set(codes, offset, (long) LONGS.get(codes, offset) | (code << (bitOffset & 7)));
            rises |= valueCount > 0 && code > previous;
            falls |= code < previous;
            previous = code;
        }
        dense = valueCount == maxDoc;
        monotonic = dense && !(rises && falls);
    }

    /** Returns null if there are no values, or if the codes would not fit in a long or in an array. */
    static @Nullable HeapColumn copyField(LeafReader segment, String fieldName) throws IOException {
        int maxDoc = segment.maxDoc();
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (SingleValues values = SingleValues.openField(segment, fieldName); values.advanceDocument(); ) {
            long value = values.reader().readValue();
            minimum = Math.min(minimum, value);
            maximum = Math.max(maximum, value);
        }
        long maxCode = maximum - minimum + 1;
        if (minimum > maximum || maxCode <= 0 || (maxDoc + 2L) * Long.BYTES > ArrayUtil.MAX_ARRAY_LENGTH) {
            return null;
        }
        int bitCount = PackedInts.bitsRequired(maxCode);
        return new HeapColumn(
                SingleValues.openField(segment, fieldName),
                maxDoc,
                minimum,
                maximum,
                bitCount > MAX_PACKED_BITS ? Long.SIZE : bitCount);
    }

    @Override
    public long getHeapBytes() {
        return codes.length;
    }

    public long readValue(int docId, long missingValue) {
        long code = readCode(docId);
        return code == 0 ? missingValue : code - 1 + minimum;
    }

    /** Keeps those of the first {@code count} ascending {@code docIds} whose value is in the range; returns how many. */
    int retainRange(int[] docIds, int count, long lowest, long highest) {
        if (count == 0 || lowest > maximum || highest < minimum) {
            return 0;
        }
        if (dense && lowest <= minimum && highest >= maximum) {
            return count;
        }
        long lowestCode = Math.max(lowest, minimum) - minimum + 1;
        long highestCode = Math.min(highest, maximum) - minimum + 1;
        if (monotonic) {
            long first = readCode(docIds[0]);
            long last = readCode(docIds[count - 1]);
            if (Math.min(first, last) >= lowestCode && Math.max(first, last) <= highestCode) {
                return count;
            }
            if (Math.max(first, last) < lowestCode || Math.min(first, last) > highestCode) {
                return 0;
            }
        }
        int retainedCount = 0;
        // Without a branch on the value, the processor overlaps the cache misses of many documents.
        for (int i = 0; i < count; i++) {
            int docId = docIds[i];
            long code = readCode(docId);
            docIds[retainedCount] = docId;
            retainedCount += (int) (~((code - lowestCode) | (highestCode - code)) >>> 63);
        }
        return retainedCount;
    }

    private long readCode(int docId) {
        long bitOffset = (long) docId * bitsPerCode;
        return ((long) LONGS.get(codes, (int) (bitOffset >>> 3)) >>> (bitOffset & 7)) & codeMask;
    }
}
