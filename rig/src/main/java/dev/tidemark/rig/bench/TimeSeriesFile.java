package dev.tidemark.rig.bench;

import dev.tidemark.rig.bench.Measurements.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/** Writes a CSV file with one row per second of scheduled time. The warm-up has negative seconds. */
final class TimeSeriesFile {
    private TimeSeriesFile() {}

    static void writeFile(
            Path file, Measurements measurements, RunClock clock, List<String> regions, Duration clientTimeout)
            throws IOException {
        List<String> lines = new ArrayList<>();
        for (int second = 0; second < clock.getTotalDuration().toSeconds(); second++) {
            Map<String, Object> row = new LinkedHashMap<>();
            row.put("second", second - clock.warmUp().toSeconds());
            Window window = new Window(second, second + 1);
            addColumns(row, measurements, window, regions);
            row.put(
                    "writes_in_time",
                    Goodput.measureWrites(measurements, Series.WRITE, List.of(window), clientTimeout)
                            .inTime()
                            .getTotalCount());
            row.put(
                    "searches_in_time",
                    Goodput.measureSearches(measurements, "", List.of(window), clientTimeout)
                            .inTime()
                            .getTotalCount());
            addPercentiles(row, "acknowledged_lag", measurements.sumPrefix(Series.ACKNOWLEDGED_LAG, window));
            if (lines.isEmpty()) {
                lines.add(String.join(",", row.keySet()));
            }
            lines.add(row.values().stream().map(String::valueOf).collect(Collectors.joining(",")));
        }
        Files.write(file, lines);
    }

    private static void addColumns(
            Map<String, Object> row, Measurements measurements, Window window, List<String> regions) {
        Histogram writes = measurements.sumSeries(Series.WRITE, window);
        Histogram searches = measurements.sumPrefix(Series.SEARCH, window);
        row.put("writes", writes.getTotalCount());
        row.put("searches", searches.getTotalCount());
        row.put("failures", measurements.sumPrefix(Series.FAILURE, window).getTotalCount());
        addPercentiles(row, "write", writes);
        addPercentiles(row, "search", searches);
        addPercentiles(row, "generator_delay", measurements.sumPrefix(Series.DELAY, window));
        for (String region : regions) {
            List<String> lagSeries = List.of(Series.LAG + region, Series.OUTAGE_LAG + region);
            addPercentiles(row, "lag_" + region, measurements.sumSeries(lagSeries::contains, window));
            for (String lane : List.of("live", "bulk")) {
                row.put(
                        "wan_" + region + "_" + lane + "_bytes",
                        measurements
                                .sumSeries(Series.WAN + region + "/" + lane, window)
                                .getTotalCount());
            }
        }
        for (String roles : measurements.getSuffixes(Series.CPU)) {
            row.put(
                    "cores_" + roles,
                    measurements.sumSeries(Series.CPU + roles, window).getTotalCount() / 1e6);
        }
        for (String stage : measurements.getSuffixes(Series.LAG_STAGE)) {
            row.put(
                    "stage_" + stage.replace('/', '_') + "_max_ms",
                    Report.toMillis(measurements.sumSeries(Series.LAG_STAGE + stage, window), 100));
        }
    }

    private static void addPercentiles(Map<String, Object> row, String name, Histogram histogram) {
        boolean empty = histogram.getTotalCount() == 0;
        row.put(name + "_p50_ms", empty ? "" : Report.toMillis(histogram, 50));
        row.put(name + "_p99_ms", empty ? "" : Report.toMillis(histogram, 99));
        row.put(name + "_max_ms", empty ? "" : Report.toMillis(histogram, 100));
    }
}
