package dev.tidemark.rig.bench;

import dev.tidemark.rig.bench.Measurements.Window;
import dev.tidemark.rig.workload.SearchQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.node.ObjectNode;

/** The part of a {@link Report} that says how many requests of each kind and search class were answered in time. */
final class GoodputReport {
    /** A request that leaves later than this has waited in the generator, where the cluster cannot shed it. */
    private static final Duration LATE_SEND_DELAY = Duration.ofMillis(100);

    private final Measurements measurements;
    private final Duration timeout;
    private final List<String> lines = new ArrayList<>();

    GoodputReport(Measurements measurements, Duration timeout) {
        this.measurements = measurements;
        this.timeout = timeout;
    }

    List<String> getLines() {
        return lines;
    }

    /** Fills {@code json}, and adds a table whose heading begins with {@code title}. */
    void addWindows(ObjectNode json, String title, List<Window> windows) {
        int secondCount = windows.stream().mapToInt(Window::getSecondCount).sum();
        json.put("client_timeout_ms", timeout.toMillis());
        lines.add(Report.ROW_FORMAT.formatted(
                title + " within " + timeout.toMillis() + " ms",
                "offered/s",
                "in time/s",
                "in time %",
                "late/s",
                "failed/s",
                "p50 ms",
                "p99 ms"));
        addRow(
                json,
                "/writes",
                "saved writes",
                Goodput.measureWrites(measurements, Series.WRITE, windows, timeout),
                secondCount);
        addRow(
                json,
                "/increments",
                "saved increments",
                Goodput.measureWrites(measurements, Series.INCREMENT, windows, timeout),
                secondCount);
        addRow(
                json,
                "/searches/all",
                "answered searches",
                Goodput.measureSearches(measurements, "", windows, timeout),
                secondCount);
        for (SearchQuery.Kind kind : SearchQuery.Kind.values()) {
            String label = kind.getLabel();
            addRow(
                    json,
                    "/searches/by_class/" + label,
                    "  " + label,
                    Goodput.measureSearches(measurements, label, windows, timeout),
                    secondCount);
        }
        json.at("/searches/by_class")
                .valueStream()
                .mapToDouble(row -> row.path("in_time_ratio").asDouble())
                .min()
                .ifPresent(ratio -> json.withObjectProperty("searches").put("lowest_class_ratio", ratio));
        for (String kind : List.of("write", "increment", "search")) {
            addGeneratorCounts(json, kind, windows);
        }
        lines.add("");
    }

    private void addRow(ObjectNode json, String pointer, String label, Goodput goodput, int secondCount) {
        if (goodput.getOfferedCount() == 0) {
            return;
        }
        ObjectNode row = json.withObject(pointer)
                .put("offered_per_s", Report.roundValue((double) goodput.getOfferedCount() / secondCount))
                .put(
                        "in_time_per_s",
                        Report.roundValue((double) goodput.inTime().getTotalCount() / secondCount))
                .put("in_time_ratio", Math.floor(1e4 * goodput.getInTimeRatio()) / 1e4)
                .put("late_per_s", Report.roundValue((double) goodput.lateCount() / secondCount))
                .put("failed_per_s", Report.roundValue((double) goodput.failedCount() / secondCount))
                .put("p50_ms", Report.toMillis(goodput.inTime(), 50))
                .put("p99_ms", Report.toMillis(goodput.inTime(), 99));
        List<Object> cells = new ArrayList<>(List.of(label));
        row.forEachEntry((key, value) -> cells.add(
                String.format(Locale.ROOT, "%,.1f", value.asDouble() * (key.equals("in_time_ratio") ? 100 : 1))));
        lines.add(Report.ROW_FORMAT.formatted(cells.toArray()));
    }

    /** The delay of a request includes its earlier attempts, so it shows a queue in the generator only without retries. */
    private void addGeneratorCounts(ObjectNode json, String kind, List<Window> windows) {
        long retryCount =
                measurements.sumSeries((Series.RETRY + kind)::equals, windows).getTotalCount();
        Histogram delays = measurements.sumSeries((Series.DELAY + kind)::equals, windows);
        long lateCount = delays.getTotalCount()
                - delays.getCountBetweenValues(0, TimeUnit.MICROSECONDS.convert(LATE_SEND_DELAY));
        if (retryCount > 0) {
            json.withObjectProperty("retries").put(kind, retryCount);
            lines.add(String.format(Locale.ROOT, "retries of %s requests: %,d", kind, retryCount));
        } else if (lateCount > 0) {
            json.withObjectProperty("sent_late").put(kind, lateCount);
            lines.add(String.format(
                    Locale.ROOT,
                    "%,d of %,d %s requests were sent over %d ms late; see --send-timeout and --reconnect",
                    lateCount,
                    delays.getTotalCount(),
                    kind,
                    LATE_SEND_DELAY.toMillis()));
        }
    }
}
