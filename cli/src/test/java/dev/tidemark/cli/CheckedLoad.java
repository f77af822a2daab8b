package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.tools.client.RequestFailedException;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Creates, edits and deletes documents in the background, while one reader per region checks every response: the
 * watermark and the versions never decrease, no deleted document returns, and every write saved at or below the
 * watermark is included.
 */
final class CheckedLoad implements AutoCloseable {
    private static final int LIVE_DOCUMENT_COUNT = 100;
    private static final int BULK_SIZE = 10;
    private static final long PAUSE_MILLIS = 40;

    /** A later response counts as a failure, but is still checked. Only a paused gateway is not awaited longer. */
    private static final Duration MAX_RESPONSE_TIME = Duration.ofSeconds(4);

    /** The gateways of {@code region}, of which the last is paused. */
    private record Pause(String region, List<RestTarget> gateways, AtomicInteger requestCount) {}

    private record Write(String id, long version, boolean delete) {
        String toBulkLines() {
            String action = """
                    {"%s": {"_id": "%s", "version": %d, "version_type": "external"}}
                    """.formatted(delete ? "delete" : "index", id, version);
            return delete ? action : action + "{\"price\": " + version + "}\n";
        }
    }

    /** {@code maxSeqNo} is an upper bound of the write's position: a retry does not learn the first attempt's. */
    private record SavedWrite(Write write, long maxSeqNo) {}

    private final TestCluster cluster;
    private final String index;
    private final Map<String, SavedWrite> lastWritesById = new ConcurrentSkipListMap<>();
    private final Map<String, Long> watermarksByRegion = new ConcurrentHashMap<>();
    private final Map<String, Integer> requestCountsByRegion = new ConcurrentHashMap<>();
    private final Set<String> idsWithSentDelete = ConcurrentHashMap.newKeySet();
    private final AtomicLong savedSeqNo = new AtomicLong();
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<?>> tasks = new ArrayList<>();
    private final BlockingQueue<String> failures = new LinkedBlockingQueue<>();
    private volatile boolean stopped;
    private volatile @Nullable Pause pause;

    /** Creates {@code index} with three shards, and starts to write through the gateways of {@code writeRegion}. */
    CheckedLoad(TestCluster cluster, String index, String writeRegion) throws IOException {
        this.cluster = cluster;
        this.index = index;
        cluster.createIndex(index, """
                {"settings": {"number_of_shards": 3}, "mappings": {"properties": {"price": {"type": "long"}}}}""");
        tasks.add(executor.submit(() -> runWriter(writeRegion)));
        cluster.listRegions().forEach(region -> tasks.add(executor.submit(() -> runReader(region))));
    }

    /** Waits until 50 more writes are saved and every region serves them. */
    void awaitProgress() {
        awaitProgress(cluster.listRegions());
    }

    void awaitProgress(List<String> regions) {
        long targetSeqNo = savedSeqNo.get() + 50;
        TestCluster.waitFor("seq_no " + targetSeqNo + " to be saved and served in " + regions)
                .untilAsserted(() -> {
                    rethrowTaskFailure();
                    assertThat(savedSeqNo.get()).as("saved").isGreaterThanOrEqualTo(targetSeqNo);
                    for (String region : regions) {
                        assertThat(watermarksByRegion.get(region)).as(region).isGreaterThanOrEqualTo(targetSeqNo);
                    }
                });
    }

    /** Returns the requests that have failed since the last call. The load itself retries or skips them. */
    List<String> drainFailures() {
        List<String> drained = new ArrayList<>();
        failures.drainTo(drained);
        return drained;
    }

    /** As {@link #awaitProgress()}, while {@code node}, which has the gateway role, is paused. */
    void awaitProgressDuringPause(String node) {
        LocalCluster processes = cluster.getProcesses();
        NodeSpec spec = processes.getTopology().getNode(node);
        List<RestTarget> gateways = processes.getEndpoints().getRegion(spec.region()).gateways().stream()
                .sorted(Comparator.comparing(gateway -> gateway.getPort() == spec.httpPort()))
                .map(cluster::openTarget)
                .toList();
        pause = new Pause(spec.region(), gateways, new AtomicInteger());
        processes.pauseNode(node);
        try {
            awaitProgress();
        } finally {
            processes.resumeNode(node);
            pause = null;
        }
    }

    /** Stops the load, and checks that every region comes to hold exactly the saved documents. */
    void stopAndVerify() throws IOException {
        stopped = true;
        executor.close();
        rethrowTaskFailure();
        Map<String, Long> expectedVersions = new TreeMap<>();
        lastWritesById.values().stream()
                .map(SavedWrite::write)
                .filter(write -> !write.delete())
                .forEach(write -> expectedVersions.put(write.id(), write.version()));
        for (String region : cluster.listRegions()) {
            cluster.executeWithRetries(region, "POST", "/" + index + "/_refresh", "");
            JsonNode response = cluster.executeWithRetries(region, "GET", getSearchPath(), "");
            assertThat(readVersions(response)).as(region).isEqualTo(expectedVersions);
        }
    }

    @Override
    public void close() {
        stopped = true;
        executor.shutdownNow();
    }

    private void rethrowTaskFailure() {
        for (Future<?> task : tasks) {
            if (task.state() == Future.State.FAILED) {
                throw new IllegalStateException("the load has failed", task.exceptionNow());
            }
        }
    }

    /** Sends {@code request} to the region's next gateway, paused or not. */
    private RestResponse sendRequest(String region, RestRequest request) throws IOException {
        Pause current = pause;
        if (current == null || !current.region().equals(region)) {
            return sendToNextGateway(region, request);
        }
        List<RestTarget> gateways = current.gateways();
        int position = current.requestCount().getAndIncrement() % gateways.size();
        return gateways.get(position)
                .execute(position == gateways.size() - 1 ? request.withTimeout(MAX_RESPONSE_TIME) : request);
    }

    /** The region's own target avoids a gateway that has just refused a connection, and would miss its first answers. */
    private RestResponse sendToNextGateway(String region, RestRequest request) throws IOException {
        List<RestTarget> gateways = cluster.listGatewayTargets(region);
        int requestCount = requestCountsByRegion.merge(region, 1, Integer::sum);
        try {
            return gateways.get(requestCount % gateways.size()).execute(request);
        } catch (RequestFailedException e) {
            if (e.isOutcomeUnknown()) {
                throw e;
            }
            return cluster.getTarget(region).execute(request);
        }
    }

    private Void runWriter(String region) throws IOException, InterruptedException {
        Random random = new Random(1);
        int[] deleteCounts = new int[LIVE_DOCUMENT_COUNT];
        for (long version = 1; !stopped; version++) {
            List<Write> writes = new ArrayList<>();
            for (int slot : random.ints(0, LIVE_DOCUMENT_COUNT)
                    .distinct()
                    .limit(BULK_SIZE)
                    .toArray()) {
                Write write = new Write(slot + "-" + deleteCounts[slot], version, random.nextInt(8) == 0);
                if (write.delete()) {
                    deleteCounts[slot]++;
                    idsWithSentDelete.add(write.id());
                }
                writes.add(write);
            }
            saveWrites(region, writes);
            Thread.sleep(PAUSE_MILLIS);
        }
        return null;
    }

    private void saveWrites(String region, List<Write> writes) throws IOException {
        long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        List<Write> pendingWrites = writes;
        for (int attempt = 0; !pendingWrites.isEmpty(); attempt++) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("time past the deadline of %s", writes)
                    .isNegative();
            String lines = String.join(
                    "", pendingWrites.stream().map(Write::toBulkLines).toList());
            RestRequest request =
                    RestRequest.createBulk("/" + index + "/_bulk", lines.getBytes(StandardCharsets.UTF_8));
            RestResponse response = tryRequest(region, request);
            if (response == null) {
                RestTarget.sleepBeforeRetry(attempt);
                continue;
            }
            JsonNode items = response.requireJson().required("items");
            List<Write> unsavedWrites = new ArrayList<>();
            for (int i = 0; i < pendingWrites.size(); i++) {
                JsonNode item = items.get(i).iterator().next();
                if (RestTarget.isRetryable(item.required("status").asInt())) {
                    failures.add(Instant.now() + " " + item);
                    unsavedWrites.add(pendingWrites.get(i));
                } else {
                    recordSavedWrite(pendingWrites.get(i), item);
                }
            }
            pendingWrites = unsavedWrites;
            if (!pendingWrites.isEmpty()) {
                RestTarget.sleepBeforeRetry(attempt);
            }
        }
    }

    private void recordSavedWrite(Write write, JsonNode item) {
        long seqNo = item.path("_seq_no").asLong(Long.MAX_VALUE);
        if (item.has("_seq_no")) {
            savedSeqNo.accumulateAndGet(seqNo, Math::max);
        } else {
            // There is one writer, so only an earlier attempt of the same write can conflict.
            assertThat(item.required("status").asInt()).as("%s", item).isEqualTo(409);
        }
        lastWritesById.put(write.id(), new SavedWrite(write, seqNo));
    }

    private Void runReader(String region) throws IOException, InterruptedException {
        Map<String, Long> previousVersions = Map.of();
        Set<String> deletedIds = new HashSet<>();
        for (; !stopped; Thread.sleep(5 * PAUSE_MILLIS)) {
            RestResponse response = tryRequest(region, RestRequest.create("GET", getSearchPath()));
            if (response == null) {
                continue;
            }
            JsonNode body = response.requireJson();
            long watermark = body.requiredAt("/_replication/watermark").asLong();
            assertThat(watermark)
                    .as("watermark of %s", region)
                    .isGreaterThanOrEqualTo(watermarksByRegion.getOrDefault(region, 0L));
            Map<String, Long> versions = readVersions(body);
            previousVersions.forEach((id, version) -> {
                assertThat(versions.getOrDefault(id, version))
                        .as("%s in %s", id, region)
                        .isGreaterThanOrEqualTo(version);
                if (!versions.containsKey(id)) {
                    deletedIds.add(id);
                }
            });
            assertThat(versions.keySet()).as("resurrected in %s", region).noneMatch(deletedIds::contains);
            checkSavedWrites(region, watermark, versions);
            previousVersions = versions;
            watermarksByRegion.put(region, watermark);
        }
        return null;
    }

    /** Returns null, and records the failure, if the gateway is unreachable or unavailable. */
    private RestResponse tryRequest(String region, RestRequest request) throws IOException {
        try {
            long startNanos = System.nanoTime();
            RestResponse response = sendRequest(region, request);
            if (System.nanoTime() - startNanos > MAX_RESPONSE_TIME.toNanos()) {
                failures.add(Instant.now() + " " + request.method() + " took longer than " + MAX_RESPONSE_TIME);
            }
            boolean read = request.method().equals("GET");
            if (read ? response.status() != 503 : !RestTarget.isRetryable(response.status())) {
                return response;
            }
            failures.add(Instant.now() + " " + request.method() + " " + response.describe());
        } catch (RequestFailedException e) {
            failures.add(Instant.now() + " " + request.method() + " " + e);
        }
        return null;
    }

    private void checkSavedWrites(String region, long watermark, Map<String, Long> versions) {
        for (SavedWrite saved : lastWritesById.values()) {
            Long version = versions.get(saved.write().id());
            if (saved.maxSeqNo() > watermark) {
                continue;
            }
            // A later write to the document may be visible before its writer has the acknowledgement.
            boolean included = version == null
                    ? idsWithSentDelete.contains(saved.write().id())
                    : !saved.write().delete() && version >= saved.write().version();
            assertThat(included)
                    .as("%s at watermark %d of %s, version %s", saved, watermark, region, version)
                    .isTrue();
        }
    }

    private String getSearchPath() {
        return "/" + index + "/_search?version=true&size=" + 2 * LIVE_DOCUMENT_COUNT;
    }

    private static Map<String, Long> readVersions(JsonNode searchResponse) {
        Map<String, Long> versions = new HashMap<>();
        for (JsonNode hit : searchResponse.requiredAt("/hits/hits")) {
            long version = hit.required("_version").asLong();
            assertThat(hit.requiredAt("/_source/price").asLong()).isEqualTo(version);
            assertThat(versions.put(hit.required("_id").asString(), version))
                    .as("duplicate of %s", hit)
                    .isNull();
        }
        return versions;
    }
}
