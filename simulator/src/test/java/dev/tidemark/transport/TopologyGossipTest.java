package dev.tidemark.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.simulator.SimulatedDisk;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TopologyGossipTest {
    private static final Topology CONFIGURED = createTopology("a", "b");
    private static final Topology CURRENT = createTopology("a", "c");

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNetwork network = new SimulatedNetwork(simulation, createTopology("a", "b", "c"));
    private final SimulatedDisk disk = new SimulatedDisk();

    @Test
    void reachesANodeThatKnowsNoRunningPeerAndSurvivesItsRestart() {
        Membership outdated = startNode("a", CONFIGURED, disk);
        startNode("c", CURRENT, new SimulatedDisk()).observeCatalog(createCatalog(9, 1, CURRENT));
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(outdated.getTopology()).isEqualTo(CURRENT);
        assertThat(TopologyGossip.loadMembership(disk, CONFIGURED, "a").getTopology())
                .isEqualTo(CURRENT);
    }

    @Test
    void prefersTheLocalCatalogToALongerHistoryThatConflicts() {
        Membership restored = startNode("a", CONFIGURED, disk);
        restored.observeCatalog(createCatalog(9, 1, CURRENT));
        restored.observeCatalog(createCatalog(5, 2, CONFIGURED));
        startNode("c", CURRENT, new SimulatedDisk()).observeCatalog(createCatalog(9, 1, CURRENT));
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(restored.getTopology()).isEqualTo(CONFIGURED);
    }

    @Test
    void keepsTheTopologyOfARestoredLogRole() {
        Membership restored = startNode("a", CONFIGURED, disk);
        restored.observeCatalog(createCatalog(9, 1, CURRENT));
        restored.observeHomeCatalog(createCatalog(1000, 2, CONFIGURED));
        restored.observeCatalog(createCatalog(9, 1, CURRENT));

        assertThat(restored.getTopology()).isEqualTo(CONFIGURED);
    }

    @Test
    void keepsTheRestoredTopologyAgainstALostReseed() {
        History restoredHistory = History.EMPTY.appendEpoch(1, 1).appendEpoch(2, 10);
        long restoredSeqNo = 9 + History.SKIPPED_SEQ_NO_COUNT;
        long reseedSeqNo = 2 * restoredSeqNo;
        History lostHistory = new History(
                restoredHistory
                        .appendEpoch(3, restoredSeqNo + 2)
                        .appendEpoch(3, reseedSeqNo)
                        .epochs(),
                reseedSeqNo);
        Membership restored = new Membership(CONFIGURED, "a");
        restored.offerSnapshot(new Membership.Snapshot(reseedSeqNo, lostHistory, CURRENT));
        restored.observeHomeCatalog(
                Catalog.create(restoredSeqNo, restoredHistory, CONFIGURED, List.of(), Settings.DEFAULTS));
        restored.offerSnapshot(new Membership.Snapshot(reseedSeqNo, lostHistory, CURRENT));
        restored.observeCatalog(Catalog.create(reseedSeqNo, lostHistory, CURRENT, List.of(), Settings.DEFAULTS));

        assertThat(restored.getTopology()).isEqualTo(CONFIGURED);
    }

    @Test
    void learnsOnlyTheLogNodesOfARestoredHome() {
        NodeSpec logNode = new NodeSpec("b", "us", List.of(Role.LOG, Role.RELAY), "localhost", 1, 2, 0, Map.of());
        Topology restored = new Topology("us", List.of(CURRENT.getNode("a"), logNode));
        Membership outdated = new Membership(CURRENT, "a");
        outdated.observeCatalog(createCatalog(9, 1, CURRENT));
        outdated.offerSnapshot(new Membership.Snapshot(1000, History.EMPTY.appendEpoch(2, 1), restored));
        outdated.observeCatalog(createCatalog(9, 1, CURRENT));

        assertThat(outdated.getTopology().nodes()).map(NodeSpec::name).containsExactly("a", "c", "b");
        assertThat(outdated.getTopology().getNode("b").roles()).containsExactly(Role.LOG);
        assertThat(outdated.getSnapshot().topology()).isEqualTo(CURRENT);
    }

    @Test
    void keepsTheLogNodesOfAReseedWhileItServesTheLostHistory() {
        NodeSpec logNode = new NodeSpec("b", "us", List.of(Role.LOG), "localhost", 1, 2, 0, Map.of());
        History reseeded = new History(History.EMPTY.appendEpoch(2, 1).epochs(), 1000);
        Membership outdated = new Membership(CURRENT, "a");
        outdated.observeCatalog(createCatalog(9, 1, CURRENT));
        outdated.offerSnapshot(
                new Membership.Snapshot(1000, reseeded, new Topology("us", List.of(CURRENT.getNode("a"), logNode))));
        outdated.observeCatalog(createCatalog(9, 1, CURRENT));

        assertThat(outdated.getTopology().listLogNodes()).containsExactly("b");
    }

    @Test
    void aNewLogNodeReachesARegionThatKnowsOnlyRemovedOnes() {
        NodeSpec relay = new NodeSpec("a", "eu", List.of(Role.RELAY), "localhost", 0, 0, 0, Map.of());
        Function<String, Topology> topologyFactory = logNode -> new Topology(
                "us", List.of(relay, new NodeSpec(logNode, "us", List.of(Role.LOG), "localhost", 0, 0, 0, Map.of())));
        Topology current = topologyFactory.apply("c");
        Membership outdated = startNode("a", topologyFactory.apply("b"), disk);
        startNode("c", current, new SimulatedDisk()).observeCatalog(createCatalog(9, 1, current));

        simulation.runFor(Duration.ofSeconds(3));

        assertThat(outdated.getTopology()).isEqualTo(current);
    }

    @Test
    void keepsTheRequiredClusterVersionThroughARestart() {
        startNode("a", CONFIGURED, disk).getVersions().raiseRequiredVersion(ClusterVersion.V0_4);
        simulation.runFor(Duration.ofMillis(10));
        network.getProcess("a").kill();

        assertThat(TopologyGossip.loadMembership(disk, CONFIGURED, "a")
                        .getVersions()
                        .getRequiredVersion())
                .isEqualTo(ClusterVersion.V0_4);
    }

    @Test
    void refusesToStartAtAnotherAddressThanTheStoredOne() {
        startNode("a", CONFIGURED, disk).observeCatalog(createCatalog(9, 1, CONFIGURED));
        simulation.runFor(Duration.ofSeconds(3));
        Topology moved = new Topology(
                "us", List.of(new NodeSpec("a", "us", List.of(Role.GATEWAY), "127.0.0.2", 0, 0, 0, Map.of())));

        assertThatThrownBy(() -> TopologyGossip.loadMembership(disk, moved, "a"))
                .hasMessageContainingAll("node [a]", "[127.0.0.2:0]", "[localhost:0]", "tidemark cluster replace");
        for (NodeSpec changed : List.of(
                new NodeSpec("a", "eu", CONFIGURED.getNode("a").roles(), "localhost", 0, 0, 0, Map.of()),
                new NodeSpec("a", "us", List.of(Role.RELAY, Role.INDEX), "localhost", 0, 0, 0, Map.of()))) {
            assertThatThrownBy(() -> TopologyGossip.loadMembership(disk, new Topology("us", List.of(changed)), "a"))
                    .hasMessageContaining(
                            changed.region().equals("eu") ? "the region [eu]" : "the roles [relay, index]");
        }
    }

    @Test
    void ignoresTheCatalogsFromBeforeANodeWasAdded() {
        Membership added = startNode("c", CURRENT, disk);
        added.observeCatalog(createCatalog(1, 1, CONFIGURED));

        assertThat(added.getTopology()).isEqualTo(CURRENT);
    }

    private Membership startNode(String node, Topology configured, SimulatedDisk nodeDisk) {
        RoleContext base =
                network.startRole(node, TopologyGossip.getGossipRole(configured.getNode(node)), Settings.DEFAULTS);
        Membership membership = TopologyGossip.loadMembership(nodeDisk, configured, node);
        TopologyGossip.start(
                new RoleContext(
                        configured.getNode(node),
                        membership,
                        base.settings(),
                        base.endpoint(),
                        base.loop(),
                        base.random(),
                        base.metrics()),
                nodeDisk);
        return membership;
    }

    private static Catalog createCatalog(long seqNo, long epochId, Topology topology) {
        return Catalog.create(
                seqNo, new History(List.of(new History.Epoch(epochId, 1))), topology, List.of(), Settings.DEFAULTS);
    }

    private static Topology createTopology(String... nodes) {
        return new Topology(
                "us",
                Stream.of(nodes)
                        .map(node -> new NodeSpec(node, "us", List.of(Role.GATEWAY), "localhost", 0, 0, 0, Map.of()))
                        .toList());
    }
}
