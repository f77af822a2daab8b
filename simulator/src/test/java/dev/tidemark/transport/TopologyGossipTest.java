package dev.tidemark.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.EpochCause;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.config.LogMembership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.simulator.SimulatedDisk;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TopologyGossipTest {
    private static final Topology CONFIGURED = createTopology("a", "b");
    private static final Topology CURRENT = createTopology("a", "c");

    private static final History ORIGINAL_HISTORY = History.EMPTY.appendEpoch(1, 1);
    private static final History RESTORED_HISTORY =
            ORIGINAL_HISTORY.appendEpoch(2, 5).appendEpoch(3, 7).withResumeSeqNo(100);
    private static final NodeSpec OLD_LOG_NODE = createNodeSpec("a", "east", Role.LOG);
    private static final NodeSpec RELAY = createNodeSpec("b", "eu", Role.RELAY);
    private static final NodeSpec NEW_LOG_NODE = createNodeSpec("c", "west", Role.LOG);
    private static final Topology OLD_HOME = new Topology("east", List.of(OLD_LOG_NODE, RELAY));
    private static final Topology SINGLE_REGION = new Topology("east", List.of(OLD_LOG_NODE));
    private static final Topology TWO_REGIONS =
            new Topology("east", List.of(OLD_LOG_NODE, RELAY, createNodeSpec("c", "eu", Role.LOG)));
    private static final Topology NEW_HOME = new Topology("west", List.of(OLD_LOG_NODE, RELAY, NEW_LOG_NODE))
            .withLogMembership(new LogMembership(List.of("a"), null));

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNetwork network = new SimulatedNetwork(simulation, createTopology("a", "b", "c", "d"));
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

    /** The index role repeats its last catalog until the relays of the re-seed give it a later one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheTopologyOfAReseedWhileALocalRoleServesTheLostHistory(boolean isGossiped) {
        Catalog lost = createCatalog(9, ORIGINAL_HISTORY, CURRENT);
        Catalog reseeded = createCatalog(1000, RESTORED_HISTORY.withReseedSeqNo(1000), CONFIGURED);
        Membership membership = new Membership(CURRENT, "a");
        membership.observeCatalog(lost);
        if (isGossiped) {
            membership.offerSnapshot(new Membership.Snapshot(1000, reseeded.history(), CONFIGURED));
        } else {
            membership.observeCatalog(reseeded);
        }
        membership.observeCatalog(lost);
        assertThat(membership.getTopology()).isEqualTo(CONFIGURED);

        membership.observeCatalog(createCatalog(1, 8, CURRENT));
        assertThat(membership.getTopology()).as("after a new bootstrap").isEqualTo(CURRENT);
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
    void tellsAReplacedHomeOfTheRestoreThroughARegionThatIsNotReseeded() {
        network.setPartition(
                (source, destination) -> Set.of("a", "c").equals(Set.copyOf(List.of(source, destination))));
        Membership oldHome = startNode("a", OLD_HOME, disk);
        oldHome.observeHomeCatalog(createCatalog(9, ORIGINAL_HISTORY, OLD_HOME));
        startNode("b", OLD_HOME, new SimulatedDisk()).observeCatalog(createCatalog(9, ORIGINAL_HISTORY, OLD_HOME));
        Membership newHome = startNode("c", NEW_HOME, new SimulatedDisk());
        newHome.observeHomeCatalog(createCatalog(101, RESTORED_HISTORY, NEW_HOME));
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(oldHome.findReplacingTopology("a")).contains(NEW_HOME);
        assertThat(newHome.findReplacingTopology("c")).isEmpty();
    }

    /** The last catalog of b precedes the backup. Node a reaches only b, and only after c has stopped, unless {@code isRunning}. */
    @ParameterizedTest
    @CsvSource({"true, true, true", "true, false, false", "false, false, true"})
    void tellsTheOldHomeOfARestoreUnlessItWasAbandonedDuringItsHold(
            boolean holdsWrites, boolean isRunning, boolean isFenceExpected) {
        network.setPartition((source, destination) -> source.equals("a") || destination.equals("a"));
        Membership oldHome = startNode("a", OLD_HOME, disk);
        oldHome.observeHomeCatalog(createCatalog(3, ORIGINAL_HISTORY, OLD_HOME));
        Membership region = startNode("b", OLD_HOME, new SimulatedDisk());
        region.observeCatalog(createCatalog(3, ORIGINAL_HISTORY, OLD_HOME));
        startRestoredHome(NEW_HOME, holdsWrites);
        assertThat(region.getTopology().listLogNodes()).contains("c");
        if (!isRunning) {
            network.getProcess("c").kill();
            simulation.runFor(Duration.ofSeconds(1));
        }

        network.setPartition(
                (source, destination) -> Set.of("a", "c").equals(Set.copyOf(List.of(source, destination))));
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(oldHome.findReplacingTopology("a"))
                .isEqualTo(isFenceExpected ? Optional.of(NEW_HOME) : Optional.empty());
        assertThat(region.getTopology().listLogNodes().contains("a")).isEqualTo(holdsWrites);
        assertThat(oldHome.getHighestResumeSeqNo()).isEqualTo(RESTORED_HISTORY.resumeSeqNo());
    }

    @Test
    void keepsTheRankOfAnAbandonedRestoreThroughARestart() {
        startNode("b", OLD_HOME, disk).observeCatalog(createCatalog(3, ORIGINAL_HISTORY, OLD_HOME));
        startRestoredHome(NEW_HOME, true);
        network.getProcess("c").kill();
        network.getProcess("b").kill();
        startNode("b", OLD_HOME, disk);
        Membership nextHome = startNode("a", OLD_HOME, new SimulatedDisk());
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(nextHome.getHighestResumeSeqNo()).isEqualTo(RESTORED_HISTORY.resumeSeqNo());
        assertThat(nextHome.getSnapshot().history()).isEqualTo(ORIGINAL_HISTORY);
    }

    @Test
    void spreadsNoAbandonedRestoreFromAnEmptyNode() {
        assertThat(abandonRestore(OLD_HOME, NEW_HOME)).isEmpty();
    }

    @Test
    void spreadsNoAbandonedRestoreFromANodeWithOtherVotingRelays() {
        Topology restored =
                NEW_HOME.withNodes(List.of(OLD_LOG_NODE, createNodeSpec("d", "eu", Role.RELAY), RELAY, NEW_LOG_NODE));

        assertThat(abandonRestore(OLD_HOME, restored)).isEmpty();
    }

    /** Node b has missed the addition of relay d at seq_no 4, which with {@code reseedSeqNo} 4 was also a re-seed. */
    @ParameterizedTest
    @ValueSource(longs = {0, 4})
    void usesTheTopologyOfAHeldRestoreUntilTheOldHomeOffersALaterOne(long reseedSeqNo) {
        NodeSpec addedNode = createNodeSpec("d", "eu", reseedSeqNo == 0 ? Role.RELAY : Role.INDEX);
        Topology saved = OLD_HOME.withNodes(List.of(OLD_LOG_NODE, RELAY, addedNode));
        Membership membership = new Membership(OLD_HOME, "b");
        membership.observeCatalog(createCatalog(3, ORIGINAL_HISTORY, OLD_HOME));
        Topology restored = NEW_HOME.withNodes(List.of(OLD_LOG_NODE, RELAY, addedNode, NEW_LOG_NODE));

        membership.offerSnapshot(new Membership.Snapshot(101, createHeldHistory(reseedSeqNo), restored, true));
        assertThat(membership.getTopology().nodes()).isEqualTo(restored.nodes());
        assertThat(membership.getTopology().listLogNodes()).containsExactly("a", "c");
        assertThat(membership.getSnapshot().history()).isEqualTo(ORIGINAL_HISTORY);

        membership.offerSnapshot(new Membership.Snapshot(4, ORIGINAL_HISTORY.withReseedSeqNo(reseedSeqNo), saved));
        assertThat(membership.getTopology()).isEqualTo(saved);
    }

    @Test
    void takesTheSnapshotOfAHeldRestoreThatHasReseededTheRegions() {
        Membership membership = new Membership(OLD_HOME, "b");
        membership.observeCatalog(createCatalog(3, ORIGINAL_HISTORY, OLD_HOME));
        Membership.Snapshot reseeded = new Membership.Snapshot(101, createHeldHistory(101), NEW_HOME, true);

        membership.offerSnapshot(reseeded);

        assertThat(membership.getSnapshot()).isEqualTo(reseeded);
    }

    private static History createHeldHistory(long reseedSeqNo) {
        History.Epoch restoreEpoch = new History.Epoch(2, 5, EpochCause.RESTORE);
        return new History(List.of(ORIGINAL_HISTORY.epochs().getFirst(), restoreEpoch), reseedSeqNo)
                .appendEpoch(3, 7)
                .withResumeSeqNo(100);
    }

    /** Starts b with an empty disk and {@code configured}, and returns the topology that fences a after the abandonment of {@code restored}. */
    private Optional<Topology> abandonRestore(Topology configured, Topology restored) {
        network.setPartition((source, destination) -> source.equals("a") || destination.equals("a"));
        Membership oldHome = startNode("a", configured, disk);
        oldHome.observeHomeCatalog(createCatalog(3, ORIGINAL_HISTORY, configured));
        Membership emptyNode = startNode("b", configured, new SimulatedDisk());
        startRestoredHome(restored, true);
        assertThat(emptyNode.getTopology().listLogNodes()).contains("c");
        network.getProcess("c").kill();
        simulation.runFor(Duration.ofSeconds(1));
        network.setPartition((_, _) -> false);
        simulation.runFor(Duration.ofSeconds(10));
        return oldHome.findReplacingTopology("a");
    }

    @Test
    void givesAnEmptyLogNodeTheHeldRestoreAndKeepsItThroughARestart() {
        NodeSpec logNode = createNodeSpec("d", "west", Role.LOG);
        List<NodeSpec> nodes = List.of(OLD_LOG_NODE, RELAY, NEW_LOG_NODE, logNode);
        Topology restored = NEW_HOME.withNodes(nodes);
        startNode("d", OLD_HOME.withNodes(nodes), disk);
        startRestoredHome(restored, true);

        // The stored snapshot also applies to b, which would not take it from another node.
        assertThat(TopologyGossip.loadMembership(disk, OLD_HOME.withNodes(nodes), "b")
                        .getTopology())
                .isEqualTo(restored);
    }

    /** Node d is no peer of a restored log node. At {@code catalogSeqNo} 6, its catalog conflicts with the restored history. */
    @ParameterizedTest
    @ValueSource(longs = {3, 6})
    void tellsAGatewayOfAnotherRegionTheRestoredLogNodes(long catalogSeqNo) {
        NodeSpec gateway = createNodeSpec("d", "eu", Role.GATEWAY);
        Topology original = OLD_HOME.withNodes(List.of(OLD_LOG_NODE, RELAY, gateway));
        Catalog catalog = createCatalog(catalogSeqNo, ORIGINAL_HISTORY, original);
        startNode("b", original, disk).observeCatalog(catalog);
        Membership membership = startNode("d", original, new SimulatedDisk());
        membership.observeCatalog(catalog);

        startRestoredHome(NEW_HOME.withNodes(List.of(OLD_LOG_NODE, RELAY, gateway, NEW_LOG_NODE)), true);

        assertThat(membership.getTopology().listLogNodes()).contains("c");
    }

    /** Runs node c for 3 s with the catalog that the restore has written, and for 3 s with that of its first leader. */
    private void startRestoredHome(Topology topology, boolean holdsWrites) {
        History.Epoch restoreEpoch = new History.Epoch(2, 5, EpochCause.RESTORE);
        History history = new History(List.of(ORIGINAL_HISTORY.epochs().getFirst(), restoreEpoch));
        WriteHold hold = holdsWrites ? WriteHold.WITHOUT_BACKUP : null;
        Membership membership = startNode("c", topology, new SimulatedDisk());
        membership.observeHomeCatalog(createCatalog(6, history, topology).withWriteHold(hold));
        simulation.runFor(Duration.ofSeconds(3));
        History resumed = history.appendEpoch(3, 7).withResumeSeqNo(RESTORED_HISTORY.resumeSeqNo());
        membership.observeHomeCatalog(createCatalog(101, resumed, topology).withWriteHold(hold));
        simulation.runFor(Duration.ofSeconds(3));
    }

    @Test
    void tellsAReplacedLogNodeThatTheRestoredTopologyLacks() {
        Topology restored = new Topology("west", List.of(RELAY, NEW_LOG_NODE));
        Membership oldHome = startNode("a", OLD_HOME, disk);
        oldHome.observeHomeCatalog(createCatalog(200, ORIGINAL_HISTORY, OLD_HOME));
        startNode("b", restored, new SimulatedDisk()).observeCatalog(createCatalog(101, RESTORED_HISTORY, restored));
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(oldHome.findReplacingTopology("a")).contains(restored);
    }

    @Test
    void spreadsOnlyTheLogNodesOfTheRestoreAlthoughTheReplacedHistoryHasLaterPositions() {
        Membership outdated = startNode("b", OLD_HOME, disk);
        outdated.observeCatalog(createCatalog(200, ORIGINAL_HISTORY, OLD_HOME));
        Membership reseeded = startNode("c", NEW_HOME, new SimulatedDisk());
        reseeded.observeCatalog(createCatalog(101, RESTORED_HISTORY, NEW_HOME));
        reseeded.offerSnapshot(new Membership.Snapshot(200, ORIGINAL_HISTORY, OLD_HOME));
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(outdated.getTopology().listLogNodes()).contains("c");
        assertThat(reseeded.getTopology()).isEqualTo(NEW_HOME);
    }

    @Test
    void findsNoReplacementOfANewBootstrapALaterReseedOrAnUndoneRestore() {
        Membership.Snapshot restored = new Membership.Snapshot(101, RESTORED_HISTORY, NEW_HOME);
        Map.of(
                        History.EMPTY.appendEpoch(9, 1),
                        restored,
                        ORIGINAL_HISTORY.withReseedSeqNo(150),
                        restored,
                        ORIGINAL_HISTORY,
                        new Membership.Snapshot(101, RESTORED_HISTORY, OLD_HOME))
                .forEach((homeHistory, offered) -> {
                    Membership home = new Membership(OLD_HOME, "a");
                    home.observeHomeCatalog(createCatalog(200, homeHistory, OLD_HOME));
                    home.offerSnapshot(offered);

                    assertThat(home.findReplacingTopology("a"))
                            .as("%s", homeHistory)
                            .isEmpty();
                });
    }

    @Test
    void pollsAConfiguredRegionThatIsNewerThanTheDisk() {
        RelayTopologyPoll poll = restartInSingleRegion(SINGLE_REGION);
        assertThat(poll.pollTopology()).isEmpty();

        Topology moved = TWO_REGIONS.withLogMembership(new LogMembership(List.of("a"), null));
        startNode("b", TWO_REGIONS, new SimulatedDisk()).observeCatalog(createCatalog(20, 1, moved));
        for (int i = 0; i < 2; i++) {
            simulation.runFor(Duration.ofSeconds(4));
            var _ = poll.pollTopology();
        }

        assertThat(poll.pollTopology()).contains(moved);
    }

    @Test
    void pollsAConfiguredRegionThatADiskOfThePreviousReleaseLacks() {
        var _ = restartInSingleRegion(SINGLE_REGION);
        network.getProcess("a").kill();
        disk.deleteFile("node.regions");

        assertThat(new RelayTopologyPoll(createContext("a", TWO_REGIONS, disk)).pollTopology())
                .isEmpty();
    }

    /** The region of b was removed or rolled back, and answers first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pollsEveryRegionUntilTheTimeout(boolean isCurrentRegionReachable) {
        Topology original = new Topology("east", List.of(OLD_LOG_NODE, RELAY, createNodeSpec("c", "west", Role.RELAY)));
        Topology moved = original.withLogMembership(new LogMembership(List.of("a"), null));
        network.setPartition((from, to) -> !from.equals("a") && !to.equals("a"));
        startNode("b", original, new SimulatedDisk()).observeCatalog(createCatalog(9, 1, original));
        List<Topology> results = startPolling(original);
        simulation.runFor(Duration.ofSeconds(1));
        if (isCurrentRegionReachable) {
            startNode("c", original, new SimulatedDisk()).observeCatalog(createCatalog(20, 1, moved));
        }
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(results).containsOnly(isCurrentRegionReachable ? moved : original);
    }

    /** Of three other regions, that of b is stale, that of d is lost, and that of c answers after the timeout. */
    @Test
    void pollsTwoOfThreeRegionsAfterTheTimeout() {
        Topology original = new Topology(
                "east",
                List.of(
                        OLD_LOG_NODE,
                        RELAY,
                        createNodeSpec("c", "west", Role.RELAY),
                        createNodeSpec("d", "south", Role.RELAY)));
        Topology moved = original.withLogMembership(new LogMembership(List.of("a"), null));
        network.setPartition((from, to) -> !from.equals("a") && !to.equals("a"));
        startNode("b", original, new SimulatedDisk()).observeCatalog(createCatalog(9, 1, original));
        List<Topology> results = startPolling(original);
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(results).isEmpty();

        startNode("c", original, new SimulatedDisk()).observeCatalog(createCatalog(20, 1, moved));
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(results).containsOnly(moved);
    }

    @Test
    void pollsARegionThroughAnotherIfTheDirectLinkIsCut() {
        Topology original = new Topology("east", List.of(OLD_LOG_NODE, RELAY, createNodeSpec("c", "west", Role.RELAY)));
        Topology moved = original.withLogMembership(new LogMembership(List.of("a"), null));
        network.setPartition((from, to) -> Set.of("a", "c").equals(Set.copyOf(List.of(from, to))));
        startNode("b", original, new SimulatedDisk()).observeCatalog(createCatalog(9, 1, original));
        startNode("c", original, new SimulatedDisk()).observeCatalog(createCatalog(20, 1, moved));

        List<Topology> results = startPolling(original);
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(results).containsOnly(moved);
    }

    /** Region eu is removed before the move, and its relay b hears only of the removal. Node a then returns with a disk that lists eu. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pollsAnotherRegionThanOneThatHasHeardOfItsRemoval(boolean restartsRelay) {
        NodeSpec currentRelay = createNodeSpec("c", "west", Role.RELAY);
        Topology original = new Topology("east", List.of(OLD_LOG_NODE, RELAY, currentRelay));
        Topology reduced = original.withNodes(List.of(OLD_LOG_NODE, currentRelay));
        Topology moved = reduced.withLogMembership(new LogMembership(List.of("a"), null));
        network.setPartition((from, to) -> !from.equals("a") && !to.equals("a"));
        startRemovedRelay(original, reduced, false, restartsRelay);
        List<Topology> results = startPolling(original);
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(results).isEmpty();

        startNode("c", original, new SimulatedDisk()).observeCatalog(createCatalog(20, 1, moved));
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(results).containsOnly(moved);
    }

    /** Both regions were removed. The region of c was then added again, and home has moved there. */
    @Test
    void awaitsTheOtherStoredRegionsAfterARemovalSnapshotWithASingleRegion() {
        NodeSpec currentRelay = createNodeSpec("c", "west", Role.RELAY);
        Topology original = new Topology("east", List.of(OLD_LOG_NODE, RELAY, currentRelay));
        Topology moved = original.withNodes(List.of(OLD_LOG_NODE, currentRelay))
                .withLogMembership(new LogMembership(List.of("a"), null));
        network.setPartition((from, to) -> !from.equals("a") && !to.equals("a"));
        startRemovedRelay(original, SINGLE_REGION, false, false);
        List<Topology> results = startPolling(original);
        simulation.runFor(Duration.ofSeconds(1));

        startNode("c", original, new SimulatedDisk()).observeCatalog(createCatalog(20, 1, moved));
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(results).containsOnly(moved);
    }

    @Test
    void endsThePollAfterTheTimeoutIfASecondRemovedRegionHasStopped() {
        Topology original = new Topology("east", List.of(OLD_LOG_NODE, RELAY, createNodeSpec("c", "west", Role.RELAY)));
        startRemovedRelay(original, SINGLE_REGION, false, false);
        List<Topology> results = startPolling(original);
        simulation.runFor(Duration.ofSeconds(6));

        assertThat(results).containsOnly(SINGLE_REGION);
    }

    /** With {@code holdsWrites}, the topology without b may be that of an abandoned restore. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsThePollIfTheOnlyOtherRegionWasRemoved(boolean holdsWrites) {
        startRemovedRelay(OLD_HOME, SINGLE_REGION, holdsWrites, true);
        List<Topology> results = startPolling(OLD_HOME);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(results).containsOnly(holdsWrites ? OLD_HOME : SINGLE_REGION);
    }

    @Test
    void forgetsARemovalOnceTheNodeIsAddedAgain() {
        Membership membership = new Membership(OLD_HOME, "b");
        membership.observeCatalog(createCatalog(10, 1, SINGLE_REGION));
        membership.observeCatalog(createCatalog(9, 1, OLD_HOME));
        assertThat(membership.findRemovalSnapshot()).isPresent();

        membership.observeCatalog(createCatalog(11, 1, OLD_HOME));

        assertThat(membership.findRemovalSnapshot()).isEmpty();
    }

    /** Starts b, which learns {@code reduced} from the gossip of node a. Node a then stops. */
    private void startRemovedRelay(Topology original, Topology reduced, boolean holdsWrites, boolean restartsRelay) {
        SimulatedDisk relayDisk = new SimulatedDisk();
        startNode("b", original, relayDisk).observeCatalog(createCatalog(9, 1, original));
        startNode("a", original, new SimulatedDisk())
                .observeHomeCatalog(
                        createCatalog(10, 1, reduced).withWriteHold(holdsWrites ? WriteHold.WITHOUT_BACKUP : null));
        simulation.runFor(Duration.ofSeconds(5));
        network.getProcess("a").kill();
        if (restartsRelay) {
            network.getProcess("b").kill();
            startNode("b", original, relayDisk);
        }
    }

    /** Returns the growing list of the results of a poll by node a, whose disk has {@code stored}. */
    private List<Topology> startPolling(Topology stored) {
        RoleContext context = createContext("a", stored, disk);
        context.membership().observeCatalog(createCatalog(9, 1, stored));
        RelayTopologyPoll poll = new RelayTopologyPoll(context);
        List<Topology> results = new ArrayList<>();
        context.loop()
                .schedulePeriodically(
                        Duration.ofMillis(100), () -> poll.pollTopology().ifPresent(results::add));
        return results;
    }

    /** An expected failure: home has moved since, but this start equals the reboot of a single region. Once it passes, expect no topology. */
    @Test
    void pollsNobodyIfTheDiskAndTheConfigurationPredateTheSecondRegion() {
        var _ = restartInSingleRegion(SINGLE_REGION);
        network.getProcess("a").kill();
        Topology moved = TWO_REGIONS.withLogMembership(new LogMembership(List.of("a"), null));
        startNode("b", TWO_REGIONS, new SimulatedDisk()).observeCatalog(createCatalog(20, 1, moved));

        assertThat(new RelayTopologyPoll(createContext("a", SINGLE_REGION, disk)).pollTopology())
                .contains(SINGLE_REGION);
    }

    @Test
    void pollsNoConfiguredRegionThatWasRemoved() {
        assertThat(restartInSingleRegion(TWO_REGIONS).pollTopology()).contains(SINGLE_REGION);
    }

    /** Runs the log node through {@code earlierTopology} to a single region, and restarts it with two configured ones and no gossip. */
    private RelayTopologyPoll restartInSingleRegion(Topology earlierTopology) {
        Membership membership = startNode("a", SINGLE_REGION, disk);
        membership.observeCatalog(createCatalog(8, 1, earlierTopology));
        membership.observeCatalog(createCatalog(9, 1, SINGLE_REGION));
        simulation.runFor(Duration.ofSeconds(3));
        network.getProcess("a").kill();
        return new RelayTopologyPoll(createContext("a", TWO_REGIONS, disk));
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
        RoleContext context = createContext(node, configured, nodeDisk);
        TopologyGossip.start(context, nodeDisk);
        return context.membership();
    }

    private RoleContext createContext(String node, Topology configured, SimulatedDisk nodeDisk) {
        RoleContext base =
                network.startRole(node, TopologyGossip.getGossipRole(configured.getNode(node)), Settings.DEFAULTS);
        return new RoleContext(
                configured.getNode(node),
                TopologyGossip.loadMembership(nodeDisk, configured, node),
                base.settings(),
                base.endpoint(),
                base.loop(),
                base.random(),
                base.metrics(),
                base.resources());
    }

    private static Catalog createCatalog(long seqNo, long epochId, Topology topology) {
        return Catalog.create(
                seqNo, new History(List.of(new History.Epoch(epochId, 1))), topology, List.of(), Settings.DEFAULTS);
    }

    private static Catalog createCatalog(long seqNo, History history, Topology topology) {
        return Catalog.create(seqNo, history, topology, List.of(), Settings.DEFAULTS);
    }

    private static NodeSpec createNodeSpec(String name, String region, Role role) {
        return new NodeSpec(name, region, List.of(role), "localhost", 0, 0, 0, Map.of());
    }

    private static Topology createTopology(String... nodes) {
        return new Topology(
                "us",
                Stream.of(nodes)
                        .map(node -> new NodeSpec(node, "us", List.of(Role.GATEWAY), "localhost", 0, 0, 0, Map.of()))
                        .toList());
    }
}
