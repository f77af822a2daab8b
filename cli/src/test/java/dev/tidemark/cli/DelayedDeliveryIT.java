package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static dev.tidemark.cli.TestCluster.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.RestRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Delays records with a paused relay and with a capped link. */
@Tag("latency")
class DelayedDeliveryIT {
    private static final String REMOTE = "us-west";
    private static final int NOISE_BYTES = 50_000;
    private static final int WRITES_PER_SECOND = 10;
    private static final long LIVE_BITS_PER_SECOND = 8L * NOISE_BYTES * WRITES_PER_SECOND;
    private static final int STORED_DOCUMENT_COUNT = 120;

    /** No node fails while lag is measured, so the limit does not depend on {@code timer_scale}. */
    private static final Duration MAX_LAG = Duration.ofSeconds(3);

    private static TestCluster cluster;
    private static LocalCluster processes;

    private final Random random = new Random(1);
    private final NavigableMap<Long, Long> scheduledNanosBySeqNo = new ConcurrentSkipListMap<>();
    private final AtomicLong maxLagNanos = new AtomicLong();
    private final AtomicBoolean stopped = new AtomicBoolean();

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(
                "delayed-delivery", LocalClusterSpec.builder().regionCount(2).indexNodeCount(4));
        processes = cluster.getProcesses();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    /** Home sends the edit to the paused relay's socket. The cut leaves that relay as the only source of records. */
    @Test
    void heldBackEditDoesNotResurrectADocumentAfterARestart() throws IOException, InterruptedException {
        cluster.createIndex("held", "{\"settings\": {\"number_of_shards\": 1, \"number_of_replicas\": 2}}");
        cluster.execute(HOME, "PUT", "/held/_doc/1", "{\"price\": 1}");
        awaitDocumentVersion(1);
        String relay = cluster.moveWanCopyToFirstRelay(REMOTE);
        processes.pauseNode(relay);
        try {
            cluster.execute(HOME, "PUT", "/held/_doc/1", "{\"price\": 2}");
            awaitDocumentVersion(2);
            cluster.execute(HOME, "DELETE", "/held/_doc/1", "");
            waitFor("the delete").until(() -> fetchDocumentStatus() == 404);
            processes.cutRegion(REMOTE);
            List<String> otherNodes = List.of(REMOTE + "-2", REMOTE + "-3", REMOTE + "-4");
            otherNodes.forEach(processes::killNode);
            otherNodes.forEach(node -> processes.startNode(node, false));
        } finally {
            processes.resumeNode(relay);
        }
        try {
            waitFor("answers of the restarted region")
                    .during(Duration.ofSeconds(2))
                    .until(() -> {
                        int status = fetchDocumentStatus();
                        assertThat(status).isIn(404, 503);
                        return status == 404;
                    });
        } finally {
            processes.heal();
        }
        cluster.verifyReplicas("held");
        assertThat(fetchDocumentStatus()).isEqualTo(404);
    }

    @Test
    void liveWritesKeepTheirLagWhileARebuildSharesAShrinkingLink() throws Exception {
        cluster.createIndex("capped", "{\"settings\": {\"number_of_shards\": 2}}");
        for (int id = 0; id < STORED_DOCUMENT_COUNT; id++) {
            writeNoise("stored-" + id);
        }
        cluster.executeWithRetries(REMOTE, "POST", "/capped/_refresh", "");
        processes.limitLink(HOME, REMOTE, 2 * LIVE_BITS_PER_SECOND);
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<Void>> tasks = List.of(executor.submit(this::runWriter), executor.submit(this::runLagProbe));
            try {
                cluster.execute(HOME, "POST", "/capped/_rebuild", "{\"source\": \"home\"}");
                waitFor("half of the rebuild")
                        .until(() ->
                                fetchRebuildProgress().path("documents_done").asInt(0) >= STORED_DOCUMENT_COUNT / 2);
                processes.limitLink(HOME, REMOTE, 2 * LIVE_BITS_PER_SECOND * 3 / 4);
                assertThat(fetchRebuildProgress().path("state").asString()).isEqualTo("building");
                waitFor("the cutover")
                        .until(() ->
                                fetchRebuildProgress().path("state").asString().equals("active"));
            } finally {
                stopped.set(true);
            }
            for (Future<Void> task : tasks) {
                task.get();
            }
        } finally {
            processes.limitLink(HOME, REMOTE, 0);
        }
        assertThat(Duration.ofNanos(maxLagNanos.get())).isPositive().isLessThan(MAX_LAG);
        cluster.verifyReplicas("capped");
    }

    private Void runWriter() throws IOException, InterruptedException {
        for (long scheduledNanos = System.nanoTime();
                !stopped.get();
                scheduledNanos += TimeUnit.SECONDS.toNanos(1) / WRITES_PER_SECOND) {
            TimeUnit.NANOSECONDS.sleep(scheduledNanos - System.nanoTime());
            scheduledNanosBySeqNo.put(writeNoise("live"), scheduledNanos);
        }
        return null;
    }

    /** Measures the age of the oldest write that the previous response lacked. */
    private Void runLagProbe() throws IOException, InterruptedException {
        while (!stopped.get() || (!scheduledNanosBySeqNo.isEmpty() && maxLagNanos.get() < MAX_LAG.toNanos())) {
            long watermark = cluster.execute(REMOTE, "GET", "/capped/_count", "")
                    .requiredAt("/_replication/watermark")
                    .asLong();
            for (long scheduledNanos : scheduledNanosBySeqNo.values()) {
                maxLagNanos.accumulateAndGet(System.nanoTime() - scheduledNanos, Math::max);
            }
            scheduledNanosBySeqNo.headMap(watermark, true).clear();
            Thread.sleep(100);
        }
        return null;
    }

    /** Writes a document that compresses to about {@link #NOISE_BYTES}, and returns its position. */
    private long writeNoise(String id) throws IOException {
        byte[] noise = new byte[NOISE_BYTES];
        random.nextBytes(noise);
        String document = "{\"noise\": \"" + Base64.getEncoder().encodeToString(noise) + "\"}";
        return cluster.execute(HOME, "PUT", "/capped/_doc/" + id, document)
                .required("_seq_no")
                .asLong();
    }

    private static JsonNode fetchRebuildProgress() throws IOException {
        return cluster.execute(HOME, "GET", "/capped/_rebuild", "").requiredAt("/regions/" + REMOTE);
    }

    private static void awaitDocumentVersion(int version) {
        waitFor("version " + version)
                .until(() -> cluster.execute(REMOTE, "GET", "/held/_doc/1", "")
                                .required("_version")
                                .asInt()
                        == version);
    }

    private static int fetchDocumentStatus() throws IOException {
        return cluster.getTarget(REMOTE)
                .execute(RestRequest.create("GET", "/held/_doc/1"))
                .status();
    }
}
