package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static dev.tidemark.cli.TestCluster.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.config.Role;
import dev.tidemark.home.backup.Backup;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Loses home's log in several ways, on one cluster, and follows the documented procedure after each. */
class BackupIT {
    private static final String REMOTE = "us-west";
    private static final String ONE_SHARD = "{\"settings\": {\"number_of_shards\": 1}}";
    /** A source that changes if it is parsed and written again. */
    private static final String LITERAL_SOURCE = "{\"title\": \"lamp \\ud83d\", \"codes\": [1e3, -0.0, 1e9999999999]}";

    private static final String TWO_SHARDS = "{\"settings\": {\"number_of_shards\": 2}}";

    private static TestCluster cluster;
    private static LocalCluster processes;
    private static List<String> logNodes;

    /** One response: the position of each document's last write. */
    private record View(long watermark, int generation, Map<String, Long> seqNosById) {}

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start("backup", LocalClusterSpec.builder().regionCount(2));
        processes = cluster.getProcesses();
        logNodes = processes.getTopology().listLogNodes();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void restoresABackupTakenUnderWritesAndReseedsTheRegions() throws IOException {
        cluster.createIndex("items", TWO_SHARDS);
        Map<String, Long> expected = new TreeMap<>();
        long savedSeqNo = putDocument(expected, "items", "first");
        cluster.createIndex("exported", "{\"mappings\": {\"_source\": {\"excludes\": \"cost\"}}}");
        for (String id : List.of("kept", "changed", "deleted", "rewritten", "relisted")) {
            cluster.execute(HOME, "PUT", "/exported/_doc/" + id, "{}");
        }
        cluster.execute(HOME, "DELETE", "/exported/_doc/relisted", "");
        createVersionedDocuments();
        cluster.createIndex("recreated", ONE_SHARD);
        cluster.execute(HOME, "PUT", "/recreated/_doc/old", "{}");
        cluster.createIndex("previous", ONE_SHARD);
        cluster.execute(HOME, "PUT", "/previous/_alias/moved", "");
        cluster.execute(
                HOME,
                "POST",
                "/previous/_rebuild",
                "{\"settings\": {\"number_of_shards\": 2}, \"cutover\": \"manual\"}");
        Path backup = processes.getDirectory().resolve("backup");
        CompletableFuture<String> command =
                CompletableFuture.supplyAsync(() -> runCommand(0, "backup", "--url", getUrl(), "--to", backup));
        for (int id = 0; !command.isDone(); id++) {
            putDocument(expected, "items", "id" + id);
        }
        assertThat(command.join()).contains("created " + backup, "indexes [", "items");
        long backupSeqNo = Backup.openBackup(backup).manifest().seqNo();
        assertThat(backupSeqNo).isGreaterThanOrEqualTo(savedSeqNo);
        expected.values().removeIf(seqNo -> seqNo > backupSeqNo);
        cluster.execute(
                HOME, "PUT", "/exported/_doc/changed?version=70&version_type=external", "{\"price\":1.50,\"cost\":1}");
        cluster.execute(HOME, "DELETE", "/exported/_doc/deleted", "");
        changeExportedIndexes();
        changeVersionedDocuments();
        assertThat(exportIndex(1, backup, "exported")).contains("the region follows home");
        View lost = writeLostRecords();

        assertThat(restoreNode(1, backup, logNodes.getFirst(), "--replace")).contains("in use by another process");
        logNodes.forEach(processes::killNode);
        assertThat(restoreNode(1, backup, logNodes.getFirst())).contains("already exists", "--replace");
        Path parentDirectory = getLogDirectory(logNodes.getFirst()).getParent().getParent();
        assertThat(runCommand(
                        1,
                        "restore",
                        "--from=" + backup,
                        "--config=" + backup.resolveSibling("cluster.yaml"),
                        "--name=" + logNodes.getFirst(),
                        "--data-dir=" + parentDirectory))
                .contains("has a directory with the node's name");
        restoreNode(0, backup, logNodes.get(0), "--replace");
        restoreNode(0, backup, logNodes.get(1), "--replace");
        IOUtils.rm(getLogDirectory(logNodes.get(2)));
        logNodes.forEach(node -> processes.startNode(node, false));

        checkMismatch(HOME, "items", lost);
        checkMismatch(REMOTE, "items", lost);
        runCommand(0, "resume-writes", "--url", getUrl(), "--skip-exports");
        assertThat(putDocument(expected, "items", "after-restore")).isGreaterThan(lost.watermark());
        checkRefusedFreshness("items");

        assertThat(exportIndex(0, backup, "shop")).contains("exported 3 documents and 2 deletes");
        List.of("recreated", "previous", "next", "versioned").forEach(index -> exportIndex(0, backup, index));
        assertThat(exportIndex(0, backup, "lost")).contains("exported 0 documents and 0 deletes");
        cluster.execute(HOME, "PUT", "/exported/_doc/rewritten", "{\"state\":\"newer\"}");
        for (int viewCount = 1; viewCount <= 2; viewCount++) {
            cluster.execute(HOME, "POST", "/exported/_update/deleted", "{\"doc\": {\"views\": " + viewCount + "}}");
        }

        processes.cutRegion(REMOTE);
        waitFor("the re-seed").until(() -> send(HOME, "POST", "/_reseed", "").status() == 202);
        awaitReseed(HOME, "items", lost, expected);
        checkMismatch(REMOTE, "items", lost);
        processes.heal();
        awaitReseed(REMOTE, "items", lost, expected);
        assertThat(send(REMOTE, "GET", "/lost/_count", "").status()).isEqualTo(404);
        checkLiveCluster("items", expected);

        checkLoadedExports();
        checkRestoredExternalVersions();
        assertThat(new String(send(HOME, "GET", "/exported/_doc/changed", "").body(), StandardCharsets.UTF_8))
                .contains("\"_version\":70", "{\"price\":1.50}");
        assertThat(send(HOME, "POST", "/exported/_search", "{\"_source\": {\"ignore_mapping\": true}}")
                        .body())
                .asString()
                .contains("\"cost\":1");
        assertThat(send(HOME, "GET", "/exported/_doc/deleted", "").status()).isEqualTo(404);
        assertThat(send(HOME, "GET", "/exported/_doc/kept", "").status()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsWritesUntilEveryExportIsLoaded(boolean reseedsBeforeLastLoad) throws IOException {
        for (String index : cluster.execute(HOME, "GET", "/_alias", "").propertyNames()) {
            cluster.execute(HOME, "DELETE", "/" + index, "");
        }
        cluster.createIndex("offers", ONE_SHARD);
        cluster.execute(HOME, "PUT", "/offers/_alias/market", "");
        cluster.execute(HOME, "PUT", "/offers/_doc/sold", "{}");
        String restorePath = createDeletedIndex("revived");
        cluster.createIndex("former", ONE_SHARD);
        cluster.execute(HOME, "PUT", "/former/_alias/feed", "");
        String purgePath = createDeletedIndex("erased").replace("/_restore", "");
        cluster.execute(HOME, "PUT", "/dropped", ONE_SHARD);
        Path backup = processes.getDirectory().resolve("held-backup-" + reseedsBeforeLastLoad);
        runCommand(0, "backup", "--url", getUrl(), "--to", backup);
        cluster.execute(HOME, "DELETE", purgePath, "");
        cluster.execute(HOME, "PUT", "/dropped/_doc/added", "{}");
        deleteIndex("dropped");
        cluster.execute(HOME, "DELETE", "/offers/_doc/sold", "");
        cluster.execute(HOME, "POST", restorePath, "");
        cluster.execute(HOME, "DELETE", "/revived/_doc/sold", "");
        cluster.execute(HOME, "PUT", "/revived/_doc/added", "{}");
        int lostGeneration = readCurrentView(REMOTE, "revived").generation();
        renameIndex("former", "renamed");
        cluster.execute(HOME, "PUT", "/renamed/_alias/feed", "");
        cluster.createIndex("successor", ONE_SHARD);
        cluster.execute(HOME, "DELETE", "/offers/_alias/market", "");
        cluster.execute(HOME, "PUT", "/successor/_alias/market", "");
        View lost = readCurrentView(HOME, "offers");
        readCurrentView(REMOTE, "offers");
        logNodes.forEach(processes::killNode);
        logNodes.forEach(node -> restoreNode(0, backup, node, "--replace"));
        logNodes.forEach(node -> processes.startNode(node, false));
        checkMismatch(HOME, "offers", lost);

        checkWritesHeld();
        for (String index : List.of("offers", "successor", "revived", "renamed")) {
            Files.deleteIfExists(processes.getDirectory().resolve(index + ".ndjson"));
            exportIndex(0, backup, index);
        }
        runCommand(0, "reseed", "--url", getUrl(), "--discard-region-data");
        assertThat(readView(REMOTE, "offers").seqNosById()).isEmpty();

        assertThat(loadExport(1, "offers")).contains("[dropped] were written after the backup");
        Path offersFile = processes.getDirectory().resolve("offers.ndjson");
        runCommand(0, "load", "--url", getUrl(), "--index=offers", "--allow-missing-writes", offersFile);
        assertThat(send(HOME, "DELETE", "/dropped", "").status()).isEqualTo(404);
        assertThat(send(HOME, "DELETE", purgePath, "").status()).isEqualTo(404);

        assertThat(loadExport(1, "revived")).contains("GET /_deleted_indices");
        cluster.execute(HOME, "POST", restorePath, "");
        loadExport(0, "revived");

        renameIndex("former", "renamed");
        cluster.execute(HOME, "DELETE", "/renamed/_alias/feed", "");
        assertThat(loadExport(1, "renamed")).contains("had the alias [feed]");
        cluster.execute(HOME, "PUT", "/renamed/_alias/feed", "");
        loadExport(0, "renamed");

        assertThat(loadExport(0, "offers")).contains("holds writes until the exports of [\"successor\"]");
        Path corruptFile = processes.getDirectory().resolve("corrupt.ndjson");
        Files.writeString(corruptFile, Files.readString(corruptFile.resolveSibling("successor.ndjson")) + "{\"_id\":");
        assertThat(runCommand(1, "load", "--url", getUrl(), "--index", "successor", corruptFile))
                .contains("the export is incomplete");
        Path invalidFile =
                replaceRows(corruptFile.resolveSibling("successor.ndjson"), "{'_id':'','_version':1,'_source':{}}");
        assertThat(runCommand(1, "load", "--url", getUrl(), "--index", "successor", invalidFile))
                .contains("1 rejected");
        assertThat(runCommand(0, "status", "--url", getUrl())).contains("pending: [\"successor\"]");
        checkWritesHeld();

        assertThat(send(HOME, "POST", "/offers/_delete_by_query", "{\"query\": {\"match_all\": {}}}")
                        .describe())
                .contains("429", "cluster_block_exception");

        assertThat(readView(REMOTE, "offers").seqNosById()).isEmpty();
        if (reseedsBeforeLastLoad) {
            runCommand(0, "reseed", "--url", getUrl(), "--discard-region-data", "--before-load");
            for (String region : cluster.listRegions()) {
                assertThat(send(region, "GET", "/offers/_doc/sold", "").describe())
                        .contains("503", "write hold");
                assertThat(send(region, "GET", "/_ready", "").status()).isEqualTo(503);
            }
            JsonNode health = waitFor("the warning about the hold")
                    .until(
                            () -> cluster.execute(REMOTE, "GET", "/_cluster/health", ""),
                            response -> response.required("warnings").toString().contains("holds writes"));
            assertThat(health.required("status").asString()).isEqualTo("red");
            checkWritesHeld();
        }

        String output = loadExport(0, "successor");
        assertThat(output).contains("home accepts writes again");
        assertThat(output.contains(REMOTE + ": re-seeded")).as(output).isEqualTo(!reseedsBeforeLastLoad);
        View revived = readCurrentView(REMOTE, "revived");
        assertThat(revived.seqNosById()).containsOnlyKeys("kept", "added");
        assertThat(revived.generation()).isGreaterThan(lostGeneration);
        assertThat(readCurrentView(REMOTE, "offers").seqNosById()).isEmpty();
        assertThat(cluster.execute(REMOTE, "PUT", "/market/_doc/new", "{}").has("_seq_no"))
                .isTrue();
        assertThat(readCurrentView(REMOTE, "successor").seqNosById()).containsOnlyKeys("new");
    }

    /** Returns the path that restores the index. */
    private static String createDeletedIndex(String index) throws IOException {
        cluster.createIndex(index, ONE_SHARD);
        for (String id : List.of("kept", "sold")) {
            cluster.execute(HOME, "PUT", "/" + index + "/_doc/" + id, "{}");
        }
        return deleteIndex(index);
    }

    private static void renameIndex(String index, String newName) throws IOException {
        cluster.execute(HOME, "POST", deleteIndex(index), "{\"index\": \"" + newName + "\"}");
    }

    /** Returns the path that restores the index. */
    private static String deleteIndex(String index) throws IOException {
        cluster.execute(HOME, "DELETE", "/" + index, "");
        return "/_deleted_indices/"
                + cluster.execute(HOME, "GET", "/_deleted_indices", "")
                        .findValuesAsString("uuid")
                        .getLast() + "/_restore";
    }

    private static void checkWritesHeld() throws IOException {
        RestResponse update = waitFor("a response of home")
                .until(
                        () -> send(REMOTE, "POST", "/offers/_update/sold", "{\"doc\": {\"views\": 1}}"),
                        response -> response.status() != 503);
        assertThat(update.describe()).contains("429", "cluster_block_exception");
        assertThat(cluster.execute(HOME, "POST", "/market/_bulk", "{\"delete\": {\"_id\": \"sold\"}}\n")
                        .requiredAt("/items/0/delete")
                        .toString())
                .contains("429", "tidemark resume-writes");
    }

    @Test
    void recoversTheWritesAfterABackupInOneCommand() throws IOException {
        for (String index : cluster.execute(HOME, "GET", "/_alias", "").propertyNames()) {
            cluster.execute(HOME, "DELETE", "/" + index, "");
        }
        cluster.execute(HOME, "PUT", "/obsolete", ONE_SHARD);
        cluster.createIndex("stock", ONE_SHARD);
        cluster.execute(HOME, "PUT", "/stock/_doc/sold", "{}");
        cluster.execute(HOME, "PUT", "/obsolete/_doc/sold", "{}");
        cluster.createIndex("listings", "{\"mappings\": {\"_source\": {\"excludes\": \"cost\"}}}");
        for (String id : List.of("saved", "edited", "counted", "repriced", "reverted", "restored")) {
            cluster.execute(HOME, "PUT", "/listings/_doc/" + id, "{\"price\":1,\"views\":0,\"cost\":1}");
        }
        Path backup = processes.getDirectory().resolve("recovered-backup");
        runCommand(0, "backup", "--url", getUrl(), "--to", backup);
        cluster.execute(HOME, "POST", "/listings/_update/edited", "{\"doc\": {\"price\": 2}}");
        cluster.execute(HOME, "DELETE", "/obsolete/_doc/sold", "");
        cluster.execute(HOME, "PUT", "/obsolete/_doc/added", "{}");
        String restorePath = deleteIndex("obsolete");
        cluster.execute(HOME, "PUT", "/stock/_mapping", "{\"properties\": {\"color\": {\"type\": \"keyword\"}}}");
        cluster.execute(HOME, "DELETE", "/stock/_doc/sold", "");
        cluster.execute(HOME, "PUT", "/stock/_doc/added?refresh=true", "{}");
        Object[] recover = {"recover", "--url", getUrl(), "--backup", backup, "--to", processes.getDirectory()};
        assertThat(runCommand(1, recover)).contains("home holds no writes");
        String leader = cluster.findLeader();
        processes.stopNode(leader);
        Path lostNode = Files.createDirectory(processes.getDirectory().resolve("lost-node"));
        copyDirectory(getLogDirectory(leader), lostNode.resolve("log"));
        logNodes.stream().filter(processes::isRunning).forEach(processes::killNode);
        logNodes.forEach(node -> restoreNode(0, backup, node, "--replace"));
        logNodes.parallelStream().forEach(node -> processes.startNode(node, false));

        assertThat(runCommand(0, recover)).contains(HOME + ": re-seeded", REMOTE + ": re-seeded");

        Map<String, Long> recovered = readCurrentView(REMOTE, "stock").seqNosById();
        assertThat(recovered).containsOnlyKeys("added");
        assertThat(send(REMOTE, "GET", "/obsolete/_count", "").status()).isEqualTo(404);
        assertThat(cluster.execute(REMOTE, "GET", "/stock/_mapping", "").toString())
                .contains("color");
        cluster.execute(HOME, "POST", restorePath, "");
        assertThat(readCurrentView(REMOTE, "obsolete").seqNosById()).containsOnlyKeys("added");
        Path file = lostNode.resolve("stock.ndjson");
        assertThat(runCommand(0, "export", "--url", getUrl(), "--index=stock", "--data-dir", lostNode, "--to", file))
                .containsPattern("exported 1 documents and 1 deletes.* in term [1-9]");
        runCommand(0, "load", "--url", getUrl(), "--index=stock", file);
        checkLiveCluster("stock", recovered);
        checkMergedRows(lostNode);
        Path deletedFile = lostNode.resolve("obsolete.ndjson");
        assertThat(runCommand(
                        0,
                        "export",
                        "--url",
                        getUrl(),
                        "--index=obsolete",
                        "--data-dir",
                        lostNode,
                        "--to",
                        deletedFile))
                .contains("exported 1 documents and 1 deletes");
        assertThat(runCommand(1, "load", "--url", getUrl(), "--index=obsolete", deletedFile))
                .contains("0 rejected", "the old home has deleted index [obsolete]");
    }

    /** Continues the recovered history with writes that its home might have confirmed while it was cut off. */
    private static void checkMergedRows(Path lostNode) throws IOException {
        Path file = lostNode.resolve("listings.ndjson");
        runCommand(0, "export", "--url", getUrl(), "--index=listings", "--data-dir", lostNode, "--to", file);
        for (String id : List.of("saved", "edited", "counted")) {
            cluster.execute(HOME, "POST", "/listings/_update/" + id, "{\"doc\": {\"views\": 1}}");
        }
        cluster.execute(HOME, "POST", "/listings/_update/repriced", "{\"doc\": {\"price\": 5}}");
        for (String fields : List.of("\"price\": 5", "\"price\": 1", "\"views\": 1")) {
            cluster.execute(HOME, "POST", "/listings/_update/restored", "{\"doc\": {" + fields + "}}");
        }
        assertThat(runCommand(0, "load", "--url", getUrl(), "--index=listings", file))
                .contains("0 rejected");
        String row = "{'_id':'%s','_version':%d,'_external_version':'0:earlier_delete','_source':%s}";
        Path lateFile = replaceRows(
                findRecoveredExport("listings"),
                row.formatted("saved", 2, "{'price':3,'views':0,'cost':1}"),
                row.formatted("edited", 3, "{'price':1,'views':0,'cost':1}"),
                row.formatted("counted", 2, "{'price':1,'views':1,'cost':1}"),
                row.formatted("repriced", 2, "{'price':4,'views':0,'cost':2}"),
                row.formatted("reverted", 2, "{'price':6,'views':0,'cost':1}"),
                row.formatted("restored", 2, "{'price':7,'views':0,'cost':1}"));
        Path backup = processes.getDirectory().resolve("recovered-backup");
        Path movedBackup = Files.move(backup, backup.resolveSibling("moved-backup"));
        assertThat(runCommand(1, "load", "--url", getUrl(), "--index=listings", lateFile))
                .contains("4 rejected", "load again with --backup");
        cluster.execute(HOME, "POST", "/listings/_update/reverted", "{\"doc\": {\"price\": 1}}");

        assertThat(runCommand(1, "load", "--url", getUrl(), "--index=listings", "--backup", movedBackup, lateFile))
                .contains(
                        "line 4 rejected: document [counted] got the same numbers in [views]",
                        "line 5 rejected: document [repriced] got the row's other changes, but has other values of [price]",
                        "line 7 rejected: document [restored] has other values of [price] at home",
                        "2 saved",
                        "3 rejected");
        Files.move(movedBackup, backup);
        Map<String, String> expected = new TreeMap<>(Map.of(
                "saved", "{'price':3,'views':1,'cost':1}",
                "edited", "{'price':1,'views':1,'cost':1}",
                "counted", "{'price':1,'views':1,'cost':1}",
                "reverted", "{'price':1,'views':0,'cost':1}",
                "restored", "{'price':1,'views':1,'cost':1}",
                "repriced", "{'price':5,'views':0,'cost':2}"));
        assertThat(readSources("listings")).isEqualTo(expected);

        cluster.execute(HOME, "POST", "/listings/_update/saved", "{\"doc\": {\"price\": 1}}");
        expected.put("saved", "{'price':1,'views':1,'cost':1}");
        assertThat(runCommand(1, "load", "--url", getUrl(), "--index=listings", lateFile))
                .contains(
                        "[counted] got the same numbers",
                        "[repriced] has other values of [price]",
                        "[restored]",
                        "3 rejected");
        assertThat(readSources("listings")).isEqualTo(expected);
    }

    private static Path findRecoveredExport(String index) throws IOException {
        String fileName = "index-"
                + Backup.openBackup(processes.getDirectory().resolve("recovered-backup"))
                        .readCatalog()
                        .getIndex(index)
                        .id()
                + ".ndjson";
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(processes.getDirectory(), "exports-*")) {
            return directories.iterator().next().resolve(fileName);
        }
    }

    /** Returns each whole source with single quotes, by id. */
    private static Map<String, String> readSources(String index) throws IOException {
        Map<String, String> sourcesById = new TreeMap<>();
        cluster.execute(HOME, "POST", "/" + index + "/_search", "{\"_source\": {\"ignore_mapping\": true}}")
                .requiredAt("/hits/hits")
                .forEach(hit -> sourcesById.put(
                        hit.required("_id").asString(),
                        hit.required("_source").toString().replace('"', '\'')));
        return sourcesById;
    }

    /** Returns a complete export that continues {@code file} with {@code rows}, which have single quotes, in place of its own. */
    private static Path replaceRows(Path file, String... rows) throws IOException {
        JsonNode header = Json.MAPPER.readTree(Files.readAllLines(file).getFirst());
        ObjectNode properties = (ObjectNode) header.required("_export");
        properties.put("watermark", properties.required("watermark").asLong() + rows.length);
        String lines = header + "\n" + String.join("\n", rows).replace('\'', '"') + "\n";
        CRC32C checksum = new CRC32C();
        checksum.update(lines.getBytes(StandardCharsets.UTF_8));
        return Files.writeString(
                file.resolveSibling("replaced-" + file.getFileName()),
                lines
                        + "{\"_export_end\":{\"rowCount\":%d,\"crc32c\":%d}}\n"
                                .formatted(rows.length, checksum.getValue()));
    }

    @Test
    void reseedsTheRegionsFromAnEmptyHome() throws IOException {
        cluster.createIndex("books", TWO_SHARDS);
        for (int id = 0; id < 50; id++) {
            putDocument(new TreeMap<>(), "books", "old" + id);
        }
        View lost = readCurrentView(REMOTE, "books");

        logNodes.forEach(processes::killNode);
        logNodes.forEach(node -> processes.startNode(node, true));
        assertThat(send(HOME, "PUT", "/books?timeout=5s", "{}").status()).isEqualTo(503);
        runCommand(0, "bootstrap", "--url", getUrl());
        assertThat(runCommand(1, "bootstrap", "--url", getUrl())).contains("already bootstrapped");
        checkMismatch(REMOTE, "books", lost);
        cluster.execute(HOME, "PUT", "/books", "{}");
        assertThat(send(HOME, "PUT", "/books/_doc/early", "{}").describe()).contains("429", "resume-writes");
        runCommand(0, "resume-writes", "--url", getUrl(), "--skip-exports");
        Map<String, Long> expected = new TreeMap<>();
        assertThat(putDocument(expected, "books", "new")).isGreaterThan(lost.watermark());
        checkRefusedFreshness("books");
        checkMismatch(REMOTE, "books", lost);

        assertThat(runCommand(2, "reseed", "--url", getUrl())).contains("--discard-region-data");
        CompletableFuture<String> command = CompletableFuture.supplyAsync(
                () -> runCommand(0, "reseed", "--url", getUrl(), "--discard-region-data"));
        awaitReseed(REMOTE, "books", lost, expected);
        assertThat(command.join()).contains(HOME + ": re-seeded", REMOTE + ": re-seeded");
        checkLiveCluster("books", expected);
    }

    @Test
    void recoversALostMajorityFromTheSurvivor() throws IOException {
        cluster.createIndex("orders", TWO_SHARDS);
        Map<String, Long> expected = new TreeMap<>();
        putDocument(expected, "orders", "first");
        readCurrentView(REMOTE, "orders");
        String survivor = cluster.findLeader();

        logNodes.forEach(processes::killNode);
        for (String node : logNodes) {
            if (!node.equals(survivor)) {
                IOUtils.rm(getLogDirectory(node));
                copyDirectory(getLogDirectory(survivor), getLogDirectory(node));
            }
        }
        logNodes.forEach(node -> processes.startNode(node, false));

        checkLiveCluster("orders", expected);
    }

    private static void createVersionedDocuments() throws IOException {
        cluster.createIndex("versioned", "{\"settings\": {\"number_of_shards\": 1, \"allow_recreate\": true}}");
        for (String id : List.of("unchanged", "updated", "sold")) {
            assertThat(sendVersionedWrite("PUT", id, 10).status()).isEqualTo(201);
            cluster.execute(HOME, "POST", "/versioned/_update/" + id, "{\"doc\": {\"views\": 1}}");
        }
    }

    private static void changeVersionedDocuments() throws IOException {
        cluster.execute(HOME, "POST", "/versioned/_update/updated", "{\"doc\": {\"views\": 2}}");
        assertThat(sendVersionedWrite("DELETE", "sold", 11).describe()).contains("\"_version\":12");
    }

    private static void checkRestoredExternalVersions() throws IOException {
        for (int loadCount = 0; loadCount < 2; loadCount++) {
            assertThat(loadExport(0, "versioned")).contains("2 saved");
        }
        for (String id : List.of("unchanged", "updated", "sold")) {
            assertThat(sendVersionedWrite("PUT", id, 10).status()).as(id).isEqualTo(409);
        }
        assertThat(sendVersionedWrite("DELETE", "unchanged", 11).describe()).contains("\"_version\":12");
        assertThat(sendVersionedWrite("DELETE", "updated", 11).describe()).contains("\"_version\":13");
        assertThat(sendVersionedWrite("PUT", "sold", 12).describe()).contains("\"_version\":13");
    }

    private static RestResponse sendVersionedWrite(String method, String id, long version) throws IOException {
        return send(
                HOME,
                method,
                "/versioned/_doc/" + id + "?version_type=external_gte&version=" + version,
                method.equals("PUT") ? "{}" : "");
    }

    private static void changeExportedIndexes() throws IOException {
        cluster.execute(HOME, "PUT", "/exported/_alias/shop", "");
        cluster.execute(HOME, "PUT", "/exported/_settings", "{\"allow_recreate\": true}");
        cluster.execute(HOME, "PUT", "/exported/_create/relisted", LITERAL_SOURCE);
        cluster.execute(HOME, "PUT", "/exported/_settings", "{\"allow_recreate\": false, \"number_of_replicas\": 0}");
        cluster.execute(HOME, "PUT", "/exported/_doc/rewritten?version=9&version_type=external", "{}");
        cluster.execute(HOME, "PUT", "/exported/_doc/transient", "{}");
        cluster.execute(HOME, "DELETE", "/exported/_doc/transient", "");
        cluster.createIndex("next", ONE_SHARD);
        cluster.execute(HOME, "DELETE", "/previous/_alias/moved", "");
        cluster.execute(HOME, "PUT", "/next/_alias/moved", "");
        cluster.execute(HOME, "POST", "/previous/_rebuild/_cutover", "");
        for (String region : cluster.listRegions()) {
            waitFor("the cutover")
                    .until(() -> cluster.execute(region, "GET", "/previous/_count", "")
                                    .requiredAt("/_shards/total")
                                    .asInt()
                            == 2);
        }
        cluster.execute(HOME, "DELETE", "/previous/_rebuild/_previous", "");
        cluster.execute(HOME, "DELETE", "/recreated", "");
        cluster.createIndex("recreated", ONE_SHARD);
        cluster.execute(HOME, "PUT", "/recreated/_doc/new", "{\n}");
    }

    private static void checkLoadedExports() throws IOException {
        for (int loadCount = 0; loadCount < 2; loadCount++) {
            assertThat(loadExport(1, "shop")).contains("[rewritten] was written again", "4 saved", "1 rejected");
            loadExport(0, "recreated");
        }
        assertThat(send(HOME, "DELETE", "/moved/_doc/sold", "").describe()).contains("_seq_no");
        assertThat(loadExport(1, "previous")).contains("had another layout");
        assertThat(loadExport(1, "next")).contains("index [previous] has writes of the recovered home", "sold");
        assertThat(cluster.execute(HOME, "GET", "/_alias/moved", "").propertyNames())
                .containsExactly("previous");
        assertThat(loadExport(0, "lost")).contains("created index [lost]");
        assertThat(send(HOME, "GET", "/shop/_doc/rewritten", "").body())
                .asString()
                .contains("newer");
        assertThat(send(HOME, "POST", "/shop/_search", "{\"_source\": {\"ignore_mapping\": true}}")
                        .body())
                .asString()
                .contains(LITERAL_SOURCE);
        assertThat(send(HOME, "PUT", "/shop/_doc/transient", "{}").status()).isEqualTo(410);
        assertThat(readView(HOME, "recreated").seqNosById()).containsOnlyKeys("new");
        assertThat(cluster.execute(HOME, "GET", "/exported/_settings", "")
                        .findValue("number_of_replicas")
                        .asInt())
                .isZero();

        cluster.execute(HOME, "DELETE", "/exported/_alias/shop", "");
        cluster.execute(HOME, "PUT", "/lost/_alias/shop", "");
        assertThat(loadExport(1, "shop")).contains("had the alias [shop]");
        assertThat(cluster.execute(HOME, "GET", "/_alias/shop", "").propertyNames())
                .containsExactly("lost");
        assertThat(send(HOME, "DELETE", "/recreated?if_max_seq_no=1", "").status())
                .isEqualTo(409);
    }

    private static String exportIndex(int expectedExitCode, Path backup, String index) {
        Path file = processes.getDirectory().resolve(index + ".ndjson");
        return runCommand(
                expectedExitCode, "export", "--url", getUrl(), "--backup", backup, "--index", index, "--to", file);
    }

    private static String loadExport(int expectedExitCode, String index) {
        Path file = processes.getDirectory().resolve(index + ".ndjson");
        return runCommand(expectedExitCode, "load", "--url", getUrl(), "--index", index, file);
    }

    /** Makes changes that the backup lacks, among them a rebuild, and returns the resulting view of every region. */
    private static View writeLostRecords() throws IOException {
        cluster.createIndex("lost", "{}");
        cluster.execute(HOME, "DELETE", "/items/_doc/first", "");
        putDocument(new TreeMap<>(), "items", "lost");
        cluster.execute(HOME, "POST", "/items/_rebuild", "{\"settings\": {\"number_of_shards\": 3}}");
        for (String region : cluster.listRegions()) {
            waitFor("the cutover").until(() -> readView(region, "items").generation() == 2);
        }
        View view = readCurrentView(HOME, "items");
        assertThat(readCurrentView(REMOTE, "items")).isEqualTo(view);
        return view;
    }

    /** Sends no write, so the region must notice the mismatch while it is idle. */
    private static void checkMismatch(String region, String index, View lost) throws IOException {
        waitFor("the mismatch in " + region)
                .until(() -> cluster.execute(region, "GET", "/_replication", "")
                        .at("/regions/" + region + "/history_mismatch")
                        .asBoolean(false));
        for (var _ : processes.getEndpoints().getRegion(region).gateways()) {
            waitFor("the stale label")
                    .until(() -> cluster.execute(region, "GET", "/" + index + "/_count", "")
                            .requiredAt("/_replication/stale")
                            .asBoolean());
        }
        waitFor("the health problem")
                .until(() -> cluster.execute(region, "GET", "/_cluster/health", "")
                        .toString()
                        .contains("history of home conflicts"));
        assertThat(readView(region, index)).isEqualTo(lost);
        // Each relay probes home by itself, so another one may have reported the mismatch.
        waitFor("the mismatch in the log of " + region + "-1")
                .until(() ->
                        Files.readString(processes.getLogFile(region + "-1")).contains("history of home differs"));
    }

    private static void checkRefusedFreshness(String index) throws IOException {
        assertThat(runCommand(0, "status", "--url", getUrl())).containsPattern(REMOTE + " +mismatch");
        assertThat(send(REMOTE, "GET", "/" + index + "/_count?min_watermark=1", "")
                        .status())
                .isEqualTo(412);
        assertThat(send(REMOTE, "POST", "/" + index + "/_refresh", "").status()).isEqualTo(504);
        cluster.execute(HOME, "PUT", "/" + index + "/_doc/unseen", "{}");
        assertThat(send(REMOTE, "DELETE", "/" + index + "/_doc/unseen?refresh=true", "")
                        .describe())
                .contains("504", "is saved");
    }

    /** Every read must succeed at the first attempt, with either the old state or the whole new one. */
    private static void awaitReseed(String region, String index, View lost, Map<String, Long> expected) {
        View reseeded = waitFor("the re-seed of " + region)
                .ignoreNoExceptions()
                .until(() -> readView(region, index), view -> !view.equals(lost));
        assertThat(reseeded.seqNosById()).isEqualTo(expected);
        assertThat(reseeded.watermark()).isGreaterThan(lost.watermark());
        assertThat(reseeded.generation()).isGreaterThan(lost.generation());
    }

    private static void checkLiveCluster(String index, Map<String, Long> expected) throws IOException {
        processes.awaitGreen(TestCluster.TIMEOUT);
        putDocument(expected, index, "last");
        for (String region : cluster.listRegions()) {
            assertThat(readCurrentView(region, index).seqNosById()).isEqualTo(expected);
        }
        assertThat(runCommand(1, "reseed", "--url", getUrl(), "--discard-region-data"))
                .contains("reseed_conflict_exception");
    }

    private static long putDocument(Map<String, Long> seqNosById, String index, String id) throws IOException {
        long seqNo = cluster.executeWithRetries(HOME, "PUT", "/" + index + "/_doc/" + id, "{}")
                .required("_seq_no")
                .asLong();
        seqNosById.put(id, seqNo);
        return seqNo;
    }

    private static View readCurrentView(String region, String index) throws IOException {
        cluster.executeWithRetries(region, "POST", "/" + index + "/_refresh", "");
        return readView(region, index);
    }

    private static View readView(String region, String index) throws IOException {
        JsonNode response =
                cluster.execute(region, "GET", "/" + index + "/_search?size=10000&seq_no_primary_term=true", "");
        Map<String, Long> seqNosById = new TreeMap<>();
        response.requiredAt("/hits/hits")
                .forEach(hit -> seqNosById.put(
                        hit.required("_id").asString(), hit.required("_seq_no").asLong()));
        JsonNode label = response.required("_replication");
        return new View(
                label.required("watermark").asLong(),
                label.required("generation").asInt(),
                seqNosById);
    }

    private static RestResponse send(String region, String method, String path, String body) throws IOException {
        return cluster.getTarget(region).execute(RestRequest.create(method, path, body));
    }

    private static String restoreNode(int expectedExitCode, Path backup, String node, String... options) {
        Path config = processes.getDirectory().resolve("cluster.yaml");
        List<Object> arguments = new ArrayList<>(List.of("restore", "--from", backup, "--config", config));
        arguments.addAll(
                List.of("--name", node, "--data-dir", getLogDirectory(node).getParent()));
        arguments.addAll(List.of(options));
        return runCommand(expectedExitCode, arguments.toArray());
    }

    private static String runCommand(int expectedExitCode, Object... arguments) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        int exitCode = Tidemark.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
        assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
        return output.toString();
    }

    private static String getUrl() {
        return processes.getEndpoints().getRegion(HOME).gateways().getFirst().toString();
    }

    private static Path getLogDirectory(String node) {
        return Path.of(processes.getEndpoints().getNode(node).dataDir(), Role.LOG.toString());
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
