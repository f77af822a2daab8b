package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.LegacyEpochs;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.protocol.home.ReleaseWriteHoldRequest;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResponse;
import dev.tidemark.protocol.home.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostWriteDetectorTest {
    private static final long CLOCK_SEQ_NO = 1_000_000;

    private final SimulatedHome home = new SimulatedHome(1, Map.of());

    @BeforeEach
    void createIndex() {
        home.createIndex("items", "{}");
        home.unusedSeqNo = CLOCK_SEQ_NO;
        startAfterRollback();
    }

    @Test
    void refusesAWriteThatArrivesBeforeTheReportOfLostWrites() {
        CompletableFuture<WriteResponse> response = sendWrite();
        home.simulation.runFor(Duration.ofSeconds(1));
        sendReport("eu", 500, true);

        assertRefused(response);
        home.changeLeader();
        assertRefused(sendWrite());
    }

    @Test
    void beginsOneHoldForEachLoss() {
        sendReport("eu", 500, true);
        home.call(new ReleaseWriteHoldRequest());
        home.changeLeader();
        sendReport("us", 600, true);
        assertSaved(sendWrite());

        startAfterRollback();
        sendReport("eu", CLOCK_SEQ_NO + 500, true);
        assertRefused(sendWrite());
    }

    @Test
    void savesAWriteOnceEveryRegionFollowsHome() {
        CompletableFuture<WriteResponse> response = sendWrite();
        for (String region : home.getApplied().catalog().topology().listRegions()) {
            home.simulation.runFor(Duration.ofMillis(200));
            assertThat(response).isNotDone();
            sendReport(region, home.getApplied().seqNo(), false);
        }
        home.simulation.runFor(Duration.ofMillis(200));

        assertThat(response).isCompleted();
        assertSaved(response);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesWithoutAnUnreachableRegionUntilItReportsLostWrites(boolean changesLeader) {
        assertSaved(sendWrite());
        if (changesLeader) {
            home.mayHaveLostHistory = false;
            home.changeLeader();
        }
        assertSaved(sendWrite());
        sendReport("eu", 500, true);

        assertRefused(sendWrite());
    }

    @Test
    void beginsNoHoldInARunningHomeWhoseLastRollbackHadOne() {
        sendReport("eu", 500, true);
        home.call(new ReleaseWriteHoldRequest());
        assertSaved(sendWrite());
        sendReport("us", 2 * CLOCK_SEQ_NO, true);

        assertSaved(sendWrite());
    }

    @Test
    void beginsAHoldAfterAWriteThatFailed() {
        WriteOperation operation =
                new WriteOperation(WriteOperation.Type.INDEX, "missing", "sold", SimulatedHome.encodeJson("{}"), null);
        assertThat(home.write(operation).getFirst().error()).isNotNull();
        sendReport("eu", 500, true);

        assertRefused(sendWrite());
    }

    @Test
    void beginsAHoldAfterANoop() {
        assertSaved(sendWrite());
        startAfterRollback();
        WriteOperation update = new WriteOperation(
                WriteOperation.Type.UPDATE, "items", "sold", SimulatedHome.encodeJson("{'doc':{}}"), null);
        assertThat(home.write(update).getFirst().outcome()).isEqualTo(WriteResult.Outcome.NOOP);
        sendReport("eu", CLOCK_SEQ_NO + 500, true);

        assertRefused(sendWrite());
    }

    /** The relay's log follows home, and only a position that its region has served is lost. */
    @Test
    void beginsOneHoldForALostPositionThatARegionHasServed() {
        sendServedPosition(new History.Position(500, -1));
        assertRefused(sendWrite());
        home.call(new ReleaseWriteHoldRequest());

        sendServedPosition(new History.Position(500, -1));
        assertSaved(sendWrite());
    }

    private void sendServedPosition(History.Position served) {
        long seqNo = home.getApplied().seqNo();
        LinkStatus link = new LinkStatus(null, "us", List.of(), seqNo, 0, 0, 0, true);
        RegionStatus status = new RegionStatus("eu", "eu-1", Tick.ZERO, null, Map.of(), link, Map.of(), List.of());
        List<History.Position> positions =
                List.of(home.getApplied().catalog().history().findPosition(seqNo), served);
        home.call(new RegionReport(status, 0, List.of(), Map.of(), 0, positions, false, false));
    }

    private void startAfterRollback() {
        home.simulation.runFor(Duration.ofSeconds(1));
        AppliedState saved = home.getApplied();
        History history =
                saved.catalog().history().appendEpoch(LegacyEpochs.createRollbackEpochId(saved.seqNo()), saved.seqNo());
        home.restoreState(new AppliedState(
                saved.position(), saved.seqNo(), saved.tick(), saved.catalog().withHistory(history)));
    }

    private CompletableFuture<WriteResponse> sendWrite() {
        return home.send(new WriteRequest(List.of(
                new WriteOperation(WriteOperation.Type.INDEX, "items", "sold", SimulatedHome.encodeJson("{}"), null))));
    }

    private void sendReport(String region, long receivedSeqNo, boolean historyMismatch) {
        LinkStatus link = new LinkStatus(null, "us", List.of(), receivedSeqNo, 0, 0, 0, historyMismatch);
        home.call(new RegionReport(
                new RegionStatus(region, region + "-1", Tick.ZERO, null, Map.of(), link, Map.of(), List.of())));
    }

    private void assertSaved(CompletableFuture<WriteResponse> response) {
        assertThat(home.awaitResponse(response).results().getFirst().seqNo()).isGreaterThan(CLOCK_SEQ_NO);
    }

    private void assertRefused(CompletableFuture<WriteResponse> response) {
        assertThatThrownBy(() -> home.awaitResponse(response)).hasMessageContaining(WriteHold.DESCRIPTION);
    }
}
