package dev.tidemark.rig.audit;

import dev.tidemark.rig.audit.Recorder.Gateway;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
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

    /** These three are confined to the thread that calls {@link #advanceRebuild}. */
    private final SplittableRandom random;

    private int layout;
    private int rollbackCount;

    /** The generations that are known to have replaced the one just before them. */
    private final Set<Long> reversibleGenerations = ConcurrentHashMap.newKeySet();

    /** These two are confined to the thread that calls {@link #advanceRegionRollback}. */
    private @Nullable String rolledBackRegion;

    private long renumberedTargetGeneration;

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
                reversibleGenerations.add(generation);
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
        recordRestoredLayout(generation);
        return generation > 0;
    }

    /** Rolls back one region that has switched, at most once for each rebuild. The next call lets it switch again. */
    void advanceRegionRollback() {
        if (rolledBackRegion != null) {
            JsonNode result = fetchJson("POST", path + "/_rebuild/_cutover?region=" + rolledBackRegion, "");
            if (result.has("acknowledged") || result.path("status").asInt(0) == 409) {
                rolledBackRegion = null;
            }
            return;
        }
        JsonNode rebuild = fetchJson("GET", path + "/_rebuild", "");
        long targetGeneration = rebuild.path("generation").asLong(0);
        List<String> switchedRegions = rebuild.path("regions")
                .propertyStream()
                .filter(region -> region.getValue().path("state").asString("").equals("active"))
                .map(Map.Entry::getKey)
                .toList();
        if (targetGeneration > renumberedTargetGeneration && !switchedRegions.isEmpty()) {
            rollBackRegion(
                    switchedRegions.get(Math.floorMod(requestCount.get(), switchedRegions.size())), targetGeneration);
        }
    }

    private void rollBackRegion(String region, long targetGeneration) {
        JsonNode result = fetchJson("POST", path + "/_rebuild/_rollback?region=" + region, "");
        int status = result.path("status").asInt(0);
        recorder.checkNow(Promise.RESPONSE_FORMAT, status != 400 && status != 500, "a rollback returned " + result);
        if (status != 409) {
            rolledBackRegion = region;
        }
        if (result.has("generation")) {
            long generation = result.path("generation").asLong();
            recorder.checkNow(
                    Promise.REGION_ROLLBACK,
                    generation > targetGeneration,
                    "the rollback of " + region + " from generation " + targetGeneration + " returned " + result);
            renumberedTargetGeneration = generation + 1;
            recordRestoredLayout(generation);
            copyLayout(generation - 1, renumberedTargetGeneration);
            reversibleGenerations.add(renumberedTargetGeneration);
        }
    }

    /** Records the layout of the {@code generation} that a rollback returned, if it is known. */
    private void recordRestoredLayout(long generation) {
        if (reversibleGenerations.contains(generation - 1)) {
            copyLayout(generation - 2, generation);
        }
    }

    private void copyLayout(long fromGeneration, long toGeneration) {
        Integer knownLayout = recorder.layoutsByGeneration.get(fromGeneration);
        if (knownLayout != null) {
            recorder.layoutsByGeneration.put(toGeneration, knownLayout);
        }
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

    /** Changes the synonyms of the ranked search, whose answers must still agree at each watermark. */
    void updateSynonyms() {
        int word = ThreadLocalRandom.current().nextInt(5, AuditIndex.WORD_COUNT);
        JsonNode result = fetchJson("PUT", path + "/_settings?timeout=3s", """
  {"analysis": {"filter": {"synonyms": {"type": "synonym_graph", "synonyms": ["w3, w%s"]}},
    "analyzer": {"default_search": {"tokenizer": "standard", "filter": ["synonyms"]}}}}""".formatted(word));
        int status = result.path("status").asInt(0);
        recorder.checkNow(
                Promise.RESPONSE_FORMAT, status != 400 && status != 500, "a change of synonyms returned " + result);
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
