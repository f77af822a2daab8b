package dev.tidemark.index.search.cache;

import dev.tidemark.index.memory.MemoryReader;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.packed.PackedInts;
import org.jspecify.annotations.Nullable;

/**
 * The doc values of a single-valued field of one segment, as fixed-width codes: 0 for no value, else the value's
 * distance from the minimum plus 1. Immutable.
 */
public final class HeapColumn implements FieldCopy {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The widest code that one unaligned read of 8 bytes covers at any bit offset. */
    private static final int MAX_PACKED_BITS = 57;

    private static final int SAMPLE_COUNT_BITS = 6;

    private final byte[] codes;

    /** The values of an in-memory segment, which are read in place of {@code codes}. */
    private final long @Nullable [] unpackedValues;

    private final int bitsPerCode;
    private final long codeMask;
    private final long minimum;
    private final long maximum;
    private final int maxDoc;
    private final boolean dense;

    /**
     * The codes of every {@code 1 << sampleShift}th document and of the last, few enough to stay in the processor's
     * cache. Empty unless every document has a value, and the values never rise or never fall with the doc id.
     */
    private final long[] samples;

    private final int sampleShift;

    /** Whether some value exceeds the previous one. */
    private final boolean rising;

    private HeapColumn(SingleValues values, int maxDoc, long minimum, long maximum, int bitsPerCode)
            throws IOException {
        unpackedValues = null;
        this.maxDoc = maxDoc;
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
        rising = rises;
        sampleShift = Math.max(0, PackedInts.bitsRequired(maxDoc) - SAMPLE_COUNT_BITS);
        samples = new long[dense && bitsPerCode < Long.SIZE && !(rises && falls) ? (maxDoc >> sampleShift) + 2 : 0];
        Arrays.setAll(samples, i -> readCode((int) Math.min((long) i << sampleShift, maxDoc - 1)));
    }

    private HeapColumn(MemoryReader.DenseValues values, int maxDoc) {
        this.maxDoc = maxDoc;
        unpackedValues = values.values();
        minimum = values.minimum();
        maximum = values.maximum();
        dense = true;
        codes = new byte[0];
        bitsPerCode = 0;
        codeMask = 0;
        samples = new long[0];
        sampleShift = 0;
        rising = false;
    }

    /** Returns null if the codes would not fit in a long. */
    static @Nullable HeapColumn wrapValues(MemoryReader.DenseValues values, int maxDoc) {
        return values.maximum() - values.minimum() == -1 ? null : new HeapColumn(values, maxDoc);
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
        if (minimum > maximum || maxCode == 0 || (maxDoc + 2L) * Long.BYTES > ArrayUtil.MAX_ARRAY_LENGTH) {
            return null;
        }
        int bitCount = PackedInts.unsignedBitsRequired(maxCode);
        return new HeapColumn(
                SingleValues.openField(segment, fieldName),
                maxDoc,
                minimum,
                maximum,
                bitCount > MAX_PACKED_BITS ? Long.SIZE : bitCount);
    }

    @Override
    public long getByteCount() {
        return codes.length + (long) samples.length * Long.BYTES;
    }

    /** Returns whether every document has a value. */
    public boolean isDense() {
        return dense;
    }

    /** Returns a lower and an upper bound of the values of the documents from {@code start} to before {@code end}. */
    public long[] getBounds(int start, int end) {
        if (samples.length == 0 || end - start == maxDoc) {
            return new long[] {minimum, maximum};
        }
        long first = samples[start >> sampleShift] - 1 + minimum;
        long last = samples[((end - 1) >> sampleShift) + 1] - 1 + minimum;
        return new long[] {Math.min(first, last), Math.max(first, last)};
    }

    /**
     * Returns the start and the end of the doc ids whose values are in the inclusive range, or null unless they are known to be
     * consecutive. Only with {@code search} does it read any values.
     */
    public int @Nullable [] findInterval(long lowest, long highest, boolean search) {
        if (lowest > maximum || highest < minimum) {
            return new int[2];
        }
        if (dense && lowest <= minimum && highest >= maximum) {
            return new int[] {0, maxDoc};
        }
        if (samples.length == 0 || !search) {
            return null;
        }
        int lowerEdge = findEdge(Math.max(lowest, minimum) - minimum + 1);
        int upperEdge = findEdge(Math.min(highest, maximum) - minimum + 2);
        return new int[] {Math.min(lowerEdge, upperEdge), Math.max(lowerEdge, upperEdge)};
    }

    /** Returns a doc id from which all values are past {@code value}, in the column's order. It reads no values. */
    public int findEndAfter(long value) {
        if (samples.length == 0 || value < minimum || value > maximum) {
            return maxDoc;
        }
        int sample = Math.max(findSample(value - minimum + 1), findSample(value - minimum + 2));
        return (int) Math.min(maxDoc, (long) sample << sampleShift);
    }

    private int findSample(long code) {
        int low = 0;
        for (int high = samples.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if ((samples[middle] < code) == rising) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the doc id that separates the codes below {@code code} from the others, in a monotonic column. */
    private int findEdge(long code) {
        int sample = findSample(code);
        if (sample == 0 || sample == samples.length) {
            return sample == 0 ? 0 : maxDoc;
        }
        int low = (sample - 1) << sampleShift;
        for (int high = Math.min(sample << sampleShift, maxDoc - 1); low < high; ) {
            int middle = (low + high) >>> 1;
            if ((readCode(middle) < code) == rising) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Reads the values of the first {@code count} {@code docIds} in one loop, in which their cache misses overlap. */
    public void readValues(int[] docIds, int count, long missingValue, long[] values) {
        for (int i = 0; i < count; i++) {
            values[i] = readCode(docIds[i]) - 1 + minimum;
        }
        for (int i = 0; i < count && !dense; i++) {
            values[i] = values[i] == minimum - 1 ? missingValue : values[i];
        }
    }

    /** Returns true only if every document has a value, and the values never rise or never fall with the doc id. */
    public boolean isMonotonic() {
        return samples.length > 0;
    }

    public boolean hasValue(int docId) {
        return dense || readCode(docId) != 0;
    }

    public long readValue(int docId, long missingValue) {
        long code = readCode(docId);
        return code == 0 ? missingValue : code - 1 + minimum;
    }

    /**
     * For those of the first {@code count} {@code docIds} that have a value, writes the index in {@code docIds} to {@code
     * rows} and the value to {@code values}. Returns their number.
     */
    public int readPresentValues(int[] docIds, int count, int[] rows, long[] values) {
        // A loop of its own lets the cache misses overlap.
        for (int i = 0; i < count; i++) {
            values[i] = readCode(docIds[i]);
        }
        if (dense) {
            for (int i = 0; i < count; i++) {
                rows[i] = i;
                values[i] += minimum - 1;
            }
            return count;
        }
        int valueCount = 0;
        for (int i = 0; i < count; i++) {
            long code = values[i];
            rows[valueCount] = i;
            values[valueCount] = code - 1 + minimum;
            valueCount += (int) ((code | -code) >>> 63);
        }
        return valueCount;
    }

    /**
     * Keeps those of the first {@code count} ascending {@code docIds} whose value is in the range; returns how many. It overwrites as many elements of {@code buffer}.
     */
    public int retainRange(int[] docIds, int count, long lowest, long highest, long[] buffer) {
        if (count == 0 || lowest > maximum || highest < minimum) {
            return 0;
        }
        if (dense && lowest <= minimum && highest >= maximum) {
            return count;
        }
        long lowestCode = Math.max(lowest, minimum) - minimum + 1;
        long highestCode = Math.min(highest, maximum) - minimum + 1;
        if (samples.length > 0) {
            return retainMonotonicRange(docIds, count, lowestCode, highestCode);
        }
        // Each loop that misses the processor's cache does nothing else. Otherwise far fewer misses overlap.
        for (int i = 0; i < count; i++) {
            buffer[i] = readCode(docIds[i]);
        }
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            docIds[retainedCount] = docIds[i];
            retainedCount += testRange(buffer[i], lowestCode, highestCode);
        }
        return retainedCount;
    }

    /** Returns 1 or 0, without a branch: the inverted borrow of an unsigned subtraction. */
    private static int testRange(long code, long lowestCode, long highestCode) {
        long width = highestCode - lowestCode;
        long offset = code - lowestCode;
        return (int) (~((~width & offset) | ((~width | offset) & (width - offset))) >>> 63);
    }

    /** Reads only the documents whose two surrounding samples do not decide the result. */
    private int retainMonotonicRange(int[] docIds, int count, long lowestCode, long highestCode) {
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            int interval = docIds[i] >> sampleShift;
            long minCode = Math.min(samples[interval], samples[interval + 1]);
            long maxCode = Math.max(samples[interval], samples[interval + 1]);
            if (maxCode >= lowestCode && minCode <= highestCode && (minCode < lowestCode || maxCode > highestCode)) {
                minCode = readCode(docIds[i]);
            }
            if (minCode >= lowestCode && minCode <= highestCode) {
                docIds[retainedCount++] = docIds[i];
            }
        }
        return retainedCount;
    }

    private long readCode(int docId) {
        if (unpackedValues != null) {
            return unpackedValues[docId] - minimum + 1;
        }
        long bitOffset = (long) docId * bitsPerCode;
        return ((long) LONGS.get(codes, (int) (bitOffset >>> 3)) >>> (bitOffset & 7)) & codeMask;
    }
}
