package dev.tidemark.cli;

import dev.tidemark.tools.LiveDisplay;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(
        name = "verify",
        description =
                "Compares every replica in every region with the home store. Exits with 1 unless all are equal to it.",
        sortOptions = false)
final class VerifyCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

    @Spec
    CommandSpec spec;

    @Mixin
    UrlOption gateway;

    @Option(names = "--index", paramLabel = "NAME", description = "An index to verify (default: all). Repeatable.")
    List<String> indexNames = new ArrayList<>();

    @Option(
            names = "--repair",
            description = "Discards the replicas that differ, restores them and verifies them again.")
    boolean repair;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "How long to wait for a replica that is down or behind (default: 20s).")
    Duration timeout = Duration.ofSeconds(20);

    @Override
    public Integer call() throws IOException, InterruptedException {
        LiveDisplay display = new LiveDisplay(spec.commandLine().getOut());
        boolean clean = true;
        try (RestClient client = gateway.createClient()) {
            RestTarget target = gateway.openTarget(client);
            List<String> names = indexNames.isEmpty() ? listIndexNames(target) : indexNames;
            if (names.isEmpty()) {
                display.printMessage("the cluster has no index");
            }
            for (String indexName : names) {
                JsonNode result = runVerification(target, indexName, display);
                display.finishWith(formatResult(result));
                clean &= result.path("clean").asBoolean(false);
            }
        }
        return clean ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    /** Refreshes first, so that a region that is behind does not hide an index. */
    private static List<String> listIndexNames(RestTarget target) throws IOException {
        target.execute(RestRequest.create("POST", "/_refresh?timeout=20s")).requireJson();
        return List.copyOf(target.execute(RestRequest.create("GET", "/_settings"))
                .requireJson()
                .propertyNames());
    }

    private JsonNode runVerification(RestTarget target, String indexName, LiveDisplay display)
            throws IOException, InterruptedException {
        String path = "/" + RestRequest.encodeSegment(indexName) + "/_verify";
        String query = "?wait_for_completion=false&repair=" + repair + "&timeout=" + timeout.toMillis() + "ms";
        JsonNode status =
                target.execute(RestRequest.create("POST", path + query)).requireJson();
        while (List.of("running", "repairing").contains(status.path("state").asString(""))) {
            display.updateLines(List.of("%s %s %s, %,d documents"
                    .formatted(
                            indexName,
                            LiveDisplay.formatBar(status.path("progress").asDouble(0)),
                            status.path("state").asString(""),
                            status.path("documents_checked").asLong(0))));
            Thread.sleep(POLL_INTERVAL);
            status = target.executeWithRetries(RestRequest.create("GET", path), RETRY_TIMEOUT)
                    .requireJson();
        }
        return status;
    }

    private static List<String> formatResult(JsonNode result) {
        List<String> lines = new ArrayList<>();
        for (JsonNode replica : result.path("replicas")) {
            String state = replica.path("state").asString("");
            if (state.equals("consistent")) {
                continue;
            }
            lines.add("%s shard %s on %s: %s%s"
                    .formatted(
                            replica.path("region").asString(""),
                            replica.path("shard"),
                            replica.path("node").asString(""),
                            state,
                            replica.has("reason")
                                    ? " (" + replica.path("reason").asString("") + ")"
                                    : ""));
            for (JsonNode difference : replica.path("differences")) {
                lines.add("  %-11s %s".formatted(difference.path("kind").asString(""), difference.path("id")));
            }
            if (replica.path("differences_truncated").asBoolean(false)) {
                lines.add("  and more");
            }
        }
        String outcome = result.path("clean").asBoolean(false) ? "clean" : "NOT CLEAN";
        if (!result.path("state").asString("").equals("completed")) {
            outcome = result.path("state").asString("") + " "
                    + result.path("error").asString("");
        }
        lines.add("%s: %s; %,d documents compared on %d replicas, %,d skipped because they were being written"
                .formatted(
                        result.path("index").asString(""),
                        outcome.strip(),
                        result.path("documents_checked").asLong(0),
                        result.path("replicas").size(),
                        result.path("documents_skipped").asLong(0)));
        return lines;
    }
}
