package dev.tidemark.home.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.LogMembership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.home.catalog.HomeMove.GroupStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HomeMoveTest {
    private static final List<String> REGIONS = List.of("us", "eu", "ap", "au");

    private Catalog catalog;

    @Test
    void movesOnlyTheLeadershipOfALogInThreeRegions() {
        createCatalog(2, 2, 1, 0);
        catalog = createMove().beginMove("ap");

        assertThat(catalog.topology().homeRegion()).isEqualTo("ap");
        assertThat(createMove().findBlocker(createStatus("us-1"))).contains("log node [us-1] is still the leader");
        assertThat(createMove().findBlocker(createStatus("ap-1"))).isEmpty();
        assertThat(createMove().planStep(createStatus("ap-1"))).isEmpty();
    }

    @Test
    void makesTheOldNodesSparesOneAtATimeOnceTheNewOnesLead() {
        createCatalog(3, 3, 0, 0);
        catalog = createMove().beginMove("eu");
        assertThat(createMove().planStep(createStatus("us-1"))).isEmpty();
        assertThat(createMove().planStep(new GroupStatus("eu-1", List.of("eu-3"), List.of(), List.of(), List.of())))
                .isEmpty();
        assertThatThrownBy(() -> createMove().beginMove("ap")).hasMessageContaining("still moving to region [eu]");

        for (String node : List.of("us-1", "us-2", "us-3")) {
            catalog = createMove().planStep(createStatus("eu-1")).orElseThrow();
            assertThat(catalog.topology().logMembership().spareNodes()).endsWith(node);
            assertThat(createMove().planStep(new GroupStatus("eu-1", List.of(), List.of(node), List.of(), List.of())))
                    .isEmpty();
        }
        catalog = createMove().planStep(createStatus("eu-1")).orElseThrow();

        assertThat(createMove().findBlocker(createStatus("eu-1"))).isEmpty();
        assertThat(catalog.topology().listLogRegions()).containsExactly("eu");
        assertThat(catalog.topology().listVotingRelays("us")).hasSize(3);
        assertThat(createMove().beginMove("us").topology().listLogNodes()).hasSize(6);
    }

    @Test
    void waitsBeforeEachStepUntilEveryOtherRegionHasStoredTheTopology() {
        createCatalog(5, 3, 0, 0);
        catalog = createMove().beginMove("eu");
        GroupStatus thirdRegionOutdated = new GroupStatus("eu-1", List.of(), List.of(), List.of("ap"), List.of());
        GroupStatus oldHomeOutdated = new GroupStatus("eu-1", List.of(), List.of(), List.of("us"), List.of());

        for (int step = 0; step < 5; step++) {
            assertThat(createMove().planStep(thirdRegionOutdated)).isEmpty();
            assertThat(createMove().findBlocker(thirdRegionOutdated).orElseThrow())
                    .contains("region [ap] has not stored");
            catalog = createMove().planStep(oldHomeOutdated).orElseThrow();
        }
    }

    @Test
    void refusesARegionWithTooFewLogNodes() {
        createCatalog(3, 2, 0, 0);
        assertThatThrownBy(() -> createMove().beginMove("eu"))
                .hasMessageContaining("at least 3 with role [log] there, found 2");
        assertThatThrownBy(() -> createMove().beginMove("sa")).hasMessageContaining("unknown region [sa]");
        createCatalog(2, 2, 1, 0);
        assertThatThrownBy(() -> createMove().beginMove("au"))
                .hasMessageContaining("at least 1 with role [log] there, found 0");
    }

    @Test
    void refusesADrainThatGivesOneRegionHalfOfTheLogNodes() {
        createCatalog(2, 2, 1, 0);
        assertThatThrownBy(() -> new MembershipEditor(createMove().editor()).drainNode("eu-1", List.of(), false))
                .hasMessageContaining("no longer survive the loss of a region");
        createCatalog(2, 3, 1, 0);
        assertThat(new MembershipEditor(createMove().editor())
                        .drainNode("eu-1", List.of(), false)
                        .topology()
                        .survivesRegionLoss())
                .isTrue();
    }

    @Test
    void addsALogNodeAsASpareIfItWouldGiveOneRegionHalf() {
        createCatalog(2, 2, 1, 0);
        addLogNodes("us");
        assertThat(catalog.topology().logMembership().spareNodes()).containsExactly("us-5");

        createCatalog(2, 2, 1, 0);
        addLogNodes("us", "eu");
        assertThat(catalog.topology().listLogNodes()).hasSize(7);

        createCatalog(3, 2, 0, 0);
        addLogNodes("ap");
        assertThat(catalog.topology().listLogNodes()).hasSize(6);
    }

    @Test
    void cancelsADrainWithoutGivingOneRegionHalfOfTheLogNodes() {
        createCatalog(2, 2, 1, 0);
        addLogNodes("us");
        catalog = createEditor().drainNode("us-1", List.of(), false);
        assertThat(catalog.topology().listActiveNodes("us", Role.LOG)).containsExactly("us-2", "us-5");

        assertThat(createEditor()
                        .cancelDrain("us-1", List.of("us-5"))
                        .topology()
                        .listActiveNodes("us", Role.LOG))
                .containsExactly("us-1", "us-2");
        assertThat(createEditor().cancelDrain("us-1", List.of()).topology().listActiveNodes("us", Role.LOG))
                .containsExactly("us-2", "us-5");
    }

    @Test
    void promotesTheNewestSpareThatIsNotDown() {
        createCatalog(2, 2, 1, 0);
        addLogNodes("us");
        catalog = createEditor()
                .addNodes(List.of(new NodeSpec("us-6", "us", List.of(Role.LOG), "us-6", 1, 2, 0, Map.of())));

        assertThat(createEditor().drainNode("us-1", List.of(), false).topology().listActiveNodes("us", Role.LOG))
                .containsExactly("us-2", "us-6");
        assertThat(createEditor()
                        .drainNode("us-1", List.of("us-6"), false)
                        .topology()
                        .listActiveNodes("us", Role.LOG))
                .containsExactly("us-2", "us-5");
    }

    @Test
    void returnsToOneLogRegionOnlyIfThatIsAllowed() {
        createCatalog(2, 2, 1, 0);
        addLogNodes("us");
        assertThatThrownBy(() -> createEditor().drainNode("ap-1", List.of(), false))
                .hasMessageContaining("--allow-single-log-region");

        catalog = createEditor().drainNode("ap-1", List.of(), true);
        catalog = createEditor().drainNode("eu-1", List.of(), false);
        catalog = createEditor()
                .addNodes(List.of(new NodeSpec("eu-5", "eu", List.of(Role.RELAY), "eu", 1, 0, 0, Map.of())));
        catalog = createEditor().drainNode("eu-2", List.of(), false);

        assertThat(catalog.topology().listRemainingLogNodes()).containsExactly("us-1", "us-2", "us-5");
    }

    @Test
    void returnsADrainedNodeToService() {
        createCatalog(4, 0, 0, 0);
        Topology original = catalog.topology();
        catalog = createEditor().setState("us-4", NodeState.DRAINED);

        assertThat(createEditor().cancelDrain("us-4", List.of()).topology()).isEqualTo(original);
    }

    @Test
    void refusesAMoveToARegionWhoseSparesWouldBeHalfOfTheLogNodes() {
        createCatalog(1, 1, 1, 3);
        catalog = catalog.withTopology(
                catalog.topology().withLogMembership(new LogMembership(List.of("au-1", "au-2", "au-3"), null)));

        assertThatThrownBy(() -> createMove().beginMove("au"))
                .hasMessageContaining("no longer survive the loss of a region");
    }

    private void addLogNodes(String... regions) {
        catalog = createEditor()
                .addNodes(Stream.of(regions)
                        .map(region ->
                                new NodeSpec(region + "-5", region, List.of(Role.LOG), region, 1, 2, 0, Map.of()))
                        .toList());
    }

    private MembershipEditor createEditor() {
        return new MembershipEditor(createMove().editor());
    }

    private void createCatalog(int... logNodeCounts) {
        List<NodeSpec> nodes = new ArrayList<>();
        for (String region : REGIONS) {
            for (int number = 1; number <= 4; number++) {
                List<Role> roles = number <= logNodeCounts[REGIONS.indexOf(region)]
                        ? List.of(Role.values())
                        : List.of(Role.RELAY, Role.INDEX, Role.GATEWAY);
                String name = region + "-" + number;
                nodes.add(new NodeSpec(name, region, roles, name, 1, 2, 3, Map.of()));
            }
        }
        catalog = Catalog.create(1, History.EMPTY, new Topology("us", nodes), List.of(), Settings.DEFAULTS);
    }

    private HomeMove createMove() {
        return new HomeMove(new CatalogEditor(catalog, catalog.seqNo() + 1, Map.of()));
    }

    private static GroupStatus createStatus(String leaderNode) {
        return new GroupStatus(leaderNode, List.of(), List.of(), List.of(), List.of());
    }
}
