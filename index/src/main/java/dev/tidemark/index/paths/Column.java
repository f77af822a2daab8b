package dev.tidemark.index.paths;

import dev.tidemark.index.paths.FieldCodec.CodeRange;
import dev.tidemark.index.rows.InterpolationSearch;
import dev.tidemark.index.rows.PackedField;
import dev.tidemark.index.rows.WordReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The numbers, or the term ordinals, of a single-valued field of one segment at one tick. Immutable. */
public final class Column {
    static final long[] NO_SAMPLES = {};

    private static final int SAMPLE_COUNT_BITS = 6;

    private final FieldCodec codec;
    private final WordReader words;
    private final int maxDoc;
    private final boolean dense;

    /**
     * The codes of every {@code 1 << sampleShift}th document and of the last, few enough to stay in the processor's
     * cache. Empty unless every document has a value, and the values never rise or never fall with the doc id.
     */
    private final long[] samples;

    private final int sampleShift;

    /** Whether the last of {@code samples} exceeds the first. */
    private final boolean rising;

    Column(FieldCodec codec, WordReader words, int maxDoc, boolean dense, long[] samples) {
        this.codec = codec;
        this.words = words;
        this.maxDoc = maxDoc;
        this.dense = dense;
        this.samples = samples;
        sampleShift = computeSampleShift(maxDoc);
        rising = samples.length > 0 && samples[0] < samples[samples.length - 1];
    }

    /** Returns a view of {@code values}, one for each document; null if the codes would not fit in a long. */
    public static @Nullable Column wrapValues(long[] values, long minimum, long maximum, int maxDoc) {
        if (maximum - minimum == -1) {
            return null;
        }
        FieldCodec codec = FieldCodec.createFixed(new PackedField(0, 0, Long.SIZE), minimum, maximum);
        return new Column(codec, new ArrayReader(values, minimum - 1), maxDoc, true, NO_SAMPLES);
    }

    private record ArrayReader(long[] values, long base) implements WordReader {
        @Override
        public long readValue(int index) {
            return values[index] - base;
        }

        @Override
        public void readValues(int[] indexes, int count, long[] words) {
            for (int i = 0; i < count; i++) {
                words[i] = values[indexes[i]] - base;
            }
        }
    }

    /** Returns the {@code samples} of a field that is dense and monotonic. */
    static long[] readSamples(PackedField field, WordReader words, int maxDoc) {
        int sampleShift = computeSampleShift(maxDoc);
        long[] samples = new long[field.bitCount() < Long.SIZE - 1 ? (maxDoc >> sampleShift) + 2 : 0];
        Arrays.setAll(
                samples, i -> field.extractCode(words.readValue((int) Math.min((long) i << sampleShift, maxDoc - 1))));
        return samples;
    }

    private static int computeSampleShift(int maxDoc) {
        return Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(maxDoc) - SAMPLE_COUNT_BITS);
    }

    public FieldCodec getCodec() {
        return codec;
    }

    /** Returns the words that contain this field, by doc id. */
    public WordReader getWords() {
        return words;
    }

    /** Returns a column that reads from {@code otherWords}, which must have the values of {@link #getWords}. */
    public Column replaceWords(WordReader otherWords) {
        return new Column(codec, otherWords, maxDoc, dense, samples);
    }

    /** Returns whether every document has a value. */
    public boolean isDense() {
        return dense;
    }

    /** Returns a lower and an upper bound of the values of the documents from {@code start} to before {@code end}. */
    public long[] getBounds(int start, int end) {
        if (samples.length == 0 || end - start == maxDoc) {
            return new long[] {codec.getMinimum(), codec.getMaximum()};
        }
        long first = samples[start >> sampleShift] + codec.getBase();
        long last = samples[((end - 1) >> sampleShift) + 1] + codec.getBase();
        return new long[] {Math.min(first, last), Math.max(first, last)};
    }

    /**
     * Returns the start and the end of the doc ids whose values are in the inclusive range, or null unless they are known to be
     * consecutive. Only with {@code search} does it read any values.
     */
    public int @Nullable [] findInterval(long lowest, long highest, boolean search) {
        CodeRange range = codec.findCodeRange(lowest, highest);
        if (range == null) {
            return new int[2];
        }
        if (containsAllDocuments(lowest, highest)) {
            return new int[] {0, maxDoc};
        }
        if (samples.length == 0 || !search) {
            return null;
        }
        int lowerEdge = findEdge(range.lowest());
        int upperEdge = findEdge(range.highest() + 1);
        return new int[] {Math.min(lowerEdge, upperEdge), Math.max(lowerEdge, upperEdge)};
    }

    private boolean containsAllDocuments(long lowest, long highest) {
        return dense && lowest <= codec.getMinimum() && highest >= codec.getMaximum();
    }

    /** Returns a doc id from which all values are past {@code value}, in the column's order. It reads no values. */
    public int findEndAfter(long value) {
        if (samples.length == 0 || value < codec.getMinimum() || value > codec.getMaximum()) {
            return maxDoc;
        }
        long code = codec.encodeValue(value);
        return (int) Math.min(maxDoc, (long) Math.max(findSample(code), findSample(code + 1)) << sampleShift);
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
        int sign = rising ? 1 : -1;
        return InterpolationSearch.findCeilingIndex(
                docId -> sign * readCode(docId),
                (sample - 1) << sampleShift,
                Math.min(sample << sampleShift, maxDoc - 1),
                sign * samples[sample - 1],
                sign * samples[sample],
                rising ? code : 1 - code);
    }

    /** Reads the values of the first {@code count} {@code docIds} in one loop, in which their cache misses overlap. */
    public void readValues(int[] docIds, int count, long missingValue, long[] values) {
        words.readValues(docIds, count, values);
        codec.decodeWords(docIds, count, missingValue, values);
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
        return code == 0 ? missingValue : codec.decodeValue(docId, code);
    }

    /**
     * For those of the first {@code count} {@code docIds} that have a value, writes the index in {@code docIds} to {@code
     * rows} and the value to {@code values}. Returns their number.
     */
    public int readPresentValues(int[] docIds, int count, int[] rows, long[] values) {
        // No document has this value, unless it is an outlier.
        long missingValue = codec.getBase();
        readValues(docIds, count, missingValue, values);
        if (dense) {
            for (int i = 0; i < count; i++) {
                rows[i] = i;
            }
            return count;
        }
        boolean ambiguous = missingValue >= codec.getMinimum() && missingValue <= codec.getMaximum();
        int valueCount = 0;
        for (int i = 0; i < count; i++) {
            long code = ambiguous ? readCode(docIds[i]) : values[i] - missingValue;
            rows[valueCount] = i;
            values[valueCount] = values[i];
            valueCount += (int) ((code | -code) >>> 63);
        }
        return valueCount;
    }

    /**
     * Keeps those of the first {@code count} ascending {@code docIds} whose value is in the range; returns how many. It overwrites as many elements of {@code buffer}.
     */
    public int retainRange(int[] docIds, int count, long lowest, long highest, long[] buffer) {
        CodeRange range = codec.findCodeRange(lowest, highest);
        if (count == 0 || range == null) {
            return 0;
        }
        if (containsAllDocuments(lowest, highest)) {
            return count;
        }
        long lowestCode = range.lowest();
        long highestCode = range.highest();
        if (samples.length > 0) {
            return retainMonotonicRange(docIds, count, lowestCode, highestCode);
        }
        // Each loop that misses the processor's cache does nothing else. Otherwise far fewer misses overlap.
        words.readValues(docIds, count, buffer);
        PackedField field = codec.getField();
        for (int i = 0; !range.exact() && i < count; i++) {
            long value = codec.decodeValue(docIds[i], field.extractCode(buffer[i]));
            buffer[i] = value < lowest || value > highest ? 0 : buffer[i];
        }
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            docIds[retainedCount] = docIds[i];
            retainedCount += testRange(field.extractCode(buffer[i]), lowestCode, highestCode);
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
        return codec.getField().extractCode(words.readValue(docId));
    }
}
