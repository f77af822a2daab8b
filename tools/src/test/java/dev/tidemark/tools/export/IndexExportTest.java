package dev.tidemark.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.EpochCause;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.AttributeValue;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.backup.Backup;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.DocumentStore;
import dev.tidemark.home.store.StoreUpdate;
import dev.tidemark.protocol.history.DeletePage;
import dev.tidemark.protocol.history.PastIndexes;
import dev.tidemark.protocol.history.RegionHistory;
import dev.tidemark.protocol.history.ServedIndex;
import dev.tidemark.tools.client.Credentials;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.load.ExportChecksum;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Exports from a stub of a region without a home, whose relay's log extends beyond the read point. */
class IndexExportTest {
    private static final History HISTORY = History.EMPTY.appendEpoch(7, 1);
    private static final long INDEX_ID = 1;
    private static final long BACKUP_SEQ_NO = 2;
    private static final long READ_POINT_SEQ_NO = 10;
    private static final long GAP_END_SEQ_NO = 15;
    private static final long HEAD_SEQ_NO = 20;

    @TempDir
    static Path backupDirectory;

    /** Replaces the default records of a relay after the read point. */
    private final Map<String, DeletePage> tailPagesByRelay = new HashMap<>();

    private @Nullable History homeHistory;
    private boolean allowsMissingWrites;
    private long logStartSeqNo = BACKUP_SEQ_NO;
    private long remoteWatermark = READ_POINT_SEQ_NO;

    @BeforeAll
    static void createBackup(@TempDir Path storeDirectory) {
        Topology topology = new Topology(
                "eu", List.of(new NodeSpec("eu-1", "eu", List.of(Role.values()), "localhost", 1, 2, 3, Map.of())));
        List<Generation> generations = Stream.of(1, 2)
                .map(number -> new Generation(
                        number,
                        1,
                        new Layout(1, number, false, "{\"number_of_replicas\":" + number + "}", "{}"),
                        Generation.Source.HOME,
                        Map.of()))
                .toList();
        var index = new IndexMetadata(INDEX_ID, "items", generations, Map.of("eu", 1, "us", 2), null);
        Catalog catalog = Catalog.create(1, HISTORY, topology, List.of(index), Settings.DEFAULTS);
        var state = new AppliedState(new LogPosition(1, 1), BACKUP_SEQ_NO, new Tick(BACKUP_SEQ_NO, 1, 1), catalog);
        try (DocumentStore store = new DocumentStore(storeDirectory, topology, 32 << 20, () -> {}, _ -> {})) {
            store.writeUpdates(List.of(new StoreUpdate(state, null)));
            store.createCheckpoint(backupDirectory.resolve("store"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"eu-1", "us-1"})
    void exportsOnlyTheLastWriteOfEachIdThroughTheEndOfTheLog(String longestRelay) throws IOException {
        assertThat(exportLines(createIndex(INDEX_ID, List.of()), longestRelay).stream()
                        .skip(1))
                .containsExactlyInAnyOrder(
                        "{'_id':'searched','_version':1,'_source':{}}",
                        "{'_id':'deleted','_version':2,'_source':null}",
                        "{'_id':'edited','_version':3,'_source':{'price':3}}");
    }

    @Test
    void appliesTheLastUpdateToItsSourceFromTheLogOrFromASearch() throws IOException {
        setTailRecords(
                List.of(new DocumentRecord.Delete(19, INDEX_ID, "deleted", 3)),
                List.of(new DocumentRecord.Put(12, INDEX_ID, "edited", 3, "{\"price\":2,\"b\":1}".getBytes(UTF_8))),
                List.of(
                        createUpdate(11, "edited", 6),
                        createUpdate(13, "edited", 12),
                        createUpdate(14, "edited", 12),
                        createUpdate(15, "deleted", 7),
                        createUpdate(16, "searched", 5),
                        createUpdate(17, "searched", 5)));

        assertThat(exportLines(createIndex(INDEX_ID, List.of())).stream().skip(1))
                .containsExactlyInAnyOrder(
                        "{'_id':'searched','_version':17,'_source':{'price':17,'a':1}}",
                        "{'_id':'deleted','_version':3,'_source':null}",
                        "{'_id':'edited','_version':14,'_source':{'price':14,'b':1}}");
    }

    @Test
    void failsIfNothingHasTheSourceOfAnUpdate() {
        setTailRecords(List.of(), List.of(), List.of(createUpdate(13, "edited", 12)));

        assertThatThrownBy(() -> exportLines(createIndex(INDEX_ID, List.of())))
                .hasMessageContainingAll("1 attribute updates, such as [edited]", "--allow-missing-writes");
    }

    private void setTailRecords(
            List<DocumentRecord.Delete> deletes, List<DocumentRecord.Put> puts, List<DocumentRecord.Update> updates) {
        tailPagesByRelay.put(
                "eu-1",
                new DeletePage(HISTORY.epochs(), READ_POINT_SEQ_NO, HEAD_SEQ_NO, HEAD_SEQ_NO, deletes, puts, updates));
    }

    /** Its version and its price equal {@code seqNo}. */
    private static DocumentRecord.Update createUpdate(long seqNo, String id, long contentSeqNo) {
        var patch = new AttributePatch(
                List.of(new AttributeValue("price", 0, Long.toString(seqNo).getBytes(UTF_8))));
        return new DocumentRecord.Update(
                seqNo, INDEX_ID, id, seqNo, ExternalVersion.ofLastWrite(seqNo), contentSeqNo, patch);
    }

    @Test
    void fillsAGapInTheLongestLogFromAShorterRemoteLog() throws IOException {
        tailPagesByRelay.put("eu-1", createTailPage(GAP_END_SEQ_NO, HEAD_SEQ_NO, "after-gap"));
        tailPagesByRelay.put("us-1", createTailPage(READ_POINT_SEQ_NO, GAP_END_SEQ_NO, "in-gap"));
        assertThat(exportLines(createIndex(INDEX_ID, List.of())))
                .contains(
                        "{'_id':'in-gap','_version':2,'_source':null}",
                        "{'_id':'after-gap','_version':2,'_source':null}");
    }

    @Test
    void namesTheRegionThatServesTheWritesOfAGap() {
        tailPagesByRelay.put("eu-1", createTailPage(GAP_END_SEQ_NO, HEAD_SEQ_NO, "after-gap"));
        remoteWatermark = HEAD_SEQ_NO;
        allowsMissingWrites = true;

        assertThatThrownBy(() -> exportLines(createIndex(INDEX_ID, List.of())))
                .hasMessageContaining("region [us] serves");
    }

    @Test
    void recordsAnAcceptedGapForTheLoad() throws IOException {
        allowsMissingWrites = true;
        assertThat(exportLines(createIndex(INDEX_ID, List.of())).getFirst()).contains("'gapSeqNo':0");
        tailPagesByRelay.put("eu-1", createTailPage(GAP_END_SEQ_NO, HEAD_SEQ_NO, "after-gap"));

        assertThat(exportLines(createIndex(INDEX_ID, List.of())).getFirst())
                .contains("'gapSeqNo':" + READ_POINT_SEQ_NO);
    }

    @Test
    void refusesToDeriveDeletesFromABackupThatIsOlderThanHome() throws IOException {
        allowsMissingWrites = true;
        logStartSeqNo = BACKUP_SEQ_NO + 4;
        assertThat(exportLines(createIndex(INDEX_ID, List.of())).getFirst())
                .contains("'lastMissingSeqNo':" + logStartSeqNo);
        homeHistory = HISTORY.appendEpoch(8, BACKUP_SEQ_NO + 3);

        assertThatThrownBy(() -> exportLines(createIndex(INDEX_ID, List.of())))
                .hasMessageContaining("the backup from which home was restored");
    }

    @Test
    void namesOnlyTheRelaysWhoseLogsItCovers() throws IOException {
        assertThat(exportLines(createIndex(INDEX_ID, List.of())).getFirst())
                .contains("'coveredRelays':['eu-1','us-1']");
        homeHistory = HISTORY.appendEpoch(8, READ_POINT_SEQ_NO + 1);
        setDivergentLogs("us-1", homeHistory);

        assertThat(exportLines(createIndex(INDEX_ID, List.of())).getFirst()).contains("'coveredRelays':['eu-1']");
    }

    @Test
    void exportsTheLogOfAReseedThatTheRegionHasNotFinished() throws IOException {
        History restored = HISTORY.appendEpoch(8, BACKUP_SEQ_NO + 1);
        homeHistory = HISTORY.appendEpoch(9, BACKUP_SEQ_NO + 1);
        var reseed = new History.Epoch(8, GAP_END_SEQ_NO, EpochCause.RESEED);
        History reseeded = new History(
                Stream.concat(restored.epochs().stream(), Stream.of(reseed)).toList());
        tailPagesByRelay.put("eu-1", createTailPage(reseeded, GAP_END_SEQ_NO, HEAD_SEQ_NO, "edited"));
        assertThatThrownBy(() -> exportLines(createIndex(INDEX_ID, List.of())))
                .hasMessageContaining("--allow-missing-writes");
        allowsMissingWrites = true;

        assertThat(exportLines(createIndex(INDEX_ID, List.of())))
                .contains(
                        "{'_id':'edited','_version':2,'_source':null}", "{'_id':'searched','_version':1,'_source':{}}");
    }

    @Test
    void failsIfEveryLogHasAGapAfterTheReadPoint() {
        tailPagesByRelay.put("eu-1", createTailPage(GAP_END_SEQ_NO, HEAD_SEQ_NO, "after-gap"));
        assertThatThrownBy(() -> exportLines(createIndex(INDEX_ID, List.of())))
                .hasMessageContainingAll("watermark 10 and seq_no 15", "--allow-missing-writes");
    }

    @ParameterizedTest
    @ValueSource(strings = {"eu-1", "us-1"})
    void ignoresALongerLogOfTheRestoredHistory(String restoredRelay) throws IOException {
        long restoreSeqNo = READ_POINT_SEQ_NO + 1;
        setDivergentLogs(restoredRelay, HISTORY.appendEpoch(8, restoreSeqNo).appendEpoch(8, restoreSeqNo + 1));

        assertThat(exportLines(createIndex(INDEX_ID, List.of())))
                .filteredOn(line -> line.endsWith("'_source':null}"))
                .containsExactly("{'_id':'lost','_version':2,'_source':null}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"eu-1", "us-1"})
    void ignoresALongerLogThatFollowsHome(String followingRelay) throws IOException {
        homeHistory = HISTORY.appendEpoch(8, READ_POINT_SEQ_NO + 1);
        setDivergentLogs(followingRelay, homeHistory);

        assertThat(exportLines(createIndex(INDEX_ID, List.of())))
                .filteredOn(line -> line.endsWith("'_source':null}"))
                .containsExactly("{'_id':'lost','_version':2,'_source':null}");
    }

    @Test
    void failsIfTwoLogsDivergeAndEitherMayBeTheLostOne() {
        setDivergentLogs("us-1", HISTORY.appendEpoch(8, READ_POINT_SEQ_NO + 1));

        assertThatThrownBy(() -> exportLines(createIndex(INDEX_ID, List.of())))
                .hasMessageContainingAll("[eu-1]", "[us-1]", "different histories");
    }

    /** Gives {@code recoveredRelay} a log of {@code recoveredHistory}, and the other relay a shorter one of the lost history. */
    private void setDivergentLogs(String recoveredRelay, History recoveredHistory) {
        for (String relay : List.of("eu-1", "us-1")) {
            tailPagesByRelay.put(
                    relay,
                    relay.equals(recoveredRelay)
                            ? createTailPage(recoveredHistory, READ_POINT_SEQ_NO, HEAD_SEQ_NO + 10, "recovered")
                            : createTailPage(READ_POINT_SEQ_NO, HEAD_SEQ_NO, "lost"));
        }
    }

    private static DeletePage createTailPage(long afterSeqNo, long headSeqNo, String deletedId) {
        return createTailPage(HISTORY, afterSeqNo, headSeqNo, deletedId);
    }

    private static DeletePage createTailPage(History history, long afterSeqNo, long headSeqNo, String deletedId) {
        var delete = new DocumentRecord.Delete(headSeqNo, INDEX_ID, deletedId, 2);
        return new DeletePage(
                history.epochs(), afterSeqNo, headSeqNo, headSeqNo, List.of(delete), List.of(), List.of());
    }

    @Test
    void exportsTheDefinitionAtTheEndOfTheLog() throws IOException {
        assertThat(exportLines(createIndex(INDEX_ID, List.of("shop"))).getFirst())
                .contains("'aliases':['shop']");
    }

    @Test
    void omitsTheDocumentsOfAnIndexThatWasReplacedAfterTheReadPoint() throws IOException {
        assertThat(exportLines(createIndex(READ_POINT_SEQ_NO + 1, List.of())))
                .hasSize(3)
                .noneMatch(line -> line.contains("searched"));
    }

    @Test
    void doesNotSearchAnotherIndexForOneThatWasRestoredAfterTheReadPoint() throws IOException {
        assertThat(exportLines(createIndex(BACKUP_SEQ_NO, List.of())).stream().skip(1))
                .containsExactlyInAnyOrder(
                        "{'_id':'deleted','_version':2,'_source':null}",
                        "{'_id':'edited','_version':3,'_source':{'price':3}}");
    }

    @Test
    void takesTheBaseFromTheGenerationThatWasServed() throws IOException {
        assertThat(exportLines(createIndex(INDEX_ID, List.of())).getFirst()).contains("'number_of_replicas':1");
    }

    private static ServedIndex createIndex(long id, List<String> aliases) {
        return new ServedIndex(
                id, "items", aliases, Json.MAPPER.createObjectNode(), Json.MAPPER.createObjectNode(), 0L, Map.of());
    }

    private List<String> exportLines(ServedIndex headIndex) throws IOException {
        return exportLines(headIndex, "eu-1");
    }

    /** Returns the lines with single quotes. {@code headIndex} is the definition at the end of the log. */
    private List<String> exportLines(ServedIndex headIndex, String longestRelay) throws IOException {
        HttpServer gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        gateway.createContext("/", exchange -> {
            String requestBody = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            byte[] body = Json.MAPPER.writeValueAsBytes(
                    createResponse(exchange.getRequestURI(), requestBody, headIndex, longestRelay));
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        gateway.start();
        try (RestClient client = new RestClient(1, Credentials.NONE)) {
            var manifest = new Backup.Manifest(new UUID(1, 1), 0, BACKUP_SEQ_NO, List.of(), List.of());
            URI url = URI.create("http://127.0.0.1:" + gateway.getAddress().getPort());
            StringWriter output = new StringWriter();
            new IndexExport(
                            SurvivingHistory.fetchHistory(client.openTarget(url), _ -> {}),
                            new Backup(backupDirectory, manifest),
                            "items",
                            _ -> {})
                    .writeRows(output, new AcceptedLoss(allowsMissingWrites, allowsMissingWrites, false), null);
            ExportChecksum.verifyLines(new BufferedReader(new StringReader(output.toString())));
            List<String> lines = output.toString().replace('"', '\'').lines().toList();
            return lines.subList(0, lines.size() - 1);
        } finally {
            gateway.stop(0);
        }
    }

    private Object createResponse(URI uri, String requestBody, ServedIndex headIndex, String longestRelay) {
        boolean hasTail = uri.getPath().contains(longestRelay);
        return switch (uri.getPath()) {
            case "/_replication" ->
                Map.of("regions", Map.of("us", Map.of("history_mismatch", true, "watermark", remoteWatermark)));
            case "/_history" ->
                new RegionHistory(
                        "eu",
                        READ_POINT_SEQ_NO,
                        HISTORY.epochs(),
                        homeHistory == null ? null : homeHistory.epochs(),
                        List.of("eu-1"),
                        List.of("us-1"),
                        List.of(createIndex(INDEX_ID, List.of())),
                        Map.of(),
                        null);
            case "/_history/eu-1/indexes", "/_history/us-1/indexes" -> {
                DeletePage tail = tailPagesByRelay.getOrDefault(
                        uri.getPath().split("/", -1)[2],
                        createLogPage("after=" + READ_POINT_SEQ_NO, headIndex.id(), hasTail));
                yield new PastIndexes(
                        tail.epochs(),
                        uri.getQuery().equals("at=" + tail.headSeqNo()) ? List.of(headIndex) : null,
                        null);
            }
            case "/_history/eu-1/deletes", "/_history/us-1/deletes" -> {
                DeletePage page = createLogPage(uri.getQuery(), headIndex.id(), hasTail);
                long afterSeqNo = Long.parseLong(uri.getQuery().replaceAll(".*after=(\\d+).*", "$1"));
                if (afterSeqNo >= READ_POINT_SEQ_NO) {
                    page = tailPagesByRelay.getOrDefault(uri.getPath().split("/", -1)[2], page);
                }
                yield afterSeqNo < page.lastSeqNo()
                        ? page
                        : new DeletePage(
                                page.epochs(),
                                afterSeqNo,
                                afterSeqNo,
                                page.headSeqNo(),
                                List.of(),
                                List.of(),
                                List.of());
            }
            default ->
                Map.of(
                        "_replication",
                        Map.of("watermark", READ_POINT_SEQ_NO),
                        "hits",
                        Map.of(
                                "hits",
                                requestBody.contains("\"search_after\":[" + BACKUP_SEQ_NO + "]")
                                        ? List.of(
                                                createHit("searched", 5),
                                                createHit("edited", 6),
                                                createHit("deleted", 7))
                                        : requestBody.contains("\"values\":[\"searched\"]")
                                                ? List.of(Json.MAPPER.readTree(
                                                        "{\"_id\":\"searched\",\"_source\":{\"price\":1,\"a\":1}}"))
                                                : List.of()));
        };
    }

    private DeletePage createLogPage(String query, long indexId, boolean hasTail) {
        if (!query.contains("after=" + READ_POINT_SEQ_NO)) {
            return new DeletePage(
                    HISTORY.epochs(), logStartSeqNo, READ_POINT_SEQ_NO, HEAD_SEQ_NO, List.of(), List.of(), List.of());
        }
        if (!hasTail) {
            return new DeletePage(
                    HISTORY.epochs(),
                    READ_POINT_SEQ_NO,
                    READ_POINT_SEQ_NO,
                    READ_POINT_SEQ_NO,
                    List.of(),
                    List.of(),
                    List.of());
        }
        return new DeletePage(
                HISTORY.epochs(),
                READ_POINT_SEQ_NO,
                HEAD_SEQ_NO,
                HEAD_SEQ_NO,
                List.of(new DocumentRecord.Delete(19, indexId, "deleted", 2)),
                query.contains("puts=false")
                        ? List.of()
                        : List.of(
                                new DocumentRecord.Put(18, indexId, "edited", 2, "{\"price\":2}".getBytes(UTF_8)),
                                new DocumentRecord.Put(20, indexId, "edited", 3, "{\"price\":3}".getBytes(UTF_8))),
                List.of());
    }

    private static JsonNode createHit(String id, long seqNo) {
        return Json.MAPPER.readTree(
                "{\"_id\":\"%s\",\"_version\":1,\"_source\":{},\"sort\":[%d,%d]}".formatted(id, seqNo, seqNo));
    }
}
