package dev.tidemark.channel.readpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.LegacyEpochs;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.config.LogMembership;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Tick;
import dev.tidemark.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServedHistoryTest {
    private final SimulatedRegion region = new SimulatedRegion(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void indexNodesTakeAnotherHistoryOnlyWithAReseed(boolean afterRestart) {
        SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
        region.simulation.runFor(Duration.ofSeconds(3));
        assertThat(region.views).containsOnlyKeys(SimulatedRegion.INDEX_NODES);

        restartRelaysEmpty(new History(List.of(new History.Epoch(8, 1))));
        if (afterRestart) {
            restartIndexNodes();
        }
        region.simulation.runFor(Duration.ofMillis(50));
        region.views.clear();
        region.simulation.runFor(Duration.ofSeconds(3));

        assertThat(region.views).isEmpty();
        assertThat(region.reportedStatuses.getLast().link().needsReseed()).isTrue();

        long reseedSeqNo = region.getCommittedTick().seqNo();
        restartRelaysEmpty(new History(region.homeHistory.epochs(), reseedSeqNo));
        // The scripted catalog keeps its seqNo, so the cached one must be dropped.
        restartIndexNodes();
        region.simulation.runFor(Duration.ofSeconds(3));

        assertThat(region.views).containsOnlyKeys(SimulatedRegion.INDEX_NODES);
        assertThat(region.views.values()).allMatch(view -> view.point().seqNo() > reseedSeqNo);
        assertThat(region.reportedStatuses.getLast().link().historyMismatch()).isFalse();
    }

    @Test
    void reportsTheRevocationsAtAPointThatAReseedHasSuperseded() {
        region.catalog = region.catalog.withTopology(region.catalog.topology().withRemovedNodes(List.of("retired-1")));
        SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
        region.simulation.runFor(Duration.ofSeconds(3));

        assertThat(region.reportedStatuses.getLast().link().removedNodes()).isEmpty();

        region.homeHistory =
                region.homeHistory.withReseedSeqNo(region.getCommittedTick().seqNo() + 1_000_000);
        region.simulation.runFor(Duration.ofSeconds(3));

        assertThat(region.reportedStatuses.getLast().link().reseeding()).isTrue();
        assertThat(region.reportedStatuses.getLast().link().removedNodes()).containsExactly("retired-1");
    }

    /** Only index-1 knows the lost history. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyRelaysPassARollbackOnlyOnceEveryIndexNodeHasReportedOrIsDrained(boolean isDrained) {
        loseRelaysAndSecondIndexNode();
        region.simulation.runFor(Duration.ofSeconds(30));
        assertThat(region.views.values())
                .isNotEmpty()
                .allMatch(view -> view.point().equals(Tick.ZERO));

        if (isDrained) {
            drainFirstIndexNode();
        } else {
            region.startIndexNode("index-1");
        }
        region.simulation.runFor(Duration.ofSeconds(3));

        assertThat(region.views.values().stream().anyMatch(view -> view.point().seqNo() > 0))
                .isEqualTo(isDrained);
        assertThat(region.reportedStatuses.getLast().link().needsReseed()).isEqualTo(!isDrained);
    }

    /** An expected failure: no disk and no running gateway of the region knows the lost history, as in a new region. Once it passes, expect the mismatch. */
    @Test
    void followsAnotherHistoryWithoutAReseedOnceEveryDiskIsLost() {
        loseRelaysAndSecondIndexNode();
        region.indexDisks.remove("index-1");
        region.startIndexNode("index-1");
        region.simulation.runFor(Duration.ofSeconds(5));

        assertThat(region.views.values())
                .isNotEmpty()
                .allMatch(view -> view.point().seqNo() > 0);
        assertThat(region.reportedStatuses.getLast().link().needsReseed()).isFalse();
    }

    @Test
    void takesAnotherHistoryOnlyWithAReseedIfAGatewayHasServedTheLostOne() {
        loseEveryDiskBesideAGateway();
        region.simulation.runFor(Duration.ofSeconds(30));
        assertThat(region.views.values()).allMatch(view -> view.point().equals(Tick.ZERO));
        assertThat(region.reportedStatuses.getLast().link().needsReseed()).isTrue();

        long reseedSeqNo = region.getCommittedTick().seqNo();
        restartRelaysEmpty(region.homeHistory.withReseedSeqNo(reseedSeqNo));
        restartIndexNodes();
        region.simulation.runFor(Duration.ofSeconds(3));

        assertThat(region.views.values())
                .isNotEmpty()
                .allMatch(view -> view.point().seqNo() > reseedSeqNo);
        assertThat(region.reportedStatuses.getLast().link().historyMismatch()).isFalse();
    }

    @Test
    void publishesOnlyPointsWithinAWriteHoldIfAGatewayHasServedTheLostHistory() {
        loseEveryDiskBesideAGateway();
        region.simulation.runFor(Duration.ofSeconds(1));
        region.writing = false;
        Tick tickBeforeHold = region.getCommittedTick();
        Catalog held = region.catalog.withSeqNo(tickBeforeHold.seqNo() + 1).withWriteHold(WriteHold.WITHOUT_BACKUP);
        region.observersByRelay.values().forEach(relay -> relay.onCatalog(held));
        region.simulation.runFor(Duration.ofSeconds(5));

        assertThat(region.views.values())
                .isNotEmpty()
                .allMatch(view -> view.point().equals(Tick.ZERO));
        assertThat(region.reportedStatuses.getLast().link().needsReseed()).isTrue();

        region.catalog = region.catalog.withWriteHold(WriteHold.WITHOUT_BACKUP);
        SimulatedRegion.RELAYS.forEach(relay -> region.network.getProcess(relay).kill());
        SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
        region.simulation.runFor(Duration.ofSeconds(5));

        assertThat(region.views.values()).allMatch(view -> view.point().equals(tickBeforeHold));
        assertThat(region.heldPositions)
                .contains(new History.Position(SimulatedRegion.createTick(20).seqNo(), 7));
    }

    @Test
    void keepsServingIfAGatewayReportsTheLostHistoryAfterTheRegionHasServedTheNewOne() {
        loseEveryDiskBesideAGateway();
        region.network.setPartition((from, _) -> from.equals("gateway-1"));
        region.simulation.runFor(Duration.ofSeconds(10));
        region.network.setPartition((_, _) -> false);
        region.simulation.runFor(Duration.ofSeconds(2));
        long committedSeqNo = region.getCommittedTick().seqNo();
        region.simulation.runFor(Duration.ofSeconds(2));

        assertThat(region.views.values())
                .isNotEmpty()
                .allMatch(view -> view.point().seqNo() > committedSeqNo);
        assertThat(region.reportedStatuses.getLast().link().needsReseed()).isFalse();
        assertThat(region.heldPositions).noneMatch(position -> position.epochId() == 7);
    }

    @Test
    void keepsTheConflictOfAGatewayThatRestarts() {
        loseEveryDiskBesideAGateway();
        region.simulation.runFor(Duration.ofSeconds(5));
        region.network.getProcess("gateway-1").kill();
        region.startWitness("gateway-1", Tick.ZERO);
        region.simulation.runFor(Duration.ofSeconds(5));

        assertThat(region.views.values()).allMatch(view -> view.point().equals(Tick.ZERO));
        assertThat(region.reportedStatuses.getLast().link().needsReseed()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsASilentGatewayOnlyIfTheRelaysKnowNoPointOutsideAWriteHold(boolean hasHold) {
        region.catalog = region.catalog.withWriteHold(hasHold ? WriteHold.WITHOUT_BACKUP : null);
        SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
        region.startWitness("gateway-1", Tick.ZERO);
        region.simulation.runFor(Duration.ofSeconds(5));
        assertThat(region.lacksGatewayReports).isEqualTo(hasHold);

        region.startWitness("gateway-2", Tick.ZERO);
        region.simulation.runFor(Duration.ofSeconds(2));
        assertThat(region.lacksGatewayReports).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void givesTheCatalogOfAWriteHoldToAGateway(boolean hasConflict) {
        if (hasConflict) {
            loseEveryDiskBesideAGateway();
        } else {
            SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
            region.simulation.runFor(Duration.ofSeconds(3));
        }
        Catalog held =
                region.catalog.withSeqNo(region.getCommittedTick().seqNo() + 1).withWriteHold(WriteHold.WITHOUT_BACKUP);
        region.writing = false;
        var context = region.network.startRole("gateway-2", Role.GATEWAY, Settings.DEFAULTS);
        region.simulation.runFor(Duration.ofSeconds(1));
        region.observersByRelay.values().forEach(relay -> relay.onCatalog(held));
        region.simulation.runFor(Duration.ofSeconds(1));

        var catalog = new CatalogCache(context).fetchCatalog(held.seqNo());
        region.simulation.runFor(Duration.ofSeconds(2));

        assertThat(catalog).isCompletedWithValue(held);
    }

    /** The gateway reaches the new relays only after a second, as if its connections were in their backoff. */
    private void loseEveryDiskBesideAGateway() {
        region.startWitness("gateway-1", SimulatedRegion.createTick(20));
        region.network.setPartition((from, _) -> from.equals("gateway-1"));
        loseRelaysAndSecondIndexNode();
        region.indexDisks.remove("index-1");
        region.startIndexNode("index-1");
        region.simulation.runFor(Duration.ofSeconds(1));
        region.network.setPartition((_, _) -> false);
    }

    private void loseRelaysAndSecondIndexNode() {
        SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
        region.simulation.runFor(Duration.ofSeconds(3));
        SimulatedRegion.INDEX_NODES.forEach(
                node -> region.network.getProcess(node).kill());
        // Otherwise their last reports reach the new relays.
        region.simulation.runFor(Duration.ofSeconds(1));
        restartRelaysEmpty(History.EMPTY.appendEpoch(LegacyEpochs.createRollbackEpochId(8), 1));
        region.views.clear();
        region.indexDisks.remove("index-2");
        region.startIndexNode("index-2");
    }

    private void drainFirstIndexNode() {
        region.commitTopology(_ -> new Topology(
                "us",
                region.catalog.topology().nodes(),
                Map.of("index-1", NodeState.DRAINING),
                Map.of(),
                LogMembership.DEFAULT,
                List.of()));
    }

    @Test
    void forgetsTheConflictOfANodeOnceItIsBothDrainingAndStopped() {
        SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
        region.simulation.runFor(Duration.ofSeconds(3));
        region.network.getProcess("index-2").kill();
        region.simulation.runFor(Duration.ofSeconds(1));
        restartRelaysEmpty(new History(List.of(new History.Epoch(8, 1))));
        drainFirstIndexNode();
        region.simulation.runFor(Duration.ofSeconds(12));
        assertThat(region.reportedStatuses.getLast().link().needsReseed()).isTrue();

        region.network.getProcess("index-1").kill();
        region.simulation.runFor(Duration.ofSeconds(12));
        assertThat(region.reportedStatuses.getLast().link().needsReseed()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fetchesTheReadPointAfterARestoreOnlyFromTwoRecoveredRelays(boolean hasEmptyRelay) {
        SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
        region.simulation.runFor(Duration.ofSeconds(3));
        region.writing = false;
        region.network.getProcess("relay-3").kill();
        if (hasEmptyRelay) {
            region.network.getProcess("relay-2").kill();
            region.startRelay("relay-2", new SimulatedDisk());
        }
        long restoreSeqNo = region.getCommittedTick().seqNo() + 1;
        region.homeHistory = region.homeHistory
                .appendEpoch(8, restoreSeqNo)
                .appendEpoch(9, restoreSeqNo + History.SKIPPED_SEQ_NO_COUNT + 1);
        region.simulation.runFor(Duration.ofSeconds(2));

        var point = region.observersByRelay.get("relay-1").fetchReadPoint().exceptionally(_ -> Tick.ZERO);
        region.simulation.runFor(Duration.ofSeconds(10));

        assertThat(point).isCompletedWithValue(hasEmptyRelay ? Tick.ZERO : region.getCommittedTick());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void publishesNoLostTickAfterPassingARestore(boolean thirdRelayProposes) {
        SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
        region.simulation.runFor(Duration.ofSeconds(3));
        List<String> laggingRelays = List.of("relay-1", "relay-2");
        region.stalledRelays.addAll(laggingRelays);
        Tick backupTick = region.getCommittedTick();
        region.simulation.runFor(Duration.ofSeconds(1));
        region.writing = false;
        if (!thirdRelayProposes) {
            region.network.getProcess("relay-3").kill();
        }
        region.simulation.runFor(Duration.ofSeconds(1));

        long seqNo = backupTick.seqNo() + History.SKIPPED_SEQ_NO_COUNT + 2;
        region.homeHistory =
                region.homeHistory.appendEpoch(8, backupTick.seqNo() + 1).appendEpoch(9, seqNo);
        for (String relay : laggingRelays) {
            RelayObserver observer = region.observersByRelay.get(relay);
            observer.onCatalog(region.catalog.withSeqNo(seqNo).withHistory(region.homeHistory));
            observer.onSyncedTick(new Tick(seqNo + 1, backupTick.number() + 1, seqNo));
        }
        region.simulation.runFor(Duration.ofSeconds(2));

        assertThat(region.views.values())
                .isNotEmpty()
                .allMatch(view -> view.point().seqNo() <= backupTick.seqNo());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void publishesOnlyTicksOfReplicasInTheEpochOfTheLog(boolean replicasAreInLostEpoch) {
        // After a rollback of home, the new epoch and a lost one can begin at the same position.
        region.replicaEpoch = replicasAreInLostEpoch
                ? new History.Epoch(8, 1)
                : region.homeHistory.epochs().getLast();
        SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
        region.simulation.runFor(Duration.ofSeconds(3));

        assertThat(region.views.values())
                .isNotEmpty()
                .allMatch(view -> view.point().equals(Tick.ZERO) == replicasAreInLostEpoch);
    }

    @Test
    void reportsNoMismatchToHomeForTheConflictOfAnotherRegion() {
        SimulatedRegion.RELAYS.forEach(relay -> {
            region.linksByRelay.put(relay, new LinkStatus(null, null, List.of(), 0, 0, 0, 0, true));
            region.startRelay(relay, new SimulatedDisk());
        });
        region.simulation.runFor(Duration.ofSeconds(3));
        region.answersProbes = false;
        region.simulation.runFor(Duration.ofSeconds(3));

        assertThat(region.reportedStatuses)
                .isNotEmpty()
                .noneMatch(status -> status.link().needsReseed());
    }

    private void restartIndexNodes() {
        SimulatedRegion.INDEX_NODES.forEach(
                node -> region.network.getProcess(node).kill());
        SimulatedRegion.INDEX_NODES.forEach(region::startIndexNode);
    }

    private void restartRelaysEmpty(History history) {
        SimulatedRegion.RELAYS.forEach(relay -> region.network.getProcess(relay).kill());
        Catalog previous = region.catalog;
        region.homeHistory = history;
        region.catalog = Catalog.create(1, history, previous.topology(), previous.indexes(), previous.settings());
        SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
    }
}
