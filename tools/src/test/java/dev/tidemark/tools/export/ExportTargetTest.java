package dev.tidemark.tools.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ChangePositions;
import dev.tidemark.core.catalog.CompletedRecovery;
import dev.tidemark.core.catalog.DeletedIndex;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.protocol.history.CatalogTransition;
import dev.tidemark.protocol.history.EncodedCatalog;
import dev.tidemark.protocol.history.RegionHistory;
import dev.tidemark.protocol.history.ServedIndex;
import dev.tidemark.protocol.home.CheckWriteHoldRequest;
import dev.tidemark.protocol.home.CompareCatalogRequest;
import dev.tidemark.tools.client.Credentials;
import dev.tidemark.tools.client.RestClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Loads through a stub of a gateway whose home was restored from a backup. */
class ExportTargetTest {
    private static final History LOST_HISTORY = History.EMPTY.appendEpoch(7, 1);
    private static final long BACKUP_SEQ_NO = 5;
    private static final long EXPORT_SEQ_NO = 10;
    private static final long HOME_SEQ_NO = 1_000;
    private static final long RECOVERED_SEQ_NO = 7;
    private static final long HOLD_END_SEQ_NO = 950;
    private static final Catalog EMPTY_CATALOG = Catalog.createEmpty(new Topology(
            "us", List.of(new NodeSpec("us-1", "us", List.of(Role.values()), "localhost", 0, 0, 0, Map.of()))));
    private static final ServedIndex INDEX = createIndex(1);

    private final RestClient client = new RestClient(1, Credentials.NONE);
    private final List<String> messages = new ArrayList<>();
    private final Map<String, byte[]> requestBodiesByPath = new ConcurrentHashMap<>();
    private HttpServer gateway;
    private long afterSeqNo = BACKUP_SEQ_NO;
    private long lastMissingSeqNo;
    private @Nullable UnexportedChanges unexportedChanges;
    private @Nullable EncodedCatalog exportedCatalog;
    private @Nullable EncodedCatalog baseCatalog;

    @BeforeEach
    void startGateway() throws IOException {
        gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        addHomeRoute(ChangePositions.NONE);
        gateway.start();
    }

    @AfterEach
    void stopGateway() {
        client.close();
        gateway.stop(0);
    }

    @Test
    void refusesAnExportThatEndsBeforeTheWatermarkOfALostHistory() throws IOException {
        reportLostHistory(EXPORT_SEQ_NO + 2);

        assertThatThrownBy(() -> createTarget(false))
                .hasMessageContainingAll("seq_no 10", "[eu]", "through 12", "--allow-missing-writes");
        assertThat(createTarget(true).getReplaceableSeqNo()).isEqualTo(BACKUP_SEQ_NO);
    }

    @Test
    @Timeout(20)
    void doesNotAwaitARegionWithoutAReadPointBeforeTheReseed() throws IOException {
        reportLostHistory(EXPORT_SEQ_NO);
        addRoute("/items/_refresh", 504, Map.of());

        createTarget(false).refreshIndex();

        assertThat(messages).containsExactly("the rows become searchable in this region with its re-seed");
    }

    @ParameterizedTest
    @CsvSource({"901, 1000", "900, 5"})
    void replacesTheRowsOfAnotherExportUnlessHomeHasOtherWrites(long firstWriteSeqNo, long expectedSeqNo)
            throws IOException {
        gateway.removeContext("/_history/home");
        addHomeRoute(ChangePositions.NONE.withWriteSeqNoBound(900));
        addRoute(
                "/_history/changes",
                200,
                Json.MAPPER
                        .createObjectNode()
                        .put("id", "sold")
                        .put("seq_no", firstWriteSeqNo)
                        .putNull("cursor"));

        assertThat(createTarget(true).getReplaceableSeqNo()).isEqualTo(expectedSeqNo);
    }

    @Test
    void removesEachLeafOfASettingThatTheExportLacks() {
        JsonNode current = Json.MAPPER.readTree("{\"slowlog\":{\"query\":{\"warn\":\"1s\",\"info\":\"0ms\"}}}");
        JsonNode target = Json.MAPPER.readTree("{\"slowlog\":{\"query\":{\"warn\":\"2s\"}}}");

        assertThat(ExportTarget.createSettingChange(current, target))
                .hasToString("{\"slowlog\":{\"query\":{\"warn\":\"2s\",\"info\":null}}}");
    }

    @Test
    void refusesTheExportOfACopyThatHomeHasDeleted() throws IOException {
        long lostId = BACKUP_SEQ_NO + 1;
        var copy = new IndexMetadata(lostId, "items", List.of(), Map.of(), null).withRestore("items", 900);
        setHomeState(
                EMPTY_CATALOG.withDeletedIndexes(List.of(new DeletedIndex(copy, 1, 0, 1_000, 0))), createIndex(950));

        assertThatThrownBy(createTarget(createIndex(lostId), true)::prepareIndex)
                .hasMessageContaining("was deleted at home");
    }

    @Test
    void refusesTheExportOfARecoveredIndexThatHomeHasPurged() throws IOException {
        setHomeState(createRecoveredCatalog(), createIndex(HOLD_END_SEQ_NO + 1));

        assertThatThrownBy(createTarget(createIndex(RECOVERED_SEQ_NO), true)::prepareIndex)
                .hasMessageContaining("was deleted at home");
    }

    @Test
    void continuesAnIndexThatAClientCreatedDuringTheHold() throws IOException {
        setHomeState(createRecoveredCatalog(), createIndex(HOLD_END_SEQ_NO - 1));

        ExportTarget target = createTarget(createIndex(RECOVERED_SEQ_NO), true);
        target.prepareIndex();

        assertThat(target.areDeletesFinal()).isTrue();
    }

    @Test
    void expectsRelistingsButKeepsDeletesFinalIfTheFormerHomeHasResetAllowRecreate() throws IOException {
        setHomeState(createRecoveredCatalog(), INDEX);
        var index = new IndexMetadata(INDEX.id(), "items", List.of(), Map.of(), null)
                .withChanges(ChangePositions.NONE.recordSettings(List.of("allow_recreate"), EXPORT_SEQ_NO));
        exportedCatalog = EncodedCatalog.encodeCatalog(EMPTY_CATALOG.withIndexes(List.of(index)));
        addRoute("/_history/catalog/_recover", 200, EncodedCatalog.encodeCatalog(createRecoveredCatalog()));

        ExportTarget target = createTarget(true);
        target.prepareIndex();

        assertThat(target.isRecreationExcluded()).isFalse();
        assertThat(target.areDeletesFinal()).isTrue();
    }

    @Test
    void doesNotMergeASuccessorIntoAnIndexThatAClientCreatedDuringTheHold() throws IOException {
        setHomeState(createRecoveredCatalog(), createIndex(HOLD_END_SEQ_NO - 1));
        addRoute(
                "/_history/changes",
                200,
                Json.MAPPER
                        .createObjectNode()
                        .put("id", "obsolete")
                        .put("seq_no", HOLD_END_SEQ_NO)
                        .putNull("cursor"));
        addRoute("/items", 409, Map.of());

        assertThatThrownBy(createTarget(createIndex(RECOVERED_SEQ_NO + 1), true)::prepareIndex)
                .hasMessageContainingAll("[obsolete]", "the export replaces it");
    }

    @Test
    void refusesToEndAHoldWithoutTheWritesOfADeletedIndex() throws IOException {
        var orders = new IndexMetadata(2, "orders", List.of(), Map.of(), null);
        Catalog base = EMPTY_CATALOG.withIndexes(List.of(orders));
        Catalog survivor = EMPTY_CATALOG.withDeletedIndexes(List.of(new DeletedIndex(orders, 1, 0, 1_000, 0)));
        unexportedChanges = new UnexportedChanges(
                EncodedCatalog.encodeCatalog(base), EncodedCatalog.encodeCatalog(survivor), List.of(orders.id()), null);
        setHomeState(base.withWriteHold(WriteHold.createForBackup(base, BACKUP_SEQ_NO)), INDEX);
        addRoute("/_write_hold/_check", 200, new CheckWriteHoldRequest.Result(List.of(), Map.of(), "us"));
        ExportTarget target = createTarget(false);

        assertThatThrownBy(target::prepareIndex)
                .hasMessageContainingAll("[orders] were written after the backup", "'recover'");

        gateway.removeContext("/_write_hold/_check");
        addRoute("/_write_hold/_check", 200, new CheckWriteHoldRequest.Result(List.of("eu"), Map.of(), "us"));
        assertThatThrownBy(target::prepareIndex).hasMessageContaining("the regions [eu] have not reported");
    }

    @Test
    void continuesAfterAConcurrentLoadHasRepeatedTheLostDeletions() throws IOException {
        Catalog base = createCatalog("{}");
        WriteHold hold = WriteHold.createForBackup(base, BACKUP_SEQ_NO);
        unexportedChanges = new UnexportedChanges(
                EncodedCatalog.encodeCatalog(base), EncodedCatalog.encodeCatalog(EMPTY_CATALOG), List.of(), null);
        setHomeState(base.withWriteHold(hold), INDEX);
        ExportTarget target = createTarget(createIndex(BACKUP_SEQ_NO + 1), true);
        setHomeState(EMPTY_CATALOG.withWriteHold(hold));
        addRoute("/_history/catalog/_compare", 200, new CompareCatalogRequest.Result(List.of()));
        addRoute("/items", 200, Map.of());

        target.prepareIndex();

        assertThat(messages).containsExactly("created index [items]");
    }

    @Test
    void namesAnAliasThatWasRevertedAfterAnEarlierExport() throws IOException {
        var index = new IndexMetadata(INDEX.id(), "items", List.of(), Map.of(), null)
                .withChanges(ChangePositions.NONE.recordAliases(List.of("sale"), EXPORT_SEQ_NO));
        exportedCatalog = EncodedCatalog.encodeCatalog(EMPTY_CATALOG.withIndexes(List.of(index)));
        gateway.removeContext("/_history/home");
        addHomeRoute(
                new ServedIndex(INDEX.id(), "items", List.of("sale"), INDEX.settings(), INDEX.mappings(), 0L, Map.of()),
                ChangePositions.NONE.recordAliases(List.of("sale"), HOME_SEQ_NO));

        assertThatThrownBy(createTarget(true)::finishIndex).hasMessageContaining("lacked the alias [sale]");
    }

    @Test
    void refusesToEndAHoldWithTheCatalogChangesAfterANewerBackup() throws IOException {
        afterSeqNo = BACKUP_SEQ_NO + 1;
        ServedIndex wholeIndex = createIndex(afterSeqNo + 1);
        EncodedCatalog unchanged = EncodedCatalog.encodeCatalog(EMPTY_CATALOG);
        unexportedChanges = new UnexportedChanges(unchanged, unchanged, List.of(), null);
        setHomeState(EMPTY_CATALOG, INDEX);
        createTarget(wholeIndex, true);
        setHomeState(EMPTY_CATALOG.withWriteHold(WriteHold.createForBackup(EMPTY_CATALOG, BACKUP_SEQ_NO)), INDEX);

        assertThatThrownBy(() -> createTarget(wholeIndex, true)).hasMessageContaining("restore the backup");
    }

    @Test
    void refusesDeletesThatWereDerivedFromAnOlderBackup() throws IOException {
        reportLostHistory(EXPORT_SEQ_NO);
        lastMissingSeqNo = BACKUP_SEQ_NO + 1;
        createTarget(false);
        afterSeqNo = BACKUP_SEQ_NO - 1;

        assertThatThrownBy(() -> createTarget(false)).hasMessageContaining("the backup from which home was restored");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotPurgeAnIndexThatClientsWroteBeforeALateHold(boolean hasWrites) throws IOException {
        Catalog base = EMPTY_CATALOG.withIndexes(List.of(new IndexMetadata(2, "orders", List.of(), Map.of(), null)));
        unexportedChanges = new UnexportedChanges(
                EncodedCatalog.encodeCatalog(base), EncodedCatalog.encodeCatalog(EMPTY_CATALOG), List.of(), null);
        setHomeState(base.withWriteHold(WriteHold.WITHOUT_BACKUP), INDEX);
        ObjectNode changes = Json.MAPPER.createObjectNode().putNull("cursor");
        addRoute(
                "/_history/changes", 200, hasWrites ? changes.put("id", "order").put("seq_no", HOME_SEQ_NO) : changes);
        addRoute(
                "/_history/catalog/_compare",
                200,
                new CompareCatalogRequest.Result(List.of("index [orders] was deleted for good")));
        addRoute("/_history/catalog/_recover", 200, EncodedCatalog.encodeCatalog(base));

        createTarget(true).prepareIndex();

        CatalogTransition sent =
                Json.MAPPER.readValue(requestBodiesByPath.get("/_history/catalog/_recover"), CatalogTransition.class);
        assertThat(sent.base().decodeCatalog().indexes()).hasSize(hasWrites ? 0 : 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotReplaceTheLayoutOfAnIndexThatClientsWroteBeforeALateHold(boolean hasWrites) throws IOException {
        Catalog home = createCatalog("{}").withWriteHold(WriteHold.WITHOUT_BACKUP);
        exportedCatalog =
                EncodedCatalog.encodeCatalog(createCatalog("{\"properties\":{\"size\":{\"type\":\"long\"}}}"));
        baseCatalog = EncodedCatalog.encodeCatalog(createCatalog("{}"));
        setHomeState(home, INDEX);
        ObjectNode changes = Json.MAPPER.createObjectNode().putNull("cursor");
        addRoute("/_history/changes", 200, hasWrites ? changes.put("id", "coat").put("seq_no", HOME_SEQ_NO) : changes);
        addRoute("/_history/catalog/_recover", 200, EncodedCatalog.encodeCatalog(home));

        createTarget(true).prepareIndex();

        CatalogTransition sent =
                Json.MAPPER.readValue(requestBodiesByPath.get("/_history/catalog/_recover"), CatalogTransition.class);
        assertThat(sent.survivor().decodeCatalog().indexes()).hasSize(hasWrites ? 0 : 1);
    }

    private static Catalog createCatalog(String mappingsJson) {
        var generation =
                new Generation(1, 1, new Layout(1, 0, false, "{}", mappingsJson), Generation.Source.HOME, Map.of());
        return EMPTY_CATALOG.withIndexes(
                List.of(new IndexMetadata(INDEX.id(), "items", List.of(generation), Map.of("us", 1), null)));
    }

    private static Catalog createRecoveredCatalog() {
        return EMPTY_CATALOG.withLastRecovery(
                new CompletedRecovery(BACKUP_SEQ_NO, RECOVERED_SEQ_NO, HOLD_END_SEQ_NO, null));
    }

    private void setHomeState(Catalog catalog, ServedIndex... indexes) {
        var epochs = LOST_HISTORY.appendEpoch(8, BACKUP_SEQ_NO + 1).epochs();
        gateway.removeContext("/_history/home");
        addRoute(
                "/_history/home",
                200,
                new RegionHistory(
                        "us",
                        HOME_SEQ_NO,
                        epochs,
                        epochs,
                        List.of(),
                        List.of(),
                        List.of(indexes),
                        Map.of(),
                        EncodedCatalog.encodeCatalog(catalog)));
    }

    static ServedIndex createIndex(long id) {
        return new ServedIndex(
                id, "items", List.of(), Json.MAPPER.createObjectNode(), Json.MAPPER.createObjectNode(), 0L, Map.of());
    }

    private void addHomeRoute(ChangePositions changes) {
        addHomeRoute(INDEX, changes);
    }

    private void addHomeRoute(ServedIndex index, ChangePositions changes) {
        var epochs = LOST_HISTORY.appendEpoch(8, BACKUP_SEQ_NO + 1).epochs();
        addRoute(
                "/_history/home",
                200,
                new RegionHistory(
                        "us",
                        HOME_SEQ_NO,
                        epochs,
                        epochs,
                        List.of(),
                        List.of(),
                        List.of(index),
                        Map.of(INDEX.id(), changes),
                        null));
    }

    private void reportLostHistory(long watermark) {
        addRoute(
                "/_write_hold/_check",
                200,
                Map.of("lostSeqNosByRegion", watermark > EXPORT_SEQ_NO ? Map.of("eu", watermark) : Map.of()));
        addRoute(
                "/_replication",
                200,
                Map.of(
                        "regions",
                        Map.of(
                                "us", Map.of("state", "live", "history_mismatch", false, "watermark", HOME_SEQ_NO),
                                "eu",
                                        Map.of(
                                                "state",
                                                "unreachable",
                                                "history_mismatch",
                                                true,
                                                "watermark",
                                                watermark))));
    }

    private void addRoute(String path, int status, Object response) {
        gateway.createContext(path, exchange -> {
            requestBodiesByPath.put(path, exchange.getRequestBody().readAllBytes());
            byte[] body = Json.MAPPER.writeValueAsBytes(response);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
    }

    private ExportTarget createTarget(boolean allowsMissingWrites) throws IOException {
        return createTarget(INDEX, allowsMissingWrites);
    }

    private ExportTarget createTarget(ServedIndex index, boolean allowsMissingWrites) throws IOException {
        var header = new ExportHeader(
                ExportHeader.FORMAT_VERSION,
                afterSeqNo,
                EXPORT_SEQ_NO,
                LOST_HISTORY.epochs(),
                index,
                BACKUP_SEQ_NO,
                INDEX,
                List.of(),
                Map.of(),
                List.of("items"),
                false,
                null,
                null,
                exportedCatalog,
                baseCatalog,
                List.of(),
                0,
                lastMissingSeqNo,
                unexportedChanges,
                false);
        URI url = URI.create("http://127.0.0.1:" + gateway.getAddress().getPort());
        return new ExportTarget(
                client.openTarget(url), Json.MAPPER.valueToTree(header), "items", allowsMissingWrites, messages::add);
    }
}
