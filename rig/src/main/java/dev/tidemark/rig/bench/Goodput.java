package dev.tidemark.rig.bench;

import dev.tidemark.rig.bench.Measurements.Window;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/**
 * What became of the requests of one kind that were scheduled in some windows.
 *
 * @param inTime the latencies of those that were answered within the client timeout of their scheduled time
 */
record Goodput(Histogram inTime, long lateCount, long failedCount) {
    /** {@code label} is that of one search class, or empty for all. */
    static Goodput measureSearches(Measurements measurements, String label, List<Window> windows, Duration timeout) {
        return measureRequests(
                measurements,
                name -> name.startsWith(Series.SEARCH) && (label.isEmpty() || name.contains("/" + label + "/")),
                name -> label.isEmpty()
                        ? name.startsWith(Series.FAILED_SEARCH)
                        : name.equals(Series.FAILED_SEARCH + label),
                windows,
                timeout);
    }

    /** {@code series} is {@link Series#WRITE} or {@link Series#INCREMENT}. A write that changed nothing does not count. */
    static Goodput measureWrites(Measurements measurements, String series, List<Window> windows, Duration timeout) {
        return measureRequests(
                measurements, series::equals, name -> name.startsWith(Series.FAILURE + series + "/"), windows, timeout);
    }

    private static Goodput measureRequests(
            Measurements measurements,
            Predicate<String> isLatency,
            Predicate<String> isFailure,
            List<Window> windows,
            Duration timeout) {
        Histogram answered = measurements.sumSeries(isLatency, windows);
        Histogram inTime = new Histogram(answered);
        long timeoutMicros = TimeUnit.MICROSECONDS.convert(timeout);
        answered.recordedValues().forEach(bucket -> {
            if (bucket.getValueIteratedTo() <= timeoutMicros) {
                inTime.recordValueWithCount(bucket.getValueIteratedTo(), bucket.getCountAtValueIteratedTo());
            }
        });
        return new Goodput(
                inTime,
                answered.getTotalCount() - inTime.getTotalCount(),
                measurements.sumSeries(isFailure, windows).getTotalCount());
    }

    long getOfferedCount() {
        return inTime.getTotalCount() + lateCount + failedCount;
    }

    double getInTimeRatio() {
        return (double) inTime.getTotalCount() / getOfferedCount();
    }
}
