package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.EpochCause;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.protocol.home.ExportCoverage;
import dev.tidemark.protocol.home.RecordLoadedExportRequest;
import dev.tidemark.protocol.home.ReleaseWriteHoldRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A region refuses a {@code min_watermark} without an epoch if home's history has skipped that position. */
class SkippedPositionsTest {
    private static final long CLOCK_SEQ_NO = 1_000_000;
    private static final long EXPORT_SEQ_NO = 500;

    private final SimulatedHome home = new SimulatedHome(1, Map.of());
    private AppliedState saved;

    @BeforeEach
    void createIndex() {
        home.createIndex("items", "{}");
        home.simulation.runFor(Duration.ofSeconds(1));
        saved = home.getApplied();
        home.unusedSeqNo = CLOCK_SEQ_NO;
    }

    @Test
    void skipsEveryPositionThatAPossibleRollbackMayHaveLost() {
        home.epochCause = EpochCause.POSSIBLE_ROLLBACK;
        home.changeLeader();
        home.simulation.runFor(Duration.ofSeconds(1));

        assertFirstSkippedPosition(saved.seqNo() + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipsThePositionsAfterABackupUntilTheirExportsAreLoaded(boolean allowsMissingWrites) {
        restoreBackup();
        assertFirstSkippedPosition(saved.seqNo() + 1);

        var coverage = new ExportCoverage(
                saved.catalog().history().epochs(), EXPORT_SEQ_NO, null, "us", null, allowsMissingWrites);
        List<String> indexNames = List.of("items", "orders");
        home.call(new RecordLoadedExportRequest("orders", indexNames, saved.seqNo(), coverage));
        assertFirstSkippedPosition(saved.seqNo() + 1);

        home.call(new RecordLoadedExportRequest("items", indexNames, saved.seqNo(), coverage));
        assertFirstSkippedPosition((allowsMissingWrites ? saved.seqNo() : EXPORT_SEQ_NO) + 1);
    }

    @Test
    void keepsThePositionsSkippedIfTheOperatorDeclinesTheExports() {
        restoreBackup();
        home.call(new ReleaseWriteHoldRequest());

        assertFirstSkippedPosition(saved.seqNo() + 1);
    }

    private void restoreBackup() {
        long seqNo = saved.seqNo() + 1;
        Catalog restored = saved.catalog()
                .withSeqNo(seqNo)
                .withHistory(saved.catalog().extendHistory(7, seqNo, EpochCause.RESTORE))
                .withWriteHold(WriteHold.createForBackup(saved.catalog(), saved.seqNo()));
        home.restoreState(new AppliedState(
                saved.position(), seqNo + 1, new Tick(seqNo + 1, saved.tick().number() + 1, seqNo), restored));
        home.simulation.runFor(Duration.ofSeconds(5));
        LinkStatus link =
                new LinkStatus(null, "us", List.of(), home.getApplied().seqNo(), 0, 0, 0, false);
        for (String region : restored.topology().listRegions()) {
            home.call(new RegionReport(
                    new RegionStatus(region, region + "-1", Tick.ZERO, null, Map.of(), link, Map.of(), List.of())));
        }
    }

    private void assertFirstSkippedPosition(long seqNo) {
        home.simulation.runFor(Duration.ofSeconds(1));
        History history = home.getApplied().catalog().history();
        assertThat(LongStream.of(1, seqNo - 1, seqNo, CLOCK_SEQ_NO - 1, CLOCK_SEQ_NO)
                        .filter(history::hasSkipped))
                .containsExactly(seqNo, CLOCK_SEQ_NO - 1);
    }
}
