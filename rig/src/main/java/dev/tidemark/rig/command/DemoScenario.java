package dev.tidemark.rig.command;

import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.workload.ListingIndex;
import dev.tidemark.tools.LiveDisplay;
import dev.tidemark.tools.RebuildProgress;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Shows what each region says of itself, and takes the cluster through a rebuild and an outage. Not thread-safe. */
final class DemoScenario {
    static final int SHARD_COUNT = 2;
    static final Duration STALE_AFTER = Duration.ofSeconds(10);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration PAUSE = Duration.ofSeconds(8);
    private static final Duration OUTAGE = STALE_AFTER.plusSeconds(5);
    private static final long CAUGHT_UP_LAG_MILLIS = 3_000;
    private static final String ROW_FORMAT = "%-10s %12s %14s %11s  %s";

    private enum Phase {
        BEFORE_REBUILD,
        REBUILD,
        BEFORE_OUTAGE,
        OUTAGE,
        CATCH_UP,
        STEADY
    }

    private final LocalCluster cluster;
    private final ListingIndex index;
    private final SequencedMap<String, RestTarget> regions;
    private final LiveDisplay display;
    private final RebuildProgress rebuildProgress = new RebuildProgress();
    private Phase phase = Phase.BEFORE_REBUILD;
    private long phaseStartNanos = System.nanoTime();
    private List<String> rebuildLines = List.of();

    /** {@code regions} has home first and the farthest region last. */
    DemoScenario(
            LocalCluster cluster, ListingIndex index, SequencedMap<String, RestTarget> regions, LiveDisplay display) {
        this.cluster = cluster;
        this.index = index;
        this.regions = regions;
        this.display = display;
    }

    void run(Duration duration, DemoTraffic traffic) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(duration) < 0) {
            Map<String, JsonNode> replicationByRegion = pollRegions();
            advancePhase(Objects.requireNonNull(
                    replicationByRegion.get(regions.lastEntry().getKey())));
            List<String> lines = display.isTerminal()
                    ? formatTable(replicationByRegion, traffic)
                    : formatLine(replicationByRegion, traffic);
            lines.addAll(rebuildLines);
            display.updateLines(lines);
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Returns the {@code _replication} object of a search in each region, or a missing node if it failed. */
    private Map<String, JsonNode> pollRegions() {
        RestRequest request =
                RestRequest.create("GET", index.getPath("/_count")).withTimeout(Duration.ofSeconds(3));
        Map<String, CompletableFuture<JsonNode>> responses = new LinkedHashMap<>();
        regions.forEach((name, target) -> responses.put(
                name,
                target.send(request)
                        .thenApply(response -> response.parseJson().path("_replication"))
                        .exceptionally(_ -> MissingNode.getInstance())));
        Map<String, JsonNode> results = new LinkedHashMap<>();
        responses.forEach((name, response) -> results.put(name, response.join()));
        return results;
    }

    private void advancePhase(JsonNode farthestReplication) throws IOException {
        Duration elapsed = Duration.ofNanos(System.nanoTime() - phaseStartNanos);
        String farthest = regions.lastEntry().getKey();
        if (phase == Phase.BEFORE_REBUILD && elapsed.compareTo(PAUSE) >= 0) {
            RestResponse response = getHome()
                    .execute(RestRequest.create(
                            "POST",
                            index.getPath("/_rebuild"),
                            index.createRebuildBody(SHARD_COUNT + 1, null, "home")));
            if (response.isSuccessful()) {
                enterPhase(
                        Phase.REBUILD,
                        "Rebuilding from " + SHARD_COUNT + " to " + (SHARD_COUNT + 1)
                                + " shards with a new mapping, while writes and searches continue.");
            } else {
                enterPhase(Phase.BEFORE_OUTAGE, "The rebuild did not start: " + response.describe());
            }
        } else if (phase == Phase.REBUILD) {
            JsonNode status = getHome()
                    .executeWithRetries(RestRequest.create("GET", index.getPath("/_rebuild")), Duration.ofMinutes(1))
                    .requireJson();
            String state = status.path("state").asString("");
            rebuildLines = rebuildProgress.formatRegions(status);
            if (!state.equals("building") && !state.equals("ready")) {
                rebuildLines = List.of();
                enterPhase(
                        Phase.BEFORE_OUTAGE,
                        state.equals("active")
                                ? "Every region has switched to generation " + status.path("generation") + ", after "
                                        + elapsed.toSeconds() + " s."
                                : "The rebuild ended as " + state + ". " + status.path("error"));
            }
        } else if (phase == Phase.BEFORE_OUTAGE && elapsed.compareTo(PAUSE) >= 0) {
            cluster.cutRegion(farthest);
            enterPhase(
                    Phase.OUTAGE,
                    "Cutting " + farthest + " off for " + OUTAGE.toSeconds()
                            + " s. It keeps answering, and labels its answers stale after " + STALE_AFTER.toSeconds()
                            + " s.");
        } else if (phase == Phase.OUTAGE && elapsed.compareTo(OUTAGE) >= 0) {
            cluster.heal();
            enterPhase(Phase.CATCH_UP, "Reconnecting " + farthest + ".");
        } else if (phase == Phase.CATCH_UP
                && farthestReplication.path("lag_ms").isNumber()
                && farthestReplication.path("lag_ms").asLong() < CAUGHT_UP_LAG_MILLIS) {
            enterPhase(
                    Phase.STEADY,
                    "%s has caught up, after %.1f s. The traffic continues."
                            .formatted(farthest, elapsed.toMillis() / 1e3));
        }
    }

    private RestTarget getHome() {
        return regions.firstEntry().getValue();
    }

    private void enterPhase(Phase next, String message) {
        phase = next;
        phaseStartNanos = System.nanoTime();
        display.printMessage(message);
    }

    private static List<String> formatTable(Map<String, JsonNode> replicationByRegion, DemoTraffic traffic) {
        List<String> lines = new ArrayList<>(
                List.of("", ROW_FORMAT.formatted("region", "lag at most", "watermark", "generation", "")));
        replicationByRegion.forEach((name, replication) -> lines.add(ROW_FORMAT.formatted(
                name,
                LiveDisplay.formatLag(replication.path("lag_ms")),
                replication.path("watermark").asString("-"),
                replication.path("generation").asString("-"),
                formatLabel(replication))));
        lines.add(traffic.formatTotals());
        return lines;
    }

    private static List<String> formatLine(Map<String, JsonNode> replicationByRegion, DemoTraffic traffic) {
        String lags = replicationByRegion.entrySet().stream()
                .map(entry -> entry.getKey() + " "
                        + LiveDisplay.formatLag(entry.getValue().path("lag_ms")) + formatLabel(entry.getValue()))
                .collect(Collectors.joining(" | "));
        return new ArrayList<>(List.of("lag: " + lags + " | " + traffic.formatTotals()));
    }

    private static String formatLabel(JsonNode replication) {
        return replication.isMissingNode()
                ? " (no answer)"
                : replication.path("stale").asBoolean(false) ? " (stale)" : "";
    }
}
