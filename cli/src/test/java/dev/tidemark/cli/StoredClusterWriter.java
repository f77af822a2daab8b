package dev.tidemark.cli;

import static dev.tidemark.cli.StoredCluster.INDEX;
import static dev.tidemark.cli.StoredCluster.INTERRUPTED_INDEX;
import static dev.tidemark.cli.StoredCluster.REMOTE_REGION;
import static dev.tidemark.cli.StoredCluster.ROLLED_BACK_INDEX;
import static dev.tidemark.cli.TestCluster.HOME;
import static dev.tidemark.cli.TestCluster.waitFor;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cli.StoredCluster.Write;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.RestRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Writes the current archives of {@link StoredCluster}. It runs only when {@code -Dit.test} names it; see docs/formats.md. */
class StoredClusterWriter {
    private static final Pattern ARCHIVED_PATH = Pattern.compile("local\\.json|(data|backup|two-region-backup)/.*");

    /** No restart reads these, and RocksDB's text log names the directories of this machine. */
    private static final Pattern OMITTED_PATH = Pattern.compile(".*/(LOG[^/]*|scratch-\\d+/.*|checkpoints/.*)");

    private static final String MANUAL_CUTOVER = "{\"cutover\": \"manual\"}";

    @Test
    void writesTheArchive() throws IOException {
        Path directory = TestCluster.createEmptyDirectory("stored-writer");
        createTwoRegionBackup(directory.resolve(StoredCluster.TWO_REGION_BACKUP_DIRECTORY));
        try (TestCluster cluster = StoredCluster.startCluster(directory)) {
            LocalCluster processes = cluster.getProcesses();
            // It comes first, so that no other index has written an update file.
            createProductIndex(cluster, directory);
            cluster.createIndex(INDEX, StoredCluster.FIRST_LAYOUT);
            sendWrites(cluster, StoredCluster.listLoadWrites());
            // The store samples the live sources for its dictionary, so the padded ones must reach it before their
            // deletions.
            cluster.verifyReplicas(INDEX);
            sendWrites(cluster, StoredCluster.listWritesBeforeRebuild());
            cluster.execute(HOME, "POST", "/" + INDEX + "/_rebuild", StoredCluster.SECOND_LAYOUT);
            waitForGeneration(cluster, INDEX, HOME, 2);
            sendWrites(cluster, StoredCluster.listWritesBeforeBackup());
            waitFor("a commit with deletions")
                    .ignoreExceptionsInstanceOf(UncheckedIOException.class)
                    .until(() -> StoredCluster.listFiles(directory).stream()
                            .anyMatch(file -> file.toString().matches(".*/\\d+-2-\\d+/commit-\\d+/.*\\.liv")));
            createLinkedIndex(cluster);
            createIndexWithChangePositions(cluster);
            createVersionedIndex(cluster, StoredCluster.VERSIONED_INDEX);
            createVersionedIndex(cluster, StoredCluster.DELETED_INDEX);
            cluster.execute(HOME, "DELETE", "/" + StoredCluster.DELETED_INDEX, "");
            createBackup(cluster, directory.resolve(StoredCluster.BACKUP_DIRECTORY));
            sendWrites(cluster, StoredCluster.listWritesAfterBackup());
            cluster.fetchWatermark(INDEX);
            processes.getEndpoints().nodes().keySet().forEach(processes::killNode);
            writeArchive(directory, StoredCluster.CURRENT_ARCHIVE);
        }
    }

    @Test
    void writesTheRecoveredArchive() throws IOException {
        Path directory = TestCluster.createEmptyDirectory("stored-writer-recovered");
        try (TestCluster cluster = StoredCluster.startCluster(directory)) {
            LocalCluster processes = cluster.getProcesses();
            String documentPath = "/" + INDEX + "/_doc/";
            cluster.createIndex(INDEX, "{\"settings\": {\"number_of_shards\": 1, \"allow_recreate\": true}}");
            for (String id : List.of("kept", "sold", "lost")) {
                cluster.execute(HOME, "PUT", documentPath + id + "?version=10&version_type=external", "{}");
            }
            Path restoredBackup = directory.resolve("restored-backup");
            createBackup(cluster, restoredBackup);
            cluster.execute(HOME, "POST", "/_cluster/nodes/" + StoredCluster.REVOKED_NODE + "/_revoke", "");
            cluster.execute(HOME, "DELETE", documentPath + "sold?version=20&version_type=external", "");
            cluster.execute(HOME, "PUT", documentPath + "added?refresh=true", "{}");
            recoverHome(cluster, restoredBackup);
            byte[] lostDeleteRow = """
                    {"delete": {"_id": "lost", "if_max_seq_no": %d, "version": 0, "version_type": "external_gte", "_external_version": "0:lost_delete"}}
                    """.formatted(cluster.fetchWatermark(INDEX)).getBytes(UTF_8);
            sendBulk(cluster, lostDeleteRow);
            createBackup(cluster, directory.resolve(StoredCluster.BACKUP_DIRECTORY));
            cluster.fetchWatermark(INDEX);
            processes.getEndpoints().nodes().keySet().forEach(processes::killNode);
            writeArchive(directory, StoredCluster.RECOVERED_ARCHIVE);
        }
    }

    private static void recoverHome(TestCluster cluster, Path backupDirectory) throws IOException {
        LocalCluster processes = cluster.getProcesses();
        List<String> logNodes = processes.getTopology().listLogNodes();
        logNodes.forEach(processes::killNode);
        for (String node : logNodes) {
            runCommand(
                    "restore",
                    "--from=" + backupDirectory,
                    "--config=" + processes.getDirectory().resolve("cluster.yaml"),
                    "--name=" + node,
                    "--data-dir=" + processes.getEndpoints().getNode(node).dataDir(),
                    "--replace");
        }
        logNodes.forEach(node -> processes.startNode(node, false));
        waitFor("the mismatch")
                .until(() -> cluster.execute(HOME, "GET", "/_replication", "")
                        .at("/regions/" + HOME + "/history_mismatch")
                        .asBoolean(false));
        runCommand(
                "recover",
                "--url=" + getUrl(cluster),
                "--backup=" + backupDirectory,
                "--to=" + processes.getDirectory().resolve("exports"));
        waitFor("the re-seed")
                .until(() -> cluster.execute(HOME, "PUT", "/" + INDEX + "/_doc/later?refresh=true", "{}") != null);
    }

    private static void runCommand(String... arguments) {
        assertThat(Tidemark.createCommandLine().execute(arguments)).isZero();
    }

    private static URI getUrl(TestCluster cluster) {
        return cluster.getProcesses().getEndpoints().getRegion(HOME).gateways().getFirst();
    }

    private static void createBackup(TestCluster cluster, Path backupDirectory) {
        runCommand("backup", "--url=" + getUrl(cluster), "--to=" + backupDirectory);
    }

    private static void createProductIndex(TestCluster cluster, Path directory) throws IOException {
        String index = StoredCluster.PRODUCT_INDEX;
        cluster.createIndex(index, StoredCluster.FIRST_LAYOUT);
        for (int id = 0; id < StoredCluster.PRODUCT_COUNT; id++) {
            cluster.execute(HOME, "PUT", "/" + index + "/_doc/" + id, StoredCluster.createProductSource(id, 0));
        }
        cluster.execute(HOME, "POST", "/" + index + "/_rebuild", """
                {"mappings": {"dynamic": false, "properties": {"title": {"type": "text"},
                  "views": {"type": "integer"}, "embedding": {"type": "knn_vector", "dimension": 2},
                  "variants": {"type": "nested", "properties": {"size": {"type": "keyword"}, "price": {"type": "integer"}}}}}}""");
        waitForGeneration(cluster, index, HOME, 2);
        cluster.execute(HOME, "POST", "/" + index + "/_update/3", "{\"script\": \"ctx._source.views += 7\"}");
        waitFor("a commit with an update file")
                .ignoreExceptionsInstanceOf(UncheckedIOException.class)
                .until(() -> StoredCluster.listFiles(directory).stream()
                        .anyMatch(file -> file.toString().matches(".*/commit-\\d+/updates-.*")));
    }

    private static void createLinkedIndex(TestCluster cluster) throws IOException {
        String index = StoredCluster.LINKED_INDEX;
        cluster.createIndex(index, StoredCluster.FIRST_LAYOUT);
        // A rebuild links files only if the changed field, "title", is a small part of the segment.
        String source = "{\"title\": \"tables\", \"description\": \"" + "solid oak legs ".repeat(200) + "\"}";
        for (int id = 0; id < StoredCluster.LINKED_COUNT; id++) {
            cluster.execute(HOME, "PUT", "/" + index + "/_doc/" + id, source);
        }
        int generation = 1;
        for (String analyzer : List.of("standard", "english")) {
            cluster.execute(HOME, "POST", "/" + index + "/_rebuild", """
                    {"mappings": {"dynamic": false, "properties": {
                      "title": {"type": "text", "analyzer": "%s"}, "description": {"type": "text"}}}}""".formatted(analyzer));
            waitForGeneration(cluster, index, HOME, ++generation);
            cluster.verifyReplicas(index);
        }
        byte[] inexactPutRow = """
                {"index": {"_id": "inexact", "if_max_seq_no": 1, "allow_recreate": true, "version": 12, "version_type": "external_gte", "_external_version": "10:inexact_put"}}
                {}
                """.getBytes(UTF_8);
        RestRequest request = RestRequest.createBulk("/" + index + "/_bulk", inexactPutRow);
        assertThat(cluster.getTarget(HOME).execute(request).requireJson().toString())
                .contains("\"errors\":false");
    }

    private static void createIndexWithChangePositions(TestCluster cluster) throws IOException {
        cluster.createIndex("loaded", StoredCluster.FIRST_LAYOUT);
        cluster.execute(HOME, "PUT", "/loaded/_alias/" + StoredCluster.ALIAS, "");
        cluster.execute(HOME, "PUT", "/loaded/_settings", "{\"allow_recreate\": true}");
        byte[] exportRow = """
                {"index": {"_id": "1", "if_max_seq_no": 1, "allow_recreate": true}}
                {}
                """.getBytes(UTF_8);
        cluster.getTarget(HOME)
                .execute(RestRequest.createBulk("/loaded/_bulk", exportRow))
                .requireJson();
    }

    private static void createVersionedIndex(TestCluster cluster, String index) throws IOException {
        cluster.createIndex(index, StoredCluster.FIRST_LAYOUT);
        cluster.execute(HOME, "PUT", "/" + index + "/_doc/1?version=10&version_type=external", "{}");
        for (int viewCount = 1; viewCount <= 2; viewCount++) {
            cluster.execute(
                    HOME, "POST", "/" + index + "/_update/1?refresh=true", "{\"doc\": {\"views\": " + viewCount + "}}");
        }
    }

    private static void createTwoRegionBackup(Path backupDirectory) throws IOException {
        try (TestCluster cluster = TestCluster.start(
                "stored-writer-regions", LocalClusterSpec.builder().regionCount(2))) {
            createCanary(cluster, ROLLED_BACK_INDEX, REMOTE_REGION);
            createCanary(cluster, INTERRUPTED_INDEX, HOME);
            cluster.createIndex(StoredCluster.PAUSED_INDEX, StoredCluster.FIRST_LAYOUT);
            cluster.execute(
                    HOME,
                    "POST",
                    "/" + StoredCluster.PAUSED_INDEX + "/_rebuild",
                    "{\"cutover\": \"manual\", \"regions\": [\"" + HOME + "\"]}");
            LocalCluster processes = cluster.getProcesses();
            processes.getTopology().listVotingRelays(REMOTE_REGION).forEach(processes::killNode);
            cluster.execute(HOME, "POST", "/" + ROLLED_BACK_INDEX + "/_rebuild/_rollback", "");
            for (String index : List.of(ROLLED_BACK_INDEX, INTERRUPTED_INDEX)) {
                // The request gets 409 until the remote region counts as unreachable.
                waitFor("a later rebuild of " + index)
                        .until(() -> cluster.execute(HOME, "POST", "/" + index + "/_rebuild", MANUAL_CUTOVER) != null);
            }
            createBackup(cluster, backupDirectory);
        }
    }

    private static void createCanary(TestCluster cluster, String index, String region) throws IOException {
        cluster.createIndex(index, StoredCluster.FIRST_LAYOUT);
        cluster.execute(HOME, "POST", "/" + index + "/_rebuild", MANUAL_CUTOVER);
        cluster.execute(HOME, "POST", "/" + index + "/_rebuild/_cutover?region=" + region, "");
        waitForGeneration(cluster, index, region, 2);
    }

    private static void waitForGeneration(TestCluster cluster, String index, String region, int generation) {
        waitFor("the cutover of " + index)
                .until(() -> cluster.execute(region, "GET", "/" + index + "/_count", "")
                                .requiredAt("/_replication/generation")
                                .asInt()
                        == generation);
    }

    private static void sendWrites(TestCluster cluster, List<Write> writes) throws IOException {
        sendBulk(
                cluster,
                writes.stream().map(Write::toBulkLines).collect(joining()).getBytes(UTF_8));
    }

    private static void sendBulk(TestCluster cluster, byte[] body) throws IOException {
        RestRequest request = RestRequest.createBulk("/" + INDEX + "/_bulk", body);
        assertThat(cluster.getTarget(HOME).execute(request).requireJson().toString())
                .contains("\"errors\":false");
    }

    private static void writeArchive(Path directory, String archiveName) throws IOException {
        List<Path> files = StoredCluster.listFiles(directory).stream()
                .filter(file -> ARCHIVED_PATH
                        .matcher(directory.relativize(file).toString())
                        .matches())
                .filter(file -> !OMITTED_PATH.matcher(file.toString()).matches())
                .toList();
        Path archiveFile = StoredCluster.ARCHIVE_DIRECTORY.resolve(archiveName);
        Files.deleteIfExists(archiveFile);
        try (FileSystem archive = FileSystems.newFileSystem(archiveFile, Map.of("create", true))) {
            StoredCluster.copyFiles(files, directory, archive.getPath("/"));
        }
    }
}
