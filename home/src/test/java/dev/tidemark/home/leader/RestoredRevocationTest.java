package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.EpochCause;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.protocol.history.CatalogTransition;
import dev.tidemark.protocol.home.AddNodesRequest;
import dev.tidemark.protocol.home.DeferReseedRequest;
import dev.tidemark.protocol.home.RecoverCatalogRequest;
import dev.tidemark.protocol.home.ReleaseWriteHoldRequest;
import dev.tidemark.protocol.home.ReseedRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lost history has revoked eu-3, which is a member in the backup, and eu-9, which is not. */
class RestoredRevocationTest {
    private static final List<String> REMOVED_NODES = List.of("eu-3", "eu-9");

    private final SimulatedHome home = new SimulatedHome(1, Map.of());
    private long admissionSeqNo;

    @BeforeEach
    void restoreHome() {
        home.createIndex("items", "{}");
        home.simulation.runFor(Duration.ofSeconds(1));
        AppliedState saved = home.getApplied();
        admissionSeqNo = saved.seqNo();
        WriteHold hold = WriteHold.createForBackup(saved.catalog(), saved.seqNo());
        home.restoreState(new AppliedState(
                saved.position(), saved.seqNo(), saved.tick(), saved.catalog().withWriteHold(hold)));
        home.simulation.runFor(Duration.ofSeconds(5));
    }

    @Test
    void repeatsTheRevocationsOfARecoveredCatalog() {
        Catalog base = home.getApplied().catalog().withWriteHold(null);
        Catalog survivor = base.withTopology(base.topology().withRemovedNodes(REMOVED_NODES));

        Catalog catalog = home.call(new RecoverCatalogRequest(CatalogTransition.create(base, survivor, base.seqNo())))
                .catalog();

        assertThat(catalog.topology().removedNodes()).isEqualTo(REMOVED_NODES);
    }

    @Test
    void repeatsTheReportedRevocationsWhenTheExportsAreSkipped() {
        reportMismatch();

        assertThat(home.call(new ReleaseWriteHoldRequest()).catalog().topology().removedNodes())
                .isEqualTo(REMOVED_NODES);
    }

    /** The leader that ends the hold may lack the reports. */
    @Test
    void repeatsTheReportedRevocationsWhenAReseedIsDeferred() {
        reportMismatch();

        assertThat(home.call(new DeferReseedRequest()).catalog().topology().removedNodes())
                .isEqualTo(REMOVED_NODES);
    }

    @Test
    void revokesNonMembersInAReseedAfterTheHold() {
        assertThat(reseedAfterHold()).contains("eu-9");
    }

    @Test
    void revokesMembersInAReseedAfterTheHold() {
        assertThat(reseedAfterHold()).contains("eu-3");
    }

    @Test
    void repeatsTheRevocationsAtTheFirstReportExceptThoseOfLogNodes() {
        reportMismatch(List.of("eu-3", "us-3", "eu-9"), 500);

        assertThat(getTopology().removedNodes()).isEqualTo(REMOVED_NODES);
    }

    /** The lost history ends after the admission if the clock of the restored home is late. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheAccessOfAMemberThatWasAddedAgain(boolean hasLateClock) {
        long lostSeqNo = home.getApplied().seqNo() + (hasLateClock ? 1_000_000 : 0);
        if (hasLateClock) {
            appendRestoreEpoch();
        }
        reportMismatch(REMOVED_NODES, lostSeqNo);
        home.call(new AddNodesRequest(List.of(getTopology().getNode("eu-3"))));
        reportMismatch(REMOVED_NODES, lostSeqNo);
        home.call(new ReleaseWriteHoldRequest());

        assertThat(home.call(new ReseedRequest()).catalog().topology().removedNodes())
                .containsExactly("eu-9");
    }

    @Test
    void revokesAMemberThatWasAddedBeforeTheRestore() {
        NodeSpec gateway = new NodeSpec("eu-9", "eu", List.of(Role.GATEWAY), "eu-9", 1, 0, 2, Map.of());
        home.call(new AddNodesRequest(List.of(gateway)));
        appendRestoreEpoch();
        reportMismatch(List.of("eu-9"), home.getApplied().seqNo());

        assertThat(getTopology().removedNodes()).containsExactly("eu-9");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsTheRevocationsOfARegionThatMissedTheReseed(boolean isAddedAgain) {
        Tick lostPoint = new Tick(home.getApplied().seqNo(), 1, 1);
        reportMismatch(List.of(), 500);
        long reseedSeqNo = home.call(new ReseedRequest()).catalog().seqNo();
        // The relay's log already has the new history, and only its read point is in the lost one.
        LinkStatus link = new LinkStatus(
                null, "us", List.of(), reseedSeqNo, 0, 0, 0, true, true, reseedSeqNo, List.of(), REMOVED_NODES);
        var report =
                new RegionReport(new RegionStatus("eu", "eu-1", lostPoint, null, Map.of(), link, Map.of(), List.of()));

        home.call(report);
        assertThat(getTopology().removedNodes()).isEqualTo(REMOVED_NODES);

        if (isAddedAgain) {
            home.call(new AddNodesRequest(List.of(getTopology().getNode("eu-3"))));
        }
        home.call(report);
        assertThat(getTopology().isRemoved("eu-3")).isEqualTo(!isAddedAgain);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsAnAdmissionThatALaggingRegionLacks(boolean reportsBeforeRecovery) {
        if (reportsBeforeRecovery) {
            reportMismatch(REMOVED_NODES, admissionSeqNo - 1);
            assertThat(getTopology().removedNodes()).isEqualTo(REMOVED_NODES);
        }
        sendReport("us", createLink(List.of("eu-9"), admissionSeqNo));

        recoverAdmission();
        reportMismatch(REMOVED_NODES, admissionSeqNo - 1);

        assertThat(home.call(new ReseedRequest()).catalog().topology().removedNodes())
                .containsExactly("eu-9");
    }

    @Test
    void revokesARecoveredAdmissionAtALaterReport() {
        reportMismatch(REMOVED_NODES, admissionSeqNo - 1);
        sendReport("us", createLink(List.of("eu-9"), admissionSeqNo));
        assertThat(recoverAdmission()).containsExactly("eu-9");

        sendReport("us", createLink(REMOVED_NODES, admissionSeqNo + 1));

        assertThat(getTopology().removedNodes()).containsExactlyInAnyOrderElementsOf(REMOVED_NODES);
    }

    @Test
    void ignoresAnAdmissionThatAReportedRevocationFollows() {
        reportMismatch(List.of("eu-9"), admissionSeqNo);
        sendReport("us", createLink(REMOVED_NODES, admissionSeqNo + 1));

        assertThat(recoverAdmission()).containsExactlyInAnyOrderElementsOf(REMOVED_NODES);
    }

    /** An expected failure: a report has no admissions. Once it passes, keep only the inner assertion. */
    @Test
    void repeatsAnAdmissionWhenTheExportsAreSkipped() {
        reportMismatch(REMOVED_NODES, 500);
        sendReport("us", createLink(List.of("eu-9"), 600));
        List<String> removedNodes =
                home.call(new ReleaseWriteHoldRequest()).catalog().topology().removedNodes();

        assertThatThrownBy(() -> assertThat(removedNodes).doesNotContain("eu-3"))
                .isInstanceOf(AssertionError.class);
    }

    /** Merges a catalog that has added eu-3 again at {@code admissionSeqNo}, and returns the revoked names. */
    private List<String> recoverAdmission() {
        Catalog restored = home.getApplied().catalog().withWriteHold(null);
        Catalog base = restored.withTopology(restored.topology().withRemovedNodes(List.of()));
        Catalog survivor = base.withSeqNo(admissionSeqNo)
                .withTopology(base.topology().recordAdmissions(List.of("eu-3"), admissionSeqNo));
        return home.call(new RecoverCatalogRequest(CatalogTransition.create(base, survivor, admissionSeqNo - 2)))
                .catalog()
                .topology()
                .removedNodes();
    }

    private void appendRestoreEpoch() {
        home.simulation.runFor(Duration.ofSeconds(1));
        AppliedState saved = home.getApplied();
        Catalog catalog = saved.catalog();
        long seqNo = saved.seqNo() + 1;
        Catalog restored = catalog.withSeqNo(seqNo).withHistory(catalog.extendHistory(77, seqNo, EpochCause.RESTORE));
        home.restoreState(new AppliedState(saved.position(), seqNo, saved.tick(), restored));
        home.simulation.runFor(Duration.ofSeconds(5));
    }

    private Topology getTopology() {
        home.simulation.runFor(Duration.ofSeconds(1));
        return home.getApplied().catalog().topology();
    }

    private List<String> reseedAfterHold() {
        home.call(new ReleaseWriteHoldRequest());
        reportMismatch();
        return home.call(new ReseedRequest()).catalog().topology().removedNodes();
    }

    private void reportMismatch() {
        reportMismatch(REMOVED_NODES, 500);
    }

    private void reportMismatch(List<String> removedNodes, long lostSeqNo) {
        sendReport(createLink(removedNodes, lostSeqNo));
    }

    private static LinkStatus createLink(List<String> removedNodes, long lostSeqNo) {
        return new LinkStatus(
                null, "us", List.of(), lostSeqNo, 0, 0, 0, true, false, lostSeqNo, List.of(), removedNodes);
    }

    private void sendReport(LinkStatus link) {
        sendReport("eu", link);
    }

    private void sendReport(String region, LinkStatus link) {
        home.call(new RegionReport(
                new RegionStatus(region, region + "-1", Tick.ZERO, null, Map.of(), link, Map.of(), List.of())));
    }
}
