package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.config.VotingSet;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.catalog.CatalogEditor;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReseedPlannerTest {
    @ParameterizedTest
    @CsvSource({"5000, 5000", "900, 1000000000900"})
    void renewsEachVotingSetAboveAnyThatARegionHasSeen(long clockSeqNo, long expectedSeqNo) {
        Topology topology = new Topology(
                "eu",
                Stream.of("eu-1", "eu-2", "eu-3")
                        .map(name -> new NodeSpec(name, "eu", List.of(Role.RELAY), "localhost", 0, 0, 0, Map.of()))
                        .toList());
        LinkStatus link = new LinkStatus(null, null, List.of(), 900, 0, 0, 0, true);
        RegionStatus status = new RegionStatus("eu", "eu-1", Tick.ZERO, null, Map.of(), link, Map.of(), List.of());

        Catalog reseeded = new ReseedPlanner(List.of(status), 1, clockSeqNo)
                .planCatalog(new CatalogEditor(Catalog.createEmpty(topology), 10, Map.of()));

        assertThat(reseeded.seqNo()).isEqualTo(expectedSeqNo);
        VotingSet renewed = reseeded.topology().getVotingSet("eu");
        assertThat(renewed.version()).isGreaterThan(link.receivedSeqNo());
        assertThat(renewed.voters()).isEqualTo(topology.getVotingSet("eu").voters());
    }
}
