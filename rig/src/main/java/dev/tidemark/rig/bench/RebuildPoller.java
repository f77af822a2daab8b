package dev.tidemark.rig.bench;

import dev.tidemark.rig.workload.ListingIndex;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Starts a rebuild of {@code index}, and polls it for as long as it makes progress within each {@code timeout}. */
record RebuildPoller(RestTarget home, ListingIndex index, Duration timeout) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Returns the new generation's number. */
    int startRebuild(ObjectNode body) throws IOException {
        return home.execute(RestRequest.create("POST", index.getPath("/_rebuild"), body))
                .requireJson()
                .path("generation")
                .asInt(0);
    }

    /** Returns the last status. No timeout starts before the {@link System#nanoTime} {@code earliestNanos}. */
    JsonNode awaitEnd(long earliestNanos, Consumer<JsonNode> statusListener) throws IOException, InterruptedException {
        long lastDoneCount = -1;
        long progressNanos = earliestNanos;
        while (true) {
            Thread.sleep(POLL_INTERVAL);
            JsonNode status = home.executeWithRetries(RestRequest.create("GET", index.getPath("/_rebuild")), timeout)
                    .requireJson();
            statusListener.accept(status);
            if (countDocumentsDone(status) > lastDoneCount) {
                lastDoneCount = countDocumentsDone(status);
                progressNanos += Math.max(0, System.nanoTime() - progressNanos);
            }
            if (List.of("active", "failed", "aborted")
                            .contains(status.path("state").asString(""))
                    || System.nanoTime() - progressNanos > timeout.toNanos()) {
                return status;
            }
        }
    }

    /** Takes the status of a rebuild, or of one of its regions. */
    static boolean isActive(JsonNode status) {
        return status.path("state").asString("").equals("active");
    }

    static long countDocumentsDone(JsonNode status) {
        return status.path("regions")
                .valueStream()
                .mapToLong(region -> region.path("documents_done").asLong(0))
                .sum();
    }
}
