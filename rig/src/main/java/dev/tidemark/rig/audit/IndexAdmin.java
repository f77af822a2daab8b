package dev.tidemark.rig.audit;

import dev.tidemark.rig.audit.Recorder.Gateway;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Rebuilds and verifies the audited index, and waits for the cluster. Failed requests are expected. */
final class IndexAdmin {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final Recorder recorder;
    private final List<Gateway> gateways;
    private final String path;
    private final boolean allowRecreate;
    private final AtomicInteger requestCount = new AtomicInteger();

    /** These four are confined to the thread that calls {@link #advanceRebuild}. */
    private final SplittableRandom random;

    private int layout;
    private int rollbackCount;

    /** The latest generation that is known to have replaced the one just before it. */
    private long reversibleGeneration;

    IndexAdmin(Recorder recorder, List<Gateway> gateways, String index, boolean allowRecreate, long seed) {
        this.recorder = recorder;
        this.gateways = gateways;
        this.path = "/" + index;
        this.allowRecreate = allowRecreate;
        random = new SplittableRandom(seed);
    }

    /** Polls until {@code problemFinder} returns null, and then returns null; else its last problem. */
    static @Nullable String waitUntilResolved(Duration timeout, Supplier<@Nullable String> problemFinder)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            String problem = problemFinder.get();
            if (problem == null || System.nanoTime() - deadlineNanos >= 0) {
                return problem;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Starts a rebuild to the next layout. If one is running, it lets it switch or sometimes aborts it. Some are rolled back. */
    void advanceRebuild() {
        if (random.nextInt(3) == 0 && tryRollBack()) {
            return;
        }
        layout = (layout + 1) % AuditIndex.LAYOUT_COUNT;
        String members = ", \"source\": \"" + (random.nextBoolean() ? "home" : "local") + "\", \"cutover\": \""
                + (random.nextInt(5) == 0 ? "manual" : "auto") + "\", \"keep_previous\": \""
                + (random.nextBoolean() ? "20s" : "0s") + "\"";
        JsonNode previous = fetchJson("GET", path + "/_rebuild", "");
        checkRebuildNotFailed(previous);
        JsonNode result =
                fetchJson("POST", path + "/_rebuild", AuditIndex.createLayout(layout, allowRecreate, members));
        int status = result.path("status").asInt(0);
        recorder.checkNow(Promise.RESPONSE_FORMAT, status != 400 && status != 500, "a rebuild returned " + result);
        if (result.has("generation")) {
            long generation = result.path("generation").asLong();
            recorder.layoutsByGeneration.put(generation, layout);
            if (previous.path("state").asString("").equals("active")
                    && previous.path("generation").asLong() == generation - 1) {
                reversibleGeneration = generation;
            }
        } else if (random.nextInt(4) == 0) {
            fetchJson("DELETE", path + "/_rebuild", "");
        } else {
            fetchJson("POST", path + "/_rebuild/_cutover", "");
        }
    }

    private boolean tryRollBack() {
        // Every second attempt first names one region.
        rollbackCount++;
        return (rollbackCount % 2 == 0
                        && requestRollback("?region="
                                + RestRequest.encodeSegment(selectGateway().region())))
                || requestRollback("");
    }

    private boolean requestRollback(String query) {
        long generation = fetchJson("POST", path + "/_rebuild/_rollback" + query, "")
                .path("generation")
                .asLong(0);
        Integer restoredLayout = recorder.layoutsByGeneration.get(generation - 2);
        if (generation == reversibleGeneration + 1 && restoredLayout != null) {
            recorder.layoutsByGeneration.put(generation, restoredLayout);
        }
        return generation > 0;
    }

    @Nullable
    String findUnfinishedRebuild() {
        fetchJson("POST", path + "/_rebuild/_cutover", "");
        JsonNode rebuild = fetchJson("GET", path + "/_rebuild", "");
        checkRebuildNotFailed(rebuild);
        boolean ended = List.of("active", "aborted", "failed")
                .contains(rebuild.path("state").asString(""));
        return ended || rebuild.path("status").asInt(0) == 404 ? null : "the rebuild has not ended: " + rebuild;
    }

    private void checkRebuildNotFailed(JsonNode rebuild) {
        boolean failed = rebuild.path("state").asString("").equals("failed");
        recorder.checkNow(Promise.CONVERGENCE, !failed, "a rebuild failed: " + rebuild);
    }

    @Nullable
    String findUnhealthyGateway() {
        for (Gateway gateway : gateways) {
            JsonNode health = fetchJson(gateway, createRequest("GET", "/_cluster/health", ""));
            if (!health.path("status").asString("").equals("green")) {
                return gateway.url() + " in " + gateway.region() + " is not green: " + health;
            }
        }
        return null;
    }

    /** Returns null once a verification is clean. A replica that differs is a violation whatever follows. */
    @Nullable
    String findVerifyProblem(Duration timeout) {
        JsonNode result = fetchJson(
                selectGateway(), RestRequest.create("POST", path + "/_verify").withTimeout(timeout));
        for (JsonNode replica : result.path("replicas")) {
            boolean inconsistent = replica.path("state").asString("").equals("inconsistent");
            recorder.checkNow(Promise.CONVERGENCE, !inconsistent, "verify found " + replica);
            if (inconsistent) {
                return null;
            }
        }
        return result.path("clean").asBoolean(false) ? null : "verify is not clean: " + result;
    }

    JsonNode fetchReplicationStatus() {
        return fetchJson("GET", "/_replication", "");
    }

    private JsonNode fetchJson(String method, String requestPath, String body) {
        return fetchJson(selectGateway(), createRequest(method, requestPath, body));
    }

    private JsonNode fetchJson(Gateway gateway, RestRequest request) {
        RestResponse response = recorder.sendRequest(gateway, request).response();
        try {
            return response == null ? MissingNode.getInstance() : response.parseJson();
        } catch (JacksonException e) {
            recorder.checkNow(Promise.RESPONSE_FORMAT, false, request + " returned no JSON: " + e.getMessage());
            return MissingNode.getInstance();
        }
    }

    private static RestRequest createRequest(String method, String requestPath, String body) {
        return RestRequest.create(method, requestPath, body).withTimeout(REQUEST_TIMEOUT);
    }

    private Gateway selectGateway() {
        return gateways.get(Math.floorMod(requestCount.getAndIncrement(), gateways.size()));
    }
}
