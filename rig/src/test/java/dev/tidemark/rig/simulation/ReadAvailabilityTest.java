package dev.tidemark.rig.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.protocol.home.GetCatalogRequest;
import dev.tidemark.protocol.home.WriteOperation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Under steady writes, a region with a slow or impaired node keeps answering, and names that node. */
class ReadAvailabilityTest {
    private static final String OTHER_INDEX = "shops";
    private static final int WRITES_PER_SECOND = 100;
    private static final int ID_COUNT = 300;

    /** The records of a cut barely fill the smallest segment, so only the limit by age ensures a gap. */
    private static final Map<String, String> SHORT_RETENTION =
            Map.of("channel.retention_bytes", "8kb", "channel.retention_time", "8s");

    private SimulatedCluster cluster;
    private RegionStatus lastStatus;
    private RegionStatus lastHomeStatus;
    private int writeCount;

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void answersWithOneRelayPausedAndAnotherBehind(int secondsBeforePause) {
        startCluster(2, Map.of());
        cluster.getNode("eu-relay-2").getDisks().relayLog.setFull(true);
        runForSeconds(secondsBeforePause);
        cluster.getNode("eu-relay-3").getProcess().pause();

        assertAnswersEveryRead(10);
    }

    @Test
    void answersWhileOneRelayCannotReachASlowShard() {
        startCluster(1, Map.of());
        createOtherIndex();
        String holder = getHolder(0).getSpec().name();
        cluster.getNetwork().setPartition((from, to) -> List.of(from, to).containsAll(List.of(holder, "eu-relay-2")));
        getHolder(0).getCpu().setRate(WRITES_PER_SECOND / 2.0);

        assertAnswersEveryRead(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheOldPointThroughAnOutageOfANodeDuringACatchUp(boolean restarts) {
        startCluster(1, SHORT_RETENTION);
        createOtherIndex();
        SimulatedNode holder = getHolder(0);
        cutOffPastRetention();
        holder.getCpu().setRate(WRITES_PER_SECOND / 20.0);
        runForSeconds(8);

        if (restarts) {
            holder.killProcess(holder.getDisks());
            runForSeconds(5);
            holder.startProcess();
        } else {
            holder.getProcess().pause();
            runForSeconds(5);
            holder.getProcess().resume();
        }
        runForSeconds(2);

        assertThat(lastStatus.lagMs()).isGreaterThan(15_000);
    }

    @Test
    void doesNotWaitAfterAShortCutForAShardThatReplaysFarBehindThePoint() {
        startCluster(1, Map.of());
        createOtherIndex();
        SimulatedNode holder = getHolder(0);
        holder.getCpu().setRate(0.1);
        runForSeconds(1);
        holder.killProcess(holder.getDisks());
        runForSeconds(10);
        holder.startProcess();
        runForSeconds(3);
        assertThat(lastStatus.lagMs()).isLessThan(1_000);
        cluster.getNetwork()
                .setPartition((from, to) -> from.startsWith(SizedRegion.NAME) != to.startsWith(SizedRegion.NAME));
        runForSeconds(7);
        cluster.getNetwork().setPartition((_, _) -> false);
        runForSeconds(6);

        assertThat(lastStatus.lagMs()).isLessThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 60})
    void doesNotWaitForTheWholeReplayOfAnOnlyCopyThatLostItsDiskDuringACut(int cutSeconds) {
        startCluster(1, Map.of());
        createOtherIndex();
        runForSeconds(30);
        cluster.getNetwork()
                .setPartition((from, to) -> from.startsWith(SizedRegion.NAME) != to.startsWith(SizedRegion.NAME));
        runForSeconds(1);
        restartSlowlyWithEmptyDisks(getHolder(0));
        runForSeconds(cutSeconds);

        cluster.getNetwork().setPartition((_, _) -> false);
        runForSeconds(15);

        assertThat(lastStatus.lagMs()).as(lastStatus::toString).isLessThan(1_000);
    }

    @Test
    void doesNotWaitForTheWholeReplayOfAPassedShardAfterARestartOfAllRelays() {
        startCluster(1, Map.of());
        createOtherIndex();
        runForSeconds(30);
        restartSlowlyWithEmptyDisks(getHolder(0));
        runForSeconds(10);

        for (String name : List.of("eu-relay-1", "eu-relay-2", "eu-relay-3")) {
            SimulatedNode relay = cluster.getNode(name);
            relay.killProcess(relay.getDisks());
            relay.startProcess();
        }
        runForSeconds(55);

        assertThat(lastStatus.lagMs()).as(lastStatus::toString).isLessThan(1_000);
    }

    @Test
    void waitsForAnOnlyCopyWhoseDiskHangsOnlyUntilItCountsAsDown() {
        startCluster(1, Map.of());
        createOtherIndex();

        getHolder(0).blockIndexDisk();
        getHolder(0).getCpu().setRate(0.1);
        runForSeconds(8);
        assertThat(lastStatus.lagMs()).isGreaterThan(5_000);
        runForSeconds(10);

        assertThat(lastStatus.lagMs()).isLessThan(1_000);
    }

    private static void restartSlowlyWithEmptyDisks(SimulatedNode node) {
        node.killProcess(node.createEmptyDisks());
        node.startProcess();
        node.getCpu().setRate(0.1);
    }

    @Test
    void namesAnIndexNodeThatIsAlsoARelayAndAcceptsNoConnections() {
        startCluster(1, Map.of());
        cluster.getNetwork().setFirewalledNodes(Set.of("home-node-3"));
        runForSeconds(6);

        assertThat(lastHomeStatus.replicas()).containsOnlyKeys("home-node-1", "home-node-2");
    }

    @Test
    void doesNotWaitForADeadOnlyCopyAfterAShortCut() {
        startCluster(1, Map.of());
        createOtherIndex();
        cluster.getNetwork()
                .setPartition((from, to) -> from.startsWith(SizedRegion.NAME) != to.startsWith(SizedRegion.NAME));
        runForSeconds(7);
        getHolder(0).killProcess(getHolder(0).getDisks());
        cluster.getNetwork().setPartition((_, _) -> false);
        runForSeconds(6);

        assertThat(lastStatus.lagMs()).isLessThan(1_000);
    }

    @Test
    void answersWhileEveryCopyHasAFullDisk() {
        startCluster(2, Map.of());
        getHolder(0).getDisks().setFull(true);
        getHolder(1).getDisks().setFull(true);
        assertAnswersEveryRead(10);

        getHolder(0).getDisks().setFull(false);
        assertBecomesFresh(Workload.MAIN_INDEX);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void catchesUpWithoutANodeWhoseDiskHangs(int holderIndex) {
        startCluster(2, SHORT_RETENTION);
        cutOffPastRetention();
        Runnable resumeDisk = getHolder(holderIndex).blockIndexDisk();

        assertBecomesFresh(Workload.MAIN_INDEX);
        assertThat(lastStatus.unavailableNodes())
                .containsExactly(getHolder(holderIndex).getSpec().name());

        resumeDisk.run();
        runForSeconds(2);
        assertThat(lastStatus.unavailableNodes()).isEmpty();
    }

    @Test
    void advancesWithoutAnIndexNodeThatAcceptsNoConnections() {
        startCluster(1, Map.of());
        createOtherIndex();
        String holder = getHolder(0).getSpec().name();
        cluster.getNetwork().setFirewalledNodes(Set.of(holder));
        runForSeconds(3);

        assertThat(lastStatus.lagMs()).isLessThan(1_000);
        assertThat(lastStatus.unavailableNodes()).containsExactly(holder);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void namesARelayThatCannotWriteItsLogOrItsRegister(boolean failsRegister) {
        startCluster(2, Map.of());
        NodeDisks disks = cluster.getNode("eu-relay-3").getDisks();
        (failsRegister ? disks.register : disks.relayLog).setFull(true);
        runForSeconds(4);
        assertThat(lastStatus.unavailableNodes()).containsExactly("eu-relay-3");

        disks.setFull(false);
        runForSeconds(3);
        assertThat(lastStatus.unavailableNodes()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void enforcesRetentionWhileThePointWaitsForABackfill(boolean hasFullRegisterDisks) {
        Map<String, String> settings = new HashMap<>(SHORT_RETENTION);
        settings.put("backfill.max_rate", "1kbit");
        settings.put("backfill.chunk_bytes", "100b");
        settings.put("index.commit_interval", "300ms");
        startCluster(1, settings);
        cutOffPastRetention();
        runForSeconds(5);
        for (String relay : List.of("eu-relay-1", "eu-relay-2", "eu-relay-3")) {
            cluster.getNode(relay).getDisks().register.setFull(hasFullRegisterDisks);
        }
        NodeDisks disks = cluster.getNode("eu-relay-1").getDisks();
        List<String> earlierFiles = List.copyOf(disks.relayLog.listFiles());

        runForSeconds(25);

        assertThat(lastStatus.lagMs()).isGreaterThan(30_000);
        assertThat(disks.relayLog.listFiles()).doesNotContainAnyElementsOf(earlierFiles);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsARequestToHomeForAGatewayThatReconnectsAfterItsRelays(boolean onlyGatewayIsolated) {
        startCluster(1, Map.of());
        BiPredicate<String, String> crossesWan =
                (from, to) -> from.startsWith(SizedRegion.NAME) != to.startsWith(SizedRegion.NAME);
        BiPredicate<String, String> involvesGateway = (from, to) -> (from + to).contains("gateway");
        cluster.getNetwork().setPartition(onlyGatewayIsolated ? involvesGateway : crossesWan);
        runForSeconds(2);
        CompletableFuture<?> refused = getGateway().callHome(new GetCatalogRequest());
        runForSeconds(5);
        assertThat(refused).isCompletedExceptionally();

        cluster.getNetwork().setPartition(crossesWan.and(involvesGateway));
        assertBecomesFresh(Workload.MAIN_INDEX);
        // The gateway's health comes from a status that it polls.
        runForSeconds(1);
        CompletableFuture<?> held = getGateway().callHome(new GetCatalogRequest());
        assertThat(held).isNotDone();
        cluster.getNetwork().setPartition((_, _) -> false);

        assertThat(cluster.awaitResult(held)).isPresent();
    }

    private void startCluster(int copyCount, Map<String, String> settings) {
        SizedRegion region = new SizedRegion(3, 1, 1, copyCount);
        cluster = region.startCluster(region.createCluster(1, this::recordStatus, settings));
        GatewayNode gateway =
                SimulatedCluster.listGateways(cluster.listNodes("home")).getFirst();
        cluster.getSimulation()
                .createLoop()
                .schedulePeriodically(
                        Duration.ofMillis(100),
                        () -> gateway.sendWrites(IntStream.range(0, WRITES_PER_SECOND / 10)
                                .mapToObj(_ -> createWrite())
                                .toList()));
        runForSeconds(3);
    }

    private WriteOperation createWrite() {
        return new WriteOperation(
                WriteOperation.Type.INDEX,
                Workload.MAIN_INDEX,
                "id" + writeCount++ % ID_COUNT,
                "{}".getBytes(UTF_8),
                null);
    }

    private Object recordStatus(Object message) {
        if (message instanceof RegionStatus status && status.region().equals(SizedRegion.NAME)) {
            lastStatus = status;
        }
        if (message instanceof RegionStatus status && status.relayNode().equals("home-node-1")) {
            lastHomeStatus = status;
        }
        return message;
    }

    private void createOtherIndex() {
        new Workload(cluster).createIndex(OTHER_INDEX, Workload.formatSettings(1, 2));
        assertBecomesFresh(OTHER_INDEX);
    }

    private void cutOffPastRetention() {
        cluster.getNetwork()
                .setPartition((from, to) -> from.startsWith(SizedRegion.NAME) != to.startsWith(SizedRegion.NAME));
        runForSeconds(12);
        cluster.getNetwork().setPartition((_, _) -> false);
        assertThat(cluster.getSimulation().runUntil(() -> lastStatus.link().gapCount() > 0, Duration.ofSeconds(10)))
                .isTrue();
    }

    private void assertAnswersEveryRead(int seconds) {
        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (int i = 0; i < 5 * seconds; i++) {
            reads.add(getGateway().readIndex(Workload.MAIN_INDEX, FreshnessDemand.NONE));
            cluster.getSimulation().runFor(Duration.ofMillis(200));
        }
        runForSeconds(5);
        assertThat(reads)
                .allMatch(read -> read.state() == CompletableFuture.State.SUCCESS
                        && read.resultNow() instanceof ReadResult.Success);
    }

    private void assertBecomesFresh(String indexName) {
        FreshnessDemand demand = new FreshnessDemand(0, Duration.ofSeconds(1), Duration.ofSeconds(1));
        assertThat(cluster.waitUntil(
                        () -> cluster.awaitResult(getGateway().readIndex(indexName, demand))
                                .filter(ReadResult.Success.class::isInstance)
                                .isPresent(),
                        Duration.ofSeconds(30)))
                .as(cluster::describeState)
                .isTrue();
    }

    private GatewayNode getGateway() {
        return SimulatedCluster.listGateways(cluster.listNodes(SizedRegion.NAME))
                .getFirst();
    }

    private SimulatedNode getHolder(int index) {
        return cluster.getNode(cluster.getCatalog()
                .getIndex(Workload.MAIN_INDEX)
                .getActiveGeneration(SizedRegion.NAME)
                .listReplicaNodes(SizedRegion.NAME, 0)
                .get(index));
    }

    private void runForSeconds(int seconds) {
        cluster.getSimulation().runFor(Duration.ofSeconds(seconds));
    }
}
