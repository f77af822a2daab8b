package dev.tidemark.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ChangePositions;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.CompletedRecovery;
import dev.tidemark.core.catalog.DeletedIndex;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.Rebuild;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.protocol.history.BackupContents;
import dev.tidemark.protocol.history.EncodedCatalog;
import dev.tidemark.protocol.history.RegionHistory;
import dev.tidemark.protocol.history.ServedIndex;
import dev.tidemark.protocol.history.StoredDocuments;
import dev.tidemark.protocol.history.WritePage;
import dev.tidemark.tools.client.Credentials;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestTarget;
import dev.tidemark.tools.load.DocumentReader;
import dev.tidemark.tools.load.DocumentUpload.Item;
import dev.tidemark.tools.load.ExportChecksum;
import dev.tidemark.tools.load.InputFile;
import dev.tidemark.tools.load.InputOptions;
import java.io.IOException;
import java.io.StringWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.apache.lucene.util.IOConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Exports the store of a fenced log node, and loads it through a stub of a gateway whose home was restored from a backup. */
class LogNodeExportTest {
    private static final long INDEX_ID = 1;
    private static final long BACKUP_SEQ_NO = 5;
    private static final long FENCED_SEQ_NO = 10;
    private static final long HOLD_END_SEQ_NO = 900;
    private static final long HOME_SEQ_NO = 1_000;
    private static final IndexMetadata INDEX = new IndexMetadata(
            INDEX_ID,
            "items",
            List.of(new Generation(1, 1, new Layout(1, 0, false, "{}", "{}"), Generation.Source.HOME, Map.of())),
            Map.of("us", 1),
            null);
    private static final Catalog CATALOG = Catalog.create(
            1,
            History.EMPTY.appendEpoch(7, 1),
            new Topology(
                    "us", List.of(new NodeSpec("us-1", "us", List.of(Role.values()), "localhost", 0, 0, 0, Map.of()))),
            List.of(INDEX),
            Settings.DEFAULTS);
    private static final Put BASE = createPut(BACKUP_SEQ_NO, 1, "{\"status\":\"open\",\"views\":0}");
    private static final Put SOLD = createPut(FENCED_SEQ_NO - 1, 2, "{\"status\":\"sold\",\"views\":0}");
    private static final Put VIEWED = createPut(HOME_SEQ_NO, 2, "{\"status\":\"open\",\"views\":1}");
    private static final String MERGED_SOURCE = "{\"status\":\"sold\",\"views\":1}";

    private record SingleDocumentStore(long seqNo, Catalog catalog, DocumentRecord document) implements BackupContents {
        @Override
        public long getSeqNo() {
            return seqNo;
        }

        @Override
        public Catalog readCatalog() {
            return catalog;
        }

        @Override
        public void scanDocuments(long indexId, IOConsumer<List<DocumentRecord>> consumer) throws IOException {
            consumer.accept(readDocuments(indexId, Set.of(document.id())));
        }

        @Override
        public List<DocumentRecord> readDocuments(long indexId, Set<String> ids) {
            return indexId == document.indexId() && ids.contains(document.id()) ? List.of(document) : List.of();
        }
    }

    private final RestClient client = new RestClient(1, Credentials.NONE);
    private final List<String> writtenLines = new CopyOnWriteArrayList<>();
    private final List<String> rejectionReasons = new CopyOnWriteArrayList<>();
    private volatile Put homeDocument = BASE;
    private volatile WritePage homeLog = WritePage.fromRecords(HOLD_END_SEQ_NO, HOME_SEQ_NO, List.of(VIEWED));
    private volatile Catalog homeCatalog =
            CATALOG.withLastRecovery(new CompletedRecovery(BACKUP_SEQ_NO, 0, HOLD_END_SEQ_NO, null));
    private HttpServer gateway;

    @BeforeEach
    void startGateway() throws IOException {
        gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        addRoute("/_history/home", _ -> createHomeHistory());
        addRoute("/_history/documents", _ -> StoredDocuments.fromRecords(List.of(homeDocument)));
        addRoute("/_history/writes", _ -> homeLog);
        addRoute("/items/_bulk", body -> {
            writtenLines.addAll(body.lines().toList());
            return Map.of("items", List.of(Map.of("index", Map.of("status", 200, "result", "updated"))));
        });
        gateway.start();
    }

    @AfterEach
    void stopGateway() {
        client.close();
        gateway.stop(0);
    }

    @Test
    void exportsTheWritesOfALiveIndex() throws IOException {
        assertThat(exportIndex(CATALOG)).contains("sold");
    }

    @Test
    void exportsTheWritesOfARetainedIndex() throws IOException {
        Catalog catalog =
                CATALOG.withIndexes(List.of()).withDeletedIndexes(List.of(new DeletedIndex(INDEX, 1, 0, 1_000, 0)));

        assertThat(exportIndex(catalog)).contains("sold");
        assertThatThrownBy(openExport(catalog, "items")::finishIndex)
                .hasMessageContaining("the old home has deleted index [items]");
    }

    @ParameterizedTest
    @CsvSource({"900, true", "901, false"})
    void advisesADeletionUnlessHomeHasRestoredTheIndexAfterTheHold(long restoreSeqNo, boolean expectsAdvice)
            throws IOException {
        homeCatalog = homeCatalog.withIndexes(List.of(INDEX.withRestore("items", restoreSeqNo)));
        Catalog retaining =
                CATALOG.withIndexes(List.of()).withDeletedIndexes(List.of(new DeletedIndex(INDEX, 1, 0, 1_000, 0)));
        List<String> steps =
                new FencedDeletions(CATALOG.withIndexes(List.of()), createHomeHistory(), BACKUP_SEQ_NO).listSteps();

        assertThat(steps).singleElement().asString().contains(expectsAdvice ? "delete it again" : "home has restored");
        assertThatThrownBy(openExport(retaining, "items")::finishIndex)
                .hasMessageContaining(expectsAdvice ? "Delete it again" : "home has restored");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void namesALostRebuildIfItsSourceFilterApplied(boolean isAnnounced) throws IOException {
        var layout = new Layout(1, 0, false, "{}", "{\"_source\":{\"excludes\":[\"phone\"]}}");
        var rebuild = new Rebuild(2, Rebuild.State.STARTED, false, List.of(), null, List.of(), null, 0, Map.of());
        Catalog fenced = CATALOG.withIndexes(List.of(INDEX.withGenerations(
                List.of(INDEX.getTargetGeneration(), new Generation(2, 6, layout, Generation.Source.HOME, Map.of())),
                INDEX.activeGenerations(),
                rebuild.withSourceFilterSeqNo(isAnnounced ? FENCED_SEQ_NO : 0))));
        addRoute("/_history/catalog/_compare", _ -> Map.of("differences", List.of("index [items] differs")));
        JsonNode definition = readHeader(fenced).required("index");

        ExportTarget target = openExport(fenced, "items");

        if (isAnnounced) {
            assertThatThrownBy(target::finishIndex).hasMessageContaining("had another layout");
        } else {
            target.finishIndex();
        }
        assertThat(definition.toString().contains("phone")).isEqualTo(isAnnounced);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mergesAPossibleRelistingOnlyIfTheFormerHomeNeverAllowedRecreation(boolean wasAllowed, @TempDir Path directory)
            throws IOException {
        ChangePositions changes =
                ChangePositions.NONE.recordSettings(List.of("allow_recreate"), wasAllowed ? FENCED_SEQ_NO : 1);
        ExportTarget target = openExport(CATALOG.withIndexes(List.of(INDEX.withChanges(changes))), "items");
        homeDocument = VIEWED;
        ConflictMerger merger = createMerger(target, directory);

        merger.addRow(new Item(2, SOLD.id(), BASE.version() + 2, ExternalVersion.NONE.formatText(), 0, SOLD.source()));
        merger.flushRows();

        assertThat(target.areDeletesFinal()).isTrue();
        assertThat(writtenLines.contains(MERGED_SOURCE)).isEqualTo(!wasAllowed);
        assertThat(rejectionReasons)
                .filteredOn(reason -> reason.contains("deleted and created again"))
                .hasSize(wasAllowed ? 1 : 0);
    }

    @Test
    void namesEachDeletionAndPurgeThatHomeLacks() throws IOException {
        var purged = new IndexMetadata(2, "purged", INDEX.generations(), INDEX.activeGenerations(), null);
        var added = new IndexMetadata(BACKUP_SEQ_NO + 1, "items", INDEX.generations(), INDEX.activeGenerations(), null);
        homeCatalog = homeCatalog.withDeletedIndexes(List.of(new DeletedIndex(purged, 1, 0, 1_000, 0)));
        Catalog catalog =
                CATALOG.withIndexes(List.of()).withDeletedIndexes(List.of(new DeletedIndex(added, 1, 0, 1_000, 0)));
        List<String> messages = new ArrayList<>();

        new LogNodeExport(
                openTarget(), new SingleDocumentStore(FENCED_SEQ_NO, catalog, SOLD), 1, "recovering-6", messages::add);

        assertThat(String.join("\n", messages))
                .contains(
                        "deleted index [items]; export its last writes with --index recovering-6",
                        "deleted index [items] for good",
                        "purged index [purged]",
                        "load the file of this deleted index with --index recovering-6");
    }

    @ParameterizedTest
    @CsvSource({"V0_3, true", "V0_5, false"})
    void marksATombstoneOfRelease030AsUnversioned(ClusterVersion clusterVersion, boolean expectsMark)
            throws IOException {
        var tombstone = new DocumentRecord.Delete(FENCED_SEQ_NO - 1, INDEX_ID, "listing", 2);
        var store = new SingleDocumentStore(FENCED_SEQ_NO, CATALOG.withClusterVersion(clusterVersion), tombstone);
        StringWriter output = new StringWriter();

        new LogNodeExport(openTarget(), store, 1, "items", _ -> {}).writeRows(output);

        assertThat(output.toString().contains("2:earlier_delete")).isEqualTo(expectsMark);
    }

    @ParameterizedTest
    @CsvSource({"V0_3, true", "V0_5, false"})
    void marksTheVersionOfADocumentOfRelease030AsInexact(ClusterVersion clusterVersion, boolean expectsMark)
            throws IOException {
        var put = new DocumentRecord.Put(FENCED_SEQ_NO - 1, INDEX_ID, "listing", 11, new byte[] {'{', '}'});
        var store = new SingleDocumentStore(FENCED_SEQ_NO, CATALOG.withClusterVersion(clusterVersion), put);
        StringWriter output = new StringWriter();

        new LogNodeExport(openTarget(), store, 1, "items", _ -> {}).writeRows(output);

        assertThat(output.toString().contains("11:earlier_put")).isEqualTo(expectsMark);
    }

    /** The document was put under release 0.3.0, and a counter has updated it after cluster version 0.5 began. */
    @ParameterizedTest
    @CsvSource({"V0_5, 11:earlier_put", "V0_6, 11:inexact_put"})
    void marksTheVersionOfACounterOfRelease030AsInexact(ClusterVersion clusterVersion, String expectedVersion)
            throws IOException {
        var put = new DocumentRecord.Put(
                FENCED_SEQ_NO - 1,
                INDEX_ID,
                "listing",
                12,
                ExternalVersion.parseText("11:earlier_put"),
                FENCED_SEQ_NO - 3,
                new byte[] {'{', '}'});
        var generation = new Generation(1, 1, new Layout(1, 0, false, "{}", "{}", 3), Generation.Source.HOME, Map.of());
        Catalog upgraded = CATALOG.withIndexes(
                        List.of(INDEX.withGenerations(List.of(generation), Map.of("us", 1), null)))
                .withClusterVersion(ClusterVersion.V0_3)
                .withSeqNo(FENCED_SEQ_NO - 2)
                .withClusterVersion(clusterVersion);
        StringWriter output = new StringWriter();

        new LogNodeExport(openTarget(), new SingleDocumentStore(FENCED_SEQ_NO, upgraded, put), 1, "items", _ -> {})
                .writeRows(output);

        assertThat(output.toString()).contains(expectedVersion);
    }

    @Test
    void mergesARowWithACounterUpdate(@TempDir Path directory) throws IOException {
        homeDocument = VIEWED;

        mergeSoldRow(beginLoad(directory));

        assertThat(writtenLines).contains(MERGED_SOURCE);
        assertThat(rejectionReasons).isEmpty();
    }

    @Test
    void mergesARowWithACounterUpdateAfterAnInterruptedLoad(@TempDir Path directory) throws IOException {
        // The first load ends before its first row.
        beginLoad(directory);
        homeDocument = VIEWED;

        mergeSoldRow(beginLoad(directory));

        assertThat(writtenLines).as("%s", rejectionReasons).contains(MERGED_SOURCE);
    }

    @Test
    void mergesARowWithAnOlderBackupDuringALateHold(@TempDir Path directory) throws IOException {
        Put older = createPut(2, 0, "{\"status\":\"sold\",\"views\":0}");
        homeCatalog = CATALOG.withClusterVersion(ClusterVersion.V0_5).withWriteHold(WriteHold.WITHOUT_BACKUP);
        homeLog = WritePage.fromRecords(older.seqNo(), HOME_SEQ_NO, List.of(BASE, VIEWED));
        homeDocument = VIEWED;

        mergeSoldRow(Objects.requireNonNull(openExport(CATALOG, "items")
                .createMerger(
                        directory,
                        null,
                        _ -> new SingleDocumentStore(older.seqNo(), CATALOG, older),
                        row -> rejectionReasons.add(row.reason()))));

        assertThat(writtenLines).as("%s", rejectionReasons).contains(MERGED_SOURCE);
    }

    /** The recovery has loaded an export through seq_no 8. A {@code rowSeqNo} of 0 stands for a file without positions. */
    @ParameterizedTest
    @CsvSource({"7, false", "8, false", "9, true", "0, true"})
    void namesAVersionedRowThatEqualsTheBaseUnlessTheRecoveryHasLoadedIt(
            long rowSeqNo, boolean expectsRejection, @TempDir Path directory) throws IOException {
        ObjectNode regionHeader =
                ((ObjectNode) readHeader(CATALOG)).put("fromLogNode", false).put("watermark", 8);
        try (Writer output = Files.newBufferedWriter(directory.resolve("items.ndjson"))) {
            var writer = new ExportWriter(output, Json.MAPPER.treeToValue(regionHeader, ExportHeader.class), CATALOG);
            writer.writeRecord(new Put(7, INDEX_ID, BASE.id(), 2, BASE.source()));
            writer.writeTrailer();
        }
        homeDocument = new Put(
                HOME_SEQ_NO, INDEX_ID, BASE.id(), 3, ExternalVersion.parseText("2:earlier_put"), VIEWED.source());
        homeLog = WritePage.fromRecords(HOLD_END_SEQ_NO, HOME_SEQ_NO, List.of(homeDocument));
        ConflictMerger merger = beginLoad(directory);

        merger.addRow(new Item(2, BASE.id(), 2L, null, rowSeqNo, BASE.source()));
        merger.flushRows();

        assertThat(writtenLines).isEmpty();
        assertThat(rejectionReasons).hasSize(expectsRejection ? 1 : 0).allMatch(reason -> reason.contains("[views]"));
    }

    @Test
    void readsThePositionOfAnExportedRow(@TempDir Path directory) throws IOException {
        Path path = Files.writeString(directory.resolve("late.ndjson"), exportIndex(CATALOG));

        try (InputFile file = new InputFile(path, new InputOptions(), _ -> {})) {
            var document = Objects.requireNonNull(new DocumentReader(file, List.of(), _ -> {}).readDocument(_ -> {}));

            assertThat(Item.fromDocument(document).seqNo()).isEqualTo(SOLD.seqNo());
        }
    }

    private String exportIndex(Catalog fencedCatalog) throws IOException {
        var store = new SingleDocumentStore(FENCED_SEQ_NO, fencedCatalog, SOLD);
        StringWriter output = new StringWriter();
        new LogNodeExport(openTarget(), store, 1, "items", _ -> {}).writeRows(output);
        return output.toString();
    }

    private JsonNode readHeader(Catalog fencedCatalog) throws IOException {
        return Json.MAPPER
                .readTree(exportIndex(fencedCatalog).lines().findFirst().orElseThrow())
                .required(ExportChecksum.HEADER_PROPERTY_NAME);
    }

    private ExportTarget openExport(Catalog fencedCatalog, String indexName) throws IOException {
        return new ExportTarget(openTarget(), readHeader(fencedCatalog), indexName, true, _ -> {});
    }

    private ConflictMerger beginLoad(Path directory) throws IOException {
        return createMerger(openExport(CATALOG, "items"), directory);
    }

    private ConflictMerger createMerger(ExportTarget target, Path directory) throws IOException {
        return Objects.requireNonNull(target.createMerger(
                directory,
                directory,
                _ -> new SingleDocumentStore(BACKUP_SEQ_NO, CATALOG, BASE),
                row -> rejectionReasons.add(row.reason())));
    }

    private static void mergeSoldRow(ConflictMerger merger) throws IOException {
        merger.addRow(
                new Item(2, SOLD.id(), SOLD.version(), SOLD.externalVersion().formatText(), 0, SOLD.source()));
        merger.flushRows();
    }

    private RegionHistory createHomeHistory() {
        var epochs = CATALOG.history().appendEpoch(8, BACKUP_SEQ_NO + 1).epochs();
        Catalog catalog = homeCatalog;
        return new RegionHistory(
                "us",
                HOME_SEQ_NO,
                epochs,
                epochs,
                List.of(),
                List.of(),
                ServedIndex.describeIndexes(catalog, "us"),
                Map.of(INDEX_ID, ChangePositions.NONE),
                EncodedCatalog.encodeCatalog(catalog));
    }

    private void addRoute(String path, Function<String, Object> handler) {
        gateway.createContext(path, exchange -> {
            byte[] body = Json.MAPPER.writeValueAsBytes(
                    handler.apply(new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
    }

    private RestTarget openTarget() {
        return client.openTarget(
                URI.create("http://127.0.0.1:" + gateway.getAddress().getPort()));
    }

    private static Put createPut(long seqNo, long version, String source) {
        return new Put(seqNo, INDEX_ID, "listing", version, ExternalVersion.NONE, source.getBytes(UTF_8));
    }
}
