package dev.tidemark.rig.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.config.Role;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An index node restarts and replays, at its normal speed or far below it, while the other copies serve. */
class RestartedReplicaTest {
    private static final Duration READ_INTERVAL = Duration.ofMillis(10);

    /** The relays' sync, the exchange, and the interval between two reads. */
    private static final long MAX_NORMAL_DELAY_MS = 50;

    /** The relays wait up to 200 ms for a replica that keeps up, and look for a candidate every 50 ms. */
    private static final long MAX_FAILOVER_DELAY_MS = MAX_NORMAL_DELAY_MS + 250;

    private final List<CompletableFuture<ReadResult<GatewayNode.IndexScan>>> reads = new ArrayList<>();

    /** The ticks past the point that all other replicas hold, with the time since which they do. */
    private final NavigableMap<Long, Long> heldSinceNanos = new TreeMap<>();

    private SimulatedCluster cluster;
    private SimulatedNode restartedNode;

    static LongStream generateSeeds() {
        return LongStream.rangeClosed(1, 4);
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void neitherFailsAReadNorDelaysThePoint(long seed) {
        cluster = new SizedRegion(4, 1, 4, 2).startLoadedCluster(seed, Defect.NONE);
        assertRestartIsHarmless(seed);
    }

    /** An expected failure. After a jump of positions, an empty replica copies a peer's files although a replay is faster. */
    @Test
    void emptyReplicaOnASlowDiskIsLateAfterAJumpOfPositions() {
        List<Throwable> failures = LongStream.of(2, 6, 10, 14)
                .mapToObj(seed -> catchThrowable(() -> new RestartedReplicaTest().restartAfterAJump(seed)))
                .filter(Objects::nonNull)
                .toList();

        assertThat(failures)
                .isNotEmpty()
                .allSatisfy(failure -> assertThat(failure)
                        .isInstanceOf(AssertionError.class)
                        .hasMessageContaining("the restarted node is current"));
    }

    private void restartAfterAJump(long seed) {
        SizedRegion region = new SizedRegion(4, 1, 4, 2);
        cluster = region.startCluster(region.createCluster(
                seed, Defect.NONE, Map.of("search.batch_interval", "0ms", "log.first_seq_no", "1")));
        new Workload(cluster).startClients();
        cluster.getSimulation().runFor(Duration.ofSeconds(3));
        assertRestartIsHarmless(seed);
    }

    private void assertRestartIsHarmless(long seed) {
        restartedNode = listIndexNodes().getFirst();
        DiskFaults diskFaults = new DiskFaults(cluster);
        if (seed % 4 < 2) {
            diskFaults.cutPower(restartedNode);
        } else {
            diskFaults.wipeDisks(restartedNode);
        }
        assertThat(runReads(Duration.ofMillis(cluster.getRandom().nextInt(1_000, 3_000))))
                .isLessThan(MAX_FAILOVER_DELAY_MS);

        long restartSeqNo = getPointSeqNo();
        restartedNode.setSlowDisk(seed % 2 == 0);
        restartedNode.startProcess();
        assertThat(runReads(Duration.ofSeconds(3))).isLessThan(MAX_NORMAL_DELAY_MS);
        assertThat(restartedNode.findIndex().orElseThrow().getStatuses().values())
                .as("the restarted node is current")
                .isNotEmpty()
                .allMatch(status -> status.getNewestHeldSeqNo() > restartSeqNo);
        cluster.waitUntil(() -> reads.stream().allMatch(CompletableFuture::isDone), Duration.ofSeconds(3));
        assertThat(reads).allMatch(read -> read.resultNow() instanceof ReadResult.Success);
    }

    /** Returns the longest time for which the point stayed behind a tick that all other replicas held. */
    private long runReads(Duration duration) {
        GatewayNode gateway = SimulatedCluster.listGateways(cluster.listNodes(SizedRegion.NAME))
                .getFirst();
        long maxDelayNanos = 0;
        for (int i = 0; i < duration.dividedBy(READ_INTERVAL); i++) {
            reads.add(gateway.readIndex(Workload.MAIN_INDEX, FreshnessDemand.NONE));
            cluster.getSimulation().runFor(READ_INTERVAL);
            long nowNanos = cluster.getSimulation().getNanoTime();
            heldSinceNanos.putIfAbsent(getNewestSeqNoOfOtherReplicas(), nowNanos);
            heldSinceNanos.headMap(getPointSeqNo(), true).clear();
            if (!heldSinceNanos.isEmpty()) {
                maxDelayNanos = Math.max(
                        maxDelayNanos, nowNanos - heldSinceNanos.firstEntry().getValue());
            }
        }
        return Duration.ofNanos(maxDelayNanos).toMillis();
    }

    private long getNewestSeqNoOfOtherReplicas() {
        return listIndexNodes().stream()
                .filter(node -> !node.equals(restartedNode))
                .flatMap(node -> node.findIndex().orElseThrow().getStatuses().values().stream())
                .mapToLong(ReplicaStatus::getNewestHeldSeqNo)
                .min()
                .orElseThrow();
    }

    private long getPointSeqNo() {
        return cluster.getCheckers().points().getPoint(SizedRegion.NAME).seqNo();
    }

    private List<SimulatedNode> listIndexNodes() {
        return cluster.listNodes(SizedRegion.NAME).stream()
                .filter(node -> node.getSpec().hasRole(Role.INDEX))
                .toList();
    }
}
