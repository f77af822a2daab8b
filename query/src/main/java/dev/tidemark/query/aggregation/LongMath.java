package dev.tidemark.query.aggregation;

final class LongMath {
    private LongMath() {}

    /** Returns the long that is nearest to the exact sum. */
    static long addSaturated(long first, long second) {
        return second >= 0
                ? Math.min(first, Long.MAX_VALUE - second) + second
                : Math.max(first, Long.MIN_VALUE - second) + second;
    }
}
