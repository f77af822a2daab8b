package dev.tidemark.core.resources;

/**
 * The mean time for which the reads of each shape have occupied a worker, as one of a few cost classes. A shape is a hash
 * that similar reads share. A shape that is new, or that another has displaced from the table, has the last class. Not
 * thread-safe.
 */
final class ReadCosts {
    /** Up to 0.25, 1, 4, 16 and 64 ms, longer, and unknown. */
    static final int CLASS_COUNT = 7;

    private static final long FIRST_CLASS_NANOS = 250_000;
    private static final int SLOT_BITS = 12;
    private static final int AVERAGED_READ_COUNT = 16;

    private final int[] shapes = new int[1 << SLOT_BITS];
    private final long[] meanNanos = new long[1 << SLOT_BITS];
    private final byte[] costClasses = new byte[1 << SLOT_BITS];
    private final byte[] sampleCounts = new byte[1 << SLOT_BITS];

    /** Returns a typical cost of {@code costClass}, for use before the first measurement. */
    static long estimateCostNanos(int costClass) {
        return (FIRST_CLASS_NANOS / 2) << (costClass == CLASS_COUNT - 1 ? 2 : 2 * costClass);
    }

    int getCostClass(int shape) {
        int slot = computeSlot(shape);
        return shapes[slot] == shape && sampleCounts[slot] > 0 ? costClasses[slot] : CLASS_COUNT - 1;
    }

    void recordCost(int shape, long costNanos) {
        int slot = computeSlot(shape);
        int sampleCount = shapes[slot] == shape ? sampleCounts[slot] : 0;
        boolean settled = sampleCount == AVERAGED_READ_COUNT;
        long mean = settled
                ? updateMean(meanNanos[slot], costNanos)
                : (meanNanos[slot] * sampleCount + costNanos) / (sampleCount + 1);
        // A shape near a bound keeps its class. If it alternated, it would get the shares of two flows.
        int costClass = settled
                ? Math.clamp(costClasses[slot], classifyCost(mean / 2), classifyCost(mean * 2))
                : classifyCost(mean);
        shapes[slot] = shape;
        sampleCounts[slot] = (byte) (settled ? sampleCount : sampleCount + 1);
        meanNanos[slot] = mean;
        costClasses[slot] = (byte) costClass;
    }

    /** A sample at most doubles the mean, because it may include a pause of the process. */
    static long updateMean(long meanNanos, long sampleNanos) {
        long changeNanos = Math.min((sampleNanos - meanNanos) / AVERAGED_READ_COUNT, meanNanos);
        return Math.max(1, meanNanos + changeNanos);
    }

    private static int classifyCost(long costNanos) {
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(costNanos / FIRST_CLASS_NANOS);
        return Math.min((bitCount + 1) / 2, CLASS_COUNT - 2);
    }

    private static int computeSlot(int shape) {
        return (shape * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
    }
}
