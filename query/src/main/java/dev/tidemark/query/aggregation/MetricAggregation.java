package dev.tidemark.query.aggregation;

import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** A {@code stats}, {@code min}, {@code max}, {@code avg} or {@code sum} aggregation. */
public final class MetricAggregation extends Aggregation {
    private static final List<String> METRICS = List.of("min", "max", "avg", "sum");

    private final String type;
    private final NumericValues input;

    MetricAggregation(String name, String type, NumericValues input) {
        super(name);
        this.type = type;
        this.input = input;
    }

    public NumericValues getInput() {
        return input;
    }

    @Override
    String getTypeName() {
        return type;
    }

    static double[] mergeStatistics(PartialRows partials) {
        double[] merged = Statistics.growArray(new double[0], 1);
        for (int node = 0; node < partials.rows().length; node++) {
            if (partials.rows()[node] != PartialRows.NO_ROW) {
                Statistics.addSet(merged, 0, partials.partials().get(node).statistics(), partials.rows()[node]);
            }
        }
        return merged;
    }

    @Override
    @Nullable
    ToDoubleFunction<PartialRows> resolveOrderPath(String path) {
        String suffix = path.startsWith(name + ".") ? path.substring(name.length() + 1) : "";
        boolean stats = type.equals("stats");
        if (stats ? suffix.equals("count") || METRICS.contains(suffix) : path.equals(name) || suffix.equals("value")) {
            return partials ->
                    Statistics.computeMetric(mergeStatistics(partials), partials.sumCounts(), stats ? suffix : type);
        }
        return null;
    }

    @Override
    void writeResult(PartialRows partials, AggregationReducer reducer) {
        JsonGenerator generator = reducer.generator;
        long count = partials.sumCounts();
        double[] statistics = mergeStatistics(partials);
        boolean stats = type.equals("stats");
        if (stats) {
            generator.writeNumberProperty("count", count);
        }
        for (String metric : stats ? METRICS : List.of(type)) {
            String key = stats ? metric : "value";
            if (count == 0 && !metric.equals("sum")) {
                generator.writeNullProperty(key);
                continue;
            }
            double value = Statistics.computeMetric(statistics, count, metric);
            generator.writeNumberProperty(key, value);
            if (count > 0 || !stats) {
                input.writeFormattedValue(generator, key, value);
            }
        }
    }
}
