package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @Test
    void callsTheFewestNodesThatHoldAllShards() {
        List<String> nodes = List.of("a", "b", "c", "d");
        SimulatedReadRegion ring = new SimulatedReadRegion(
                1,
                IntStream.range(0, 4)
                        .mapToObj(shard -> List.of(nodes.get(shard), nodes.get((shard + 1) % 4)))
                        .toList());
        ring.startReads(1_000);
        ring.measureFor(Duration.ofSeconds(2));
        ring.measureFor(Duration.ofSeconds(1));
        assertThat(nodes.stream().mapToInt(node -> ring.getNode(node).callCount).sum())
                .isBetween(1_950, 2_050);
    }
}
