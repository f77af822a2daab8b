package dev.tidemark.index.paths;

import dev.tidemark.index.rows.PackedField;
import org.jspecify.annotations.Nullable;

/**
 * Maps the values, or the term ordinals, of one field at one tick to unsigned codes in the same order. Code 0 is a
 * missing value. An update may write an <em>outlier</em>, a value outside the range that the codes cover: all those below it
 * share one code, and so do all those above it. Immutable.
 */
public final class FieldCodec {
    /**
     * An inclusive range of unsigned codes, above 0.
     *
     * @param exact false if it includes an outlier that does not match
     */
    public record CodeRange(long lowest, long highest, boolean exact) {}

    private final PackedField field;
    private final long base;

    // The values that have their own code.
    private final long minCodedValue;
    private final long maxCodedValue;

    // Bounds of the documents' values.
    private final long minimum;
    private final long maximum;

    private final Outliers outliers;

    private FieldCodec(
            PackedField field,
            long base,
            long minCodedValue,
            long maxCodedValue,
            long minimum,
            long maximum,
            Outliers outliers) {
        this.field = field;
        this.base = base;
        this.minCodedValue = minCodedValue;
        this.maxCodedValue = maxCodedValue;
        this.minimum = minimum;
        this.maximum = maximum;
        this.outliers = outliers;
    }

    /** For values that never change. {@code field} must fit the code {@code maximum - minimum + 1}. */
    static FieldCodec createFixed(PackedField field, long minimum, long maximum) {
        return new FieldCodec(field, minimum - 1, minimum, maximum, minimum, maximum, Outliers.NONE);
    }

    /** {@code field} must fit the code {@code maximum - minimum + 3}. A quarter of its spare codes lie below {@code minimum}. */
    static FieldCodec createUpdatable(PackedField field, long minimum, long maximum) {
        long spareCount = field.getMaxCode() - 3 - (maximum - minimum);
        long lowerCount = minUnsigned(spareCount >>> 2, minimum - Long.MIN_VALUE);
        long upperCount = minUnsigned(spareCount - lowerCount, Long.MAX_VALUE - maximum);
        long minCodedValue = minimum - lowerCount;
        return new FieldCodec(
                field, minCodedValue - 2, minCodedValue, maximum + upperCount, minimum, maximum, Outliers.NONE);
    }

    private static long minUnsigned(long first, long second) {
        return Long.compareUnsigned(first, second) < 0 ? first : second;
    }

    /** Returns the codec of a later tick, with the same codes. */
    FieldCodec createNext(long newMinimum, long newMaximum, Outliers newOutliers) {
        return new FieldCodec(field, base, minCodedValue, maxCodedValue, newMinimum, newMaximum, newOutliers);
    }

    /** Returns the codec after {@code columnCount} columns have been inserted before this field's. */
    FieldCodec shiftColumn(int columnCount) {
        PackedField shifted = new PackedField(field.columnIndex() + columnCount, field.shift(), field.bitCount());
        return new FieldCodec(shifted, base, minCodedValue, maxCodedValue, minimum, maximum, outliers);
    }

    Outliers getOutliers() {
        return outliers;
    }

    public PackedField getField() {
        return field;
    }

    /** Returns a lower bound of all values. */
    public long getMinimum() {
        return minimum;
    }

    /** Returns an upper bound of all values. */
    public long getMaximum() {
        return maximum;
    }

    /** Returns the difference between a value and its code, unless the value is an outlier. Keywords and points have none. */
    public long getBase() {
        return base;
    }

    boolean isOutlier(long value) {
        return value < minCodedValue || value > maxCodedValue;
    }

    /** Unless the field takes updates, {@code value} must be between {@link #getMinimum} and {@link #getMaximum}. */
    public long encodeValue(long value) {
        return (value < minCodedValue ? minCodedValue - 1 : value > maxCodedValue ? maxCodedValue + 1 : value) - base;
    }

    /** Returns the codes of the values in the inclusive range; null if no document can have one. */
    public @Nullable CodeRange findCodeRange(long lowest, long highest) {
        if (lowest > maximum || highest < minimum || lowest > highest) {
            return null;
        }
        long lowestCode = encodeValue(Math.max(lowest, minimum));
        long highestCode = encodeValue(Math.min(highest, maximum));
        boolean exact = true;
        if ((lowest > minimum && isOutlier(lowest)) || (highest < maximum && isOutlier(highest))) {
            for (long value : outliers.values()) {
                exact &= (value >= lowest || encodeValue(value) != lowestCode)
                        && (value <= highest || encodeValue(value) != highestCode);
            }
        }
        return new CodeRange(lowestCode, highestCode, exact);
    }

    /** Returns the value of {@code docId}, whose code is {@code code}. The result for code 0 is undefined. */
    public long decodeValue(int docId, long code) {
        long value = code + base;
        return code != 0 && isOutlier(value) ? outliers.getValue(docId) : value;
    }

    /** Replaces the words of the first {@code count} {@code docIds} by their values. */
    public void decodeWords(int[] docIds, int count, long missingValue, long[] words) {
        int shift = field.shift();
        long mask = field.getMaxCode();
        if (outliers.docIds().length > 0) {
            for (int i = 0; i < count; i++) {
                long code = (words[i] >>> shift) & mask;
                words[i] = code == 0 ? missingValue : decodeValue(docIds[i], code);
            }
            return;
        }
        long missingOffset = missingValue - base;
        for (int i = 0; i < count; i++) {
            long code = (words[i] >>> shift) & mask;
            words[i] = base + code + (missingOffset & ~((code | -code) >> 63));
        }
    }

    /** Returns the key of {@code code} in an ordered copy, whose directory knows only these keys: its highest 32 bits. */
    public long getOrderKey(long code) {
        return code >>> getOrderShift();
    }

    /** Returns a lower bound of the values whose order key is at least {@code orderKey}. */
    public long getLowerBound(long orderKey) {
        long code = orderKey << getOrderShift();
        return Long.compareUnsigned(code, encodeValue(minimum)) <= 0
                ? minimum
                : minUnsigned(code, encodeValue(maximum)) + base;
    }

    /** Returns an upper bound of the values whose order key is at most {@code orderKey}. */
    public long getUpperBound(long orderKey) {
        long code = ((orderKey + 1) << getOrderShift()) - 1;
        if (Long.compareUnsigned(code, encodeValue(minimum)) < 0) {
            return minimum;
        }
        return Long.compareUnsigned(code, encodeValue(maximum)) >= 0 ? maximum : code + base;
    }

    PackedField getOrderField() {
        return new PackedField(
                field.columnIndex(), field.shift() + getOrderShift(), field.bitCount() - getOrderShift());
    }

    private int getOrderShift() {
        return Math.max(0, field.bitCount() - Integer.SIZE);
    }
}
