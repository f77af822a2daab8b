package dev.tidemark.query.aggregation;

import java.util.Arrays;
import java.util.PriorityQueue;
import java.util.function.IntBinaryOperator;
import java.util.function.LongFunction;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.LongHeap;
import org.jspecify.annotations.Nullable;

/**
 * The keys and counts of buckets, by ordinal.
 *
 * @param termLookup the term of a key; null if the keys are encoded numbers
 */
public record Buckets(
        long[] keys, long[] docCounts, @Nullable LongFunction<BytesRef> termLookup) {
    /** Returns the key as a {@link BytesRef} or a {@link Long}. */
    Object getKey(int ordinal) {
        return termLookup == null ? Long.valueOf(keys[ordinal]) : termLookup.apply(keys[ordinal]);
    }

    int compareKeys(int left, int right) {
        return termLookup == null
                ? Long.compare(keys[left], keys[right])
                : termLookup.apply(keys[left]).compareTo(termLookup.apply(keys[right]));
    }

    int compareCounts(int left, int right) {
        return Long.compare(docCounts[left], docCounts[right]);
    }

    long sumCounts(int[] ordinals) {
        long sum = 0;
        for (int ordinal : ordinals) {
            sum += docCounts[ordinal];
        }
        return sum;
    }

    /** Returns those of {@code ordinals} with at least {@code minCount} documents. */
    int[] filterByCount(int[] ordinals, long minCount) {
        int[] retained = new int[ordinals.length];
        int retainedCount = 0;
        for (int ordinal : ordinals) {
            retained[retainedCount] = ordinal;
            retainedCount += docCounts[ordinal] >= minCount ? 1 : 0;
        }
        return Arrays.copyOf(retained, retainedCount);
    }

    /** Returns the {@code rank}th highest count among {@code ordinals}, or 0 if they are fewer. */
    long findCountAtRank(int[] ordinals, int rank) {
        if (rank > ordinals.length) {
            return 0;
        }
        LongHeap highest = new LongHeap(rank, 0);
        for (int ordinal : ordinals) {
            if (docCounts[ordinal] > highest.top()) {
                highest.updateTop(docCounts[ordinal]);
            }
        }
        return highest.top();
    }

    /** Returns the first {@code maxCount} of {@code ordinals} under {@code comparator}, in order. */
    static int[] selectFirst(int[] ordinals, int maxCount, IntBinaryOperator comparator) {
        PriorityQueue<Integer> queue = new PriorityQueue<>((left, right) -> comparator.applyAsInt(right, left));
        for (int ordinal : ordinals) {
            if (queue.size() < maxCount) {
                queue.add(ordinal);
            } else if (comparator.applyAsInt(ordinal, queue.element()) < 0) {
                queue.remove();
                queue.add(ordinal);
            }
        }
        int[] first = new int[queue.size()];
        for (int i = first.length - 1; i >= 0; i--) {
            first[i] = queue.remove();
        }
        return first;
    }
}
