package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RegionReadTest {
    private final SimulatedReadRegion region = new SimulatedReadRegion(1, List.of(List.of("a", "b")));
    private final SimulatedReadRegion.IndexNode nodeA = region.getNode("a");
    private final SimulatedReadRegion.IndexNode nodeB = region.getNode("b");

    @Test
    void avoidsASlowReplicaUntilItIsFastAgain() {
        nodeB.delayMillis = () -> 30;
        region.startReads(1_000);
        region.measureFor(Duration.ofSeconds(5));
        assertThat(region.latencies)
                .hasSizeGreaterThan(4_900)
                .filteredOn(latency -> latency.toMillis() >= 30)
                .hasSizeBetween(1, 50);

        nodeB.delayMillis = () -> 1;
        region.measureFor(Duration.ofSeconds(3));
        region.measureFor(Duration.ofSeconds(1));
        assertThat(nodeB.callCount).isGreaterThan(nodeA.callCount / 2);
    }

    @Test
    void prefersTheLocalReplicaOnlyWhileItIsFast() {
        SimulatedReadRegion colocated = new SimulatedReadRegion(1, List.of(List.of("gateway-0", "b")));
        SimulatedReadRegion.IndexNode localNode = colocated.getNode("gateway-0");
        SimulatedReadRegion.IndexNode remoteNode = colocated.getNode("b");
        EventLoop.Timer reads = colocated.startReads(2_000);
        colocated.measureFor(Duration.ofSeconds(2));
        colocated.measureFor(Duration.ofSeconds(1));
        assertThat(localNode.callCount).isGreaterThan(1_900);

        localNode.delayMillis = () -> 30;
        colocated.measureFor(Duration.ofSeconds(2));
        assertThat(localNode.callCount).isLessThan(200);

        // The load needs both replicas.
        reads.cancel();
        localNode.delayMillis = () -> 1;
        localNode.serviceTime = Duration.ofMillis(20);
        remoteNode.serviceTime = Duration.ofMillis(20);
        colocated.startReads(80);
        colocated.measureFor(Duration.ofSeconds(5));
        colocated.measureFor(Duration.ofSeconds(5));
        assertThat(colocated.failureStatuses).isEmpty();
        assertThat(Collections.max(colocated.latencies)).isLessThan(Duration.ofMillis(150));
    }

    @Test
    void warmsUpARestartedReplicaWithoutDelayingAnyRead() {
        region.startReads(1_000);
        region.measureFor(Duration.ofSeconds(1));
        nodeB.reporting = false;
        region.measureFor(Duration.ofSeconds(3));

        nodeB.delayMillis = () -> nodeB.callCount <= 30 ? 100 : 1;
        nodeB.reporting = true;
        region.measureFor(Duration.ofSeconds(6));
        assertThat(nodeB.callCount).isGreaterThan(30);
        assertThat(Collections.max(region.latencies)).isLessThan(Duration.ofMillis(50));
        nodeB.delayMillis = () -> 1;
        region.measureFor(Duration.ofSeconds(1));
        assertThat(nodeA.callCount + nodeB.callCount).isLessThan(1_050);
        assertThat(nodeB.callCount).isGreaterThan(nodeA.callCount / 2);
    }

    @Test
    void endsARoundAtItsDeadlineWhileResponsiveNodesSendNothing() {
        nodeA.delayMillis = () -> 50_000;
        nodeB.delayMillis = () -> 50_000;
        AtomicBoolean expired = new AtomicBoolean();
        region.roundLimits = new RoundLimits<>() {
            @Override
            public void checkDeadline() {
                if (expired.get()) {
                    throw new ApiException(504, "timeout_exception", "the deadline has passed");
                }
            }
        };
        region.startRead();
        region.measureFor(Duration.ofSeconds(1));
        assertThat(region.failureStatuses).isEmpty();

        expired.set(true);
        region.measureFor(Duration.ofMillis(20));
        assertThat(region.failureStatuses).containsExactly(504);
    }

    @Test
    void sendsNoCallToAReplicaThatSkippedTheTick() {
        nodeB.holdsTick = _ -> false;
        region.startReads(1_000);
        region.measureFor(Duration.ofSeconds(1));
        assertThat(region.latencies).hasSizeGreaterThan(950);
        assertThat(nodeB.callCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"true, 1010", "true, 1060", "false, 1010", "false, 1060"})
    void answersWhileOneReplicaIsPausedAndTheOtherSkipsTicks(boolean namesLaggingReplicas, int pauseMillis) {
        region.namesLaggingReplicas = namesLaggingReplicas;
        nodeA.delayMillis = () -> 15;
        nodeB.holdsTick = seqNo -> seqNo % 2 == 0;
        region.startReads(1_000);
        region.measureFor(Duration.ofMillis(pauseMillis));
        region.pauseNode("a", Duration.ofSeconds(7));
        region.measureFor(Duration.ofSeconds(8));
        assertThat(region.failureStatuses).isEmpty();
        assertThat(region.latencies).hasSizeGreaterThan(7_900);
        assertThat(Collections.max(region.latencies)).isLessThan(Duration.ofMillis(250));
    }

    @Test
    void reportsTheOverloadOfTheOtherReplicaWithoutWaitingForAPausedOne() {
        nodeA.delayMillis = () -> 20;
        nodeB.serviceTime = Duration.ofMillis(100);
        EventLoop.Timer reads = region.startReads(1_000);
        region.measureFor(Duration.ofSeconds(1));
        reads.cancel();
        region.pauseNode("a", Duration.ofSeconds(7));
        region.measureFor(Duration.ofMillis(500));
        assertThat(region.failureStatuses).containsOnly(429);
        region.measureFor(Duration.ofSeconds(8));
        assertThat(region.failureStatuses).isEmpty();
        assertThat(region.latencies).isEmpty();
    }

    @Test
    void waitsForAReplicaThatReachesThePointWithinThreeSeconds() {
        nodeB.holdsTick = _ -> false;
        region.pauseNode("a", Duration.ofSeconds(7));
        region.startRead();
        region.measureFor(Duration.ofMillis(400));
        region.startRead();
        region.measureFor(Duration.ofMillis(2_800));
        assertThat(region.failureStatuses).containsExactly(503);
        nodeB.holdsTick = _ -> true;
        region.measureFor(Duration.ofMillis(100));
        assertThat(region.latencies).hasSize(1);
    }

    @Test
    void keepsItsCallsDuringAShortPauseOfAllReplicas() {
        nodeA.delayMillis = () -> 500;
        nodeB.delayMillis = () -> 500;
        region.startRead();
        region.measureFor(Duration.ofMillis(20));
        region.pauseNode("a", Duration.ofMillis(300));
        region.pauseNode("b", Duration.ofMillis(300));
        region.measureFor(Duration.ofMillis(550));
        assertThat(region.latencies).hasSize(1);
    }

    @Test
    void hedgesRareSlowCallsButNotAllOfThem() {
        nodeA.delayMillis = () -> nodeA.callCount % 100 == 0 ? 1_000 : 1;
        region.startReads(1_000);
        region.measureFor(Duration.ofSeconds(5));
        assertThat(Collections.max(region.latencies)).isBetween(Duration.ofMillis(50), Duration.ofMillis(100));

        nodeA.delayMillis = () -> 100;
        nodeB.delayMillis = () -> 100;
        region.measureFor(Duration.ofSeconds(10));
        assertThat(nodeA.callCount + nodeB.callCount).isBetween(10_400, 11_000);
    }

    /** Twelve nodes hold four copies of six shards, so a read needs three of them. */
    @ParameterizedTest
    @CsvSource({"2000, 1", "20000, 1", "10000, 2"})
    void keepsGoodputAtThreeTimesCapacity(int serviceMicros, int roundCount) {
        List<List<String>> placement = IntStream.range(0, 6)
                .mapToObj(shard -> Stream.of("a", "b", "c", "d")
                        .map(copy -> copy + shard / 2)
                        .toList())
                .toList();
        SimulatedReadRegion large = new SimulatedReadRegion(6, placement);
        large.roundCount = roundCount;
        placement.forEach(nodes ->
                nodes.forEach(node -> large.getNode(node).serviceTime = Duration.ofNanos(serviceMicros * 1_000L)));
        int capacity = 4_000_000 / serviceMicros / roundCount;
        EventLoop.Timer reads = large.startReads(3 * capacity);
        large.measureFor(Duration.ofSeconds(2));
        large.measureFor(Duration.ofSeconds(10));
        assertThat(large.latencies.size()).isGreaterThan(9 * capacity);
        assertThat(Collections.max(large.latencies)).isLessThan(Duration.ofMillis(500));
        assertThat(Set.copyOf(large.failureStatuses)).containsExactly(429);

        reads.cancel();
        large.startReads(capacity / 3);
        large.measureFor(Duration.ofSeconds(5));
        large.measureFor(Duration.ofSeconds(2));
        assertThat(large.failureStatuses).isEmpty();
    }

    @Test
    void rejectsReadsWithoutCallsWhileAllReplicasAreFull() {
        nodeA.serviceTime = Duration.ofMillis(2);
        nodeB.serviceTime = Duration.ofMillis(2);
        region.startReads(4_000);
        region.measureFor(Duration.ofSeconds(10));
        assertThat(region.latencies.size()).isGreaterThan(9_900);
        assertThat(nodeA.rejectionCount + nodeB.rejectionCount).isBetween(1, 300);
    }

    @Test
    void stopsRefusingSoonAfterColdNodesBecomeFast() {
        nodeA.serviceTime = Duration.ofMillis(100);
        nodeB.serviceTime = Duration.ofMillis(100);
        region.startReads(1_000);
        region.measureFor(Duration.ofSeconds(3));
        assertThat(region.failureStatuses).isNotEmpty();

        nodeA.serviceTime = Duration.ofMillis(1);
        nodeB.serviceTime = Duration.ofMillis(1);
        region.measureFor(Duration.ofMillis(500));
        region.measureFor(Duration.ofSeconds(1));
        assertThat(region.failureStatuses).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {429, 500, 503})
    void replacesACallThatFailsBecauseOfItsNode(int status) {
        nodeA.errorStatus = status;
        nodeB.reporting = false;
        region.measureFor(Duration.ofSeconds(1));
        region.startRead();
        region.measureFor(Duration.ofMillis(20));
        assertThat(region.latencies).hasSize(1);
        assertThat(List.of(nodeA.callCount, nodeB.callCount)).containsOnly(1);
    }

    @Test
    void sendsAnInvalidRequestToOneReplica() {
        nodeA.errorStatus = 400;
        nodeB.errorStatus = 400;
        region.startRead();
        region.measureFor(Duration.ofSeconds(1));
        assertThat(region.failureStatuses).containsExactly(400);
        assertThat(nodeA.callCount + nodeB.callCount).isEqualTo(1);
    }

    @Test
    void endsAReadWithTheErrorOfItsReplacementCall() {
        nodeA.errorStatus = 503;
        nodeB.errorStatus = 429;
        nodeB.reporting = false;
        region.measureFor(Duration.ofSeconds(1));
        region.startRead();
        region.measureFor(Duration.ofMillis(20));
        assertThat(region.failureStatuses).containsExactly(429);
    }

    @Test
    void avoidsAPausedNodeBeforeItsHeartbeatTimeout() {
        region.startReads(4_000);
        region.measureFor(Duration.ofSeconds(2));
        region.pauseNode("a", Duration.ofSeconds(1));
        region.measureFor(Duration.ofMillis(500));
        assertThat(region.latencies)
                .filteredOn(latency -> latency.toMillis() >= 50)
                .hasSizeBetween(1, 32);
    }

    @Test
    void hedgesTheFirstReadsOfAnIdleGatewayThatHasNotDetectedAPause() {
        region.pauseNode("a", Duration.ofSeconds(1));
        region.measureFor(Duration.ofMillis(200));
        startBurst(32);
        region.measureFor(Duration.ofMillis(80));
        assertThat(region.latencies).hasSize(32);

        startBurst(32);
        region.measureFor(Duration.ofMillis(30));
        assertThat(region.latencies).as("the reads after the first hedges").hasSize(32);
    }

    @Test
    void sendsNoCallToAnUnresponsiveNode() {
        region.startRead();
        region.measureFor(Duration.ofMillis(20));
        region.pauseNode("a", Duration.ofSeconds(1));
        region.measureFor(Duration.ofMillis(200));
        startBurst(32);
        region.measureFor(Duration.ofMillis(30));
        assertThat(region.latencies).hasSize(32);
    }

    @Test
    void spreadsABurstOverReplicasOfSimilarLatency() {
        nodeA.delayMillis = () -> 10;
        nodeB.delayMillis = () -> 11;
        EventLoop.Timer reads = region.startReads(1_000);
        region.measureFor(Duration.ofSeconds(2));
        reads.cancel();
        region.measureFor(Duration.ofMillis(50));
        startBurst(32);
        region.measureFor(Duration.ofMillis(50));
        assertThat(List.of(nodeA.callCount, nodeB.callCount)).allMatch(callCount -> callCount >= 10);
    }

    @Test
    void sendsNoHedgeToAnOverloadedNodeAndLiftsItsLimitLater() {
        rejectOneRead();
        nodeA.delayMillis = () -> 100;
        nodeB.delayMillis = () -> 100;
        region.startRead();
        region.measureFor(Duration.ofSeconds(2));
        assertThat(nodeA.callCount + nodeB.callCount).isEqualTo(1);

        startBurst(32);
        region.measureFor(Duration.ofSeconds(1));
        assertThat(region.latencies).hasSize(32);
    }

    @Test
    void raisesTheLimitOfNodesWhoseReadsAreSlowByNature() {
        rejectOneRead();
        nodeA.delayMillis = () -> 60;
        nodeB.delayMillis = () -> 60;
        region.startReads(60);
        region.measureFor(Duration.ofSeconds(15));
        assertThat(region.failureStatuses).isNotEmpty();
        region.measureFor(Duration.ofSeconds(2));
        assertThat(region.failureStatuses).isEmpty();
    }

    private void rejectOneRead() {
        nodeA.errorStatus = 429;
        nodeB.errorStatus = 429;
        region.startRead();
        region.measureFor(Duration.ofMillis(20));
        nodeA.errorStatus = 0;
        nodeB.errorStatus = 0;
    }

    private void startBurst(int readCount) {
        IntStream.range(0, readCount).forEach(_ -> region.startRead());
    }

    @Test
    void callsTheFewestNodesThatHoldAllShards() {
        SimulatedReadRegion uneven =
                new SimulatedReadRegion(1, List.of(List.of("first", "both"), List.of("second", "both")));
        uneven.startReads(500);
        uneven.measureFor(Duration.ofSeconds(2));
        uneven.measureFor(Duration.ofSeconds(1));
        assertThat(Stream.of("first", "second", "both")
                        .mapToInt(node -> uneven.getNode(node).callCount)
                        .sum())
                .isBetween(490, 525);
    }

    /** Each node serves 13,333 calls a second, like eight cores at 600 µs per call. */
    @Test
    void balancesFourCopiesAtEightyFivePercentOfTheirCapacity() {
        List<List<String>> placement = IntStream.range(0, 3)
                .mapToObj(shard ->
                        Stream.of("a", "b", "c", "d").map(copy -> copy + shard).toList())
                .toList();
        SimulatedReadRegion peak = new SimulatedReadRegion(6, placement);
        List<SimulatedReadRegion.IndexNode> nodes =
                placement.stream().flatMap(List::stream).map(peak::getNode).toList();
        for (SimulatedReadRegion.IndexNode node : nodes) {
            node.serviceTime = Duration.ofNanos(75_000);
            node.delayMillis = () -> peak.simulation.getRandom().nextInt(2, 6);
        }
        peak.startReads(45_000);
        peak.measureFor(Duration.ofSeconds(2));
        peak.measureFor(Duration.ofSeconds(1));

        Collections.sort(peak.latencies);

        assertThat(peak.failureStatuses).isEmpty();
        assertThat(peak.latencies.get(peak.latencies.size() * 99 / 100)).isLessThan(Duration.ofMillis(15));
        assertThat(nodes.stream().mapToInt(node -> node.callCount).sum()).isBetween(134_000, 138_000);
    }
}
