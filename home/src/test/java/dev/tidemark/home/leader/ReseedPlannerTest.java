package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.config.VotingSet;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.home.catalog.WriteHoldEditor;
import dev.tidemark.protocol.home.RecordLoadedExportRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReseedPlannerTest {
    private final Topology topology = new Topology(
            "eu",
            Stream.of("eu-1", "eu-2", "eu-3")
                    .map(name -> new NodeSpec(name, "eu", List.of(Role.RELAY), "localhost", 0, 0, 0, Map.of()))
                    .toList());
    private final LinkStatus link = new LinkStatus(null, null, List.of(), 900, 0, 0, 0, true);
    private final RegionStatus status =
            new RegionStatus("eu", "eu-1", Tick.ZERO, null, Map.of(), link, Map.of(), List.of());

    private final ReseedPlanner planner = new ReseedPlanner(List.of(status), 1, 5000, List.of());
    private final ReseedPlanner plannerWithoutReports = new ReseedPlanner(List.of(), 2, 6000, List.of());
    private final Catalog held =
            Catalog.createEmpty(topology).withWriteHold(new WriteHold(5, List.of(), List.of(), false, 0));

    @Test
    void beginsADeferredReseedWithTheLastLoadAlsoUnderANewLeader() {
        Catalog partlyLoaded = recordLoad(planner.planDeferredCatalog(createEditor(held)), "first");
        assertThat(partlyLoaded.history().reseedSeqNo()).isZero();

        Catalog loaded = recordLoad(partlyLoaded, "second");

        assertThat(loaded.writeHold()).isNull();
        assertThat(loaded.history().reseedSeqNo()).isEqualTo(6000);
    }

    @Test
    void endsAHoldWithoutAReseedUnlessOneIsStillDeferred() {
        assertThat(recordLoad(recordLoad(held, "first"), "second").history().reseedSeqNo())
                .isZero();

        Catalog reseeded = planner.planCatalog(createEditor(planner.planDeferredCatalog(createEditor(held))));

        assertThat(reseeded.writeHold()).isNotNull();
        assertThat(recordLoad(recordLoad(reseeded, "first"), "second").history().reseedSeqNo())
                .isEqualTo(5000);
    }

    @Test
    void defersNoReseedWithoutAMismatch() {
        assertThatThrownBy(() -> plannerWithoutReports.planDeferredCatalog(createEditor(held)))
                .hasMessageContaining("no reachable region");
    }

    private Catalog recordLoad(Catalog catalog, String indexName) {
        CatalogEditor editor = createEditor(catalog);
        var request = new RecordLoadedExportRequest(indexName, List.of("first", "second"), 5, null);
        return plannerWithoutReports.addDeferredReseed(editor, new WriteHoldEditor(editor).recordLoad(request, 0));
    }

    private static CatalogEditor createEditor(Catalog catalog) {
        return new CatalogEditor(catalog, catalog.seqNo() + 1, Map.of());
    }

    @ParameterizedTest
    @CsvSource({"5000, 5000", "900, 1000000000900"})
    void renewsEachVotingSetAboveAnyThatARegionHasSeen(long clockSeqNo, long expectedSeqNo) {
        Catalog reseeded = new ReseedPlanner(List.of(status), 1, clockSeqNo, List.of())
                .planCatalog(new CatalogEditor(Catalog.createEmpty(topology), 10, Map.of()));

        assertThat(reseeded.seqNo()).isEqualTo(expectedSeqNo);
        VotingSet renewed = reseeded.topology().getVotingSet("eu");
        assertThat(renewed.version()).isGreaterThan(link.receivedSeqNo());
        assertThat(renewed.voters()).isEqualTo(topology.getVotingSet("eu").voters());
    }
}
