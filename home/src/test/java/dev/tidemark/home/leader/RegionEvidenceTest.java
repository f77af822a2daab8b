package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CompletedRecovery;
import dev.tidemark.core.catalog.EpochCause;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.protocol.home.CheckWriteHoldRequest;
import dev.tidemark.protocol.home.CompleteWriteHoldRequest;
import dev.tidemark.protocol.home.ExportCoverage;
import dev.tidemark.protocol.home.GetReplicationRequest;
import dev.tidemark.protocol.home.RecordLoadedExportRequest;
import dev.tidemark.protocol.home.ReseedRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Home is {@code us}, and its topology also has {@code eu}. */
class RegionEvidenceTest {
    private static final long EXPORT_SEQ_NO = 500;
    private static final ExportCoverage NO_EXPORT = ExportCoverage.createEmpty("us", false);

    private final SimulatedHome home = new SimulatedHome(1, Map.of());
    private History lostHistory = History.EMPTY;
    private long backupSeqNo;
    private long servedSeqNo;
    private boolean lacksGatewayReports;

    @BeforeEach
    void restoreHome() {
        home.createIndex("items", "{}");
        home.simulation.runFor(Duration.ofSeconds(1));
        AppliedState saved = home.getApplied();
        lostHistory = saved.catalog().history();
        backupSeqNo = saved.seqNo();
        WriteHold hold = WriteHold.createForBackup(saved.catalog(), backupSeqNo);
        home.restoreState(new AppliedState(
                saved.position(), backupSeqNo, saved.tick(), saved.catalog().withWriteHold(hold)));
        home.simulation.runFor(Duration.ofSeconds(5));
        reportFollower("us-1");
    }

    @Test
    void endsTheHoldOnceEveryRegionFollowsHome() {
        assertUnknown("[eu]", () -> completeHold(NO_EXPORT));
        reportFollower("eu-1");

        assertThat(completeHold(NO_EXPORT)).isNull();
    }

    @Test
    void keepsTheHoldWhileEveryRelayOfARegionLacksAGatewaysReport() {
        home.epochCause = EpochCause.POSSIBLE_ROLLBACK;
        home.changeLeader();
        home.simulation.runFor(Duration.ofSeconds(5));
        reportFollower("eu-1");
        lacksGatewayReports = true;
        reportFollower("us-1");
        assertUnknown("[us]", () -> completeHold(NO_EXPORT));

        lacksGatewayReports = false;
        reportFollower("us-2");
        assertThat(completeHold(NO_EXPORT)).isNull();
    }

    @Test
    void keepsTheHoldAfterAReseedHasDiscardedTheLostWrites() {
        reportLostWrites(EXPORT_SEQ_NO, "eu-1", "eu-2");
        home.call(new ReseedRequest());
        List.of("us-1", "eu-1", "eu-2").forEach(this::reportFollower);

        assertThatThrownBy(() -> completeHold(NO_EXPORT)).hasMessageContaining("only its exports");
        assertThat(recordLoad("items", createCoverage(EXPORT_SEQ_NO), "items")).isNull();
    }

    /** The lost home's clock was ahead. The emptied relay follows home, and only a gateway or an index node has the lost position. */
    @Test
    void reseedsAboveAServedPositionThatExceedsTheClock() {
        long lostSeqNo = 1L << 52;
        LinkStatus link = new LinkStatus(null, "us", List.of(), backupSeqNo, 0, 0, 0, true);
        var status = new RegionStatus("eu", "eu-1", Tick.ZERO, null, Map.of(), link, Map.of(), List.of());
        List<History.Position> heldPositions = List.of(lostHistory.findPosition(lostSeqNo));
        RegionReport report = new RegionReport(status, 0, List.of(), Map.of(), 0, heldPositions, false, false);
        // The first loss begins a hold above its own position, and a later report begins no second one.
        reportLostWrites(EXPORT_SEQ_NO, "eu-2");
        home.simulation.runFor(Duration.ofMillis(100));
        home.call(report);

        assertThat(home.call(new ReseedRequest()).catalog().history().reseedSeqNo())
                .isGreaterThan(lostSeqNo);
    }

    @Test
    void distrustsAReportThatPrecedesTheComparisonOfTheHistories() {
        // Home's own positions include this one.
        sendReport("eu-1", lostHistory.findPosition(home.getApplied().seqNo()), false);

        assertUnknown("[eu]", () -> completeHold(NO_EXPORT));
    }

    @Test
    void keepsTheHoldForARegionThatTheBackupLacks() {
        reportFollower("eu-1");
        assertUnknown("[asia]", () -> completeHold(NO_EXPORT.withGatewayRegion("asia")));
        reportLostWrites(EXPORT_SEQ_NO, "asia-1");

        assertRefuted("[asia]", () -> completeHold(NO_EXPORT));
        assertRefuted("[asia]", () -> completeHold(ExportCoverage.createEmpty("us", true)));
        assertThat(recordLoad("items", createCoverage(EXPORT_SEQ_NO), "items")).isNull();
    }

    @Test
    void awaitsARegionThatOnlyTheConfigurationNames() {
        configureAddedRegion();
        assertUnknown("[asia]", () -> completeHold(NO_EXPORT));
        assertThatThrownBy(() -> completeHold(NO_EXPORT)).hasMessageContainingAll("'export'", "cluster.yaml");
        var earlierExport = new ExportCoverage(
                lostHistory.epochs(), EXPORT_SEQ_NO, Map.of("eu", List.of("eu-1")), "us", null, false);
        assertUnknown("[asia]", () -> recordLoad("items", earlierExport, "items"));

        assertThat(completeHold(ExportCoverage.createEmpty("us", true))).isNull();
    }

    @Test
    void takesTheExportOfAConfiguredRegionForItsReport() {
        configureAddedRegion();
        List<String> relays = List.of("asia-1", "asia-2", "asia-3");
        var coverage =
                new ExportCoverage(lostHistory.epochs(), EXPORT_SEQ_NO, Map.of("asia", relays), "us", null, false);

        assertThat(recordLoad("items", coverage.withCoveredRelays(relays), "items"))
                .isNull();
    }

    /** Every member has reported afterwards. */
    private void configureAddedRegion() {
        home.configuredRegions = List.of("us", "eu", "asia");
        home.changeLeader();
        home.simulation.runFor(Duration.ofSeconds(5));
        List.of("us-1", "eu-1").forEach(this::reportFollower);
    }

    @Test
    void keepsTheHoldForRelaysThatTheBackupLacks() {
        reportLostWrites(EXPORT_SEQ_NO, "eu-4", "eu-5");
        reportFollower("eu-1");

        assertRefuted("[eu]", () -> completeHold(NO_EXPORT));
        assertThat(home.call(new GetReplicationRequest()).regions().get("eu").historyMismatch())
                .isTrue();
    }

    @Test
    void awaitsTheRelaysThatTheExportNames() {
        reportFollower("eu-1");
        var coverage = new ExportCoverage(
                lostHistory.epochs(), EXPORT_SEQ_NO, Map.of("eu", List.of("eu-4", "eu-5", "eu-6")), "us", null, false);
        reportLostWrites(EXPORT_SEQ_NO, "eu-4");
        assertUnknown("[eu]", () -> recordLoad("items", coverage, "items"));
        reportLostWrites(EXPORT_SEQ_NO, "eu-5");

        assertThat(recordLoad("items", coverage, "items")).isNull();
    }

    @Test
    void takesTheLogsOfARegionThatTheBackupLacksForItsReport() {
        var relaysByRegion =
                Map.of("eu", List.of("eu-1", "eu-2", "eu-3"), "asia", List.of("asia-1", "asia-2", "asia-3"));
        var coverage = new ExportCoverage(lostHistory.epochs(), EXPORT_SEQ_NO, relaysByRegion, "us", null, false);
        assertUnknown("[asia, eu]", () -> completeHold(coverage.withCoveredRelays(List.of("asia-1", "eu-1", "eu-2"))));
        reportLostWrites(EXPORT_SEQ_NO, "eu-1", "eu-2");

        assertThat(completeHold(coverage.withCoveredRelays(List.of("asia-1", "asia-2"))))
                .isNull();
    }

    @Test
    void awaitsALoadedIndexAgainAfterALongerExport() {
        reportLostWrites(EXPORT_SEQ_NO, "eu-1", "eu-2");
        recordLoad("items", createCoverage(EXPORT_SEQ_NO), "items", "orders");

        assertThat(recordLoad("orders", createCoverage(EXPORT_SEQ_NO + 1), "items", "orders"))
                .extracting(WriteHold::pendingIndexNames)
                .isEqualTo(List.of("items"));
    }

    @Test
    void awaitsTheFirstReportsOfANewTerm() {
        home.changeLeader();
        home.createIndex("other", "{}");
        reportFollower("us-1");
        reportFollower("eu-1");

        assertThat(home.call(new CheckWriteHoldRequest(NO_EXPORT)).unknownRegions())
                .isNotEmpty();
    }

    @Test
    void refusesAnOutdatedExportUnlessTheOperatorAcceptsTheLoss() {
        assertUnknown("[eu]", () -> recordLoad("items", createCoverage(EXPORT_SEQ_NO), "items"));
        reportLostWrites(EXPORT_SEQ_NO + 1, "eu-1", "eu-2");
        assertRefuted("[eu]", () -> recordLoad("items", createCoverage(EXPORT_SEQ_NO), "items"));

        var accepted = new ExportCoverage(lostHistory.epochs(), EXPORT_SEQ_NO, null, "us", null, true);
        assertThat(recordLoad("items", accepted, "items")).isNull();
    }

    @Test
    void refusesALongerExportOfAnotherHistory() {
        History.Position position = lostHistory.appendEpoch(77, EXPORT_SEQ_NO).findPosition(EXPORT_SEQ_NO);
        List.of("eu-1", "eu-2").forEach(relay -> sendReport(relay, position, true));

        assertRefuted("[eu]", () -> recordLoad("items", createCoverage(2 * EXPORT_SEQ_NO), "items"));
    }

    @Test
    void awaitsALoadedIndexAgainAfterAReportBeyondItsExport() {
        recordLoad("items", createCoverage(EXPORT_SEQ_NO), "items", "orders");
        reportLostWrites(EXPORT_SEQ_NO + 1, "eu-1", "eu-2");

        assertThat(recordLoad("orders", createCoverage(EXPORT_SEQ_NO + 1), "items", "orders")
                        .pendingIndexNames())
                .containsExactly("items");
        assertThat(recordLoad("items", createCoverage(EXPORT_SEQ_NO + 1), "items", "orders"))
                .isNull();
    }

    @Test
    void refusesAnExportWithAGapThatARegionServes() {
        ExportCoverage coverage = createCoverage(EXPORT_SEQ_NO).withGapSeqNo(EXPORT_SEQ_NO - 100);
        assertUnknown("[eu]", () -> recordLoad("items", coverage, "items", "orders"));
        servedSeqNo = EXPORT_SEQ_NO - 1;
        reportLostWrites(EXPORT_SEQ_NO, "eu-1", "eu-2");

        assertRefuted("[eu]", () -> recordLoad("items", coverage, "items"));
        assertThat(recordLoad("items", coverage.withGapSeqNo(servedSeqNo), "items"))
                .isNull();
    }

    @Test
    void recordsWhatTheRecoveryHasLoaded() {
        reportLostWrites(EXPORT_SEQ_NO, "eu-1", "eu-2");
        var directories = new CompletedRecovery.Directories("/backup", "/exports");

        Catalog catalog = home.call(new CompleteWriteHoldRequest(
                        createCoverage(EXPORT_SEQ_NO).withDirectories(directories)))
                .catalog();

        assertThat(catalog.lastRecovery())
                .isEqualTo(new CompletedRecovery(backupSeqNo, EXPORT_SEQ_NO, catalog.seqNo(), directories));
    }

    private ExportCoverage createCoverage(long seqNo) {
        return new ExportCoverage(lostHistory.epochs(), seqNo, null, "us", null, false);
    }

    private @Nullable WriteHold completeHold(ExportCoverage coverage) {
        return home.call(new CompleteWriteHoldRequest(coverage)).catalog().writeHold();
    }

    private @Nullable WriteHold recordLoad(String indexName, ExportCoverage coverage, String... regionIndexNames) {
        return home.call(new RecordLoadedExportRequest(indexName, List.of(regionIndexNames), backupSeqNo, coverage))
                .catalog()
                .writeHold();
    }

    private void reportFollower(String relay) {
        AppliedState applied = home.getApplied();
        sendReport(relay, applied.catalog().history().findPosition(applied.seqNo()), false);
    }

    private void reportLostWrites(long seqNo, String... relays) {
        List.of(relays).forEach(relay -> sendReport(relay, lostHistory.findPosition(seqNo), true));
    }

    private void sendReport(String relay, History.Position logEnd, boolean historyMismatch) {
        LinkStatus link = new LinkStatus(null, "us", List.of(), logEnd.seqNo(), 0, 0, 0, historyMismatch);
        String region = relay.substring(0, relay.indexOf('-'));
        var status =
                new RegionStatus(region, relay, new Tick(servedSeqNo, 0, 0), null, Map.of(), link, Map.of(), List.of());
        home.call(new RegionReport(status, 0, List.of(), Map.of(), 0, List.of(logEnd), false, lacksGatewayReports));
    }

    private static void assertUnknown(String regions, Runnable change) {
        assertThatThrownBy(change::run).hasMessageContaining(regions + " have not reported");
    }

    private static void assertRefuted(String regions, Runnable change) {
        assertThatThrownBy(change::run).hasMessageContaining(regions + " hold records through seq_no");
    }
}
