package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.protocol.history.CatalogTransition;
import dev.tidemark.protocol.home.DeferReseedRequest;
import dev.tidemark.protocol.home.RecoverCatalogRequest;
import dev.tidemark.protocol.home.ReleaseWriteHoldRequest;
import dev.tidemark.protocol.home.ReseedRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The lost history has revoked eu-3, which is a member in the backup, and eu-9, which is not. */
class RestoredRevocationTest {
    private static final List<String> REMOVED_NODES = List.of("eu-3", "eu-9");

    private final SimulatedHome home = new SimulatedHome(1, Map.of());

    @BeforeEach
    void restoreHome() {
        home.createIndex("items", "{}");
        home.simulation.runFor(Duration.ofSeconds(1));
        AppliedState saved = home.getApplied();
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
    void revokesNonMembersWhenAReseedIsDeferred() {
        reportMismatch();

        assertThat(home.call(new DeferReseedRequest()).catalog().topology().removedNodes())
                .containsExactly("eu-9");
    }

    @Test
    void revokesNonMembersInAReseedAfterTheHold() {
        assertThat(reseedAfterHold()).contains("eu-9");
    }

    /** An expected failure: home cannot tell eu-3 from a member that was added again. Once it passes, keep only the inner assertion. */
    @Test
    void revokesMembersInAReseedAfterTheHold() {
        List<String> removedNodes = reseedAfterHold();

        assertThatThrownBy(() -> assertThat(removedNodes).contains("eu-3")).isInstanceOf(AssertionError.class);
    }

    private List<String> reseedAfterHold() {
        home.call(new ReleaseWriteHoldRequest());
        reportMismatch();
        return home.call(new ReseedRequest()).catalog().topology().removedNodes();
    }

    private void reportMismatch() {
        LinkStatus link =
                new LinkStatus(null, "us", List.of(), 500, 0, 0, 0, true, false, 500, List.of(), REMOVED_NODES);
        home.call(
                new RegionReport(new RegionStatus("eu", "eu-1", Tick.ZERO, null, Map.of(), link, Map.of(), List.of())));
    }
}
