package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static dev.tidemark.cli.TestCluster.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.ParallelTasks;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Cuts a region off for longer than the channel's retention. */
class CatchUpIT {
    private static final String REMOTE = "us-west";
    private static final String CORRUPTED_NODE = REMOTE + "-2";
    private static final Random RANDOM = new Random(1);

    private static TestCluster cluster;
    private static ModelIndex corruptedIndex;
    private static Path corruptedShard;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(
                "catch-up",
                LocalClusterSpec.builder()
                        .regionCount(2)
                        .heap("512m")
                        .setting("channel.retention_bytes", "1mb")
                        .setting("backfill.chunk_bytes", "400b")
                        .setting("backfill.window_chunks", "4")
                        .setting("index.commit_interval", "500ms")
                        .setting("index.scrub_interval", "2s"));
        // Created first, so that its shards are known and can be flushed during the other tests.
        corruptedIndex = new ModelIndex(cluster, "corrupted");
        Path directory = cluster.getProcesses().getDirectory().resolve(Path.of("data", CORRUPTED_NODE, "index"));
        try (Stream<Path> children = Files.list(directory)) {
            corruptedShard = children.filter(
                            child -> child.getFileName().toString().matches("[\\d-]+"))
                    .findFirst()
                    .orElseThrow();
        }
        cluster.createIndex("filler", "{}");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @AfterEach
    void restoreLinks() throws IOException {
        cluster.getProcesses().heal();
        setBackfillRate("0");
    }

    @Test
    void convergesUnattendedAndAnswersThroughout() throws IOException {
        ModelIndex edited = new ModelIndex(cluster, "edited");
        cluster.createIndex("recreated", "{}");
        cluster.execute(HOME, "PUT", "/recreated/_doc/old", "{}");
        edited.verifyRegions();
        long catchUpCount = fetchCatchUpCount();
        cluster.getProcesses().cutRegion(REMOTE);
        edited.changeDocuments(300);
        cluster.execute(HOME, "DELETE", "/recreated", "");
        cluster.execute(HOME, "PUT", "/recreated", "{}");
        long seqNo = cluster.execute(HOME, "PUT", "/recreated/_doc/new", "{}")
                .required("_seq_no")
                .asLong();
        exceedRetention();
        edited.checkMonotonicRead(REMOTE);
        cluster.getProcesses().heal();
        waitFor("the catch-up").until(() -> {
            edited.changeDocuments(2);
            JsonNode response = cluster.execute(REMOTE, "GET", "/edited/_count", "");
            edited.checkMonotonicRead(REMOTE);
            return response.requiredAt("/_replication/watermark").asLong() >= seqNo;
        });
        edited.verifyRegions();
        assertThat(cluster.executeWithRetries(REMOTE, "GET", "/recreated/_search", "")
                        .findValuesAsString("_id"))
                .containsExactly("new");
        waitFor("the count of catch-ups").until(() -> fetchCatchUpCount() > catchUpCount);
    }

    @Test
    void rebuildSurvivesAnOutagePastRetentionAndDoesNotBlockHome() throws IOException {
        ModelIndex index = new ModelIndex(cluster, "interrupted");
        index.verifyRegions();
        // The rebuild takes about 70 s at this rate, and must outlast the writes, which take about 15 s.
        setBackfillRate("2kbit");
        index.beginRebuild("{\"settings\": {\"number_of_shards\": 3}, \"source\": \"home\"}");
        writeTenRetentions();
        index.awaitRebuildProgress(REMOTE);
        assertThat(index.fetchRebuildStatus()
                        .at("/regions/" + REMOTE + "/state")
                        .asString())
                .isEqualTo("building");
        cluster.getProcesses().cutRegion(REMOTE);
        setBackfillRate("0");
        index.changeDocuments(300);
        index.changeDocumentsUntilCutover(2, List.of(HOME));
        exceedRetention();
        for (String node : cluster.getProcesses().getTopology().listLogNodes()) {
            Path channel = cluster.getProcesses().getDirectory().resolve(Path.of("data", node, "log", "channel"));
            waitFor("the retention of " + channel)
                    .until(() -> Stream.of(channel.toFile().listFiles())
                                    .mapToLong(File::length)
                                    .sum()
                            < 3 << 20);
        }
        cluster.getProcesses().heal();
        index.changeDocumentsUntilCutover(2, cluster.listRegions());
        index.verifyRegions();
    }

    @Test
    void catchesUpOnSeveralHeapsOfLargeDocuments() throws IOException {
        cluster.createIndex("large", "{\"settings\": {\"number_of_shards\": 3}}");
        cluster.getProcesses().cutRegion(REMOTE);
        exceedRetention();
        String document = "{\"text\": \"" + "x".repeat(1_000_000) + "\"}";
        ParallelTasks.runAll(1100, 4, id -> cluster.executeWithRetries(HOME, "PUT", "/large/_doc/" + id, document));
        cluster.getProcesses().heal();
        waitFor("the catch-up")
                .until(() -> cluster.execute(REMOTE, "GET", "/large/_count", "")
                                .required("count")
                                .asInt()
                        == 1100);
        cluster.execute(HOME, "DELETE", "/large", "");
    }

    @Test
    void corruptLuceneFileIsNamedAndHealed() throws IOException {
        corruptedIndex.verifyRegions();
        Path logFile = cluster.getProcesses().getLogFile(CORRUPTED_NODE);
        Path file = waitFor("a committed file")
                .ignoreExceptions()
                .until(
                        () -> {
                            // A replica flushes its buffer only at a tick, and an idle home sends none.
                            cluster.execute(HOME, "PUT", "/filler/_doc/tick", "{}");
                            return findCommittedFile(corruptedShard);
                        },
                        Files::exists);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.wrap(new byte[] {1, 2, 3, 4}), channel.size() - 4);
        }
        waitFor("the error")
                .until(() ->
                        Files.readString(logFile).contains(file.getFileName().toString()));
        cluster.getProcesses().awaitGreen(TestCluster.TIMEOUT);
        corruptedIndex.changeDocuments(10);
        corruptedIndex.verifyRegions();
    }

    /** Returns the most recently written doc-values file of a commit. */
    private static Path findCommittedFile(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(file ->
                            file.toString().endsWith(".dvd") && Files.exists(file.resolveSibling("commit.state")))
                    .max(Comparator.comparingLong(file -> file.toFile().lastModified()))
                    .orElseThrow();
        }
    }

    private static void setBackfillRate(String rate) throws IOException {
        cluster.execute(
                HOME, "PUT", "/_cluster/settings", "{\"persistent\": {\"backfill.max_rate\": \"" + rate + "\"}}");
    }

    private static void exceedRetention() throws IOException {
        waitFor("the state unreachable")
                .until(() -> cluster.fetchReplicationStatus()
                        .at("/regions/" + REMOTE + "/state")
                        .asString("")
                        .equals("unreachable"));
        writeTenRetentions();
    }

    /** Writes incompressible documents of ten times the retention. */
    private static void writeTenRetentions() throws IOException {
        byte[] noise = new byte[200_000];
        for (int i = 0; i < 50; i++) {
            RANDOM.nextBytes(noise);
            String document = "{\"noise\": \"" + Base64.getEncoder().encodeToString(noise) + "\"}";
            cluster.executeWithRetries(HOME, "PUT", "/filler/_doc/noise?refresh=true", document);
        }
    }

    private static long fetchCatchUpCount() throws IOException {
        return cluster.fetchReplicationStatus()
                .requiredAt("/regions/" + REMOTE + "/snapshot_catch_up_count")
                .asLong();
    }
}
