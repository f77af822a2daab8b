package dev.tidemark.index.search.cache;

import java.time.Duration;

/** How often searches have recently read the postings, or the doc values, of one field of an index. Thread-safe. */
final class FieldUsage {
    /** A search reads a field once or twice per segment, so this is a few dozen searches. */
    private static final int FREQUENT_READ_COUNT = 1000;

    private static final long MIN_WINDOW_NANOS = Duration.ofMinutes(1).toNanos();

    /** Races only lose increments. It saturates, so that busy search threads do not write to a shared cache line. */
    private int readCount;

    // Guarded by this.
    private long windowStartNanos;
    private boolean frequentInPreviousWindow;

    FieldUsage(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    void recordRead() {
        if (readCount < FREQUENT_READ_COUNT) {
            readCount++;
        }
    }

    /** Returns whether the current window or the previous one has had {@link #FREQUENT_READ_COUNT} reads. */
    synchronized boolean isFrequent(long nowNanos) {
        boolean frequent = readCount >= FREQUENT_READ_COUNT;
        if (nowNanos - windowStartNanos >= MIN_WINDOW_NANOS) {
            windowStartNanos = nowNanos;
            frequentInPreviousWindow = frequent;
            readCount = 0;
        }
        return frequent || frequentInPreviousWindow;
    }
}
