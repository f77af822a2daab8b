package dev.tidemark.mapping;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.apache.lucene.util.NumericUtils;

/** The field types whose values are encoded as one long, in an encoding that preserves their order. */
public enum NumericType {
    LONG(Long.MIN_VALUE, Long.MAX_VALUE),
    INTEGER(Integer.MIN_VALUE, Integer.MAX_VALUE),
    SHORT(Short.MIN_VALUE, Short.MAX_VALUE),
    BYTE(Byte.MIN_VALUE, Byte.MAX_VALUE),
    DOUBLE(
            NumericUtils.doubleToSortableLong(Double.NEGATIVE_INFINITY),
            NumericUtils.doubleToSortableLong(Double.POSITIVE_INFINITY)),
    FLOAT(
            NumericUtils.floatToSortableInt(Float.NEGATIVE_INFINITY),
            NumericUtils.floatToSortableInt(Float.POSITIVE_INFINITY)),
    /** Milliseconds since the epoch. */
    DATE(Long.MIN_VALUE, Long.MAX_VALUE),
    /** 0 or 1. */
    BOOLEAN(Integer.MIN_VALUE, Integer.MAX_VALUE);

    private static final int MAX_NUMBER_LENGTH = 1000;

    private final long minimum;
    private final long maximum;

    NumericType(long minimum, long maximum) {
        this.minimum = minimum;
        this.maximum = maximum;
    }

    /** Returns the encoded value by which a document without a value sorts after, or else before, all others. */
    public long getMissingValue(boolean highest) {
        if (this == SHORT || this == BYTE) {
            return INTEGER.getMissingValue(highest);
        }
        return highest ? maximum : minimum;
    }

    public boolean isFloatingPoint() {
        return this == DOUBLE || this == FLOAT;
    }

    public double decodeDouble(long encoded) {
        return switch (this) {
            case DOUBLE -> NumericUtils.sortableLongToDouble(encoded);
            case FLOAT -> NumericUtils.sortableIntToFloat((int) encoded);
            default -> (double) encoded;
        };
    }

    public long encodeDouble(double value) {
        return switch (this) {
            case DOUBLE -> NumericUtils.doubleToSortableLong(value);
            case FLOAT -> NumericUtils.floatToSortableInt((float) value);
            default -> (long) value;
        };
    }

    /**
     * Encodes a number. For an integral type, {@code rounding} applies to a fraction.
     *
     * @throws IllegalArgumentException if {@code text} is not a number in this type's range, or has a fraction and
     *     {@code rounding} is {@link RoundingMode#UNNECESSARY}
     */
    public long parseNumber(String text, RoundingMode rounding) {
        if (isFloatingPoint()) {
            double value = this == FLOAT ? (double) Float.parseFloat(text) : Double.parseDouble(text);
            if (!Double.isFinite(value)) {
                throw new IllegalArgumentException("value [" + text + "] is not finite");
            }
            return encodeDouble(value);
        }
        try {
            long value = isPlainInteger(text)
                    ? Long.parseLong(text)
                    : roundDecimal(this == LONG ? text : text.trim(), rounding);
            if (value >= minimum && value <= maximum) {
                return value;
            }
        } catch (ArithmeticException e) {
            throw new IllegalArgumentException("value [" + text + "] has a decimal part or is out of range", e);
        }
        throw new IllegalArgumentException("value [" + text + "] is out of range");
    }

    private static boolean isPlainInteger(String text) {
        for (int i = 0; i < text.length(); i++) {
            if ((text.charAt(i) < '0' || text.charAt(i) > '9') && (i > 0 || text.charAt(i) != '-')) {
                return false;
            }
        }
        return true;
    }

    private static long roundDecimal(String text, RoundingMode rounding) {
        // Rescaling takes time proportional to the exponent, so extreme magnitudes never reach BigDecimal.
        double magnitude = Math.abs(Double.parseDouble(text));
        if (text.length() > MAX_NUMBER_LENGTH || !(magnitude < 1e19)) {
            throw new ArithmeticException("out of range");
        }
        BigDecimal value = magnitude < 1 ? BigDecimal.valueOf(Double.parseDouble(text)) : new BigDecimal(text);
        return value.setScale(0, rounding).longValueExact();
    }
}
