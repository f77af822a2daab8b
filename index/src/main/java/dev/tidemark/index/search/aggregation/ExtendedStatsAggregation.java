package dev.tidemark.index.search.aggregation;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** An {@code extended_stats} aggregation. Its partial result has two children: the statistics of the values, and of their squares. */
final class ExtendedStatsAggregation extends Aggregation {
    private final NumericValues input;
    private final double sigma;

    ExtendedStatsAggregation(String name, JsonObjectReader parameters, NumericValues input) {
        super(name);
        this.input = input;
        sigma = parameters.getDouble("sigma", 2);
        if (sigma < 0 || input.isFormatted()) {
            throw new IllegalArgumentException(
                    "[extended_stats] needs a numeric [field], and a [sigma] that is not negative");
        }
    }

    @Override
    String getTypeName() {
        return "extended_stats";
    }

    @Override
    boolean isCacheable() {
        return false;
    }

    @Override
    Aggregator createAggregator(AggregatorTree tree) {
        return new MomentAggregator(List.of(new MetricAggregator(input, false), new MetricAggregator(input, true)));
    }

    record MomentAggregator(List<MetricAggregator> moments) implements Aggregator {
        @Override
        public void collectBlock(CachedSegment segment, int[] docIds, int @Nullable [] parents, int count)
                throws IOException {
            for (Aggregator moment : moments) {
                moment.collectBlock(segment, docIds, parents, count);
            }
        }

        @Override
        public void finishSegment() {
            moments.forEach(MetricAggregator::finishSegment);
        }

        @Override
        public PartialAggregate exportPartial(int[] parents, boolean complete, boolean exhaustive) {
            return PartialAggregate.ofMetrics(moments.stream()
                    .map(moment -> moment.exportPartial(parents, complete, exhaustive))
                    .toList());
        }
    }

    @Override
    void writeResult(PartialRows partials, AggregationReducer reducer) {
        PartialRows values = PartialRows.ofChild(partials.partials(), 0, partials.rows());
        new MetricAggregation(name, "stats", input).writeResult(values, reducer);
        double count = (double) values.sumCounts();
        double sum = computeSum(values);
        double squareSum = computeSum(PartialRows.ofChild(partials.partials(), 1, partials.rows()));
        double deviationSum = Math.max(0, squareSum - sum * sum / count);
        JsonGenerator generator = reducer.generator;
        writeMetric(generator, "sum_of_squares", count, squareSum);
        List<String> suffixes = List.of("", "_population", "_sampling");
        double[] variances = {deviationSum / count, deviationSum / count, deviationSum / (count - 1)};
        for (int i = 0; i < variances.length; i++) {
            writeMetric(generator, "variance" + suffixes.get(i), count, variances[i]);
            writeMetric(generator, "std_deviation" + suffixes.get(i), count, Math.sqrt(variances[i]));
        }
        generator.writeObjectPropertyStart("std_deviation_bounds");
        for (int i = 0; i < variances.length; i++) {
            writeMetric(generator, "upper" + suffixes.get(i), count, sum / count + sigma * Math.sqrt(variances[i]));
            writeMetric(generator, "lower" + suffixes.get(i), count, sum / count - sigma * Math.sqrt(variances[i]));
        }
        generator.writeEndObject();
    }

    private static double computeSum(PartialRows partials) {
        return Statistics.computeMetric(MetricAggregation.mergeStatistics(partials), partials.sumCounts(), "sum");
    }

    private static void writeMetric(JsonGenerator generator, String key, double count, double value) {
        if (count == 0) {
            generator.writeNullProperty(key);
        } else {
            generator.writeNumberProperty(key, value);
        }
    }
}
