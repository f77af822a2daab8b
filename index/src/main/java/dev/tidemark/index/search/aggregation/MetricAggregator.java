package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.mapping.NumericType;
import dev.tidemark.query.aggregation.NumericValues;
import dev.tidemark.query.aggregation.PartialAggregate;
import dev.tidemark.query.aggregation.Statistics;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The statistics of a field's values in each parent bucket. */
final class MetricAggregator implements Aggregator {
    private final NumericValues input;
    private final boolean squaresValues;
    private final RowBlock values = new RowBlock(this::addValues);
    private long[] counts = new long[0];
    private double[] statistics = new double[0];
    private @Nullable ValueReader reader;
    private int @Nullable [] blockParents;

    MetricAggregator(NumericValues input, boolean squaresValues) {
        this.input = input;
        this.squaresValues = squaresValues;
    }

    @Override
    public void collectBlock(CachedSegment segment, int[] docIds, int @Nullable [] parents, int count)
            throws IOException {
        if (reader == null) {
            reader = ValueReader.openReader(input, segment);
        }
        blockParents = parents;
        growArrays(parents, count);
        reader.readAllValues(docIds, count, values);
        values.flushValues();
    }

    private void growArrays(int @Nullable [] parents, int count) {
        int maxParent = 0;
        for (int i = 0; parents != null && i < count; i++) {
            maxParent = Math.max(maxParent, parents[i]);
        }
        if (maxParent >= counts.length) {
            counts = Arrays.copyOf(counts, maxParent + maxParent / 2 + 1);
            statistics = Statistics.growArray(statistics, counts.length);
        }
    }

    private void addValues() {
        NumericType type = input.type();
        if (squaresValues) {
            for (int i = 0; i < values.count; i++) {
                double value = type.decodeDouble(values.values[i]);
                values.values[i] = NumericType.DOUBLE.encodeDouble(value * value);
            }
            type = NumericType.DOUBLE;
        }
        int[] parents = blockParents;
        if (parents == null
                && !type.isFloatingPoint()
                && Statistics.tryAddIntegers(statistics, values.values, values.count)) {
            counts[0] += values.count;
            return;
        }
        for (int i = 0; i < values.count; i++) {
            int parent = parents == null ? 0 : parents[values.rows[i]];
            counts[parent]++;
            Statistics.addValue(statistics, parent, type.decodeDouble(values.values[i]));
        }
    }

    @Override
    public void finishSegment() {
        reader = null;
    }

    @Override
    public SegmentResult saveResult() {
        return new SegmentResult(
                null,
                new CompactLongs(counts, 0),
                new CompactLongs(counts, counts.length),
                statistics.clone(),
                List.of());
    }

    @Override
    public void addResult(SegmentResult result, int[] parents) {
        growArrays(parents, parents.length);
        for (int i = 0; i < Math.min(parents.length, result.counts().getLength()); i++) {
            if (parents[i] >= 0) {
                counts[parents[i]] += result.counts().getValue(i);
                Statistics.addSet(statistics, parents[i], result.statistics(), i);
            }
        }
    }

    @Override
    public @Nullable SegmentResult subtractFrom(SegmentResult result, int[] parents) {
        growArrays(parents, parents.length);
        long[] remainingCounts =
                new long[Math.min(parents.length, result.counts().getLength())];
        double[] remaining = Statistics.growArray(new double[0], remainingCounts.length);
        for (int i = 0; i < remainingCounts.length; i++) {
            long removedCount = parents[i] < 0 ? 0 : counts[parents[i]];
            remainingCounts[i] = result.counts().getValue(i) - removedCount;
            if (remainingCounts[i] > 0) {
                Statistics.addSet(remaining, i, result.statistics(), i);
                if (removedCount > 0 && !Statistics.trySubtractSet(remaining, i, statistics, parents[i])) {
                    return null;
                }
            }
        }
        return new SegmentResult(
                null, result.keys(), new CompactLongs(remainingCounts, remainingCounts.length), remaining, List.of());
    }

    @Override
    public PartialAggregate exportPartial(int[] parents, boolean complete, boolean exhaustive) {
        growArrays(parents, parents.length);
        long[] rowCounts = new long[parents.length];
        double[] rowStatistics = Statistics.growArray(new double[0], parents.length);
        for (int row = 0; row < parents.length; row++) {
            rowCounts[row] = counts[parents[row]];
            Statistics.addSet(rowStatistics, row, statistics, parents[row]);
        }
        return PartialAggregate.ofMetric(rowCounts, rowStatistics);
    }
}
