package dev.tidemark.channel.readpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.LegacyEpochs;
import dev.tidemark.core.config.LogMembership;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Tick;
import dev.tidemark.simulator.SimulatedDisk;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HomeLowerBoundTest {
    private final SimulatedRegion region = new SimulatedRegion(1);

    @Test
    void takesNoFloorFromAnEpochThatTheLogHasNotEntered() {
        SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
        region.simulation.runFor(Duration.ofSeconds(3));
        region.writing = false;
        region.simulation.runFor(Duration.ofSeconds(1));
        region.network.getProcess("relay-2").kill();
        region.network.getProcess("relay-3").kill();
        region.homeHistory = region.homeHistory.appendEpoch(
                LegacyEpochs.createRollbackEpochId(8), region.getCommittedTick().seqNo() - 1);

        // The empty log agrees with the rolled-back home, and is then filled with the lost history.
        region.stalledRelays.add("relay-2");
        region.startRelay("relay-2", new SimulatedDisk());
        region.simulation.runFor(Duration.ofSeconds(1));
        region.stalledRelays.clear();
        region.simulation.runFor(RegisterAckMarker.EXPIRY_WAIT.plusSeconds(5));
        var point = region.startGateway("gateway-1").readAndAdvancePoint(Tick.ZERO);
        region.simulation.runFor(Duration.ofSeconds(10));

        assertThat(point).as("relay-3 may hold a later point").isCompletedExceptionally();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesAFloorAfterAPossibleRollbackOnlyIfAPointHasPassedIt(boolean pointHasPassed) {
        History rolledBack =
                region.homeHistory.appendEpoch(LegacyEpochs.createRollbackEpochId(8), pointHasPassed ? 2 : 1_000_000);
        if (pointHasPassed) {
            region.homeHistory = rolledBack;
            region.catalog = region.catalog.withHistory(rolledBack);
        }
        SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
        region.simulation.runFor(Duration.ofSeconds(3));
        region.network.getProcess("relay-2").kill();
        region.network.getProcess("relay-3").kill();

        region.startRelay("relay-2", new SimulatedDisk());
        enterHistory("relay-2", rolledBack);
        region.simulation.runFor(RegisterAckMarker.EXPIRY_WAIT.plusSeconds(5));
        var point = region.startGateway("gateway-1").readAndAdvancePoint(Tick.ZERO);
        region.simulation.runFor(Duration.ofSeconds(10));

        assertThat(point.state()).isEqualTo(pointHasPassed ? Future.State.SUCCESS : Future.State.FAILED);
    }

    @ParameterizedTest
    @CsvSource({"relay-1, FAILED", "relay-2, FAILED", "relay-3, SUCCESS"})
    void takesAFloorBeforeAPointHasPassedARollbackOnlyIfTheDeadRelayIsDrained(
            String drainedRelay, Future.State expectedState) {
        SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
        region.simulation.runFor(Duration.ofSeconds(3));
        Catalog pointCatalog = region.catalog;
        region.homeHistory = region.homeHistory.appendEpoch(LegacyEpochs.createRollbackEpochId(8), 1_000_000);
        region.catalog = pointCatalog.withHistory(region.homeHistory);
        region.commitTopology(_ -> new Topology(
                "us",
                region.catalog.topology().nodes(),
                Map.of(drainedRelay, NodeState.DRAINING),
                Map.of(),
                LogMembership.DEFAULT,
                List.of()));
        region.catalog = pointCatalog;
        region.simulation.runFor(Duration.ofSeconds(1));
        region.network.getProcess("relay-2").kill();
        region.network.getProcess("relay-3").kill();

        region.startRelay("relay-2", new SimulatedDisk());
        region.simulation.runFor(RegisterAckMarker.EXPIRY_WAIT.plusSeconds(5));
        var point = region.startGateway("gateway-1").readAndAdvancePoint(Tick.ZERO);
        region.simulation.runFor(Duration.ofSeconds(10));

        assertThat(point.state()).isEqualTo(expectedState);
    }

    @Test
    void reportsAPointOfAnotherHistoryWithoutAnIndexNode() {
        SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
        region.simulation.runFor(Duration.ofSeconds(3));
        SimulatedRegion.INDEX_NODES.forEach(
                node -> region.network.getProcess(node).kill());
        region.simulation.runFor(Duration.ofSeconds(1));
        region.network.getProcess("relay-2").kill();
        region.startRelay("relay-2", new SimulatedDisk());

        enterHistory("relay-2", region.homeHistory.appendEpoch(LegacyEpochs.createRollbackEpochId(8), 15));
        region.simulation.runFor(Duration.ofSeconds(3));

        assertThat(region.reportedStatuses)
                .filteredOn(status -> status.relayNode().equals("relay-2"))
                .last()
                .matches(status -> status.link().needsReseed());
    }

    @Test
    void registerNamesTheEpochOfAPointWhoseCatalogItLacks() {
        SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
        region.simulation.runFor(Duration.ofSeconds(3));
        SimulatedRegion.INDEX_NODES.forEach(
                node -> region.network.getProcess(node).kill());
        region.network.getProcess("relay-2").kill();

        // The other history has a catalog at the same position.
        region.homeHistory = History.EMPTY.appendEpoch(LegacyEpochs.createRollbackEpochId(8), 1);
        region.catalog = region.catalog.withHistory(region.homeHistory);
        SimulatedDisk disk = new SimulatedDisk();
        region.startRelay("relay-2", disk);
        region.simulation.runFor(Duration.ofSeconds(3));
        SimulatedRegion.RELAYS.forEach(relay -> region.network.getProcess(relay).kill());
        region.reportedStatuses.clear();
        SimulatedRegion.RELAYS.forEach(
                relay -> region.startRelay(relay, relay.equals("relay-2") ? disk : new SimulatedDisk()));
        region.simulation.runFor(Duration.ofSeconds(3));

        assertThat(region.reportedStatuses)
                .isNotEmpty()
                .last()
                .matches(status -> status.link().needsReseed());
    }

    @Test
    void needsTheFloorOfHomeIfAPeerHasAnOldDiskDuringAReplacement() {
        SimulatedDisk disk = new SimulatedDisk();
        SimulatedRegion.RELAYS.forEach(
                relay -> region.startRelay(relay, relay.equals("relay-2") ? disk : new SimulatedDisk()));
        region.startRelay("relay-4", new SimulatedDisk());
        region.simulation.runFor(Duration.ofSeconds(3));
        SimulatedRegion.INDEX_NODES.forEach(
                node -> region.network.getProcess(node).kill());
        region.simulation.runFor(Duration.ofSeconds(2));
        SimulatedDisk oldDisk = disk.copyAfterPowerLoss(region.simulation.getRandom());
        region.network.getProcess("relay-1").kill();
        region.network.getProcess("relay-2").kill();

        region.answersProbes = false;
        region.startRelay("relay-2", oldDisk);
        region.replaceRelay("relay-1", "relay-4");
        region.simulation.runFor(Duration.ofSeconds(3));
        RoleContext gateway = region.network.startRole("gateway-1", Role.GATEWAY, Settings.DEFAULTS);
        gateway.membership().observeCatalog(region.getLatestCatalog());
        ExchangeClient client = new ExchangeClient(gateway);
        var pointWithoutHome = client.readAndAdvancePoint(Tick.ZERO);
        region.simulation.runFor(Duration.ofSeconds(1));
        assertThat(pointWithoutHome)
                .as("relay-1 and relay-2 may have published a later point")
                .isCompletedExceptionally();

        region.answersProbes = true;
        SimulatedRegion.INDEX_NODES.forEach(region::startIndexNode);
        region.simulation.runFor(Duration.ofSeconds(3));
        var point = client.readAndAdvancePoint(Tick.ZERO);
        region.simulation.runFor(Duration.ofSeconds(1));
        assertThat(point).isCompleted();
    }

    @Test
    void resumesWithoutHomeAfterAPowerLossOnceTheJoiningRelayHasVoted() {
        Map<String, SimulatedDisk> disks = startRelaysWithSpare();
        region.network.getProcess("relay-1").kill();
        region.admitsRelays = false;
        region.replaceRelay("relay-1", "relay-4");
        region.simulation.runFor(Duration.ofSeconds(3));
        Tick pointBefore = exchangePoint("gateway-1").resultNow();

        region.answersProbes = false;
        List<String> voters = List.of("relay-2", "relay-3", "relay-4");
        voters.forEach(relay -> region.network.getProcess(relay).kill());
        voters.forEach(relay -> region.startRelay(relay, copyDisk(disks, relay)));
        region.simulation.runFor(Duration.ofSeconds(18));

        assertThat(region.getLatestCatalog()
                        .topology()
                        .getVotingSet(SimulatedRegion.REGION)
                        .joiningRelay())
                .isEqualTo("relay-4");
        assertThat(exchangePoint("gateway-2"))
                .isCompletedWithValueMatching(point -> point.seqNo() >= pointBefore.seqNo());
    }

    /** Only relay-1 and relay-2 hold the last point. */
    @ParameterizedTest
    @CsvSource({"false, false, SUCCESS", "true, false, SUCCESS", "true, true, FAILED"})
    void mergesTheLeavingRelayAfterAPowerLossBeforeTheJoiningRelayHasVoted(
            boolean hasOldDisk, boolean isLeavingRelayEmpty, Future.State expectedState) {
        Map<String, SimulatedDisk> disks = startRelaysWithSpare();
        SimulatedDisk oldDisk = copyDisk(disks, "relay-2");
        List.of("relay-3", "relay-4")
                .forEach(relay -> region.network.getProcess(relay).kill());
        region.simulation.runFor(Duration.ofSeconds(2));
        Tick pointBefore = exchangePoint("gateway-1").resultNow();
        SimulatedRegion.INDEX_NODES.forEach(
                node -> region.network.getProcess(node).kill());
        region.replaceRelay("relay-1", "relay-4");
        region.simulation.runFor(Duration.ofSeconds(1));

        region.connected = false;
        disks.keySet().forEach(relay -> region.network.getProcess(relay).kill());
        region.startRelay("relay-1", isLeavingRelayEmpty ? new SimulatedDisk() : copyDisk(disks, "relay-1"));
        region.startRelay("relay-2", hasOldDisk ? oldDisk : copyDisk(disks, "relay-2"));
        List.of("relay-3", "relay-4").forEach(relay -> region.startRelay(relay, copyDisk(disks, relay)));
        region.simulation.runFor(Duration.ofSeconds(20));

        CompletableFuture<Tick> point = exchangePoint("gateway-2");
        assertThat(point.state()).isEqualTo(expectedState);
        if (expectedState == Future.State.SUCCESS) {
            assertThat(point.resultNow().seqNo()).isGreaterThanOrEqualTo(pointBefore.seqNo());
        }
    }

    @Test
    void ignoresTheVotesOfAJoiningRelayFromItsEarlierMembership() {
        Map<String, SimulatedDisk> disks = startRelaysWithSpare();
        region.replaceRelay("relay-1", "relay-4");
        region.simulation.runFor(Duration.ofSeconds(3));
        SimulatedRegion.INDEX_NODES.forEach(
                node -> region.network.getProcess(node).kill());
        region.simulation.runFor(Duration.ofSeconds(2));

        region.network.getProcess("relay-4").kill();
        region.network.getProcess("relay-2").kill();
        region.answersProbes = false;
        region.startRelay("relay-2", copyDisk(disks, "relay-2"));
        region.replaceRelay("relay-4", "relay-1");
        region.simulation.runFor(Duration.ofSeconds(3));

        assertThat(exchangePoint("gateway-1"))
                .as("relay-2 and relay-4 may have published a later point")
                .isCompletedExceptionally();
        region.answersProbes = true;
        SimulatedRegion.INDEX_NODES.forEach(region::startIndexNode);
        region.simulation.runFor(Duration.ofSeconds(3));
        assertThat(exchangePoint("gateway-2")).isCompleted();
    }

    private Map<String, SimulatedDisk> startRelaysWithSpare() {
        Map<String, SimulatedDisk> disks = new TreeMap<>();
        List.of("relay-1", "relay-2", "relay-3", "relay-4").forEach(relay -> disks.put(relay, new SimulatedDisk()));
        disks.forEach(region::startRelay);
        region.simulation.runFor(Duration.ofSeconds(3));
        return disks;
    }

    private SimulatedDisk copyDisk(Map<String, SimulatedDisk> disks, String relay) {
        return Objects.requireNonNull(disks.get(relay)).copyAfterPowerLoss(region.simulation.getRandom());
    }

    private CompletableFuture<Tick> exchangePoint(String gatewayName) {
        RoleContext gateway = region.network.startRole(gatewayName, Role.GATEWAY, Settings.DEFAULTS);
        gateway.membership().observeCatalog(region.getLatestCatalog());
        var point = new ExchangeClient(gateway).readAndAdvancePoint(Tick.ZERO).thenApply(ObservedPoint::tick);
        region.simulation.runFor(Duration.ofSeconds(1));
        return point;
    }

    private void enterHistory(String relay, History history) {
        region.homeHistory = history;
        region.observersByRelay
                .get(relay)
                .onCatalog(region.catalog
                        .withHistory(history)
                        .withSeqNo(history.epochs().getLast().firstSeqNo()));
    }
}
