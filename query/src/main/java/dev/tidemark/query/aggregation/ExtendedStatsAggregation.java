package dev.tidemark.query.aggregation;

import dev.tidemark.core.JsonObjectReader;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/** An {@code extended_stats} aggregation. Its partial result has two children: the statistics of the values, and of their squares. */
public final class ExtendedStatsAggregation extends Aggregation {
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

    public NumericValues getInput() {
        return input;
    }

    @Override
    String getTypeName() {
        return "extended_stats";
    }

    @Override
    public boolean isCacheable() {
        return false;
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
