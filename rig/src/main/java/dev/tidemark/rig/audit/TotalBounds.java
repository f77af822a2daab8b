package dev.tidemark.rig.audit;

/** The possible count and token sum of some documents. The bounds differ only while an unknown write may be applied. */
record TotalBounds(long minCount, long maxCount, long minSum, long maxSum) {
    static final TotalBounds ZERO = new TotalBounds(0, 0, 0, 0);

    static TotalBounds fromState(DocumentState state) {
        return state.live() ? new TotalBounds(1, 1, state.token(), state.token()) : ZERO;
    }

    TotalBounds widenBounds(TotalBounds other) {
        return new TotalBounds(
                Math.min(minCount, other.minCount),
                Math.max(maxCount, other.maxCount),
                Math.min(minSum, other.minSum),
                Math.max(maxSum, other.maxSum));
    }

    TotalBounds addBounds(TotalBounds other) {
        return new TotalBounds(
                minCount + other.minCount, maxCount + other.maxCount, minSum + other.minSum, maxSum + other.maxSum);
    }

    TotalBounds negateBounds() {
        return new TotalBounds(-minCount, -maxCount, -minSum, -maxSum);
    }

    boolean containsTotals(Read.Content content) {
        return content.documentCount() >= minCount
                && content.documentCount() <= maxCount
                && (content.tokenSum() == Read.NONE || (content.tokenSum() >= minSum && content.tokenSum() <= maxSum));
    }
}
