package dev.tidemark.channel.readpoint;

import static dev.tidemark.channel.readpoint.SimulatedRegion.GATEWAYS;
import static dev.tidemark.channel.readpoint.SimulatedRegion.INDEX_NODES;
import static dev.tidemark.channel.readpoint.SimulatedRegion.LEAF_RELAYS;
import static dev.tidemark.channel.readpoint.SimulatedRegion.RELAYS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.config.RecoveryOverride;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.VotingSet;
import dev.tidemark.core.record.Tick;
import dev.tidemark.simulator.SimulatedDisk;
import dev.tidemark.simulator.SimulatedNetwork.MessageFaults;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replaced relays keep running here, and one gateway keeps the voting set that the test gives it. */
class RelayReplacementTest {
    private static final List<String> ALL_RELAYS =
            Stream.concat(RELAYS.stream(), LEAF_RELAYS.stream()).toList();
    private static final String OUTDATED_GATEWAY = GATEWAYS.getFirst();
    private static final Settings FORCED = new Settings(Map.of(RecoveryOverride.FORCE_RECOVERY.key(), "true"));

    /** The last report that home's leader has of the region. {@code OLD} precedes the copy of the old disks. */
    enum LeaderReport {
        CURRENT,
        OLD,
        NONE
    }

    private SimulatedRegion region;
    private Map<String, Long> reportedPointSeqNosAtCopy = Map.of();
    private boolean hasAckMarkers;
    private Catalog outdatedCatalog;
    private final Map<String, SimulatedDisk> disks = new HashMap<>();
    private final List<String> violations = new ArrayList<>();
    private Tick highestRead = Tick.ZERO;
    private long readCount;

    static LongStream generateSeeds() {
        return LongStream.range(0, 25);
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void neverDecreasesThroughReplacementsPartitionsAndRestarts(long seed) {
        startRegion(seed);
        RandomGenerator random = region.simulation.getRandom();
        for (int round = 0; round < 6; round++) {
            List<String> voters = region.getVotingSet().listRelays();
            List<String> leaves =
                    ALL_RELAYS.stream().filter(relay -> !voters.contains(relay)).toList();
            Map<String, SimulatedDisk> oldDisks = new HashMap<>();
            disks.forEach((relay, disk) -> oldDisks.put(relay, disk.copyAfterPowerLoss(random)));
            outdatedCatalog = random.nextBoolean() ? region.getLatestCatalog() : outdatedCatalog;
            String oldRelay = voters.get(random.nextInt(3));
            region.stalledRelays.add(oldRelay);
            region.replaceRelay(oldRelay, leaves.get(random.nextInt(2)));
            runFaults(random, oldRelay);
            region.simulation.runFor(Duration.ofMillis(2_500));
            assertThat(region.getVotingSet().joiningRelay()).as("seed %d", seed).isNull();

            String restarted = ALL_RELAYS.get(random.nextInt(ALL_RELAYS.size()));
            restartRelay(
                    restarted, random.nextBoolean() ? oldDisks.get(restarted) : new SimulatedDisk(), Settings.DEFAULTS);
            runFaults(random, oldRelay);
            region.stalledRelays.clear();
            region.simulation.runFor(Duration.ofMillis(2_500));
        }

        assertThat(violations).as("seed %d", seed).isEmpty();
        assertThat(highestRead.number()).isGreaterThan(region.getCommittedTick().number() - 5);
    }

    /** No relay receives the catalog of the re-seed, and no new voter contacts relay-1 or relay-2. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsServingTheSupersededHistoryOnlyIfAReseedKeepsItsVoters(boolean keepsVoters) {
        startRegion(1);
        region.stalledRelays.addAll(ALL_RELAYS);
        List<String> voters = keepsVoters ? RELAYS : List.of("relay-3", "relay-4", "relay-5");
        region.commitVotingSet(version -> VotingSet.createInitial(version, voters));
        region.homeHistory =
                region.homeHistory.withReseedSeqNo(region.getVotingSet().version());
        region.simulation.runFor(Duration.ofMillis(500));

        assertThat(countReads(Duration.ofSeconds(5)) > 0).isEqualTo(keepsVoters);
    }

    @Test
    void refusesTheOldMajorityOfWhichOnlyOneRelayWasTold() {
        startRegion(1);
        region.stalledRelays.addAll(List.of("relay-1", "relay-2"));
        region.replaceRelay("relay-1", "relay-4");
        region.simulation.runFor(Duration.ofSeconds(1));
        splitNetwork(Set.of("relay-1", "relay-2", OUTDATED_GATEWAY));

        assertThat(countReads(Duration.ofSeconds(2))).isPositive();
        assertThat(violations).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"relay-1", "relay-2", "relay-3", "relay-4"})
    void servesWithoutHomeWhenAnyOneRelayDiesDuringAReplacement(String deadRelay) {
        startRegion(5);
        region.network.getProcess(deadRelay).kill();
        region.answersProbes = false;

        region.replaceRelay("relay-1", "relay-4");
        region.simulation.runFor(Duration.ofSeconds(1));

        assertThat(countReads(Duration.ofSeconds(1))).isPositive();
        assertThat(violations).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"relay-1", "relay-3", "relay-4"})
    void servesWhenOneRelayDiesAndAnotherRestartsDuringAReplacement(String restartedRelay) {
        startRegion(6);
        region.network.getProcess("relay-2").kill();

        region.replaceRelay("relay-1", "relay-4");
        region.network.getProcess(restartedRelay).kill();
        region.simulation.runFor(Duration.ofSeconds(1));
        restartRelay(restartedRelay, disks.get(restartedRelay), Settings.DEFAULTS);
        region.simulation.runFor(RegisterAckMarker.EXPIRY_WAIT.plusSeconds(3));

        assertThat(countReads(Duration.ofSeconds(1))).isPositive();
        assertThat(region.getVotingSet().joiningRelay()).isNull();
        assertThat(violations).isEmpty();
    }

    @Test
    void doesNotVoteBeforeBothPeersAreFencedUnlessForced() {
        startRegion(2);
        region.network.getProcess("relay-1").kill();
        region.network.getProcess("relay-2").kill();
        region.replaceRelay("relay-1", "relay-4");
        region.simulation.runFor(Duration.ofSeconds(1));
        assertThat(countReads(Duration.ofSeconds(2))).isZero();

        restartRelay("relay-4", disks.get("relay-4"), FORCED);
        assertThat(countReads(Duration.ofSeconds(3))).isPositive();
        assertThat(region.getVotingSet().joiningRelay()).isNull();
        assertThat(violations).isEmpty();
    }

    @Test
    void appliesTheOverrideToNoVoteThatTheRelayGetsAfterItsStart() {
        startRegion(2);
        restartRelay("relay-4", disks.get("relay-4"), FORCED);
        region.simulation.runFor(Duration.ofSeconds(2));
        region.network.getProcess("relay-1").kill();
        region.network.getProcess("relay-2").kill();
        region.replaceRelay("relay-1", "relay-4");
        region.simulation.runFor(Duration.ofSeconds(1));

        assertThat(countReads(Duration.ofSeconds(5))).isZero();
        assertThat(region.getVotingSet().joiningRelay()).isEqualTo("relay-4");
    }

    @ParameterizedTest
    @CsvSource({"false, CURRENT", "false, OLD", "false, NONE", "true, CURRENT", "true, OLD", "true, NONE"})
    void waitsForTheCatchUpOfAConnectedRegionIfBothHoldersHaveLostThePoint(boolean areBothOld, LeaderReport report) {
        restartWithOldHolder(areBothOld);
        if (report == LeaderReport.OLD) {
            region.reportedPointSeqNos.putAll(reportedPointSeqNosAtCopy);
        } else if (report == LeaderReport.NONE) {
            region.reportedPointSeqNos.clear();
        }
        assertThat(countReads(Duration.ofSeconds(40))).isZero();

        INDEX_NODES.forEach(region::startIndexNode);
        assertThat(countReads(Duration.ofSeconds(3))).isPositive();
        assertThat(violations).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesNothingInACutOffRegionIfAnIndexNodeKnowsThePointThatBothHoldersHaveLost(boolean areBothOld) {
        restartWithOldHolder(areBothOld);
        region.connected = false;
        region.stalledIndexNodes.addAll(INDEX_NODES);
        region.startIndexNode(INDEX_NODES.getFirst());

        assertThat(countReads(Duration.ofSeconds(40))).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesNothingInACutOffRegionIfAGatewayKnowsThePointThatBothHoldersHaveLost(boolean areBothOld) {
        restartWithOldHolder(areBothOld);
        region.connected = false;
        region.startWitness(OUTDATED_GATEWAY, highestRead);
        assertThat(countReads(Duration.ofSeconds(40))).isZero();

        region.connected = true;
        INDEX_NODES.forEach(region::startIndexNode);
        assertThat(countReads(Duration.ofSeconds(3))).isPositive();
        assertThat(violations).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForTheCatchUpWhileRecordsArriveAndEveryProbeFails(boolean areBothOld) {
        restartWithOldHolder(areBothOld);
        region.answersProbes = false;
        assertThat(countReadsWhileLogGrows()).isZero();

        region.answersProbes = true;
        INDEX_NODES.forEach(region::startIndexNode);
        assertThat(countReads(Duration.ofSeconds(3))).isPositive();
        assertThat(violations).isEmpty();
    }

    @Test
    void resumesAfterAPowerLossOnceTheLogOfACutOffRegionStopsGrowing() {
        restartAfterPowerLoss();
        region.connected = false;
        assertThat(countReadsWhileLogGrows()).isZero();

        assertThat(countReads(UnprovenMerge.TIMEOUT)).isPositive();
        assertThat(violations).isEmpty();
    }

    @Test
    void resumesAfterAPowerLossInARemovedRegionWhoseProbesHomeAnswers() {
        restartAfterPowerLoss();
        region.homeRegions = List.of("us");

        assertThat(countReads(UnprovenMerge.TIMEOUT.plusSeconds(3))).isPositive();
        assertThat(violations).isEmpty();
    }

    /** The stalled replicas never reach home's position, as during a backfill. A connected region waits for it unless it is forced. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesAtTheLastPointAfterAPowerLossWithOneEmptyDisk(boolean isConnected) {
        restartBehindWithOneEmptyDisk(isConnected, isConnected ? FORCED : Settings.DEFAULTS);

        assertThat(countReads(Duration.ofSeconds(1))).isPositive();
        assertThat(violations).isEmpty();
    }

    /** An expected failure (bug 1803): a region that is behind must answer. */
    @Test
    void resumesInAConnectedRegionAfterAPowerLossWithoutAnOverride() {
        restartBehindWithOneEmptyDisk(true, Settings.DEFAULTS);

        assertThat(countReads(Duration.ofSeconds(1))).isZero();
        assertThat(violations).isEmpty();
    }

    private void restartBehindWithOneEmptyDisk(boolean isConnected, Settings settings) {
        startRegion(3);
        region.stalledIndexNodes.addAll(INDEX_NODES);
        region.simulation.runFor(Duration.ofSeconds(2));
        region.connected = isConnected;
        disks.put("relay-1", new SimulatedDisk());
        RELAYS.forEach(relay -> restartRelay(relay, disks.get(relay), settings));
        region.simulation.runFor(Duration.ofSeconds(17));
    }

    @Test
    void servesNothingDuringAWriteHoldIfTheLeaderKnowsThePointThatBothHoldersHaveLost() {
        restartWithOldHolder(true);
        region.catalog = region.catalog.withWriteHold(WriteHold.WITHOUT_BACKUP);
        RELAYS.forEach(relay -> restartRelay(relay, disks.get(relay), Settings.DEFAULTS));

        assertThat(countReads(Duration.ofSeconds(40))).isZero();
    }

    /** No point passes the hold, so home's position is no bound that the region can reach. */
    @Test
    void resumesAtTheLastPointDuringAWriteHoldAlthoughTheLeaderHasNoReport() {
        startRegion(3);
        region.stalledIndexNodes.addAll(INDEX_NODES);
        region.simulation.runFor(Duration.ofSeconds(2));
        region.catalog = region.catalog.withWriteHold(WriteHold.WITHOUT_BACKUP);
        RELAYS.forEach(relay -> restartRelay(relay, disks.get(relay), Settings.DEFAULTS));
        region.reportedPointSeqNos.clear();
        region.simulation.runFor(Duration.ofSeconds(17));

        assertThat(countReads(Duration.ofSeconds(1))).isPositive();
        assertThat(violations).isEmpty();
    }

    /** An expected failure. Both cases equal a power loss before the point, which a region that is cut off must survive. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void decreasesInACutOffRegionIfBothHoldersHaveLostThePoint(boolean areBothOld) {
        restartWithOldHolder(areBothOld);
        region.connected = false;

        assertThat(countReads(Duration.ofSeconds(20))).isPositive();
        assertThat(violations).isNotEmpty();
    }

    /** Stops the index nodes too, which would raise the point again. */
    private void restartWithOldHolder(boolean areBothOld) {
        startRegion(3);
        reportedPointSeqNosAtCopy = Map.copyOf(region.reportedPointSeqNos);
        SimulatedDisk secondDisk = disks.get("relay-2").copyAfterPowerLoss(region.simulation.getRandom());
        SimulatedDisk thirdDisk = areBothOld
                ? disks.get("relay-3").copyAfterPowerLoss(region.simulation.getRandom())
                : new SimulatedDisk();
        region.network.getProcess("relay-1").kill();
        assertThat(countReads(Duration.ofSeconds(3))).isPositive();
        SimulatedRegion.INDEX_NODES.forEach(
                node -> region.network.getProcess(node).kill());
        region.simulation.runFor(Duration.ofSeconds(1));
        restartRelay("relay-3", thirdDisk, Settings.DEFAULTS);
        restartRelay("relay-2", secondDisk, Settings.DEFAULTS);
        restartRelay("relay-1", disks.get("relay-1"), Settings.DEFAULTS);
    }

    @Test
    void resumesReadsInACutOffRegionWhenForcedOnADiskThatIsNotEmpty() {
        startRegion(3);
        SimulatedDisk currentDisk = disks.get("relay-2");
        region.connected = false;
        region.network.getProcess("relay-1").kill();
        restartRelay("relay-2", currentDisk, Settings.DEFAULTS);
        region.simulation.runFor(Duration.ofSeconds(1));
        assertThat(countReads(Duration.ofSeconds(3))).isZero();

        restartRelay("relay-2", new SimulatedDisk(), FORCED);
        assertThat(countReads(Duration.ofSeconds(3))).isZero();

        restartRelay("relay-2", currentDisk, FORCED);
        assertThat(countReads(Duration.ofSeconds(3))).isPositive();
        assertThat(violations).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesReadsInACutOffRegionOnlyIfTwoAckMarkersProveTheirDisksCurrent(boolean rolledBack) {
        hasAckMarkers = true;
        startRegion(3);
        SimulatedDisk oldDisk = disks.get("relay-2").copyAfterPowerLoss(region.simulation.getRandom());
        region.network.getProcess("relay-1").kill();
        assertThat(countReads(Duration.ofSeconds(3))).isPositive();
        region.connected = false;

        for (int restartCount = 0; restartCount < 2; restartCount++) {
            restartRelay("relay-2", rolledBack ? oldDisk : disks.get("relay-2"), Settings.DEFAULTS);
            restartRelay("relay-3", disks.get("relay-3"), Settings.DEFAULTS);
            region.simulation.runFor(Duration.ofSeconds(1));
            assertThat(countReads(Duration.ofSeconds(3)) == 0).isEqualTo(rolledBack);
        }
        assertThat(violations).isEmpty();
    }

    /** The first machine's disk and acknowledgement marker agree, and both lack the points that were confirmed on the second. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsTheAckMarkerOfAnEarlierMachine(boolean peerMissedTheMove) {
        hasAckMarkers = true;
        startRegion(3);
        if (peerMissedTheMove) {
            region.network.getProcess("relay-3").kill();
        }
        SimulatedDisk firstDisk = disks.get("relay-2");
        SimulatedDisk firstAckMarker = region.ackMarkerDisks.put("relay-2", new SimulatedDisk());
        restartRelay("relay-2", firstDisk.copyAfterPowerLoss(region.simulation.getRandom()), Settings.DEFAULTS);
        region.simulation.runFor(
                peerMissedTheMove ? RegisterAckMarker.EXPIRY_WAIT.plusSeconds(1) : Duration.ofSeconds(1));
        region.network.getProcess("relay-3").kill();
        assertThat(countReads(Duration.ofSeconds(3))).isPositive();
        region.network.getProcess("relay-1").kill();
        // Without replicas, the relays cannot publish a newer point that would hide a regression.
        INDEX_NODES.forEach(node -> region.network.getProcess(node).kill());
        // If no running relay knows of the move, only home can bound the read point.
        region.connected = peerMissedTheMove;

        region.ackMarkerDisks.put("relay-2", firstAckMarker);
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            restartRelay("relay-2", firstDisk, Settings.DEFAULTS);
            restartRelay("relay-3", disks.get("relay-3"), Settings.DEFAULTS);
            region.simulation.runFor(Duration.ofSeconds(6));
            assertThat(violations).isEmpty();
        }
        region.connected = true;
        INDEX_NODES.forEach(region::startIndexNode);
        assertThat(countReads(RegisterAckMarker.EXPIRY_WAIT.minusSeconds(3))).isPositive();
        assertThat(violations).isEmpty();
    }

    /** No process of the second majority knows of the move, and home is unreachable. */
    @ParameterizedTest
    @ValueSource(ints = {3, 28, 31, 33})
    void neverDecreasesAfterAMoveThatTheOnlyLivePeerMissed(int secondsOnSecondMachine) {
        hasAckMarkers = true;
        startRegion(3);
        region.network.getProcess("relay-3").pause();
        splitNetwork(Set.of("relay-3"));
        SimulatedDisk firstDisk = disks.get("relay-2");
        SimulatedDisk firstAckMarker = region.ackMarkerDisks.put("relay-2", new SimulatedDisk());
        restartRelay("relay-2", new SimulatedDisk(), Settings.DEFAULTS);
        region.simulation.runFor(Duration.ofSeconds(secondsOnSecondMachine));

        region.connected = false;
        region.network.getProcess("relay-1").kill();
        INDEX_NODES.forEach(node -> region.network.getProcess(node).kill());
        region.ackMarkerDisks.put("relay-2", firstAckMarker);
        restartRelay("relay-2", firstDisk, Settings.DEFAULTS);
        splitNetwork(Set.of());
        region.network.getProcess("relay-3").resume();
        region.simulation.runFor(Duration.ofSeconds(6));

        assertThat(violations).isEmpty();
    }

    @Test
    void resumesAtOnceFromExpiredAckMarkersAndHomeAndRenewsThem() {
        hasAckMarkers = true;
        startRegion(3);
        RELAYS.forEach(relay -> region.network.getProcess(relay).kill());
        region.simulation.runFor(RegisterAckMarker.LIFETIME.multipliedBy(2));
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            assertThat(countReadsAfterRestart("relay-2", "relay-3")).isPositive();
        }

        region.simulation.runFor(RegisterAckMarker.EXPIRY_WAIT);
        region.connected = false;
        assertThat(countReadsAfterRestart("relay-2", "relay-3")).isPositive();
        assertThat(violations).isEmpty();
    }

    @Test
    void waitsOnlyOnceAfterARebootWhileAPeerIsDead() {
        hasAckMarkers = true;
        startRegion(3);
        region.network.getProcess("relay-1").kill();
        region.ackMarkerDisks.put("relay-2", new SimulatedDisk());
        assertThat(countReadsAfterRestart("relay-2")).isZero();
        assertThat(countReads(RegisterAckMarker.EXPIRY_WAIT)).isPositive();

        for (int restartCount = 0; restartCount < 2; restartCount++) {
            assertThat(countReadsAfterRestart("relay-2")).isPositive();
        }
        assertThat(violations).isEmpty();
    }

    /** Each machine of relay-2 reaches another peer, and the last move finds the region cut off. */
    @ParameterizedTest
    @CsvSource({"2, 3", "3, 3", "4, 3", "2, 33", "3, 33", "4, 33"})
    void neverDecreasesWhileARelayAlternatesBetweenTwoMachines(int moveCount, int secondsPerMachine) {
        hasAckMarkers = true;
        startRegion(3);
        List<SimulatedDisk> machineDisks = List.of(disks.get("relay-2"), new SimulatedDisk());
        List<SimulatedDisk> machineAckMarkers = List.of(region.ackMarkerDisks.get("relay-2"), new SimulatedDisk());
        for (int move = 1; move <= moveCount; move++) {
            if (move == moveCount) {
                region.connected = false;
                INDEX_NODES.forEach(node -> region.network.getProcess(node).kill());
            }
            splitNetwork(Set.of(move % 2 == 1 ? "relay-3" : "relay-1"));
            region.ackMarkerDisks.put("relay-2", machineAckMarkers.get(move % 2));
            restartRelay("relay-2", machineDisks.get(move % 2), Settings.DEFAULTS);
            region.simulation.runFor(
                    move == 1 ? RegisterAckMarker.EXPIRY_WAIT.plusSeconds(2) : Duration.ofSeconds(secondsPerMachine));
        }

        assertThat(violations).isEmpty();
    }

    /** As during a backfill, the replicas do not reach the position that home reports. */
    @Test
    void resumesAtTheOldPointFromTwoAckMarkersWhileHomeIsAhead() {
        hasAckMarkers = true;
        startRegion(3);
        region.stalledIndexNodes.addAll(INDEX_NODES);
        region.simulation.runFor(RegisterAckMarker.LIFETIME.multipliedBy(2));
        RELAYS.forEach(relay -> region.network.getProcess(relay).kill());
        region.simulation.runFor(RegisterAckMarker.LIFETIME.minusSeconds(2));

        restartRelay("relay-2", disks.get("relay-2"), Settings.DEFAULTS);
        // The first relay has taken home's position as its floor when the second starts.
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            restartRelay("relay-3", disks.get("relay-3"), Settings.DEFAULTS);
            region.network.getProcess("relay-3").kill();
            region.simulation.runFor(RegisterAckMarker.LIFETIME.dividedBy(2));
        }
        restartRelay("relay-3", disks.get("relay-3"), Settings.DEFAULTS);

        assertThat(countReads(Duration.ofSeconds(4))).isPositive();
        assertThat(violations).isEmpty();
    }

    @Test
    void returnsToAnEarlierVotingSetThatAReseedRenews() {
        startRegion(4);
        VotingSet backupSet = region.getVotingSet();
        region.replaceRelay("relay-1", "relay-4");
        region.simulation.runFor(Duration.ofSeconds(2));
        region.commitVotingSet(version -> new VotingSet(version, backupSet.voters(), null));
        region.simulation.runFor(Duration.ofSeconds(2));
        region.network.getProcess("relay-4").kill();
        region.network.getProcess("relay-2").kill();
        region.simulation.runFor(Duration.ofSeconds(2));

        assertThat(violations).isEmpty();
        assertThat(highestRead.number()).isGreaterThan(region.getCommittedTick().number() - 5);
    }

    private void startRegion(long seed) {
        region = new SimulatedRegion(seed);
        if (hasAckMarkers) {
            ALL_RELAYS.forEach(relay -> region.ackMarkerDisks.put(relay, new SimulatedDisk()));
        }
        outdatedCatalog = region.catalog;
        ALL_RELAYS.forEach(relay -> restartRelay(relay, new SimulatedDisk(), Settings.DEFAULTS));
        GATEWAYS.forEach(this::startReads);
        assertThat(countReads(Duration.ofSeconds(2))).isPositive();
    }

    /** Each partition puts the outdated gateway with the replaced relay and some others. */
    private void runFaults(RandomGenerator random, String oldRelay) {
        region.network.setMessageFaults(new MessageFaults(0.1, 0.1, 0.02));
        for (int i = 0; i < 4; i++) {
            region.simulation.runFor(Duration.ofMillis(random.nextInt(300)));
            Stream<String> others = ALL_RELAYS.stream().filter(_ -> random.nextInt(3) == 0);
            splitNetwork(
                    Stream.concat(Stream.of(oldRelay, OUTDATED_GATEWAY), others).collect(Collectors.toSet()));
            region.simulation.runFor(Duration.ofMillis(random.nextInt(900)));
            splitNetwork(Set.of());
        }
        region.network.setMessageFaults(MessageFaults.NONE);
    }

    private void splitNetwork(Set<String> side) {
        region.network.setPartition((from, to) -> side.contains(from) != side.contains(to));
    }

    private long countReads(Duration duration) {
        long countBefore = readCount;
        region.simulation.runFor(duration);
        return readCount - countBefore;
    }

    /** Advances the end of each relay's log every 5 s, for 40 s. */
    private long countReadsWhileLogGrows() {
        long count = 0;
        for (long receivedSeqNo = 1; receivedSeqNo <= 8; receivedSeqNo++) {
            LinkStatus link = new LinkStatus(null, null, List.of(), receivedSeqNo, 0, 0, 0, false);
            RELAYS.forEach(relay -> region.linksByRelay.put(relay, link));
            count += countReads(Duration.ofSeconds(5));
        }
        return count;
    }

    /** Restarts the relays on intact disks, without markers. The stalled replicas never reach home's position. */
    private void restartAfterPowerLoss() {
        startRegion(3);
        region.stalledIndexNodes.addAll(INDEX_NODES);
        region.simulation.runFor(Duration.ofSeconds(2));
        RELAYS.forEach(relay -> region.network.getProcess(relay).kill());
        region.simulation.runFor(Duration.ofSeconds(2));
        RELAYS.forEach(relay -> restartRelay(relay, disks.get(relay), Settings.DEFAULTS));
    }

    private long countReadsAfterRestart(String... relays) {
        Stream.of(relays).forEach(relay -> restartRelay(relay, disks.get(relay), Settings.DEFAULTS));
        region.simulation.runFor(Duration.ofSeconds(1));
        return countReads(Duration.ofSeconds(2));
    }

    private void restartRelay(String relay, SimulatedDisk disk, Settings settings) {
        region.network.getProcess(relay).kill();
        disks.put(relay, disk);
        region.startRelay(relay, disk, settings);
    }

    /** Every read has a new client, so that its memory of the point cannot hide a regression. */
    private void startReads(String gateway) {
        RoleContext context = region.network.startRole(gateway, Role.GATEWAY, Settings.DEFAULTS);
        context.loop().schedulePeriodically(Duration.ofMillis(37), () -> {
            context.membership()
                    .observeCatalog(gateway.equals(OUTDATED_GATEWAY) ? outdatedCatalog : region.getLatestCatalog());
            Tick floor = highestRead;
            new ExchangeClient(context).readAndAdvancePoint(Tick.ZERO).thenAccept(observed -> {
                readCount++;
                highestRead = Tick.selectNewer(highestRead, observed.tick());
                if (observed.tick().seqNo() < floor.seqNo()) {
                    violations.add(gateway + " read " + observed.tick() + " after " + floor);
                }
            });
        });
    }
}
