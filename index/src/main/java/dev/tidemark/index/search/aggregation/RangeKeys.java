package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.query.aggregation.NumericValues;
import dev.tidemark.query.aggregation.RangeAggregation;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Finds the ranges that contain a document's values, by comparing encoded values. Not thread-safe. */
final class RangeKeys implements KeySource {
    /** Up to this many ranges, a vectorized pass for each is cheaper than a binary search for each value. */
    private static final int MAX_SCANNED_RANGE_COUNT = 16;

    private final NumericValues input;

    // For each range that can contain a value, in the order of the starts: its key, and its inclusive bounds.
    private final int[] rangeKeys;
    private final long[] minima;
    private final long[] maxima;

    /** The highest of {@link #maxima} up to each index. */
    private final long[] cumulativeMaxima;

    private final boolean disjoint;

    /** Whether every value is in exactly one range, whose key is its index. */
    private final boolean partition;

    private final long[] indexes = new long[RowBlock.CAPACITY];

    RangeKeys(NumericValues input, List<RangeAggregation.Range> ranges) {
        this.input = input;
        rangeKeys = sortKeys(ranges);
        minima = new long[rangeKeys.length];
        maxima = new long[rangeKeys.length];
        cumulativeMaxima = new long[rangeKeys.length];
        boolean overlaps = false;
        boolean consecutive = true;
        for (int i = 0; i < rangeKeys.length; i++) {
            RangeAggregation.Range range = ranges.get(rangeKeys[i]);
            minima[i] = range.minimum();
            maxima[i] = range.maximum();
            cumulativeMaxima[i] = i == 0 ? maxima[i] : Math.max(maxima[i], cumulativeMaxima[i - 1]);
            overlaps |= i > 0 && minima[i] <= cumulativeMaxima[i - 1];
            consecutive &= rangeKeys[i] == i && (i == 0 || minima[i] == maxima[i - 1] + 1);
        }
        disjoint = !overlaps;
        partition = rangeKeys.length == ranges.size()
                && minima[0] == Long.MIN_VALUE
                && maxima[maxima.length - 1] == Long.MAX_VALUE
                && disjoint
                && consecutive;
    }

    /** The ranges are already sorted, except where their starts round to the same double, so an insertion sort is linear. */
    private static int[] sortKeys(List<RangeAggregation.Range> ranges) {
        IntArrayList keys = new IntArrayList(ranges.size());
        for (int key = 0; key < ranges.size(); key++) {
            RangeAggregation.Range range = ranges.get(key);
            if (range.minimum() <= range.maximum()) {
                int index = keys.size();
                while (index > 0 && ranges.get(keys.get(index - 1)).minimum() > range.minimum()) {
                    index--;
                }
                keys.insert(index, key);
            }
        }
        return keys.toArray();
    }

    @Override
    public KeyReader openSegment(CachedSegment segment) throws IOException {
        if (rangeKeys.length == 0) {
            return (_, _, _) -> {};
        }
        ValueReader reader = ValueReader.openReader(input, segment);
        return new KeyReader() {
            @Override
            public void readKeys(int[] docIds, int count, RowBlock keys) throws IOException {
                if (reader.isSingleValued() && disjoint) {
                    reader.readBlock(docIds, count, keys);
                    convertValues(keys);
                    return;
                }
                for (int row = 0; row < count; row++) {
                    int valueCount = reader.readDocument(docIds[row]);
                    addKeys(row, reader.values, valueCount, keys);
                }
            }

            @Override
            public @Nullable KeyCounter createCounter(long matchCount) {
                Column column = reader.getColumn();
                return column != null
                                && (column.isDense() || input.missingValue() == null)
                                && rangeKeys.length <= MAX_SCANNED_RANGE_COUNT
                        ? RangeCounter.createCounter(column, rangeKeys, minima, maxima)
                        : null;
            }
        };
    }

    /** Replaces the values of {@code block} with the keys of their disjoint ranges, without a branch on a value. */
    private void convertValues(RowBlock block) {
        findCandidates(block.values, block.count);
        if (partition) {
            System.arraycopy(indexes, 0, block.values, 0, block.count);
            return;
        }
        int keyCount = 0;
        for (int i = 0; i < block.count; i++) {
            long value = block.values[i];
            int index = (int) indexes[i];
            block.rows[keyCount] = block.rows[i];
            block.values[keyCount] = rangeKeys[index];
            keyCount += 1 - (int) (computeLessThanBit(value, minima[index]) | computeLessThanBit(maxima[index], value));
        }
        block.count = keyCount;
    }

    /** Writes the result of {@link #findFirstCandidate} for the first {@code count} {@code values} to {@link #indexes}. */
    private void findCandidates(long[] values, int count) {
        if (maxima.length > MAX_SCANNED_RANGE_COUNT) {
            for (int i = 0; i < count; i++) {
                indexes[i] = findFirstCandidate(values[i]);
            }
            return;
        }
        long[] results = indexes;
        Arrays.fill(results, 0, count, 0);
        for (int range = 0; range < maxima.length - 1; range++) {
            long maximum = maxima[range];
            for (int i = 0; i < count; i++) {
                results[i] += computeLessThanBit(maximum, values[i]);
            }
        }
    }

    /** Values and range starts both ascend, so one pass finds the lowest value at or above each start. */
    private void addKeys(int row, long[] values, int valueCount, RowBlock keys) throws IOException {
        int valueIndex = 0;
        for (int i = findFirstCandidate(values[0]); i < minima.length && valueIndex < valueCount; i++) {
            while (valueIndex < valueCount && values[valueIndex] < minima[i]) {
                valueIndex++;
            }
            if (valueIndex < valueCount && values[valueIndex] <= maxima[i]) {
                keys.addValue(row, rangeKeys[i]);
            }
        }
    }

    /** Returns the index of the first range that does not end below {@code value}, or else of the last range. */
    private int findFirstCandidate(long value) {
        int index = 0;
        for (int length = cumulativeMaxima.length; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            index += half & -(int) computeLessThanBit(cumulativeMaxima[index + half - 1], value);
        }
        return index;
    }

    /** Returns 1 if {@code left < right}, else 0: the sign of their difference, corrected for overflow. */
    private static long computeLessThanBit(long left, long right) {
        long difference = left - right;
        return (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
    }
}
