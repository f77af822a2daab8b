package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static dev.tidemark.cli.TestCluster.TIMEOUT;
import static dev.tidemark.cli.TestCluster.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.rig.audit.DiskFaults;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Old, empty, full, corrupt and torn disks, on nodes that have every role. */
class DiskFaultIT {
    private static final String NODE = "us-east-1";
    private static final Duration LEADERLESS_TIME = Duration.ofSeconds(8);

    private static TestCluster cluster;
    private static LocalCluster processes;
    private static int indexCount;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(
                "disk-fault", LocalClusterSpec.builder().regionCount(1).setting("store.memory", "16mb"));
        processes = cluster.getProcesses();
        cluster.createIndex("filler", "{}");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    /** In plain Raft, the two nodes that lack the write would elect a leader, which would overwrite it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsAWriteWhoseOnlyRemainingCopyIsOnANodeThatIsDown(boolean emptyDisk) throws Exception {
        String index = "items-" + indexCount++;
        cluster.createIndex(index, "{}");
        String holder = NODE;
        String revertedNode = "us-east-2";
        String stoppedNode = "us-east-3";
        Path oldDisk = processes.getDirectory().resolve("data/old-disk");
        processes.killNode(stoppedNode);
        processes.pauseNode(revertedNode);
        DiskFaults.copyDirectory(getDataDirectory(revertedNode), oldDisk);
        processes.resumeNode(revertedNode);
        JsonNode saved = cluster.executeWithRetries(HOME, "PUT", "/" + index + "/_doc/1?refresh=true", "{\"a\": 1}");
        processes.killNode(holder);
        processes.killNode(revertedNode);
        DiskFaults.copyDirectory(oldDisk, getDataDirectory(revertedNode));

        processes.startNode(revertedNode, emptyDisk);
        processes.startNode(stoppedNode, false);
        for (long start = System.nanoTime(); System.nanoTime() - start < LEADERLESS_TIME.toNanos(); Thread.sleep(100)) {
            RestResponse write = sendRequest("PUT", "/" + index + "/_doc/2?timeout=1s", "{}");
            assertThat(write.status()).as(write.describe()).isIn(503, 504);
            RestResponse read = sendRequest("GET", "/" + index + "/_doc/1", "");
            assertThat(read.status()).as(read.describe()).isIn(200, 503);
        }
        processes.startNode(holder, false);

        processes.awaitGreen(TIMEOUT);
        JsonNode noop = cluster.executeWithRetries(HOME, "POST", "/" + index + "/_update/1", "{\"doc\": {\"a\": 1}}");
        assertThat(noop.required("_seq_no")).isEqualTo(saved.required("_seq_no"));
        JsonNode read = cluster.executeWithRetries(HOME, "GET", "/" + index + "/_doc/1", "");
        assertThat(read.required("_seq_no")).isEqualTo(saved.required("_seq_no"));
    }

    @ParameterizedTest
    @CsvSource({
        "relay/log/.*segment, false",
        "relay/log/.*segment, true",
        "log/channel/.*segment, false",
        "log/store/.*sst, false",
        "log/raft/.*log_inprogress_\\d+, true"
    })
    void namesADamagedFileAndHealsFromItsPeers(String pathPattern, boolean torn) throws Exception {
        try (CheckedLoad load = new CheckedLoad(cluster, "items-" + indexCount++, HOME)) {
            // The store has no table file until its memtable has filled.
            waitFor("a file " + pathPattern).until(() -> {
                if (!listFiles(pathPattern).isEmpty()) {
                    return true;
                }
                cluster.executeWithRetries(HOME, "POST", "/filler/_doc", "{\"text\": \"" + "x".repeat(500_000) + "\"}");
                return false;
            });
            load.awaitProgress();
            processes.killNode(NODE);
            Path file = listFiles(pathPattern).stream()
                    .max(Comparator.comparingLong(path -> path.toFile().lastModified()))
                    .orElseThrow();
            long length = DiskFaults.findDataLength(file);
            if (torn) {
                DiskFaults.truncateFile(file, length - 3);
            } else {
                DiskFaults.invertByte(file, length / 2);
            }
            int logLength = Files.readString(processes.getLogFile(NODE)).length();

            processes.startNode(NODE, false);

            waitFor("the name of " + file + " in the log")
                    .until(() -> Files.readString(processes.getLogFile(NODE))
                            .substring(logLength)
                            .contains(file.getFileName().toString()));
            requireHealedNode(load);
        }
    }

    @Test
    void servesOnWhileOneDiskIsFull() throws Exception {
        try (CheckedLoad load = new CheckedLoad(cluster, "items-" + indexCount++, HOME)) {
            load.awaitProgress();
            long pid = processes.getEndpoints().getNode(NODE).pid();
            assertThat(DiskFaults.setWritesFailing(pid, true)).isTrue();
            Thread.sleep(LEADERLESS_TIME);
            load.awaitProgress();
            assertThat(DiskFaults.setWritesFailing(pid, false)).isTrue();
            requireHealedNode(load);
        }
    }

    /** With another node down, the healed one is part of every majority. */
    private static void requireHealedNode(CheckedLoad load) throws IOException {
        processes.awaitGreen(TIMEOUT);
        processes.killNode("us-east-2");
        load.awaitProgress();
        load.stopAndVerify();
        processes.startNode("us-east-2", false);
        processes.awaitGreen(TIMEOUT);
    }

    private static List<Path> listFiles(String pathPattern) {
        Path directory = getDataDirectory(NODE);
        List<Path> files = new ArrayList<>(DiskFaults.listFiles(directory));
        files.removeIf(file -> !directory.relativize(file).toString().matches(pathPattern));
        return files;
    }

    private static Path getDataDirectory(String node) {
        return Path.of(processes.getEndpoints().getNode(node).dataDir());
    }

    private static RestResponse sendRequest(String method, String path, String body) throws IOException {
        return cluster.getTarget(HOME).execute(RestRequest.create(method, path, body));
    }
}
