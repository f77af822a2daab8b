package dev.tidemark.query.aggregation;

import java.util.Arrays;

/**
 * The sum, minimum and maximum of a set of values, as {@link #LENGTH} consecutive elements of an array. The sum keeps its
 * rounding error in a second number, so that the order of the additions does not show in the result.
 */
public final class Statistics {
    static final int LENGTH = 4;
    private static final int SUM = 0;
    private static final int SUM_ERROR = 1;
    private static final int MIN = 2;
    private static final int MAX = 3;

    private Statistics() {}

    /** Returns a copy of {@code statistics} that is extended with empty sets to {@code setCount} sets. */
    public static double[] growArray(double[] statistics, int setCount) {
        double[] grown = Arrays.copyOf(statistics, setCount * LENGTH);
        for (int offset = statistics.length; offset < grown.length; offset += LENGTH) {
            grown[offset + MIN] = Double.POSITIVE_INFINITY;
            grown[offset + MAX] = Double.NEGATIVE_INFINITY;
        }
        return grown;
    }

    public static void addValue(double[] statistics, int index, double value) {
        int offset = index * LENGTH;
        addToSum(statistics, offset, value);
        if (value <= statistics[offset + MIN] || value >= statistics[offset + MAX]) {
            statistics[offset + MIN] = Math.min(statistics[offset + MIN], value);
            statistics[offset + MAX] = Math.max(statistics[offset + MAX], value);
        }
    }

    /**
     * Adds the first {@code count} {@code values} of a block to the first set, in a loop that the compiler vectorizes.
     * Returns false instead if their sum might not be exact as a double.
     */
    public static boolean tryAddIntegers(double[] statistics, long[] values, int count) {
        long sum = 0;
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            sum += values[i];
            min = Math.min(min, values[i]);
            max = Math.max(max, values[i]);
        }
        long maxExactInteger = (1L << 53) / values.length;
        if (min < -maxExactInteger || max > maxExactInteger) {
            return false;
        }
        addSet(statistics, 0, new double[] {(double) sum, 0, (double) min, (double) max}, 0);
        return true;
    }

    public static void addSet(double[] statistics, int index, double[] source, int sourceIndex) {
        int offset = index * LENGTH;
        int sourceOffset = sourceIndex * LENGTH;
        addToSum(statistics, offset, source[sourceOffset + SUM]);
        statistics[offset + SUM_ERROR] += source[sourceOffset + SUM_ERROR];
        statistics[offset + MIN] = Math.min(statistics[offset + MIN], source[sourceOffset + MIN]);
        statistics[offset + MAX] = Math.max(statistics[offset + MAX], source[sourceOffset + MAX]);
    }

    /** Removes a subset from a set. Returns false instead if the subset has one of the set's extremes, or a sum has overflowed. */
    public static boolean trySubtractSet(double[] statistics, int index, double[] subset, int subsetIndex) {
        int offset = index * LENGTH;
        int subsetOffset = subsetIndex * LENGTH;
        if (subset[subsetOffset + MIN] <= statistics[offset + MIN]
                || subset[subsetOffset + MAX] >= statistics[offset + MAX]) {
            return false;
        }
        addToSum(statistics, offset, -subset[subsetOffset + SUM]);
        statistics[offset + SUM_ERROR] -= subset[subsetOffset + SUM_ERROR];
        return Double.isFinite(statistics[offset + SUM_ERROR]);
    }

    /** The TwoSum algorithm, which yields the exact rounding error of an addition without a branch. */
    private static void addToSum(double[] statistics, int offset, double value) {
        double previous = statistics[offset + SUM];
        double sum = previous + value;
        double added = sum - previous;
        statistics[offset + SUM] = sum;
        statistics[offset + SUM_ERROR] += (previous - (sum - added)) + (value - added);
    }

    /**
     * Returns {@code metric} of the first set, which has {@code count} values. Without values, min and max are infinite
     * and avg is NaN.
     */
    static double computeMetric(double[] statistics, long count, String metric) {
        double sum = statistics[SUM] + (Double.isFinite(statistics[SUM_ERROR]) ? statistics[SUM_ERROR] : 0);
        return switch (metric) {
            case "min" -> statistics[MIN];
            case "max" -> statistics[MAX];
            case "sum" -> sum;
            case "count" -> (double) count;
            default -> sum / (double) count;
        };
    }
}
