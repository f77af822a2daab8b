package dev.tidemark.rig.workload;

import java.util.function.IntPredicate;

/** A binary search over values that are computed, or that repeat. */
final class BinarySearch {
    private BinarySearch() {}

    /** Returns how many indexes below {@code count} satisfy {@code predicate}, which must hold for a prefix of them. */
    static int countLeading(int count, IntPredicate predicate) {
        int low = 0;
        int high = count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (predicate.test(middle)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
