package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static dev.tidemark.cli.TestCluster.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.RestRequest;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Rebuilds while documents change. Tiny chunks and partitions make each rebuild last many round trips. The first index is loaded
 * below 2^31 in the low bits of {@code seq_no}, and the later writes cross it.
 */
class RebuildIT {
    /** Above every position that a leader takes from the wall clock, so that no jump of positions skips the boundary. */
    private static final long BASE_SEQ_NO = 1L << 52;

    private static final String REMOTE = "us-west";

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(
                "rebuild",
                LocalClusterSpec.builder()
                        .regionCount(2)
                        .indexNodeCount(4)
                        .setting("log.first_seq_no", Long.toString(BASE_SEQ_NO + (1L << 31) - 1050))
                        .setting("backfill.chunk_bytes", "400b")
                        .setting("rebuild.partition_documents", "100")
                        .setting("backfill.window_chunks", "2")
                        .setting("index.commit_interval", "500ms"));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"home", "local"})
    void noDeleteReturnsAndNoPriceFallsAcrossACutover(String source) throws IOException {
        ModelIndex index = createIndex("slow-" + source);
        index.beginRebuild("{\"settings\": {\"number_of_shards\": 3}, \"source\": \"" + source + "\"}");
        index.changeDocumentsUntilCutover(2, cluster.listRegions());
        index.changeDocuments(10);
        index.verifyRegions();
    }

    @Test
    void regionThatBeginsPausedSwitchesOnceItIsResumed() throws IOException {
        ModelIndex index = createIndex("paused");
        String body = "{\"settings\": {\"number_of_shards\": 3}, \"regions\": [\"" + HOME + "\"]}";
        assertThat(cluster.execute(REMOTE, "POST", "/paused/_rebuild/_dry_run", body)
                        .requiredAt("/regions/" + REMOTE + "/method")
                        .asString())
                .isEqualTo("copy");
        index.beginRebuild(body);
        index.changeDocumentsUntilCutover(2, List.of(HOME));
        assertThat(index.fetchRebuildStatus()
                        .requiredAt("/regions/" + REMOTE + "/state")
                        .asString())
                .isEqualTo("paused");
        assertThat(cluster.execute(REMOTE, "GET", "/_cat/shards/paused?format=json", "")
                        .findValuesAsString("state"))
                .contains("STARTED", "REBUILDING");

        cluster.execute(REMOTE, "POST", "/paused/_rebuild/_resume?region=" + REMOTE, "");
        index.changeDocumentsUntilCutover(2, cluster.listRegions());
        index.verifyRegions();
    }

    /** The chunks in flight wait in the sockets of the paused relay, which forwards them when it resumes. */
    @Test
    void nextRebuildIgnoresHeldBackChunksOfAnAbortedOne() throws IOException, InterruptedException {
        ModelIndex index = createIndex("aborted");
        String relay = cluster.moveWanCopyToFirstRelay(REMOTE);
        index.beginRebuild("{\"source\": \"home\", \"cutover\": \"manual\"}");
        index.awaitRebuildProgress(REMOTE);

        cluster.getProcesses().pauseNode(relay);
        try {
            assertThat(index.fetchRebuildStatus()
                            .at("/regions/" + REMOTE + "/state")
                            .asString())
                    .isEqualTo("building");
            cluster.execute(HOME, "DELETE", "/aborted/_rebuild", "");
            // The held-back chunks now contain deleted documents and outdated prices.
            index.changeDocuments(400);
            index.beginRebuild("{\"source\": \"home\"}");
            index.awaitRebuildProgress(REMOTE);
        } finally {
            cluster.getProcesses().resumeNode(relay);
        }
        index.changeDocumentsUntilCutover(3, cluster.listRegions());
        index.verifyRegions();
        cluster.verifyReplicas("aborted");
    }

    @Test
    void resumesAfterEachNodeOfARegionIsKilled() throws IOException {
        ModelIndex index = createIndex("killed");
        index.beginRebuild("{\"settings\": {\"number_of_shards\": 3}, \"source\": \"home\"}");
        index.awaitRebuildProgress(REMOTE);
        for (int number = 1; number <= 4; number++) {
            cluster.getProcesses().killNode(REMOTE + "-" + number);
            index.changeDocuments(20);
            index.checkMonotonicRead(REMOTE);
            cluster.getProcesses().startNode(REMOTE + "-" + number, false);
            cluster.getProcesses().awaitGreen(TestCluster.TIMEOUT);
        }
        index.changeDocumentsUntilCutover(2, cluster.listRegions());
        index.verifyRegions();
    }

    @Test
    void documentThatTheNewMappingRejectsFailsTheRebuild() throws IOException {
        ModelIndex index = createIndex("unfit");
        cluster.execute(HOME, "PUT", "/unfit/_doc/odd-size", "{\"price\": 0, \"size\": \"large\"}");
        index.beginRebuild(
                "{\"mappings\": {\"properties\": {\"price\": {\"type\": \"long\"}, \"size\": {\"type\": \"integer\"}}}}");
        waitFor("the failure")
                .until(() ->
                        index.fetchRebuildStatus().required("state").asString().equals("failed"));
        assertThat(index.fetchRebuildStatus().required("error").asString()).contains("odd-size");
        cluster.execute(HOME, "DELETE", "/unfit/_doc/odd-size", "");
        index.verifyRegions();
        index.changeDocumentsUntilCutover(1, List.of(HOME, REMOTE));
    }

    @Test
    void restoresAnIndexThatWasDeletedDuringARebuild() throws IOException {
        ModelIndex index = createIndex("restored");
        index.changeDocuments(10);
        String uuid = cluster.execute(HOME, "GET", "/_cat/indices/restored?format=json", "")
                .requiredAt("/0/uuid")
                .asString();
        String pointId = cluster.execute(HOME, "POST", "/restored/_search/point_in_time?keep_alive=5m", "")
                .required("pit_id")
                .asString();
        index.beginRebuild("{\"source\": \"home\", \"cutover\": \"manual\"}");
        cluster.execute(HOME, "PUT", "/restored/_settings", "{\"index.deleted_retention\": \"2h\"}");
        assertThat(fetchStatus("POST", "/_aliases", "{\"actions\": [{\"remove_index\": {\"index\": \"restored\"}}]}"))
                .isEqualTo(400);
        assertThat(fetchStatus("DELETE", "/restor*", "")).isEqualTo(400);
        cluster.execute(REMOTE, "DELETE", "/restored", "");

        JsonNode entry = cluster.execute(REMOTE, "GET", "/_deleted_indices", "")
                .required("indices")
                .valueStream()
                .filter(candidate -> candidate.required("uuid").asString().equals(uuid))
                .findFirst()
                .orElseThrow();
        assertThat(entry.required("index").asString()).isEqualTo("restored");
        assertThat(Instant.parse(entry.required("expires_at").asString()))
                .isEqualTo(
                        Instant.parse(entry.required("deleted_at").asString()).plus(Duration.ofHours(2)))
                .isAfter(Instant.now());
        String path = "/_deleted_indices/" + uuid;
        assertThat(fetchStatus("DELETE", "/_deleted_indices/*", "")).isEqualTo(404);
        assertThat(fetchStatus("POST", path + "/_restore", "{\"name\": \"other\"}"))
                .isEqualTo(400);
        cluster.execute(REMOTE, "POST", path + "/_restore?timeout=0s&cluster_manager_timeout=1m", "");
        index.changeDocuments(10);

        for (String region : cluster.listRegions()) {
            waitFor("the restore in " + region)
                    .until(() -> cluster.execute(region, "GET", "/restored/_count", "")
                                    .requiredAt("/_replication/generation")
                                    .asInt()
                            == 3);
        }
        index.verifyRegions();
        assertThat(fetchStatus("POST", "/_search", "{\"pit\": {\"id\": \"" + pointId + "\"}}"))
                .isEqualTo(404);
        assertThat(fetchStatus("DELETE", path, "")).isEqualTo(404);
    }

    /** The search waits for a second, so the index is created long after its delete has reached the gateway. */
    @Test
    void pipelinedChangesApplyToTheIndexThatTheirConnectionHasCreated() throws IOException {
        URI gateway = cluster.getProcesses()
                .getEndpoints()
                .regions()
                .get(HOME)
                .gateways()
                .getFirst();
        try (Socket socket = new Socket(gateway.getHost(), gateway.getPort())) {
            String requests = Stream.of(
                            "GET /pipelined/_count?min_watermark=" + 2 * BASE_SEQ_NO + "&freshness_timeout=1s",
                            "PUT /pipelined",
                            "DELETE /pipelined")
                    .map(line -> line + " HTTP/1.1\r\nHost: localhost\r\n")
                    .collect(Collectors.joining("\r\n", "", "Connection: close\r\n\r\n"));
            socket.getOutputStream().write(requests.getBytes(StandardCharsets.UTF_8));
            String responses = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

            assertThat(responses).containsSubsequence("HTTP/1.1 412", "HTTP/1.1 200", "HTTP/1.1 200");
        }
    }

    private static int fetchStatus(String method, String path, String body) throws IOException {
        return cluster.getTarget(HOME)
                .execute(RestRequest.create(method, path, body))
                .status();
    }

    private static ModelIndex createIndex(String name) throws IOException {
        ModelIndex index = new ModelIndex(cluster, name);
        index.verifyRegions();
        return index;
    }
}
