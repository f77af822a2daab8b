package dev.tidemark.query.aggregation;

import java.util.ArrayList;
import java.util.List;

/**
 * The nodes' results of one aggregation within one merged parent bucket.
 *
 * @param rows for each of {@code partials}, the parent bucket's row, or {@link #NO_ROW} if that node did not export it
 */
record PartialRows(List<PartialAggregate> partials, int[] rows) {
    static final int NO_ROW = -1;

    /** Returns the results of sub-aggregation {@code childIndex} in the buckets {@code rows} of {@code parents}. */
    static PartialRows ofChild(List<PartialAggregate> parents, int childIndex, int[] rows) {
        List<PartialAggregate> children = new ArrayList<>(parents.size());
        for (PartialAggregate parent : parents) {
            children.add(parent.children().get(childIndex));
        }
        return new PartialRows(children, rows);
    }

    int getFirstBucket(int node) {
        return rows[node] == NO_ROW ? 0 : partials.get(node).bucketOffsets()[rows[node]];
    }

    int getEndBucket(int node) {
        return rows[node] == NO_ROW ? 0 : partials.get(node).bucketOffsets()[rows[node] + 1];
    }

    long sumCounts() {
        long sum = 0;
        for (int node = 0; node < rows.length; node++) {
            sum += rows[node] == NO_ROW ? 0 : partials.get(node).counts()[rows[node]];
        }
        return sum;
    }
}
