package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.Role;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.RestRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.search.Sort;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class VerifyIT {
    private static final List<String> PLANTED_DIFFERENCES =
            List.of("missing doc-1", "stale doc-2", "resurrected doc-3", "stale doc-4");
    private static final String TRANSIENT_DOCUMENT_BULK =
            "{\"index\": {\"_id\": \"transient\"}}\n{}\n{\"delete\": {\"_id\": \"transient\"}}\n";

    private static TestCluster cluster;
    private static String remoteRegion;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(
                "verify",
                LocalClusterSpec.builder().regionCount(2).replicaCount(1).setting("index.commit_interval", "500ms"));
        remoteRegion = cluster.listRegions().getLast();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void reportsNoDifferenceWhileWritesFlow() throws IOException {
        try (CheckedLoad load = new CheckedLoad(cluster, "busy", HOME)) {
            load.awaitProgress();
            long checkedCount = 0;
            long skippedCount = 0;
            for (int run = 0; run < 5 || skippedCount == 0; run++) {
                JsonNode result = verifyIndex("busy", "");
                assertThat(result.required("clean").asBoolean())
                        .as("%s", result)
                        .isTrue();
                assertThat(result.required("replicas")).hasSize(2 * 3 * 2);
                checkedCount += result.required("documents_checked").asLong();
                skippedCount += result.required("documents_skipped").asLong();
            }
            assertThat(checkedCount).isPositive();
            load.stopAndVerify();
        }
    }

    @Test
    void findsPlantedDifferencesAndRepairsThemFromAPeer() throws IOException {
        String node = plantDifferences("peer", 1).getFirst();

        JsonNode found = verifyIndex("peer", "");
        assertThat(found.required("clean").asBoolean()).isFalse();
        assertThat(found.required("documents_checked").asLong()).isEqualTo(1_000);
        for (JsonNode replica : found.required("replicas")) {
            boolean edited = replica.required("node").asString().equals(node);
            assertThat(replica.required("state").asString()).isEqualTo(edited ? "inconsistent" : "consistent");
            assertThat(listDifferences(replica))
                    .containsExactlyInAnyOrderElementsOf(edited ? PLANTED_DIFFERENCES : List.of());
        }
        assertThat(runCommand(1, "--index", "peer")).contains(node, "resurrected \"doc-3\"", "NOT CLEAN");
        assertThat(runCommand(0, "--index", "peer", "--repair")).contains(node + ": repaired");
        assertThat(runCommand(0)).contains("peer: clean").doesNotContain("repaired");
    }

    @Test
    void repairsFromHomeWhenEveryReplicaOfARegionDiffers() throws IOException {
        plantDifferences("all", 2);

        JsonNode repaired = verifyIndex("all", "?repair=true");

        assertThat(repaired.required("clean").asBoolean()).as("%s", repaired).isTrue();
        assertThat(repaired.required("replicas").findValuesAsString("state"))
                .containsExactly("consistent", "consistent", "repaired", "repaired");
        JsonNode documents = cluster.executeWithRetries(
                remoteRegion, "POST", "/all/_mget", "{\"ids\": [\"doc-1\", \"doc-2\", \"doc-3\"]}");
        assertThat(documents.findValuesAsString("found")).containsExactly("true", "true", "false");
        assertThat(documents.findValuesAsString("_version")).startsWith("1", "2");
    }

    @Test
    void reportsAnUnreachableRegionAsUnverified() throws IOException {
        cluster.createIndex("cut", "{}");
        cluster.getProcesses().cutRegion(remoteRegion);
        try {
            JsonNode result = verifyIndex("cut", "?timeout=3s");
            assertThat(result.required("clean").asBoolean()).isFalse();
            assertThat(result.required("replicas").findValuesAsString("state"))
                    .containsExactly("consistent", "consistent", "unverified", "unverified");
        } finally {
            cluster.getProcesses().heal();
            cluster.getProcesses().awaitGreen(TestCluster.TIMEOUT);
        }
    }

    /** A paused replica keeps the verification running until its generation has been replaced. */
    @Test
    void followsACutover() throws IOException {
        cluster.createIndex("rebuilt", "{}");
        cluster.execute(HOME, "POST", "/rebuilt/_bulk", "{\"index\": {}}\n{}\n");
        cluster.execute(HOME, "POST", "/rebuilt/_rebuild", "{\"cutover\": \"manual\"}");
        String region = "/regions/" + remoteRegion;
        TestCluster.waitFor("the new generation")
                .until(() -> cluster.execute(HOME, "GET", "/rebuilt/_rebuild", "")
                        .at(region + "/state")
                        .asString()
                        .equals("ready"));
        String node = cluster.getProcesses()
                .getTopology()
                .listNodes(remoteRegion, Role.INDEX)
                .getLast();
        cluster.getProcesses().pauseNode(node);
        try {
            cluster.execute(HOME, "POST", "/rebuilt/_verify?wait_for_completion=false&timeout=60s", "");
            cluster.execute(HOME, "POST", "/rebuilt/_rebuild/_cutover", "");
            TestCluster.waitFor("the verification of the new generation")
                    .until(() -> cluster.execute(HOME, "GET", "/rebuilt/_verify", "")
                            .findValuesAsString("generation")
                            .contains("2"));
        } finally {
            cluster.getProcesses().resumeNode(node);
        }

        JsonNode result = TestCluster.waitFor("the end of the verification")
                .until(
                        () -> cluster.execute(HOME, "GET", "/rebuilt/_verify", ""),
                        task -> !task.required("state").asString().equals("running"));
        assertThat(result.required("clean").asBoolean()).as("%s", result).isTrue();
        assertThat(result.required("replicas")).hasSize(2 * 2);
        cluster.getProcesses().awaitGreen(TestCluster.TIMEOUT);
    }

    private static JsonNode verifyIndex(String index, String query) throws IOException {
        RestRequest request = RestRequest.create("POST", "/" + index + "/_verify" + query);
        return cluster.getTarget(HOME)
                .execute(request.withTimeout(TestCluster.TIMEOUT))
                .requireJson();
    }

    private static List<String> listDifferences(JsonNode replica) {
        return replica.required("differences")
                .valueStream()
                .map(difference -> difference.required("kind").asString() + " "
                        + difference.required("id").asString())
                .toList();
    }

    private static String runCommand(int expectedExitCode, String... options) {
        String url = cluster.getProcesses()
                .getEndpoints()
                .regions()
                .get(remoteRegion)
                .gateways()
                .getFirst()
                .toString();
        StringWriter output = new StringWriter();
        int exitCode = Tidemark.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(Stream.concat(Stream.of("verify", "--url", url), Stream.of(options))
                        .toArray(String[]::new));
        assertThat(exitCode).as("%s", output).isEqualTo(expectedExitCode);
        return output.toString();
    }

    /** Fills a new index, edits the commits of stopped nodes of the remote region, and returns those nodes. */
    private static List<String> plantDifferences(String index, int replicaCount) throws IOException {
        cluster.createIndex(index, "{\"settings\": {\"number_of_shards\": 1}}");
        StringBuilder bulk = new StringBuilder();
        for (int i = 0; i < 1_000; i++) {
            bulk.append("{\"index\": {\"_id\": \"doc-%d\"}}\n{\"price\": 1}\n".formatted(i));
        }
        bulk.append("{\"index\": {\"_id\": \"doc-2\"}}\n{\"price\": 2}\n{\"delete\": {\"_id\": \"doc-3\"}}\n");
        bulk.append("{\"index\": {\"_id\": \"last-%s\"}}\n{}\n".formatted(index));
        cluster.execute(HOME, "POST", "/" + index + "/_bulk", bulk.toString());
        LocalCluster processes = cluster.getProcesses();
        List<String> nodes = new ArrayList<>();
        TestCluster.waitFor("both replicas to flush and commit the last document")
                .until(() -> {
                    // A replica flushes its buffer to a Lucene segment only while it receives records.
                    cluster.execute(HOME, "POST", "/" + index + "/_bulk", TRANSIENT_DOCUMENT_BULK);
                    nodes.clear();
                    for (String node : processes.getTopology().listNodes(remoteRegion, Role.INDEX)) {
                        if (!listCommits(node, index).isEmpty()) {
                            nodes.add(node);
                        }
                    }
                    return nodes.size() == 2;
                });
        List<String> editedNodes = nodes.subList(0, replicaCount);
        for (String node : editedNodes) {
            processes.killNode(node);
            for (Path commit : listCommits(node, index)) {
                editCommit(commit);
            }
            processes.startNode(node, false);
            processes.awaitGreen(TestCluster.TIMEOUT);
        }
        return editedNodes;
    }

    /** Returns the complete commits of {@code node} whose segments hold the last document of {@code index}. */
    private static List<Path> listCommits(String node, String index) throws IOException {
        Path root = Path.of(String.valueOf(
                cluster.getProcesses().getEndpoints().nodes().get(node).dataDir()));
        List<Path> stateFiles;
        try (Stream<Path> files = Files.walk(root.resolve("index"))) {
            stateFiles = files.filter(file -> file.endsWith("commit.state")).toList();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        List<Path> commits = new ArrayList<>();
        for (Path stateFile : stateFiles) {
            try (Directory directory = FSDirectory.open(stateFile.getParent());
                    DirectoryReader reader = DirectoryReader.open(directory)) {
                if (StoredDocuments.findDocument(reader, 0, "last-" + index) != null) {
                    commits.add(stateFile.getParent());
                }
            }
        }
        return commits;
    }

    private static void editCommit(Path commit) throws IOException {
        try (Directory directory = FSDirectory.open(commit)) {
            Put intact;
            try (DirectoryReader reader = DirectoryReader.open(directory)) {
                intact = StoredDocuments.findDocument(reader, 0, "doc-4");
            }
            Sort sort = SegmentInfos.readLatestCommit(directory).info(0).info.getIndexSort();
            try (IndexWriter writer = new IndexWriter(directory, new IndexWriterConfig().setIndexSort(sort))) {
                writer.deleteDocuments(StoredDocuments.createIdTerm("doc-1"));
                replaceDocument(writer, "doc-2", intact.seqNo() - 2, "{\"price\": 1}");
                replaceDocument(writer, "doc-3", intact.seqNo() - 1, "{\"price\": 1}");
                replaceDocument(writer, "doc-4", intact.seqNo(), "{\"price\": 7}");
            }
        }
    }

    private static void replaceDocument(IndexWriter writer, String id, long seqNo, String source) throws IOException {
        Put put = new Put(seqNo, 0, id, 1, source.getBytes(StandardCharsets.UTF_8));
        writer.updateDocument(StoredDocuments.createIdTerm(id), StoredDocuments.createUnindexedDocument(put));
    }
}
