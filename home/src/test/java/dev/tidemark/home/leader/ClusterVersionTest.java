package dev.tidemark.home.leader;

import static dev.tidemark.core.catalog.ClusterVersion.LATEST;
import static dev.tidemark.core.catalog.ClusterVersion.MINIMUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.TestTopology;
import dev.tidemark.protocol.home.AddNodesRequest;
import dev.tidemark.protocol.home.DrainNodeRequest;
import dev.tidemark.protocol.home.GetNodesRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ClusterVersionTest {
    private SimulatedHome home = new SimulatedHome(1, Map.of(), MINIMUM);

    @Test
    void risesOnceTheLastMemberIsUpgradedAndNeverFalls() {
        announceBuildOfInitialNodes(LATEST);
        announceBuild("eu-3", MINIMUM);
        home.createIndex("items", "{}");
        assertThat(awaitCommittedVersion()).isEqualTo(MINIMUM);
        assertThat(home.call(new GetNodesRequest()).awaitedNodes()).containsExactly("eu-3");

        announceBuild("eu-3", LATEST);
        assertThat(awaitCommittedVersion()).isEqualTo(LATEST);

        announceBuild("eu-3", MINIMUM);
        home.changeLeader();
        assertThat(awaitCommittedVersion()).isEqualTo(LATEST);
        assertThat(home.call(new GetNodesRequest()).nodes().getLast().buildNumber())
                .isEqualTo(MINIMUM.getNumber());
    }

    @Test
    void awaitsAMemberThatHasNeverStartedUntilItIsDrained() {
        home.createIndex("items", "{}");
        home.call(new AddNodesRequest(
                List.of(new NodeSpec("us-4", "us", List.of(Role.GATEWAY), "127.0.0.1", 0, 0, 0, Map.of()))));
        announceBuildOfInitialNodes(LATEST);
        home.createIndex("others", "{}");
        assertThat(awaitCommittedVersion()).isEqualTo(MINIMUM);
        assertThat(home.call(new GetNodesRequest()).awaitedNodes()).containsExactly("us-4");

        home.call(new DrainNodeRequest("us-4", true));
        Tick tick = home.getApplied().tick();
        LinkStatus link = new LinkStatus("us-1", "us", List.of(), tick.seqNo(), 0, 0, 0, false);
        home.call(new RegionReport(
                new RegionStatus("us", "us-1", tick, 100L, Map.of(), link, Map.of(), List.of("us-4"))));

        assertThat(awaitCommittedVersion()).isEqualTo(LATEST);
        assertThat(home.getApplied().catalog().topology().getState("us-4")).isEqualTo(NodeState.DRAINED);
    }

    @Test
    void risesBeforeTheFirstIndexAlthoughSomeMembersHaveNeverConnected() {
        home = new SimulatedHome(1, Map.of(), null);
        home.getMemberVersions().markAsFounder();
        announceBuild("us-1", LATEST);
        assertThat(awaitCommittedVersion()).isEqualTo(MINIMUM);

        assertThat(home.createIndex("items", "{}").catalog().clusterVersion()).isEqualTo(LATEST);
    }

    @Test
    void awaitsDisconnectedMembersOfAnUpgradedClusterWithoutIndexes() {
        home = new SimulatedHome(1, Map.of(), null);
        announceBuild("us-1", LATEST);

        assertThat(home.createIndex("items", "{}").catalog().clusterVersion()).isEqualTo(MINIMUM);
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_3", "V0_4"})
    void raisesAnOlderStoredCatalogInTheFirstRecordOfATerm(ClusterVersion storedVersion) {
        home = new SimulatedHome(1, Map.of(), null);
        home.createIndex("items", "{}");
        int batchCount = home.committedBatches.size();

        home.upgradeFrom(storedVersion);

        assertThat(awaitCommittedVersion()).isEqualTo(MINIMUM);
        Catalog firstCatalog =
                home.committedBatches.get(batchCount).findCatalog().orElseThrow();
        assertThat(firstCatalog.clusterVersion()).isEqualTo(MINIMUM);
        assertThat(firstCatalog.exactVersionsSeqNo()).isEqualTo(firstCatalog.seqNo());
    }

    @Test
    void returnsAtOnceToTheVersionOfALostHistory() {
        home.createIndex("items", "{}");

        home.getMemberVersions().raiseRequiredVersion(LATEST);

        assertThat(awaitCommittedVersion()).isEqualTo(LATEST);
    }

    private void announceBuildOfInitialNodes(ClusterVersion version) {
        TestTopology.TOPOLOGY.nodes().forEach(node -> announceBuild(node.name(), version));
    }

    private void announceBuild(String node, ClusterVersion version) {
        home.getMemberVersions().observeBuildNumber(node, version.getNumber());
    }

    private ClusterVersion awaitCommittedVersion() {
        home.simulation.runFor(Duration.ofSeconds(1));
        return home.getApplied().catalog().clusterVersion();
    }
}
