package dev.tidemark.rig.bench;

import static dev.tidemark.rig.bench.BenchOptions.checkOption;

import dev.tidemark.core.Json;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Units;
import dev.tidemark.rig.bench.Checks.Check;
import dev.tidemark.rig.local.Endpoints;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.workload.ListingIndex;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import dev.tidemark.tools.client.WanRelayLookup;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The rebuild, the outage and the kills of a run. Process 0 executes them, each on its own thread. */
final class RunEvents {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final List<String> KILL_TARGETS = List.of("leader", "relay", "index");

    interface Event {
        void run(Recorder recorder) throws IOException, InterruptedException;
    }

    private final BenchOptions options;
    private final Targets targets;
    private final RestTarget home;
    private final RestTarget farthest;
    private final Consumer<String> log;
    private final List<Event> events = new ArrayList<>();
    private final Map<String, Double> rebuildSecondsByRegion = new ConcurrentSkipListMap<>();

    /** Rejects bad flags, so that they fail the run before the load. */
    RunEvents(BenchContext context) throws IOException {
        options = context.options();
        targets = context.targets();
        home = context.openHome();
        farthest = context.openRegion(targets.farthest());
        log = context.log();
        if (options.processIndex != 0) {
            return;
        }
        Duration rebuildAt = options.rebuildAt;
        if (rebuildAt != null) {
            ObjectNode body = createRebuildBody();
            events.add(recorder -> runRebuild(body, rebuildAt, recorder));
        }
        Duration outageAt = options.outageAt;
        if (outageAt != null) {
            String region = targets.resolveRegion(options.outageRegion);
            checkOption(!region.equals(targets.home()), "--outage-region must not be the home region " + region);
            events.add(recorder -> runOutage(region, outageAt, recorder.clock()));
        }
        for (String kill : options.kills) {
            String[] parts = kill.split("@", -1);
            checkOption(parts.length == 2, "expected --kill NODE@TIME, such as leader@10s, got [" + kill + "]");
            Duration killAt = Units.parseDuration(parts[1]);
            checkOption(
                    killAt.compareTo(options.duration) < 0,
                    "the time of --kill " + kill + " must be less than --duration");
            checkOption(
                    KILL_TARGETS.contains(parts[0])
                            || attachCluster().getEndpoints().nodes().containsKey(parts[0]),
                    "--kill expects a node's name or one of " + KILL_TARGETS + ", got [" + parts[0] + "]");
            events.add(recorder -> runKill(parts[0], killAt, recorder.clock()));
        }
    }

    List<Event> getEvents() {
        return events;
    }

    /** Returns the time from the request to each region's cutover. */
    Map<String, Double> getRebuildSecondsByRegion() {
        return rebuildSecondsByRegion;
    }

    private ObjectNode createRebuildBody() throws IOException {
        int shardCount = Objects.requireNonNullElse(options.rebuildShardCount, options.shardCount + 1);
        ObjectNode body = new ListingIndex(options.indexName, options.hasViews())
                .createRebuildBody(shardCount, options.replicaCount, options.rebuildSource);
        if (options.rebuildMappingsFile != null) {
            try {
                body.set("mappings", Json.MAPPER.readTree(Files.readAllBytes(options.rebuildMappingsFile)));
            } catch (JacksonException e) {
                throw new IOException(options.rebuildMappingsFile + " is not valid JSON: " + e.getOriginalMessage(), e);
            }
        }
        return body;
    }

    /** Waits for the rebuild also past the end of the traffic, for as long as it makes progress. */
    private void runRebuild(ObjectNode body, Duration offset, Recorder recorder)
            throws IOException, InterruptedException {
        RunClock clock = recorder.clock();
        long startTime = clock.toRunTime(offset);
        clock.sleepUntil(startTime);
        RebuildPoller poller = new RebuildPoller(home, new ListingIndex(options.indexName), options.settleTimeout);
        int generation = poller.startRebuild(body);
        log.accept("rebuilding as generation " + generation);
        JsonNode lastStatus =
                poller.awaitEnd(clock.startNanos() + clock.getTotalDuration().toNanos(), status -> {
                    for (Map.Entry<String, JsonNode> region :
                            status.path("regions").properties()) {
                        double seconds = (clock.getRunTime() - startTime) / 1e9;
                        if (RebuildPoller.isActive(region.getValue())
                                && rebuildSecondsByRegion.putIfAbsent(region.getKey(), seconds) == null) {
                            log.accept("%s switched to generation %d after %.1f s"
                                    .formatted(region.getKey(), generation, seconds));
                        }
                    }
                });
        recorder.checks()
                .recordCheck(
                        Check.EVENT,
                        RebuildPoller.isActive(lastStatus),
                        () -> "the rebuild did not finish: " + lastStatus);
    }

    private void runOutage(String region, Duration offset, RunClock clock) throws IOException, InterruptedException {
        clock.sleepUntil(clock.toRunTime(offset));
        log.accept("the outage of " + region + " starts");
        if (options.clusterDirectory != null) {
            attachCluster().cutRegion(region);
        }
        clock.sleepUntil(clock.toRunTime(offset.plus(options.outageDuration)));
        if (options.clusterDirectory != null) {
            attachCluster().heal();
        }
        log.accept("the outage of " + region + " ends");
    }

    /** A gateway names no leader during an election, or if the leader is slow to answer. */
    private String awaitLeader() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        do {
            JsonNode leader = home.executeWithRetries(RestRequest.create("GET", "/_replication"), options.settleTimeout)
                    .requireJson()
                    .path("leader");
            if (leader.isString()) {
                return leader.asString();
            }
            Thread.sleep(POLL_INTERVAL);
        } while (System.nanoTime() - startNanos < options.settleTimeout.toNanos());
        throw new IOException("/_replication has named no leader for " + options.settleTimeout.toSeconds() + " s");
    }

    private void runKill(String target, Duration offset, RunClock clock) throws IOException, InterruptedException {
        clock.sleepUntil(clock.toRunTime(offset));
        LocalCluster cluster = attachCluster();
        String node = switch (target) {
            case "leader" -> awaitLeader();
            case "relay" -> awaitWanRelay(cluster.getEndpoints());
            case "index" -> findNodes(cluster.getEndpoints(), Role.INDEX).getLast();
            default -> target;
        };
        cluster.killNode(node);
        log.accept("killed " + node + " (" + target + ")");
        Thread.sleep(options.restartAfter);
        cluster.startNode(node, false);
        log.accept("restarted " + node);
    }

    /** The home region has no WAN copy, so its first relay is taken. */
    private String awaitWanRelay(Endpoints endpoints) throws IOException, InterruptedException {
        List<String> relays = findNodes(endpoints, Role.RELAY);
        return targets.farthest().equals(targets.home())
                ? relays.getFirst()
                : WanRelayLookup.awaitWanRelay(farthest, relays, options.settleTimeout);
    }

    private List<String> findNodes(Endpoints endpoints, Role role) {
        return endpoints.nodes().entrySet().stream()
                .filter(node -> node.getValue().region().equals(targets.farthest())
                        && node.getValue().roles().contains(role))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    private LocalCluster attachCluster() throws IOException {
        return LocalCluster.attach(Objects.requireNonNull(options.clusterDirectory));
    }
}
