package dev.tidemark.query.aggregation;

import dev.tidemark.core.ApiException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * Maps the buckets of a {@code histogram} to keys of the same order. A key is the number of intervals between the offset and the bucket's
 * start. From 2^62 intervals on, each double is a bucket, and the key continues by counting doubles.
 *
 * @param scalingFactor that of a {@code scaled_float}, or else 0. Its values are counted as integers, since 0.3 / 0.1 is below 3 in doubles.
 * @param raisedFactor {@code scalingFactor} times a small power of ten, if that makes the interval and the offset integers too
 */
public record HistogramKeys(double interval, double offset, double scalingFactor, double raisedFactor) {
    private static final long MIN_LARGE_KEY = 1L << 62;

    /** Below this count of intervals, different counts have different products with the interval. */
    private static final double MAX_EXACT_COUNT = 0x1p52;

    /** A bound for the rounding error of a count of intervals, relative to its operands. */
    private static final double MAX_RELATIVE_ERROR = 0x1p-49;

    static HistogramKeys createKeys(double interval, double offset, double scalingFactor) {
        for (int exponent = 0; scalingFactor > 0 && exponent <= 6; exponent++) {
            double raisedFactor = BigDecimal.valueOf(scalingFactor)
                    .scaleByPowerOfTen(exponent)
                    .doubleValue();
            HistogramKeys keys = new HistogramKeys(interval, offset, scalingFactor, raisedFactor);
            if (keys.scaleValue(interval) % 1 == 0 && keys.scaleValue(offset) % 1 == 0) {
                return keys;
            }
        }
        return new HistogramKeys(interval, offset, scalingFactor, scalingFactor);
    }

    /** Returns the start of the bucket of {@code value}, less the offset. */
    double computeDistance(double value) {
        double distance = countIntervals(value) * interval;
        return Double.isFinite(distance) ? distance : value - offset;
    }

    /** As {@link #computeDistance}, but equal to the value of a {@code scaled_float} at the start of the bucket. */
    double computeExactDistance(double value) {
        if (!countsIntegers()) {
            return computeDistance(value);
        }
        double count = countIntervals(value);
        double scaledInterval = scaleValue(interval);
        if (Math.abs(count) < MAX_EXACT_COUNT
                && !(isExactInteger(scaledInterval) && isExactInteger(count * scaledInterval))) {
            return scaleExactly(interval)
                    .multiply(new BigDecimal(count))
                    .divide(BigDecimal.valueOf(scalingFactor), MathContext.DECIMAL128)
                    .doubleValue();
        }
        return count * scaledInterval / raisedFactor;
    }

    private double countIntervals(double value) {
        return countsIntegers() ? countScaledIntervals(value) : Math.floor((value - offset) / interval);
    }

    /** Uses decimals only where a rounding error of doubles could cross the start of a bucket. */
    private double countScaledIntervals(double value) {
        double scaledValue = scaleValue(value);
        double scaledOffset = scaleValue(offset);
        double scaledInterval = scaleValue(interval);
        double count = (scaledValue - scaledOffset) / scaledInterval;
        if (isExactInteger(scaledValue) && isExactInteger(scaledOffset) && isExactInteger(scaledInterval)) {
            return Math.floor(count);
        }
        double maxError = MAX_RELATIVE_ERROR * (Math.abs(scaledValue) + Math.abs(scaledOffset)) / scaledInterval;
        if (Math.abs(count) < MAX_EXACT_COUNT && Math.abs(count - Math.rint(count)) <= maxError) {
            return scaleExactly(value)
                    .subtract(scaleExactly(offset))
                    .divide(scaleExactly(interval), 0, RoundingMode.FLOOR)
                    .doubleValue();
        }
        return Math.floor(count);
    }

    private static boolean isExactInteger(double scaledValue) {
        return Math.rint(scaledValue) == scaledValue && Math.abs(scaledValue) < 1 / MAX_RELATIVE_ERROR;
    }

    private boolean countsIntegers() {
        double scaledInterval = interval * raisedFactor;
        return scaledInterval > 1 / MAX_EXACT_COUNT && scaledInterval < MAX_EXACT_COUNT;
    }

    /** Returns an integer if a {@code scaled_float} with {@code raisedFactor} can have {@code value}. */
    private double scaleValue(double value) {
        double rounded = Math.rint(value * raisedFactor);
        return rounded / raisedFactor == value ? rounded : value * raisedFactor;
    }

    /** Returns an integer if the field can have {@code value}, and otherwise the product of its decimal with {@code scalingFactor}. */
    private BigDecimal scaleExactly(double value) {
        double rounded = Math.rint(value * scalingFactor);
        return rounded / scalingFactor == value
                ? new BigDecimal(rounded)
                : BigDecimal.valueOf(value).multiply(BigDecimal.valueOf(scalingFactor));
    }

    /** With {@code allowsLargeKeys}, only an interval below 2^-62, or an overflow of the distance, can cause status 400. */
    public long computeKey(double value, boolean allowsLargeKeys) {
        double count = countIntervals(value);
        return Math.abs(count) < MAX_EXACT_COUNT ? (long) count : computeInexactKey(value, count, allowsLargeKeys);
    }

    private long computeInexactKey(double value, double count, boolean allowsLargeKeys) {
        if (Math.abs(count) < 0x1p62) {
            long key = normalizeKey((long) count);
            // A node of release 0.3.0 does not normalize its keys.
            if (allowsLargeKeys || key == (long) count) {
                return key;
            }
        } else if (allowsLargeKeys) {
            double distance = Math.abs(computeDistance(value));
            long doubleCount = Double.doubleToLongBits(distance) - getFirstLargeBits();
            if (Double.isFinite(distance) && doubleCount < MIN_LARGE_KEY) {
                return (count < 0 ? -1 : 1) * (MIN_LARGE_KEY + doubleCount);
            }
        }
        throw ApiException.illegalArgument(
                "[interval] " + interval + " of a [histogram] is too small for the value " + value);
    }

    private long getFirstLargeBits() {
        return Double.doubleToLongBits(0x1p62 * interval);
    }

    /** Returns the same key for all counts of intervals that give one distance. */
    long normalizeKey(long key) {
        if (Math.abs(key) >= MIN_LARGE_KEY) {
            return key;
        }
        double count = (double) key;
        while (Math.abs(count) > MAX_EXACT_COUNT && Math.nextAfter(count, 0) * interval == count * interval) {
            count = Math.nextAfter(count, 0);
        }
        return (long) count;
    }

    double computeStart(long key) {
        long doubleCount = Math.abs(key) - MIN_LARGE_KEY;
        return offset
                + (doubleCount < 0
                        ? key * interval
                        : Long.signum(key) * Double.longBitsToDouble(getFirstLargeBits() + doubleCount));
    }
}
