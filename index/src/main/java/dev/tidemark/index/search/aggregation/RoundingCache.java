package dev.tidemark.index.search.aggregation;

import dev.tidemark.query.aggregation.DateRounding;

/**
 * Remembers the buckets of short time spans, because rounding by a calendar costs tens of nanoseconds. Not thread-safe.
 */
final class RoundingCache {
    private static final int SLOT_COUNT = 1024;

    /** A span is at most this fraction of a bucket, so few spans contain a boundary. */
    private static final int SPANS_PER_BUCKET = 16;

    // States of a span that are not bucket starts. A span is examined only when it recurs.
    private static final long SEEN_ONCE = Long.MIN_VALUE;
    private static final long HAS_BOUNDARY = Long.MIN_VALUE + 1;

    private final DateRounding rounding;
    private final int spanShift;
    private final long[] spans = new long[SLOT_COUNT];
    private final long[] starts = new long[SLOT_COUNT];

    RoundingCache(DateRounding rounding) {
        this.rounding = rounding;
        spanShift =
                Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(1, rounding.intervalMillis() / SPANS_PER_BUCKET));
        starts[0] = SEEN_ONCE;
    }

    /** Returns the result of {@link DateRounding#roundDown}. */
    long roundDown(long millis) {
        long span = millis >> spanShift;
        int slot = (int) span & (SLOT_COUNT - 1);
        if (spans[slot] == span && starts[slot] > HAS_BOUNDARY) {
            return starts[slot];
        }
        long start = rounding.roundDown(millis);
        if (spans[slot] != span) {
            spans[slot] = span;
            starts[slot] = SEEN_ONCE;
        } else if (starts[slot] == SEEN_ONCE) {
            starts[slot] =
                    rounding.isWithinOneBucket(span << spanShift, ((span + 1) << spanShift) - 1) ? start : HAS_BOUNDARY;
        }
        return start;
    }
}
