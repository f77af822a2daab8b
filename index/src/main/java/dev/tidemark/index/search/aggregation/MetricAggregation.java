package dev.tidemark.index.search.aggregation;

import dev.tidemark.core.Json;
import dev.tidemark.index.search.aggregation.PartialAggregate.Statistics;
import dev.tidemark.index.search.cache.CachedSegment;
import java.io.IOException;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Objects;
import tools.jackson.databind.node.ObjectNode;

/** A {@code stats}, {@code min}, {@code max}, {@code avg} or {@code sum} aggregation. */
final class MetricAggregation extends Aggregation {
    static final List<String> METRICS = List.of("min", "max", "avg", "sum");

    private final String type;
    private final NumericValues input;

    MetricAggregation(String name, String type, NumericValues input) {
        super(name);
        this.type = type;
        this.input = input;
    }

    @Override
    String getTypeName() {
        return type;
    }

    @Override
    SegmentCollector openSegment(CachedSegment segment, BucketBudget budget) throws IOException {
        NumericValues.Reader reader = input.openReader(segment);
        return (docId, accumulator) -> {
            int valueCount = reader.readValues(docId);
            for (int i = 0; i < valueCount; i++) {
                ((Accumulator.Metric) accumulator).statistics().accept(reader.getDouble(i));
            }
        };
    }

    @Override
    PartialAggregate exportPartial(Accumulator accumulator, boolean complete, boolean exhaustive) {
        DoubleSummaryStatistics values = ((Accumulator.Metric) accumulator).statistics();
        return new PartialAggregate(
                new Statistics(values.getCount(), values.getSum(), values.getMin(), values.getMax()),
                List.of(),
                0,
                0,
                null);
    }

    /**
     * Returns {@code metric}, one of {@link #METRICS} or {@code count}. Without values, min and max are infinite and
     * avg is NaN.
     */
    static double computeMetric(List<PartialAggregate> partials, String metric) {
        var statistics = partials.stream().map(partial -> Objects.requireNonNull(partial.statistics()));
        return switch (metric) {
            case "min" -> statistics.mapToDouble(Statistics::min).reduce(Double.POSITIVE_INFINITY, Math::min);
            case "max" -> statistics.mapToDouble(Statistics::max).reduce(Double.NEGATIVE_INFINITY, Math::max);
            case "sum" -> statistics.mapToDouble(Statistics::sum).sum();
            case "count" -> (double) statistics.mapToLong(Statistics::count).sum();
            default -> computeMetric(partials, "sum") / computeMetric(partials, "count");
        };
    }

    @Override
    ObjectNode reducePartials(List<PartialAggregate> partials, AggregationReducer reducer) {
        ObjectNode result = Json.MAPPER.createObjectNode();
        long count = (long) computeMetric(partials, "count");
        boolean stats = type.equals("stats");
        if (stats) {
            result.put("count", count);
        }
        for (String metric : stats ? METRICS : List.of(type)) {
            String key = stats ? metric : "value";
            if (count == 0 && !metric.equals("sum")) {
                result.putNull(key);
                continue;
            }
            double value = computeMetric(partials, metric);
            result.put(key, value);
            if (count > 0 || !stats) {
                input.putFormattedValue(result, key, value);
            }
        }
        return result;
    }
}
