package dev.tidemark.cli;

import static dev.tidemark.cli.StoredCluster.INDEX;
import static dev.tidemark.cli.TestCluster.HOME;
import static dev.tidemark.cli.TestCluster.waitFor;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cli.StoredCluster.Write;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.tools.client.RestRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Writes {@link StoredCluster#CURRENT_ARCHIVE}. It runs only when {@code -Dit.test} names it; see docs/formats.md. */
class StoredClusterWriter {
    private static final Pattern ARCHIVED_PATH = Pattern.compile("local\\.json|(data|backup)/.*");

    /** No restart reads these, and RocksDB's text log names the directories of this machine. */
    private static final Pattern OMITTED_PATH = Pattern.compile(".*/(LOG[^/]*|scratch-\\d+/.*|checkpoints/.*)");

    @Test
    void writesTheArchive() throws IOException {
        Path directory = TestCluster.createEmptyDirectory("stored-writer");
        try (TestCluster cluster = StoredCluster.startCluster(directory)) {
            LocalCluster processes = cluster.getProcesses();
            cluster.createIndex(INDEX, StoredCluster.FIRST_LAYOUT);
            sendWrites(cluster, StoredCluster.listLoadWrites());
            // The store samples the live sources for its dictionary, so the padded ones must reach it before their
            // deletions.
            cluster.verifyReplicas(INDEX);
            sendWrites(cluster, StoredCluster.listWritesBeforeRebuild());
            cluster.execute(HOME, "POST", "/" + INDEX + "/_rebuild", StoredCluster.SECOND_LAYOUT);
            waitFor("the cutover")
                    .until(() -> cluster.execute(HOME, "GET", "/" + INDEX + "/_count", "")
                                    .requiredAt("/_replication/generation")
                                    .asInt()
                            == 2);
            sendWrites(cluster, StoredCluster.listWritesBeforeBackup());
            waitFor("a commit with deletions")
                    .ignoreExceptionsInstanceOf(UncheckedIOException.class)
                    .until(() -> StoredCluster.listFiles(directory).stream()
                            .anyMatch(file -> file.toString().matches(".*/\\d+-2-\\d+/commit-\\d+/.*\\.liv")));
            String url = processes
                    .getEndpoints()
                    .getRegion(HOME)
                    .gateways()
                    .getFirst()
                    .toString();
            String backup = directory.resolve(StoredCluster.BACKUP_DIRECTORY).toString();
            assertThat(Tidemark.createCommandLine().execute("backup", "--url", url, "--to", backup))
                    .isZero();
            sendWrites(cluster, StoredCluster.listWritesAfterBackup());
            cluster.fetchWatermark(INDEX);
            processes.getEndpoints().nodes().keySet().forEach(processes::killNode);
            writeArchive(directory);
        }
    }

    private static void sendWrites(TestCluster cluster, List<Write> writes) throws IOException {
        byte[] body = writes.stream().map(Write::toBulkLines).collect(joining()).getBytes(UTF_8);
        RestRequest request = RestRequest.createBulk("/" + INDEX + "/_bulk", body);
        assertThat(cluster.getTarget(HOME).execute(request).requireJson().toString())
                .contains("\"errors\":false");
    }

    private static void writeArchive(Path directory) throws IOException {
        List<Path> files = StoredCluster.listFiles(directory).stream()
                .filter(file -> ARCHIVED_PATH
                        .matcher(directory.relativize(file).toString())
                        .matches())
                .filter(file -> !OMITTED_PATH.matcher(file.toString()).matches())
                .toList();
        Path archiveFile = StoredCluster.ARCHIVE_DIRECTORY.resolve(StoredCluster.CURRENT_ARCHIVE);
        Files.deleteIfExists(archiveFile);
        try (FileSystem archive = FileSystems.newFileSystem(archiveFile, Map.of("create", true))) {
            StoredCluster.copyFiles(files, directory, archive.getPath("/"));
        }
    }
}
