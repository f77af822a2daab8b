package dev.tidemark.cli;

import dev.tidemark.tools.LiveDisplay;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(name = "status", description = "Shows each region's state, watermark and lag.")
final class StatusCommand implements Callable<Integer> {
    private static final String ROW_FORMAT = "%-12s %-12s %-12s %15s %10s %11s %11s  %s";

    @Spec
    CommandSpec spec;

    @Mixin
    UrlOption gateway;

    @Override
    public Integer call() throws IOException {
        PrintWriter output = spec.commandLine().getOut();
        try (RestClient client = gateway.createClient()) {
            RestTarget target = gateway.openTarget(client);
            // Health comes first: the region answers it even while it cannot reach home.
            RestResponse health = target.execute(RestRequest.create("GET", "/_cluster/health"));
            output.println("health of this region: "
                    + (health.isSuccessful()
                            ? health.requireJson().path("status").asString("unknown")
                            : health.describe()));
            JsonNode replication =
                    target.execute(RestRequest.create("GET", "/_replication")).requireJson();
            output.printf(
                    "home: %s, leader: %s, committed seq_no: %,d%n%n",
                    replication.path("home").asString("-"),
                    replication.path("leader").asString("-"),
                    replication.path("committed_seq_no").asLong(0));
            output.println(ROW_FORMAT.formatted(
                    "region", "state", "parent", "watermark", "lag", "WAN live", "WAN bulk", "generations"));
            replication
                    .path("regions")
                    .forEachEntry(
                            (name, region) -> output.println(LiveDisplay.escapeControls(formatRegion(name, region))));
            if (replication
                    .path("regions")
                    .valueStream()
                    .anyMatch(region -> region.path("history_mismatch").asBoolean(false))) {
                output.printf(
                        "%nA region in the state mismatch serves another history than home's until a re-seed is complete; see docs/backup.md.%n");
            }
            JsonNode hold = replication.path("write_hold");
            if (hold.isObject()) {
                output.printf("%nwrite hold: %s%n", hold.required("reason").asString());
                output.println(LiveDisplay.escapeControls(
                        hold.required("loaded").isEmpty()
                                ? "no export is loaded"
                                : "loaded exports: " + hold.required("loaded") + ", pending: "
                                        + hold.required("pending")));
            }
        }
        return ExitCode.OK;
    }

    private static String formatRegion(String name, JsonNode region) {
        return ROW_FORMAT.formatted(
                name,
                region.path("history_mismatch").asBoolean(false)
                        ? "mismatch"
                        : region.path("state").asString("-"),
                region.path("parent").stringValueOpt().orElse("-"),
                "%,d".formatted(region.path("watermark").asLong(0)),
                LiveDisplay.formatLag(region.path("lag_ms")),
                formatMegabytes(region.at("/wan_bytes/live")),
                formatMegabytes(region.at("/wan_bytes/bulk")),
                region.path("generations")
                        .propertyStream()
                        .map(entry -> entry.getKey() + "=" + entry.getValue())
                        .collect(Collectors.joining(" ")));
    }

    private static String formatMegabytes(JsonNode byteCount) {
        return byteCount.isNumber() ? "%,.1f MB".formatted(byteCount.asLong() / 1e6) : "-";
    }
}
