package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.LegacyEpochs;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.protocol.home.ReleaseWriteHoldRequest;
import dev.tidemark.protocol.home.WriteOperation;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostHistoryGuardTest {
    private static final long CLOCK_SEQ_NO = 1_800_000_000_000_000L;

    private final SimulatedHome home = new SimulatedHome(1, Map.of());

    @ParameterizedTest
    @ValueSource(strings = {"following", "silent", "mismatch", "disconnected", "ahead", "behind"})
    void skipsPositionsBeforeTheFirstWriteUnlessEveryRegionFollows(String lastRegionState) {
        home.unusedSeqNo = CLOCK_SEQ_NO;
        home.createIndex("listings", "{}");
        long headSeqNo = home.getApplied().seqNo();
        List<String> regions = home.getApplied().catalog().topology().listRegions();
        regions.subList(0, regions.size() - 1).forEach(region -> sendReport(region, "us", headSeqNo, false));
        switch (lastRegionState) {
            case "following" -> sendReport(regions.getLast(), "us", headSeqNo, false);
            case "mismatch" -> sendReport(regions.getLast(), "us", headSeqNo, true);
            case "disconnected" -> sendReport(regions.getLast(), null, headSeqNo, false);
            case "ahead" -> sendReport(regions.getLast(), "us", headSeqNo + 100, false);
            case "behind" -> sendReport(regions.getLast(), "us", 0, false);
            default -> {}
        }
        if (lastRegionState.equals("mismatch")) {
            home.call(new ReleaseWriteHoldRequest());
        }

        assertThat(writeDocument() > CLOCK_SEQ_NO).isEqualTo(!lastRegionState.equals("following"));
        home.unusedSeqNo = 2 * CLOCK_SEQ_NO;
        assertThat(writeDocument()).isLessThan(CLOCK_SEQ_NO + 10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesAtTheClockInTheFirstTermAfterARestore(boolean skipsPositions) {
        home.unusedSeqNo = CLOCK_SEQ_NO;
        home.createIndex("listings", "{}");
        AppliedState saved = home.getApplied();
        long seqNo = saved.seqNo() + (skipsPositions ? History.SKIPPED_SEQ_NO_COUNT : 2);
        History history = saved.catalog().history().appendEpoch(7, saved.seqNo() + 1);
        Catalog catalog = Catalog.create(
                seqNo,
                skipsPositions ? history : history.appendEpoch(7, seqNo),
                saved.catalog().topology(),
                List.of(),
                saved.catalog().settings());
        home.restoreState(new AppliedState(
                saved.position(), seqNo + 1, new Tick(seqNo + 1, saved.tick().number() + 1, seqNo), catalog));
        assertThat(home.createIndex("first", "{}").catalog().seqNo()).isEqualTo(CLOCK_SEQ_NO + 2);

        home.unusedSeqNo = 2 * CLOCK_SEQ_NO;
        home.changeLeader();
        Catalog latest = home.createIndex("second", "{}").catalog();
        assertThat(latest.seqNo()).isEqualTo(CLOCK_SEQ_NO + 6);
        assertThat(latest.history().findRestoreSeqNo(latest.seqNo())).isEqualTo(saved.seqNo() + 1);
    }

    @Test
    void skipsPositionsAfterAPossibleRollbackAlthoughEveryKnownRegionFollows() {
        home.unusedSeqNo = CLOCK_SEQ_NO;
        home.createIndex("first", "{}");
        AppliedState saved = home.getApplied();
        History history = History.EMPTY.appendEpoch(LegacyEpochs.createRollbackEpochId(7), 1);
        home.restoreState(new AppliedState(
                saved.position(),
                saved.seqNo(),
                saved.tick(),
                Catalog.create(
                        saved.catalog().seqNo(),
                        history,
                        saved.catalog().topology(),
                        List.of(),
                        saved.catalog().settings())));
        home.createIndex("listings", "{}");
        saved.catalog()
                .topology()
                .listRegions()
                .forEach(region -> sendReport(region, "us", home.getApplied().seqNo(), false));

        assertThat(writeDocument()).isGreaterThan(CLOCK_SEQ_NO);
    }

    @Test
    void skipsPastAReportedLostHistoryThatIsAheadOfTheClock() {
        home.unusedSeqNo = CLOCK_SEQ_NO;
        home.createIndex("listings", "{}");
        sendReport("us", null, 2 * CLOCK_SEQ_NO, true);
        home.call(new ReleaseWriteHoldRequest());

        assertThat(writeDocument()).isGreaterThan(2 * CLOCK_SEQ_NO + History.SKIPPED_SEQ_NO_COUNT);
    }

    @Test
    void keepsPositionsExactAsDoublesUnderAWrongClock() {
        assertThat(LostHistoryGuard.computeUnusedSeqNo(Instant.ofEpochSecond(1_800_000_000)))
                .isEqualTo(CLOCK_SEQ_NO);
        assertThat(LostHistoryGuard.computeUnusedSeqNo(Instant.parse("9999-01-01T00:00:00Z")))
                .isEqualTo(1L << 52);
    }

    private long writeDocument() {
        return home.write(new WriteOperation(
                        WriteOperation.Type.INDEX, "listings", "1", SimulatedHome.encodeJson("{}"), null))
                .getFirst()
                .seqNo();
    }

    private void sendReport(String region, String parentRegion, long receivedSeqNo, boolean historyMismatch) {
        LinkStatus link = new LinkStatus(null, parentRegion, List.of(), receivedSeqNo, 0, 0, 0, historyMismatch);
        home.call(new RegionReport(
                new RegionStatus(region, region + "-1", Tick.ZERO, null, Map.of(), link, Map.of(), List.of())));
    }
}
