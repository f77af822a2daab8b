package dev.tidemark.cli;

import static dev.tidemark.cli.StoredCluster.DELETED_ID;
import static dev.tidemark.cli.StoredCluster.INDEX;
import static dev.tidemark.cli.TestCluster.HOME;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.cli.StoredCluster.Document;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CompletedRecovery;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Rebuild;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.runtime.AckMarkerDirectory;
import dev.tidemark.home.HomeRole;
import dev.tidemark.home.backup.Backup;
import dev.tidemark.home.store.DocumentStore;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.tools.client.RestRequest;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Opens the files that an earlier build has written. After a deliberate change of a format, see docs/formats.md. */
class StoredClusterIT {
    private static final long STORE_MEMORY_BYTES = 32 << 20;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "stored-cluster.zip",
                "stored-cluster-2.zip",
                "stored-cluster-0.2.0.zip",
                "stored-cluster-0.3.0.zip",
                "stored-cluster-0.3.0-2.zip",
                "stored-cluster-4.zip",
                "stored-cluster-0.4.0.zip",
                "stored-cluster-0.5.0.zip",
                "stored-cluster-0.5.0-2.zip",
                StoredCluster.CURRENT_ARCHIVE
            })
    void servesTheStoredDocumentsAndRestoresTheStoredBackup(String archiveName) throws IOException {
        Path directory = extractArchive(archiveName);
        deleteAckMarkers(directory);
        try (TestCluster cluster = StoredCluster.startCluster(directory)) {
            checkDocuments(cluster);
            checkFieldTypes(cluster);
            cluster.verifyReplicas(INDEX);
            checkWrites(cluster);
            if (StoredCluster.VERSION_4_ARCHIVES.contains(archiveName)) {
                checkExternalVersion(cluster, StoredCluster.VERSIONED_INDEX);
            }
            if (StoredCluster.PRODUCT_ARCHIVES.contains(archiveName)) {
                checkProducts(cluster);
            }
            if (StoredCluster.VERSION_6_ARCHIVES.contains(archiveName)) {
                checkLinkedIndex(cluster);
            }
            checkBackup(cluster.getProcesses());
            checkNoFileWasReplaced(cluster);
            if (StoredCluster.VERSION_4_ARCHIVES.contains(archiveName)) {
                checkDeletedIndex(cluster);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "stored-cluster-0.3.0-2.zip",
                "stored-cluster-4.zip",
                "stored-cluster-0.4.0.zip",
                "stored-cluster-0.5.0.zip",
                "stored-cluster-0.5.0-2.zip",
                StoredCluster.CURRENT_ARCHIVE
            })
    void readsTheComponentsThatRaisedNoFormatVersion(String archiveName) throws IOException {
        Path directory = extractArchive(archiveName);
        // Only these archives have a strictGenerationNumber: generation 1 was still retained at the later rebuild.
        boolean isVersion6 = StoredCluster.VERSION_6_ARCHIVES.contains(archiveName);
        Catalog catalog = Backup.openBackup(directory.resolve(StoredCluster.TWO_REGION_BACKUP_DIRECTORY))
                .readCatalog();
        assertThat(requireNonNull(catalog.getIndex(StoredCluster.ROLLED_BACK_INDEX)
                                .rebuild())
                        .missedGenerations())
                .isEqualTo(Map.of(StoredCluster.REMOTE_REGION, 1));
        assertThat(requireNonNull(catalog.getIndex(StoredCluster.INTERRUPTED_INDEX)
                                .rebuild())
                        .fallback())
                .isEqualTo(new Rebuild.Fallback(2, 0L, 1, isVersion6 ? 1 : 0));
        if (isVersion6) {
            assertThat(catalog.getIndex(StoredCluster.PAUSED_INDEX)
                            .getTargetGeneration()
                            .pausedRegions())
                    .containsExactly(StoredCluster.REMOTE_REGION);
        }

        Path backupDirectory = directory.resolve(StoredCluster.BACKUP_DIRECTORY);
        catalog = Backup.openBackup(backupDirectory).readCatalog();
        IndexMetadata index = catalog.getIndex("loaded");
        long aliasSeqNo = index.changes().getAliasSeqNo(StoredCluster.ALIAS);
        assertThat(aliasSeqNo).isGreaterThan(index.id());
        assertThat(index.changes().getSettingSeqNo("allow_recreate")).isGreaterThan(aliasSeqNo);
        assertThat(index.changes().writeSeqNoBound()).isPositive();
        // A killed node has not flushed its store, so the backup's checkpoint replaces that.
        Path storeDirectory = directory.resolve("data/" + HOME + "-1/log").resolve(HomeRole.STORE_DIRECTORY);
        Path databaseDirectory = StoredCluster.listFiles(storeDirectory).stream()
                .filter(file -> file.getFileName().toString().startsWith("MANIFEST"))
                .map(Path::getParent)
                .findFirst()
                .orElseThrow();
        IOUtils.rm(databaseDirectory);
        Files.move(backupDirectory.resolve("store"), databaseDirectory);
        try (DocumentStore store =
                new DocumentStore(storeDirectory, catalog.topology(), STORE_MEMORY_BYTES, () -> {}, Assertions::fail)) {
            assertThat(store.readReceipts().orElseThrow().rowsBySeqNo()).isNotEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "stored-cluster-0.5.0-recovered.zip",
                "stored-cluster-0.5.0-2-recovered.zip",
                StoredCluster.RECOVERED_ARCHIVE
            })
    void servesARecoveredClusterAndKeepsTheRecordOfItsRecovery(String archiveName) throws IOException {
        Path directory = extractArchive(archiveName);
        Catalog storedCatalog = Backup.openBackup(directory.resolve(StoredCluster.BACKUP_DIRECTORY))
                .readCatalog();
        assertThat(storedCatalog.topology().removedNodes()).containsExactly(StoredCluster.REVOKED_NODE);
        assertThat(storedCatalog.history().skippedRanges()).isNotEmpty();
        CompletedRecovery recovery = requireNonNull(storedCatalog.lastRecovery());
        assertThat(recovery.exportSeqNo()).isStrictlyBetween(recovery.backupSeqNo(), recovery.endSeqNo());

        deleteAckMarkers(directory);
        try (TestCluster cluster = StoredCluster.startCluster(directory)) {
            cluster.verifyReplicas(INDEX);
            JsonNode response = cluster.execute(HOME, "GET", "/" + INDEX + "/_search", "");
            assertThat(response.requiredAt("/hits/hits").findValuesAsString("_id"))
                    .containsExactlyInAnyOrder("kept", "added", "later");
            // The version of the delete of "sold" is 20, and that of "lost" is unknown.
            assertThat(putWithExternalVersion(cluster, "sold", 15)).isEqualTo(409);
            assertThat(putWithExternalVersion(cluster, "sold", 21)).isEqualTo(201);
            assertThat(putWithExternalVersion(cluster, "lost", 21)).isEqualTo(410);
            checkNoFileWasReplaced(cluster);
        }
    }

    private static int putWithExternalVersion(TestCluster cluster, String id, long version) throws IOException {
        String path = "/" + INDEX + "/_doc/" + id + "?version_type=external&version=" + version;
        return cluster.getTarget(HOME)
                .execute(RestRequest.create("PUT", path, "{}"))
                .status();
    }

    /** A node replaces a file that it cannot read from its peers, which no response would show. */
    private static void checkNoFileWasReplaced(TestCluster cluster) throws IOException {
        for (String node : cluster.getProcesses().getEndpoints().nodes().keySet()) {
            assertThat(Files.readAllLines(cluster.getProcesses().getLogFile(node)))
                    .filteredOn(line -> line.matches("(?i).*(corrupt|discard|starts a backfill|copies the commit).*"))
                    .isEmpty();
        }
    }

    private static Path extractArchive(String archiveName) throws IOException {
        Path directory = TestCluster.createEmptyDirectory("stored");
        try (FileSystem archive = FileSystems.newFileSystem(StoredCluster.ARCHIVE_DIRECTORY.resolve(archiveName))) {
            Path root = archive.getPath("/");
            StoredCluster.copyFiles(StoredCluster.listFiles(root), root, directory);
        }
        return directory;
    }

    /** To the acknowledgement markers of an aborted run, the archive is a set of old disks, on which no node would vote. */
    private static void deleteAckMarkers(Path directory) throws IOException {
        String clusterId = Json.MAPPER
                .readTree(directory.resolve("local.json"))
                .required("clusterId")
                .asString();
        try (Stream<Path> nodes = Files.list(directory.resolve("data"))) {
            for (Path node : nodes.toList()) {
                IOUtils.rm(AckMarkerDirectory.resolvePath(
                        clusterId, node.getFileName().toString()));
            }
        }
    }

    private static void checkDocuments(TestCluster cluster) throws IOException {
        cluster.fetchWatermark(INDEX);
        JsonNode response = cluster.execute(HOME, "GET", "/" + INDEX + "/_search?size=100&version=true", "");
        Map<String, Document> documents = new TreeMap<>();
        for (JsonNode hit : response.requiredAt("/hits/hits")) {
            documents.put(
                    hit.required("_id").asString(),
                    new Document(
                            hit.required("_version").asLong(),
                            hit.required("_source").toString()));
        }
        assertThat(documents).isEqualTo(StoredCluster.computeDocuments(false));
        assertThat(response.requiredAt("/_replication/generation").asInt()).isEqualTo(2);
    }

    /** Each filter excludes a document that the others match, and the phrase needs the second generation's stemmer. */
    private static void checkFieldTypes(TestCluster cluster) throws IOException {
        JsonNode response = cluster.execute(HOME, "POST", "/" + INDEX + "/_search", """
                {"sort": [{"created": "desc"}], "aggs": {"brands": {"terms": {"field": "brand"}}},
                 "query": {"bool": {"must": {"match_phrase": {"title": "oak table"}},
                   "filter": [{"range": {"price": {"lt": 1000}}}, {"range": {"rating": {"lt": 20}}},
                     {"range": {"created": {"gte": 1700000000001}}}, {"term": {"sold": true}},
                     {"geo_distance": {"distance": "150km", "location": {"lat": 0, "lon": 10}}}]}}}""");
        assertThat(response.requiredAt("/hits/hits").findValuesAsString("_id")).containsExactly("16", "12");
        assertThat(response.requiredAt("/aggregations/brands/buckets").toString())
                .isEqualTo("[{\"key\":\"brand-0\",\"doc_count\":2}]");
    }

    private static void checkProducts(TestCluster cluster) throws IOException {
        cluster.verifyReplicas(StoredCluster.PRODUCT_INDEX);
        for (String query : List.of(
                "{\"term\": {\"views\": 7}}", "{\"knn\": {\"embedding\": {\"vector\": [3.4, 1], \"k\": 1}}}", """
                {"nested": {"path": "variants", "query": {"bool": {"filter": [
                  {"term": {"variants.size": "M"}}, {"range": {"variants.price": {"lt": 30}}}]}}}}""")) {
            JsonNode response = cluster.execute(
                    HOME, "POST", "/" + StoredCluster.PRODUCT_INDEX + "/_search", "{\"query\": " + query + "}");
            assertThat(response.requiredAt("/hits/hits").findValues("_source"))
                    .as(query)
                    .map(JsonNode::toString)
                    .containsExactly(StoredCluster.createProductSource(3, 7));
        }
    }

    /** The stem "tabl" is only in the new postings file, and "tables" only in the linked one, which also has "description". */
    private static void checkLinkedIndex(TestCluster cluster) throws IOException {
        String index = StoredCluster.LINKED_INDEX;
        cluster.verifyReplicas(index);
        JsonNode response = cluster.execute(HOME, "POST", "/" + index + "/_count", """
                {"query": {"bool": {"must_not": {"term": {"title": "tables"}},
                  "filter": [{"term": {"title": "tabl"}}, {"match_phrase": {"description": "oak legs"}}]}}}""");
        assertThat(response.required("count").asInt()).isEqualTo(StoredCluster.LINKED_COUNT);
        // The origin earlier_put would reject this delete, whose version equals the stored external version.
        JsonNode deletion =
                cluster.execute(HOME, "DELETE", "/" + index + "/_doc/inexact?version_type=external&version=10", "");
        assertThat(deletion.required("_version").asLong()).isEqualTo(13);
    }

    private static void checkWrites(TestCluster cluster) throws IOException {
        RestRequest recreation = RestRequest.create("PUT", "/" + INDEX + "/_doc/" + DELETED_ID, "{}");
        assertThat(cluster.getTarget(HOME).execute(recreation).status()).isEqualTo(410);
        cluster.execute(HOME, "POST", "/" + INDEX + "/_update/5?refresh=true", "{\"doc\": {\"sold\": true}}");
        JsonNode updated = cluster.execute(HOME, "GET", "/" + INDEX + "/_doc/5", "");
        Document stored = requireNonNull(StoredCluster.computeDocuments(false).get("5"));
        assertThat(updated.required("_version").asLong()).isEqualTo(stored.version() + 1);
        assertThat(updated.required("_source").toString())
                .isEqualTo(stored.source().replace("false", "true"));
        cluster.execute(HOME, "POST", "/" + INDEX + "/_update/12?refresh=true", "{\"doc\": {\"price\": 31000}}");
        JsonNode repriced =
                cluster.execute(HOME, "POST", "/" + INDEX + "/_search", "{\"query\": {\"term\": {\"price\": 31000}}}");
        assertThat(repriced.requiredAt("/hits/hits").findValuesAsString("_id")).containsExactly("12");
        assertThat(repriced.requiredAt("/hits/hits/0/_source/price").asInt()).isEqualTo(31_000);
    }

    private static void checkExternalVersion(TestCluster cluster, String index) throws IOException {
        cluster.verifyReplicas(index);
        String path = "/" + index + "/_doc/1?version_type=external&version=";
        assertThat(cluster.getTarget(HOME)
                        .execute(RestRequest.create("PUT", path + 10, "{}"))
                        .status())
                .isEqualTo(409);
        assertThat(cluster.execute(HOME, "DELETE", path + 11, "")
                        .required("_version")
                        .asLong())
                .isEqualTo(13);
    }

    private static void checkDeletedIndex(TestCluster cluster) throws IOException {
        String uuid = cluster.execute(HOME, "GET", "/_deleted_indices", "")
                .requiredAt("/indices/0/uuid")
                .asString();
        cluster.execute(HOME, "POST", "/_deleted_indices/" + uuid + "/_restore", "");
        checkExternalVersion(cluster, StoredCluster.DELETED_INDEX);
    }

    private static void checkBackup(LocalCluster processes) {
        Path directory = processes.getDirectory();
        Path restored = directory.resolve("data").resolve("restored");
        assertThat(Tidemark.createCommandLine()
                        .execute(
                                "restore",
                                "--from=" + directory.resolve(StoredCluster.BACKUP_DIRECTORY),
                                "--config=" + directory.resolve("cluster.yaml"),
                                "--name="
                                        + processes.getTopology().listLogNodes().getFirst(),
                                "--data-dir=" + restored))
                .isZero();
        Path storeDirectory = restored.resolve("log").resolve(HomeRole.STORE_DIRECTORY);
        try (DocumentStore store = new DocumentStore(
                storeDirectory, processes.getTopology(), STORE_MEMORY_BYTES, () -> {}, Assertions::fail)) {
            assertThat(store.getState().catalog().writeHold()).isNotNull();
            long indexId = store.getState().catalog().getIndex(INDEX).id();
            List<DocumentRecord> records = store.scanRange(
                            new BackfillRequest(indexId, HashRange.ALL, 0, 0, Integer.MAX_VALUE), 0)
                    .orElseThrow()
                    .records();
            Map<String, Document> documents = new TreeMap<>();
            for (DocumentRecord record : records) {
                if (record instanceof DocumentRecord.Put put) {
                    documents.put(put.id(), new Document(put.version(), new String(put.source(), UTF_8)));
                }
            }
            assertThat(documents).isEqualTo(StoredCluster.computeDocuments(true));
            assertThat(records)
                    .anyMatch(record -> record instanceof DocumentRecord.Delete
                            && record.id().equals(DELETED_ID));
        }
    }
}
