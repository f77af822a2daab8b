package dev.tidemark.index.search.aggregation;

import java.util.Map;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LongHeap;

/** The document counts of one search by term number, for buckets without sub-aggregations. Not thread-safe. */
final class TermCounts {
    final TermNumbering numbering;
    private final BucketBudget budget;
    private long[] counts;

    /** The first {@code usedCount} elements are the numbers with a count. */
    private int[] usedNumbers = new int[256];

    private int usedCount;

    TermCounts(TermNumbering numbering, BucketBudget budget) {
        this.budget = budget;
        this.numbering = numbering;
        counts = new long[numbering.getTermCount()];
    }

    /** Adds one document to each of the first {@code count} {@code numbers}.  */
    void addDocuments(int[] numbers, int count) {
        usedNumbers = ArrayUtil.grow(usedNumbers, usedCount + count);
        for (int i = 0; i < count; i++) {
            int number = numbers[i];
            if (number >= counts.length) {
                counts = ArrayUtil.grow(counts, number + 1);
            }
            usedNumbers[usedCount] = number;
            usedCount += (int) ((counts[number]++ - 1) >>> (Long.SIZE - 1));
        }
    }

    /**
     * Adds the counts to {@code buckets}, except for terms that have no bucket and a lower count than {@code topCount}
     * other terms. Returns the sum of those terms' counts.
     */
    long moveToBuckets(Map<Object, Accumulator.Bucket> buckets, long topCount) {
        buckets.forEach((term, bucket) -> {
            int number = numbering.findNumber((String) term);
            if (number != TermNumbering.NO_NUMBER && number < counts.length) {
                bucket.docCount += counts[number];
                counts[number] = 0;
            }
        });
        long minCount = 1;
        if (topCount < usedCount) {
            LongHeap highest = new LongHeap((int) topCount, 1);
            for (int i = 0; i < usedCount; i++) {
                if (counts[usedNumbers[i]] > highest.top()) {
                    highest.updateTop(counts[usedNumbers[i]]);
                }
            }
            minCount = highest.top();
        }

        long omittedCount = 0;
        int termCount = 0;
        for (int i = 0; i < usedCount; i++) {
            long count = counts[usedNumbers[i]];
            termCount += Long.signum(count);
            if (count >= minCount) {
                buckets.put(numbering.getTerm(usedNumbers[i]), Accumulator.Bucket.ofCount(count));
            } else {
                omittedCount += count;
            }
        }
        budget.addBuckets(termCount);
        return omittedCount;
    }
}
