package dev.tidemark.query.aggregation;

import dev.tidemark.core.ApiException;

/**
 * Maps the buckets of a {@code histogram} to keys of the same order. A key is the number of intervals between the offset and the bucket's
 * start. From 2^62 intervals on, each double is a bucket, and the key continues by counting doubles.
 *
 * @param scalingFactor that of a {@code scaled_float}, or else 0. Its values are counted as integers, since 0.3 / 0.1 is below 3 in doubles.
 */
public record HistogramKeys(double interval, double offset, double scalingFactor) {
    private static final long MIN_LARGE_KEY = 1L << 62;

    /** Below this count of intervals, different counts have different products with the interval. */
    private static final double MAX_EXACT_COUNT = 0x1p52;

    /** Raises {@code scalingFactor} by the power of ten that makes the interval and the offset integers too, if a small one does. */
    static HistogramKeys createKeys(double interval, double offset, double scalingFactor) {
        for (int multiplier = 1; scalingFactor > 0 && multiplier <= 1_000_000; multiplier *= 10) {
            HistogramKeys keys = new HistogramKeys(interval, offset, scalingFactor * multiplier);
            if (keys.scaleValue(interval) % 1 == 0 && keys.scaleValue(offset) % 1 == 0) {
                return keys;
            }
        }
        return new HistogramKeys(interval, offset, scalingFactor);
    }

    /** Returns the start of the bucket of {@code value}, less the offset. */
    double computeDistance(double value) {
        double distance = countIntervals(value) * interval;
        return Double.isFinite(distance) ? distance : value - offset;
    }

    /** As {@link #computeDistance}, but equal to the value of a {@code scaled_float} at the start of the bucket. */
    double computeExactDistance(double value) {
        return countsIntegers() ? countIntervals(value) * scaleValue(interval) / scalingFactor : computeDistance(value);
    }

    private double countIntervals(double value) {
        return Math.floor(
                countsIntegers()
                        ? (scaleValue(value) - scaleValue(offset)) / scaleValue(interval)
                        : (value - offset) / interval);
    }

    private boolean countsIntegers() {
        double scaledInterval = interval * scalingFactor;
        return scaledInterval > 1 / MAX_EXACT_COUNT && scaledInterval < MAX_EXACT_COUNT;
    }

    /** Returns an integer if a {@code scaled_float} can have {@code value}. */
    private double scaleValue(double value) {
        double rounded = Math.rint(value * scalingFactor);
        return rounded / scalingFactor == value ? rounded : value * scalingFactor;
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
