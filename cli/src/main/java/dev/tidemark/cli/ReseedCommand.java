package dev.tidemark.cli;

import dev.tidemark.tools.LiveDisplay;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(name = "reseed", description = "Replaces the data of every region with that of a restored or empty home.")
final class ReseedCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);

    /** Far above the time in which a reachable region starts its backfill. */
    private static final Duration UNREACHABLE_TIMEOUT = Duration.ofSeconds(30);

    private static final String UNREACHABLE_MESSAGE = "the unreachable regions are re-seeded when they reconnect";

    @Spec
    CommandSpec spec;

    @Mixin
    UrlOption gateway;

    @Option(
            names = "--discard-region-data",
            required = true,
            description = "Confirms that the regions lose every index and write that home lacks.")
    boolean confirmed;

    @Option(
            names = "--before-load",
            description = "Begins during a write hold. The regions then answer reads with 503 until the hold ends.")
    boolean beforeLoad;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!confirmed) {
            throw new IllegalArgumentException("expected --discard-region-data without the value [false]");
        }
        PrintWriter output = spec.commandLine().getOut();
        try (RestClient client = gateway.createClient()) {
            RestTarget target = gateway.openTarget(client);
            JsonNode result = target.execute(
                            RestRequest.create("POST", beforeLoad ? "/_reseed?before_load=true" : "/_reseed"))
                    .requireJson();
            if (result.path("deferred").asBoolean(false)) {
                output.println(
                        "home holds writes, so the re-seed begins with the last 'tidemark load', or with 'tidemark resume-writes'");
                return ExitCode.OK;
            }
            if (awaitRegions(target, result.required("seq_no").asLong(), output)) {
                return ExitCode.OK;
            }
            throw new IllegalStateException(UNREACHABLE_MESSAGE);
        }
    }

    /** Waits for the re-seed that the end of a write hold has begun at {@code seqNo}, unless that is 0. */
    static void awaitDeferredReseed(RestTarget target, long seqNo, PrintWriter output)
            throws IOException, InterruptedException {
        if (seqNo > 0 && !awaitRegions(target, seqNo, output)) {
            output.println(UNREACHABLE_MESSAGE);
        }
    }

    /** Prints each change of state. Returns false once only unreachable regions have been left for a while. */
    private static boolean awaitRegions(RestTarget target, long seqNo, PrintWriter output)
            throws IOException, InterruptedException {
        output.println("re-seeding at seq_no " + seqNo + "; it continues if this command is interrupted");
        Map<String, String> pendingStates = new TreeMap<>();
        Map<String, String> printedStates = new TreeMap<>();
        long progressNanos = System.nanoTime();
        while (System.nanoTime() - progressNanos < UNREACHABLE_TIMEOUT.toNanos()) {
            Thread.sleep(POLL_INTERVAL);
            JsonNode replication = target.executeWithRetries(RestRequest.create("GET", "/_replication"), RETRY_TIMEOUT)
                    .requireJson();
            if (!replication.path("leader").isString()) {
                continue;
            }
            pendingStates.clear();
            replication.path("regions").forEachEntry((name, region) -> {
                String state = "re-seeded";
                if (region.path("watermark").asLong(0) < seqNo) {
                    state = region.path("state").asString("");
                    pendingStates.put(name, state);
                }
                if (!state.equals(printedStates.put(name, state))) {
                    output.println(LiveDisplay.escapeControls(name + ": " + state));
                }
            });
            if (pendingStates.isEmpty()) {
                return true;
            }
            if (!pendingStates.values().stream().allMatch("unreachable"::equals)) {
                progressNanos = System.nanoTime();
            }
        }
        return false;
    }
}
