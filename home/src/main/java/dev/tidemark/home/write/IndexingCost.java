package dev.tidemark.home.write;

import java.util.Set;

/**
 * The work of indexing one record.
 *
 * @param weightedBytes the length of a plain text that is as much work, apart from {@code excessStepCount}
 * @param excessStepCount the steps of analysis that {@code weightedBytes} does not cover
 * @param newPaths its unmapped paths that the index's {@code writtenPaths} lack, which cost a catalog record
 */
public record IndexingCost(int weightedBytes, long excessStepCount, Set<String> newPaths) {
    public static final IndexingCost ZERO = new IndexingCost(0, 0, Set.of());

    private static final long STEPS_PER_BYTE = 16;

    /** Every other write waits until flow control has admitted a record's weighted bytes. */
    private static final int MAX_BYTES_FOR_STEPS = 256 << 10;

    static IndexingCost computeCost(int weightedBytes, long stepCount, Set<String> newPaths) {
        int byteCount = Math.max(weightedBytes, Math.clamp(stepCount / STEPS_PER_BYTE, 0, MAX_BYTES_FOR_STEPS));
        return new IndexingCost(byteCount, Math.max(0, stepCount - byteCount * STEPS_PER_BYTE), newPaths);
    }
}
