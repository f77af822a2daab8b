package dev.tidemark.rig.bench;

import com.google.errorprone.annotations.FormatMethod;
import dev.tidemark.core.Json;
import dev.tidemark.rig.bench.Measurements.Window;
import dev.tidemark.rig.workload.SearchMix;
import dev.tidemark.rig.workload.SearchQuery;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.node.ObjectNode;

/** Builds the table and the JSON line. Results of different versions are compared, so JSON keys must not change. */
final class Report {
    static final String ROW_FORMAT = "%-34s %12s %10s %9s %9s %9s %9s %9s";

    private static final String VIOLATION_PREFIX = "VIOLATION";

    private final BenchOptions options;
    private final Targets targets;
    private final Window measured;
    private final ObjectNode json = Json.MAPPER.createObjectNode();
    private final List<String> rows = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();

    Report(BenchContext context, double loadSeconds) {
        options = context.options();
        targets = context.targets();
        measured = new Window((int) options.warmUp.toSeconds(), (int)
                options.warmUp.plus(options.duration).toSeconds());
        json.putObject("workload")
                .put("listings", options.listingCount)
                .put("shards", options.shardCount)
                .put("replicas", options.replicaCount)
                .put("write_rate", options.writeRate)
                .put("increment_rate", options.incrementRate)
                .put("search_rate", options.searchRate)
                .put("warm_up_s", options.warmUp.toSeconds())
                .put("duration_s", options.duration.toSeconds())
                .put("seed", options.seed)
                .put("traffic_seed", context.assignment().trafficSeed())
                .put("processes", options.processCount)
                .put("opensearch", options.openSearch)
                .put("generated_store", options.generatedStore)
                .put("reconnect", options.clientOptions.reconnects);
        if (!options.skipLoad) {
            json.putObject("load")
                    .put("seconds", roundValue(loadSeconds))
                    .put("listings_per_s", roundValue(options.listingCount / loadSeconds));
            addNote("load: %,d listings searchable in every region after %.1f s", options.listingCount, loadSeconds);
        }
    }

    void addTraffic(Measurements measurements) {
        Histogram writes = measurements.sumSeries(Series.WRITE, measured);
        Histogram searches = measurements.sumPrefix(Series.SEARCH, measured);
        addLagRows("/lag", "lag ", Series.LAG, measurements, measured);
        addLagRows("/acknowledged_lag", "acknowledged lag ", Series.ACKNOWLEDGED_LAG, measurements, measured);
        addLagRows("/delete_lag", "delete lag ", Series.DELETE_LAG, measurements, measured);
        for (String region : targets.getRegions()) {
            for (String stage : LagStages.NAMES) {
                addRow(
                        "/lag_stages/" + region + "/" + stage,
                        "stage " + region + " " + stage,
                        measurements.sumSeries(Series.LAG_STAGE + region + "/" + stage, measured),
                        measured);
            }
        }
        addRow("/writes", "write acknowledgement", writes, measured);
        Histogram increments = measurements.sumSeries(Series.INCREMENT, measured);
        addRow("/increments", "increment acknowledgement", increments, measured);
        if (options.batchWriterCount > 0) {
            addRow(
                    "/batch_writes",
                    "batch write acknowledgement",
                    measurements.sumSeries(Series.BATCH_WRITE, measured),
                    measured);
            long failedCount =
                    measurements.sumSeries(Series.FAILED_BATCH_WRITE, measured).getTotalCount();
            json.withObjectProperty("batch_writes").put("failed", failedCount);
            addNote("refused or failed batch writes: %,d", failedCount);
        }
        addRow("/searches/all", "search", searches, measured);
        for (String half : List.of("repeated", "unique")) {
            addRow(
                    "/searches/" + half,
                    "search " + half,
                    measurements.sumSeries(
                            name -> name.startsWith(Series.SEARCH) && name.endsWith("/" + half), measured),
                    measured);
        }
        for (SearchQuery.Kind kind : SearchQuery.Kind.values()) {
            String label = kind.getLabel();
            addRow(
                    "/searches/by_class/" + label,
                    "search " + label,
                    measurements.sumSeries(
                            name -> name.startsWith(Series.SEARCH) && name.contains("/" + label + "/"), measured),
                    measured);
        }
        for (String region : targets.getRegions()) {
            addRow(
                    "/searches/by_region/" + region,
                    "search in " + region,
                    measurements.sumPrefix(Series.SEARCH + region + "/", measured),
                    measured);
        }
        for (String kind : List.of("write", "increment", "search", "probe")) {
            addRow(
                    "/generator_delay/" + kind,
                    "generator delay " + kind,
                    measurements.sumSeries(Series.DELAY + kind, measured),
                    measured);
        }
        GoodputReport goodput = new GoodputReport(measurements, options.clientOptions.clientTimeout);
        addPhases(measurements, goodput);
        goodput.addWindows(json.putObject("goodput"), "goodput", List.of(measured));
        notes.addAll(0, goodput.getLines());
        addFailures(measurements);
        long writeCount = writes.getTotalCount() + increments.getTotalCount();
        addCpu(measurements, writeCount, searches.getTotalCount());
        addWanBytes(measurements, writeCount);
    }

    /** "worst" has the highest value of any region in each column. */
    private void addLagRows(
            String pointer, String label, String seriesPrefix, Measurements measurements, Window window) {
        for (String region : targets.getRegions()) {
            addRow(
                    pointer + "/by_region/" + region,
                    label + region,
                    measurements.sumSeries(seriesPrefix + region, window),
                    window);
        }
        for (String key : List.of("p50_ms", "p99_ms", "p999_ms", "max_ms")) {
            json.at(pointer + "/by_region")
                    .valueStream()
                    .mapToDouble(row -> row.path(key).asDouble())
                    .max()
                    .ifPresent(value -> json.withObject(pointer + "/worst").put(key, value));
        }
    }

    /** Phases of the same mix are reported together. */
    private void addPhases(Measurements measurements, GoodputReport goodput) {
        List<SearchPhase> phases = SearchPhase.parsePhases(options);
        for (SearchMix mix : phases.stream().map(SearchPhase::mix).distinct().toList()) {
            List<SearchPhase> ownPhases =
                    phases.stream().filter(phase -> phase.mix().equals(mix)).toList();
            List<Window> windows =
                    ownPhases.stream().map(SearchPhase::getMeasuredWindow).toList();
            String pointer = "/phases/" + mix.name().replace("/", "~1");
            Window total = new Window(
                    0, windows.stream().mapToInt(Window::getSecondCount).sum());
            Histogram searches = measurements.sumPrefix(Series.SEARCH, windows);
            addRow(pointer + "/searches", "phase " + mix.name(), searches, total);
            addRow(pointer + "/lag", "  lag", measurements.sumPrefix(Series.LAG, windows), total);
            addRow(
                    pointer + "/acknowledged_lag",
                    "  acknowledged lag",
                    measurements.sumPrefix(Series.ACKNOWLEDGED_LAG, windows),
                    total);
            goodput.addWindows(json.withObject(pointer + "/goodput"), mix.name(), windows);
            if (searches.getTotalCount() > 0) {
                for (String roles : measurements.getSuffixes(Series.CPU)) {
                    double micros = ownPhases.stream()
                            .mapToDouble(phase -> phase.sumBeyondBaseline(phases, measurements, Series.CPU + roles))
                            .sum();
                    json.withObject(pointer + "/us_per_search")
                            .put(roles, roundValue(micros / searches.getTotalCount()));
                }
                addNote("CPU us per search in phase %s: %s", mix.name(), json.at(pointer + "/us_per_search"));
            }
        }
    }

    private void addRow(String pointer, String label, Histogram histogram, Window window) {
        long count = histogram.getTotalCount();
        if (count == 0) {
            return;
        }
        ObjectNode row = json.withObject(pointer)
                .put("count", count)
                .put("per_s", roundValue((double) count / window.getSecondCount()))
                .put("p50_ms", toMillis(histogram, 50))
                .put("p90_ms", toMillis(histogram, 90))
                .put("p99_ms", toMillis(histogram, 99))
                .put("p999_ms", toMillis(histogram, 99.9))
                .put("max_ms", toMillis(histogram, 100));
        List<Object> cells = new ArrayList<>(List.of(label, String.format(Locale.ROOT, "%,d", count)));
        row.valueStream().skip(1).forEach(value -> cells.add(String.format(Locale.ROOT, "%,.1f", value.asDouble())));
        rows.add(ROW_FORMAT.formatted(cells.toArray()));
    }

    private void addFailures(Measurements measurements) {
        ObjectNode failures = json.putObject("failures");
        for (String failure : measurements.getSuffixes(Series.FAILURE)) {
            long count =
                    measurements.sumSeries(Series.FAILURE + failure, measured).getTotalCount();
            if (count > 0) {
                failures.put(failure, count);
            }
        }
        long unchangedCount =
                measurements.sumSeries(Series.UNCHANGED_WRITE, measured).getTotalCount();
        json.put("unchanged_writes", unchangedCount);
        addNote(
                "failed requests: %s; writes that changed nothing: %,d",
                failures.isEmpty() ? "none" : failures, unchangedCount);
        Window warmUp = new Window(0, measured.fromSecond());
        long failureCount = measurements.sumPrefix(Series.FAILURE, warmUp).getTotalCount();
        double maxLagMillis = toMillis(measurements.sumPrefix(Series.LAG, warmUp), 100);
        json.putObject("warm_up").put("failures", failureCount).put("max_lag_ms", maxLagMillis);
        addNote("warm-up: %,d failed requests, maximum lag %,.0f ms", failureCount, maxLagMillis);
    }

    private void addCpu(Measurements measurements, long writeCount, long searchCount) {
        for (String roles : measurements.getSuffixes(Series.CPU)) {
            double micros = (double)
                    measurements.sumSeries(Series.CPU + roles, measured).getTotalCount();
            double cores = micros / 1e6 / measured.getSecondCount();
            ObjectNode entry = json.withObjectProperty("cpu").putObject(roles).put("cores", roundValue(cores));
            if (writeCount > 0) {
                entry.put("us_per_write", roundValue(micros / writeCount));
            }
            if (searchCount > 0) {
                entry.put("us_per_search", roundValue(micros / searchCount));
            }
            addNote("CPU of %s: %s", roles, entry);
        }
    }

    private void addWanBytes(Measurements measurements, long writeCount) {
        for (String region : targets.getRegions()) {
            long liveBytes = measurements
                    .sumSeries(Series.WAN + region + "/live", measured)
                    .getTotalCount();
            long bulkBytes = measurements
                    .sumSeries(Series.WAN + region + "/bulk", measured)
                    .getTotalCount();
            if (liveBytes + bulkBytes > 0) {
                double bytesPerWrite = writeCount == 0 ? 0 : (double) liveBytes / writeCount;
                json.withObjectProperty("wan")
                        .putObject(region)
                        .put("live_bytes_per_write", roundValue(bytesPerWrite))
                        .put("live_bytes", liveBytes)
                        .put("bulk_bytes", bulkBytes);
                addNote("WAN to %s: %.0f live bytes per write, %,d bulk bytes", region, bytesPerWrite, bulkBytes);
            }
        }
    }

    void addEvents(Measurements measurements, Map<String, Double> rebuildSeconds, List<TrafficRun.Outcome> outcomes) {
        if (options.rebuildAt != null && !rebuildSeconds.isEmpty()) {
            double seconds = Collections.max(rebuildSeconds.values());
            int startSecond = measured.fromSecond() + (int) options.rebuildAt.toSeconds();
            int endSecond = startSecond + (int) Math.ceil(seconds);
            boolean underLoad = endSecond <= measured.toSecond();
            ObjectNode rebuild = json.putObject("rebuild")
                    .put("source", options.rebuildSource)
                    .put("seconds", roundValue(seconds))
                    .put("ended_under_load", underLoad);
            rebuildSeconds.forEach((region, value) ->
                    rebuild.withObjectProperty("seconds_by_region").put(region, roundValue(value)));
            addNote("rebuild: %.1f s%s", seconds, underLoad ? "" : ", of which the end ran without traffic");
            Window before = new Window(measured.fromSecond(), startSecond);
            Window during = new Window(startSecond, Math.min(endSecond, measured.toSecond()));
            addLagRows("/rebuild/lag", "lag during rebuild ", Series.LAG, measurements, during);
            addRow(
                    "/rebuild/searches_before",
                    "search before rebuild",
                    measurements.sumPrefix(Series.SEARCH, before),
                    before);
            addRow("/rebuild/searches", "search during rebuild", measurements.sumPrefix(Series.SEARCH, during), during);
        }
        if (options.outageAt != null) {
            String region = targets.resolveRegion(options.outageRegion);
            long catchUpNanos = outcomes.stream()
                    .mapToLong(TrafficRun.Outcome::catchUpNanos)
                    .max()
                    .orElse(-1);
            Double seconds = catchUpNanos < 0 ? null : roundValue(catchUpNanos / 1e9);
            json.putObject("outage")
                    .put("region", region)
                    .put("duration_s", roundValue(options.outageDuration.toMillis() / 1e3))
                    .put("catch_up_s", seconds);
            addNote("catch-up of %s after its outage: %s", region, seconds == null ? "unfinished" : seconds + " s");
            addRow(
                    "/outage/lag",
                    "lag in outage " + region,
                    measurements.sumSeries(Series.OUTAGE_LAG + region, measured),
                    measured);
        }
        if (options.writeRate > 0) {
            long gapMillis = outcomes.stream()
                    .mapToLong(TrafficRun.Outcome::maxWriteGapMillis)
                    .max()
                    .orElse(0);
            json.put("max_write_gap_ms", gapMillis);
            addNote("longest time without a saved write: %,d ms", gapMillis);
        }
        json.put(
                "clock_error_bound_ms",
                roundValue(outcomes.stream()
                                .mapToLong(TrafficRun.Outcome::clockErrorNanos)
                                .max()
                                .orElse(0)
                        / 1e6));
    }

    void addChecks(Checks checks) {
        List<String> counts = new ArrayList<>();
        for (Checks.Summary summary : checks.getSummaries()) {
            String label = summary.check().getLabel();
            json.withObjectProperty("checks")
                    .putObject(label)
                    .put("checked", summary.checkedCount())
                    .put("violations", summary.violationCount());
            summary.examples()
                    .forEach(example -> addNote(
                            "%s %s (%,d in all): %s", VIOLATION_PREFIX, label, summary.violationCount(), example));
            if (summary.checkedCount() > 0) {
                counts.add(label + " " + summary.checkedCount());
            }
        }
        json.put("violations", checks.getViolationCount());
        addNote("checked: %s", String.join(", ", counts));
        addNote("violations: %,d", checks.getViolationCount());
    }

    ObjectNode getJson() {
        return json;
    }

    long getViolationCount() {
        return json.path("violations").asLong(0);
    }

    List<String> getViolationNotes() {
        return notes.stream().filter(note -> note.startsWith(VIOLATION_PREFIX)).toList();
    }

    /** The JSON object is the last line. */
    void printReport(PrintWriter output) {
        if (!rows.isEmpty()) {
            output.println(
                    ROW_FORMAT.formatted("", "count", "per s", "p50 ms", "p90 ms", "p99 ms", "p99.9 ms", "max ms"));
            rows.forEach(output::println);
            output.println();
        }
        notes.forEach(output::println);
        output.println(Json.MAPPER.writeValueAsString(json));
        output.flush();
    }

    @FormatMethod
    private void addNote(String format, Object... arguments) {
        notes.add(String.format(Locale.ROOT, format, arguments));
    }

    static double toMillis(Histogram histogram, double percentile) {
        return roundValue(histogram.getValueAtPercentile(percentile) / 1e3);
    }

    static double roundValue(double value) {
        return Math.round(value * 100) / 100.0;
    }
}
