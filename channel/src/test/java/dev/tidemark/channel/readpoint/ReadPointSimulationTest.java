package dev.tidemark.channel.readpoint;

import static dev.tidemark.channel.readpoint.SimulatedRegion.GATEWAYS;
import static dev.tidemark.channel.readpoint.SimulatedRegion.INDEX_NODES;
import static dev.tidemark.channel.readpoint.SimulatedRegion.RELAYS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.simulator.SimulatedDisk;
import dev.tidemark.simulator.SimulatedNetwork.MessageFaults;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ReadPointSimulationTest {
    private SimulatedRegion region;
    private final Map<String, SimulatedDisk> disks = new HashMap<>();
    private Tick highestFinishedRead = Tick.ZERO;
    private long lastReadNanoTime;
    private Long lastLagMs;
    private String violation;

    static LongStream generateSeeds() {
        return LongStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void neverDecreasesAndBoundsTheLagThroughFaults(long seed) {
        startRegion(seed);
        region.network.setMessageFaults(new MessageFaults(0.1, 0.1, 0.02));
        RandomGenerator random = region.simulation.getRandom();
        Map<String, SimulatedDisk> oldDisks = new HashMap<>();
        for (int fault = 0; fault < 12; fault++) {
            String relay = RELAYS.get(random.nextInt(3));
            String other = RELAYS.get(random.nextInt(3));
            region.connected = random.nextInt(4) > 0;
            region.network.setPartition((from, to) -> false);
            SimulatedDisk currentDisk = disks.get(relay).copyAfterPowerLoss(random);
            switch (random.nextInt(4)) {
                case 0 -> restartRelay(relay, new SimulatedDisk());
                case 1 -> restartRelay(relay, oldDisks.getOrDefault(relay, new SimulatedDisk()));
                case 2 ->
                    RELAYS.forEach(name -> restartRelay(name, disks.get(name).copyAfterPowerLoss(random)));
                default -> region.network.getProcess(relay).pause();
            }
            oldDisks.put(relay, currentDisk);
            region.network.setPartition((from, to) -> from.equals(other) || to.equals(other));
            region.simulation.runFor(Duration.ofMillis(random.nextInt(1_500)));
            region.network.getProcess(relay).resume();
            region.network.setPartition((_, _) -> false);
            region.network.setMessageFaults(MessageFaults.NONE);
            region.simulation.runFor(Duration.ofMillis(2_500));
            region.network.setMessageFaults(new MessageFaults(0.1, 0.1, 0.02));
            region.simulation.runFor(Duration.ofMillis(300));
        }
        region.connected = true;
        region.writing = false;
        region.simulation.runFor(Duration.ofSeconds(3));

        assertThat(violation).as("seed %d", seed).isNull();
        assertThat(highestFinishedRead).isEqualTo(region.getCommittedTick());
    }

    @Test
    void staysFreshWhileHomeIsIdle() {
        startRegion(1);
        region.writing = false;
        region.simulation.runFor(Duration.ofSeconds(10));
        assertThat(lastLagMs).isLessThan(300);
    }

    @Test
    void agesWhileCutOffOrStalledOrOnAnotherHistory() {
        for (Runnable fault : List.<Runnable>of(
                () -> region.connected = false, () -> region.stalledIndexNodes.addAll(INDEX_NODES), () -> {
                    region.writing = false;
                    region.homeHistory = new History(List.of(new History.Epoch(8, 1)));
                })) {
            startRegion(2);
            fault.run();
            region.simulation.runFor(Duration.ofSeconds(10));
            assertThat(lastLagMs).isGreaterThan(9_500);
            assertThat(region.simulation.getNanoTime() - lastReadNanoTime).isLessThan(50_000_000);
        }
    }

    @Test
    void passesOneStalledReplicaWithOneRelayDown() {
        startRegion(3);
        region.stalledIndexNodes.add(INDEX_NODES.getFirst());
        region.network.getProcess(RELAYS.getFirst()).kill();
        region.simulation.runFor(Duration.ofSeconds(1));
        assertThat(lastLagMs).isLessThan(500);
    }

    @Test
    void recoversAWipedRelayFromHomeWhileAPeerIsDown() {
        startRegion(4);
        region.network.getProcess(RELAYS.get(0)).kill();
        restartRelay(RELAYS.get(1), new SimulatedDisk());
        region.simulation.runFor(RegisterAckMarker.EXPIRY_WAIT.plusSeconds(2));
        assertThat(violation).isNull();
        assertThat(highestFinishedRead.number())
                .isGreaterThan(region.getCommittedTick().number() - 4);
    }

    @Test
    void progressesWhenOnlyAPeerKnowsTheRelaysEarlierIncarnation() {
        startRegion(7);
        Set<String> blockedRelays = new HashSet<>(RELAYS.subList(0, 2));
        region.network.setPartition((from, to) -> from.equals(RELAYS.get(2)) && blockedRelays.contains(to));
        RELAYS.subList(0, 2).forEach(relay -> restartRelay(relay, new SimulatedDisk()));
        region.simulation.runFor(RegisterAckMarker.EXPIRY_WAIT.plusSeconds(1));
        blockedRelays.remove(RELAYS.get(0));
        region.simulation.runFor(Duration.ofSeconds(3));
        region.network.getProcess(RELAYS.get(2)).kill();
        region.simulation.runFor(Duration.ofSeconds(3));

        assertThat(violation).isNull();
        assertThat(highestFinishedRead.number())
                .isGreaterThan(region.getCommittedTick().number() - 4);
    }

    @Test
    void stopsReadsWhenCutOffWithOneRelayDownAndOneRestarted() {
        startRegion(5);
        region.connected = false;
        region.network.getProcess(RELAYS.get(0)).kill();
        restartRelay(RELAYS.get(1), new SimulatedDisk());
        Duration duration = RegisterAckMarker.EXPIRY_WAIT.plusSeconds(3);
        region.simulation.runFor(duration);
        assertThat(region.simulation.getNanoTime() - lastReadNanoTime)
                .isGreaterThan(duration.minusMillis(100).toNanos());
    }

    @Test
    void waitsForHomeWhenTwoRelaysAreWipedAtOnce() {
        startRegion(6);
        region.network.getProcess(RELAYS.get(2)).kill();
        region.simulation.runFor(Duration.ofSeconds(1));
        region.connected = false;
        restartRelay(RELAYS.get(0), new SimulatedDisk());
        restartRelay(RELAYS.get(1), new SimulatedDisk());
        restartRelay(RELAYS.get(2), disks.get(RELAYS.get(2)));
        INDEX_NODES.forEach(node -> region.network.getProcess(node).pause());
        region.simulation.runFor(Duration.ofSeconds(2));
        region.connected = true;
        INDEX_NODES.forEach(node -> region.network.getProcess(node).resume());
        region.simulation.runFor(Duration.ofSeconds(2));
        assertThat(violation).isNull();
        assertThat(lastLagMs).isLessThan(500);
    }

    @Test
    void waitsForHomeWhenARelayIsWipedBeforeAnotherHasVoted() {
        region = new SimulatedRegion(7);
        restartRelay(RELAYS.get(0), new SimulatedDisk());
        restartRelay(RELAYS.get(1), new SimulatedDisk());
        GATEWAYS.forEach(this::startReads);
        region.simulation.runFor(RegisterAckMarker.EXPIRY_WAIT.plusSeconds(2));
        assertThat(lastLagMs).isLessThan(500);

        region.connected = false;
        restartRelay(RELAYS.get(1), new SimulatedDisk());
        restartRelay(RELAYS.get(2), new SimulatedDisk());
        region.simulation.runFor(Duration.ofSeconds(3));
        assertThat(region.simulation.getNanoTime() - lastReadNanoTime).isGreaterThan(2_900_000_000L);

        region.connected = true;
        region.simulation.runFor(Duration.ofSeconds(2));
        assertThat(violation).isNull();
        assertThat(region.simulation.getNanoTime() - lastReadNanoTime).isLessThan(50_000_000);
    }

    @Test
    void soonIgnoresAnIndexNodeThatSendsButDoesNotReceive() {
        startRegion(9);
        region.network.setPartition((_, to) -> to.equals(INDEX_NODES.getFirst()));
        region.simulation.runFor(Duration.ofMillis(1_200));
        assertThat(region.views.get(INDEX_NODES.getLast()).replicas()).containsOnlyKeys(INDEX_NODES.getLast());
    }

    @Test
    void confirmsAViewOnlyWithAMajorityOfTheRelays() {
        startRegion(8);
        String node = INDEX_NODES.getFirst();
        region.network.getProcess(RELAYS.get(0)).kill();
        region.simulation.runFor(Duration.ofSeconds(2));
        long nanoTime = region.network.getProcess(node).getNanoTime();
        assertThat(nanoTime - region.views.get(node).confirmedNanos()).isLessThan(500_000_000);

        region.network.getProcess(RELAYS.get(1)).kill();
        region.simulation.runFor(Duration.ofSeconds(2));
        assertThat(region.views.get(node).confirmedNanos()).isLessThanOrEqualTo(nanoTime);
    }

    private void startRegion(long seed) {
        region = new SimulatedRegion(seed);
        highestFinishedRead = Tick.ZERO;
        RELAYS.forEach(relay -> restartRelay(relay, new SimulatedDisk()));
        GATEWAYS.forEach(this::startReads);
        region.simulation.runFor(Duration.ofSeconds(2));
        assertThat(lastLagMs).isLessThan(500);
    }

    private void restartRelay(String relay, SimulatedDisk disk) {
        region.network.getProcess(relay).kill();
        disks.put(relay, disk);
        region.startRelay(relay, disk);
    }

    /** The gateway restarts every 500 ms, so that its own memory of the point cannot hide a regression. */
    private void startReads(String gateway) {
        ExchangeClient[] client = {region.startGateway(gateway)};
        EventLoop loop = region.network.getProcess(gateway);
        loop.schedulePeriodically(Duration.ofMillis(500), () -> client[0] = region.startGateway(gateway));
        loop.schedulePeriodically(Duration.ofMillis(17), () -> {
            Tick floor = highestFinishedRead;
            client[0]
                    .readAndAdvancePoint(Tick.ZERO)
                    .thenAccept(observed -> checkRead(floor, observed, observed.findLagMs(loop.getNanoTime())));
        });
    }

    private void checkRead(Tick floor, ObservedPoint observed, Long lagMs) {
        lastReadNanoTime = region.simulation.getNanoTime();
        lastLagMs = lagMs;
        highestFinishedRead = Tick.selectNewer(highestFinishedRead, observed.tick());
        if (observed.tick().seqNo() < floor.seqNo()) {
            violation = "read " + observed.tick() + " after " + floor;
        }
        int firstMissing = (int) observed.tick().number() + 1;
        if (lagMs != null
                && firstMissing < region.commitNanoTimes.size()
                && region.commitNanoTimes.get(firstMissing) < lastReadNanoTime - lagMs * 1_000_000) {
            violation = "lag " + lagMs + " ms is not an upper bound at " + observed.tick();
        }
    }
}
