package dev.tidemark.home.flow;

import java.util.function.Predicate;

/**
 * Remembers when recent positions were applied on this log node, and the total write cost up to each. Every log node
 * keeps one, so that a new leader can measure backlogs at once. Thread-safe.
 */
public final class CommitTimeline {
    /** The age of a position that precedes every sample. */
    public static final long UNKNOWN_AGE_NANOS = Long.MAX_VALUE / 4;

    private static final int CAPACITY = 16_384;
    private static final long RESOLUTION_NANOS = 10_000_000;

    /** The records after the previous sample, through {@code seqNo}, were applied at about {@code nanoTime}. */
    private record Sample(long nanoTime, long seqNo, long totalCost) {}

    private final Sample[] samples = new Sample[CAPACITY];
    private long startIndex;
    private long endIndex;

    /** Starts with nothing applied. */
    public CommitTimeline(long nanoTime) {
        restartAfter(nanoTime, 0);
    }

    /** Discards the samples, and continues after {@code seqNo}. */
    public synchronized void restartAfter(long nanoTime, long seqNo) {
        startIndex = endIndex;
        addSample(new Sample(nanoTime - RESOLUTION_NANOS, seqNo, 0));
    }

    /** Records that the positions through {@code lastSeqNo} were applied. */
    public synchronized void addBatch(long nanoTime, long lastSeqNo, long cost) {
        Sample last = getSample(endIndex - 1);
        boolean merged = nanoTime - last.nanoTime() < RESOLUTION_NANOS;
        if (merged) {
            endIndex--;
        }
        addSample(new Sample(merged ? last.nanoTime() : nanoTime, lastSeqNo, last.totalCost() + cost));
    }

    /** Returns how long ago the record after {@code seqNo} was applied, or 0 if there is none. */
    public synchronized long getBacklogAgeNanos(long seqNo, long nanoTime) {
        long index = findSampleAfter(seqNo);
        if (index == endIndex) {
            return 0;
        }
        return index == startIndex
                ? UNKNOWN_AGE_NANOS
                : nanoTime - getSample(index).nanoTime();
    }

    /** Returns a time, at most {@code nanoTime}, by which the record at {@code seqNo} had been applied. Before the samples, that of the first. */
    public synchronized long getAppliedByNanos(long seqNo, long nanoTime) {
        long index = findSampleAfter(seqNo - 1);
        return index == endIndex ? nanoTime : getSample(index).nanoTime();
    }

    /** Returns the total cost through {@code seqNo}, from an arbitrary origin. A record before the samples costs 1. */
    public synchronized double getTotalCost(long seqNo) {
        long index = findSampleAfter(seqNo);
        Sample next = getSample(Math.min(index, endIndex - 1));
        if (index == endIndex || index == startIndex) {
            return (double) next.totalCost() - Math.max(0, next.seqNo() - seqNo);
        }
        Sample previous = getSample(index - 1);
        double fraction = (double) (seqNo - previous.seqNo()) / (next.seqNo() - previous.seqNo());
        return previous.totalCost() + fraction * (next.totalCost() - previous.totalCost());
    }

    /** Returns the cost of the records that were applied at or after {@code nanoTime}. */
    public synchronized long getCostSince(long nanoTime) {
        long index = Math.max(startIndex, findFirstSample(sample -> sample.nanoTime() - nanoTime >= 0) - 1);
        return getSample(endIndex - 1).totalCost() - getSample(index).totalCost();
    }

    private long findSampleAfter(long seqNo) {
        return findFirstSample(sample -> sample.seqNo() > seqNo);
    }

    /** Returns {@code endIndex} if no sample matches. Every sample after a matching one must match. */
    private long findFirstSample(Predicate<Sample> condition) {
        long low = startIndex;
        long high = endIndex;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (condition.test(getSample(middle))) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private Sample getSample(long index) {
        return samples[(int) (index % CAPACITY)];
    }

    private void addSample(Sample sample) {
        samples[(int) (endIndex++ % CAPACITY)] = sample;
        startIndex = Math.max(startIndex, endIndex - CAPACITY);
    }
}
