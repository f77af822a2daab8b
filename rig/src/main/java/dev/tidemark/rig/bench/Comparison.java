package dev.tidemark.rig.bench;

import dev.tidemark.core.Json;
import dev.tidemark.rig.bench.CompareOptions.Engine;
import dev.tidemark.rig.workload.SearchMix;
import dev.tidemark.rig.workload.SearchQuery.Workload;
import dev.tidemark.tools.ParallelTasks;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.apache.lucene.util.IOUtils;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs the same workload against Tidemark and OpenSearch on this machine, and reports their costs side by side. */
public final class Comparison {
    private static final String ROW_FORMAT = "%-50s %12s %12s %8s";

    /** In a phase of 4 s, a server that lacks 5% of the needed capacity exceeds this median latency. */
    private static final double SATURATED_MEDIAN_MILLIS = 100;

    private Comparison() {}

    /**
     * Returns false if a check failed, a server was saturated, or the answers differ. After an exception, the logs and the
     * data remain.
     */
    public static boolean run(CompareOptions options, PrintWriter output, Consumer<String> log) throws IOException {
        options.validateOptions();
        Path directory = Files.createTempDirectory("tidemark-compare");
        log.accept("logs and data are in " + directory);
        ObjectNode json = Json.MAPPER.createObjectNode();
        json.putObject("workload")
                .put("listings", options.listingCount)
                .put("write_rate", options.getWriteRate())
                .put("search_rate", options.searchRate)
                .put("replicas", options.replicaCount)
                .put("seed", options.seed)
                .put("secure", options.secure)
                .put("concurrent", options.concurrent);
        List<ComparedServer> servers = new ArrayList<>();
        try {
            if (options.includesEngine(Engine.TIDEMARK)) {
                servers.add(ComparedServer.startTidemark(options, directory));
            }
            if (options.includesEngine(Engine.OPENSEARCH)) {
                servers.add(ComparedServer.startOpenSearch(options, directory));
            }
            ParallelTasks.runAll(servers.size(), options.concurrent ? servers.size() : 1, index -> {
                ObjectNode result = new CostMeasurement(servers.get(index), log).measureCosts();
                synchronized (json) {
                    json.set(servers.get(index).getName(), result);
                }
            });
            if (servers.size() == 2) {
                json.set("agreement", AgreementCheck.compareAnswers(servers.getFirst(), servers.getLast(), log));
            }
        } finally {
            IOUtils.close(servers);
        }
        IOUtils.rm(directory);
        printReport(json, options.workload, output);
        return listSaturations(json).isEmpty()
                && json.valueStream()
                        .allMatch(part -> part.path("violations").asLong(0) == 0
                                && part.path("differences").asLong(0) == 0);
    }

    /** Describes each server that refused requests or queued searches, since its CPU time is then not that of the load. */
    private static List<String> listSaturations(JsonNode json) {
        List<String> saturations = new ArrayList<>();
        json.forEachEntry((server, result) -> {
            long failureCount = result.path("failed_requests").asLong(0);
            double medianMillis = result.path("searches")
                    .valueStream()
                    .mapToDouble(mix -> mix.at("/latency/p50_ms").asDouble(0))
                    .max()
                    .orElse(0);
            if (failureCount > 0 || medianMillis > SATURATED_MEDIAN_MILLIS) {
                saturations.add("%s was saturated: %d requests failed, and its slowest mix had a median of %s ms"
                        .formatted(server, failureCount, formatCell(medianMillis)));
            }
        });
        return saturations;
    }

    static void printReport(ObjectNode json, Workload workload, PrintWriter output) {
        output.println(ROW_FORMAT.formatted("", "Tidemark", "OpenSearch", "ratio"));
        printRow(output, json, "CPU per write, per copy, us", "/writes/cpu_us");
        for (String mix : json.findPath("searches").propertyNames()) {
            String pointer = getPointer(mix) + "/cpu_us";
            printRow(output, json, "CPU per search, " + mix + ", us", pointer);
        }
        for (String percentile : List.of("p50", "p99")) {
            String key = "/" + percentile + "_ms";
            printRow(output, json, "lag " + percentile + ", ms", "/lag" + key);
            printRow(output, json, "write acknowledgement " + percentile + ", ms", "/writes/latency" + key);
            for (boolean uniqueOnly : List.of(false, true)) {
                String mix = SearchMix.createForWorkload(workload, uniqueOnly).name();
                printRow(
                        output, json, "search " + percentile + ", " + mix + ", ms", getPointer(mix) + "/latency" + key);
            }
        }
        printRow(output, json, "load, s", "/load/seconds");
        printRow(output, json, "violations", "/violations");
        output.println();
        for (String saturation : listSaturations(json)) {
            output.println("No ratios, because " + saturation + ". Lower --search-rate or --write-rate.");
        }
        if (json.has("tidemark")) {
            output.println("Tidemark's us per write: " + json.at("/tidemark/writes/cpu_us_by_role"));
            output.println("Tidemark's us per search: "
                    + json.at("/tidemark"
                            + getPointer(
                                    SearchMix.createForWorkload(workload, false).name()) + "/cpu_us_by_role"));
        }
        if (json.has("agreement")) {
            output.println("agreement: " + json.path("agreement"));
        }
        output.println(Json.MAPPER.writeValueAsString(json));
        output.flush();
    }

    private static String getPointer(String mix) {
        return "/searches/" + mix.replace("/", "~1");
    }

    /** The ratio is OpenSearch's value over Tidemark's, so above 1 Tidemark is better. */
    private static void printRow(PrintWriter output, JsonNode json, String label, String pointer) {
        double tidemark = json.path("tidemark").at(pointer).asDouble(Double.NaN);
        double openSearch = json.path("opensearch").at(pointer).asDouble(Double.NaN);
        String ratio = listSaturations(json).isEmpty() ? formatCell(openSearch / tidemark) : "";
        output.println(ROW_FORMAT.formatted(label, formatCell(tidemark), formatCell(openSearch), ratio));
    }

    private static String formatCell(double value) {
        return Double.isFinite(value) ? String.format(Locale.ROOT, "%,.1f", value) : "";
    }
}
