import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Immutable rows, sorted by {@code order} and doc id; by doc id alone if {@code order} is null.
 *
 * @param entryIds each row's bit in a tick's mask; the same array as {@code docIds} in a base run
 */
record SortedRun(Listings.Order order, int count, int[] docIds, int[] entryIds, long[] rows, int[] views) {
    static SortedRun allocateRun(Listings.Order order, int count, boolean isBase) {
        int[] docIds = new int[count];
        return new SortedRun(order, count, docIds, isBase ? docIds : new int[count], new long[count], new int[count]);
    }

    long getCode(int index) {
        return order == null ? 0 : order.extractCode(rows[index], order == Listings.Order.BY_VIEWS ? views[index] : 0);
    }

    int findCeilingIndex(long code) {
        int low = 0;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            if (getCode(middle) < code) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** This run is sorted by doc id. */
    SortedRun sortBy(Listings.Order newOrder) {
        long[] keys = new long[count];
        Arrays.setAll(keys, i -> (newOrder.extractCode(rows[i], views[i]) << 31) | i);
        Arrays.sort(keys);
        SortedRun sorted = allocateRun(newOrder, count, docIds == entryIds);
        for (int i = 0; i < count; i++) {
            sorted.copyRow(i, this, (int) keys[i] & Integer.MAX_VALUE);
        }
        return sorted;
    }

    /** Returns the rows of both runs whose entry id passes {@code isCurrent}. */
    SortedRun mergeWith(SortedRun smaller, IntPredicate isCurrent) {
        SortedRun merged = allocateRun(order, count + smaller.count, docIds == entryIds);
        int mergedCount = 0;
        for (int i = 0, j = 0; j <= smaller.count; j++) {
            long endKey = j < smaller.count ? smaller.getKey(j) : Long.MAX_VALUE;
            for (; i < count && getKey(i) < endKey; i++) {
                merged.copyRow(mergedCount, this, i);
                mergedCount += isCurrent.test(entryIds[i]) ? 1 : 0;
            }
            if (j < smaller.count && isCurrent.test(smaller.entryIds[j])) {
                merged.copyRow(mergedCount++, smaller, j);
            }
        }
        return new SortedRun(order, mergedCount, merged.docIds, merged.entryIds, merged.rows, merged.views);
    }

    private long getKey(int index) {
        return (getCode(index) << 31) | docIds[index];
    }

    private void copyRow(int index, SortedRun source, int sourceIndex) {
        // In a base run the doc id overwrites the entry id.
        entryIds[index] = source.entryIds[sourceIndex];
        docIds[index] = source.docIds[sourceIndex];
        rows[index] = source.rows[sourceIndex];
        views[index] = source.views[sourceIndex];
    }
}
