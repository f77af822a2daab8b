package dev.tidemark.rig.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.resources.CpuScheduler;
import dev.tidemark.core.settings.IndexSettings;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.protocol.home.UpdateSettingsRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The real gateways' read path and the index nodes' read queues, while writes flow. Every answer is checked. */
class SearchOverloadTest {
    private static final int INDEX_NODE_COUNT = 2;

    private SimulatedCluster cluster;
    private SearchOverloads overloads;

    /** The outcomes of the reads that have begun within one period. */
    private static final class Period {
        final List<Long> latenciesMillis = new ArrayList<>();
        int failureCount;

        long getP99Millis() {
            return latenciesMillis.stream()
                    .sorted()
                    .skip(latenciesMillis.size() * 99L / 100)
                    .findFirst()
                    .orElseThrow();
        }
    }

    /** With one copy of each of two shards, a read needs both nodes, and one refusal wastes the other's work. */
    @ParameterizedTest
    @CsvSource({"1, 2, 2", "1, 2, 5", "2, 1, 2"})
    void answersItsCapacityInAnOverloadAndRecovers(int shardCount, int copyCount, int loadFactor) {
        SizedRegion region = new SizedRegion(INDEX_NODE_COUNT, 2, shardCount, copyCount);
        cluster = region.createCluster(1, Defect.NONE, Map.of());
        overloads = new SearchOverloads(cluster);
        region.startCluster(cluster);
        new Workload(cluster).startClients();
        cluster.getSimulation().runFor(Duration.ofSeconds(3));
        double capacity = (double) SearchOverloads.NODE_CAPACITY * INDEX_NODE_COUNT / shardCount;

        Period before = runReads(capacity / 2, 1);
        assertThat(getReportedDelayMicros()).isLessThan(5_000);
        Period onset = runReads(loadFactor * capacity, 2);
        Period overload = runReads(loadFactor * capacity, 4);
        assertThat(getReportedDelayMicros()).isGreaterThan(10_000);
        runReads(capacity / 2, 2);
        Period after = runReads(capacity / 2, 2);

        assertThat(onset.latenciesMillis.size() / 2.0).isGreaterThan(0.9 * capacity);
        assertThat(overload.latenciesMillis.size() / 4.0).isGreaterThan(0.9 * capacity);
        assertThat(overload.getP99Millis()).isLessThan(100);
        assertThat(before.failureCount + after.failureCount).isZero();
        assertThat(after.getP99Millis()).isLessThan(2 * before.getP99Millis());
        assertThat(getReportedDelayMicros()).isLessThan(5_000);
    }

    @Test
    void changedRebuildRatioReachesTheSchedulerOfADistantNode() {
        cluster = new SizedRegion(INDEX_NODE_COUNT, 1, 1, 2).startCluster(1, Defect.NONE);
        CpuScheduler scheduler = cluster.getNetwork().getResources("eu-index-1").getScheduler();
        GatewayNode gateway = SimulatedCluster.listGateways(cluster.listNodes()).getFirst();
        String key = IndexSettings.REBUILD_CPU_RATIO.key();

        gateway.callHome(new UpdateSettingsRequest(Map.of(key, "0.5"), List.of()));
        assertThat(cluster.waitUntil(() -> scheduler.getRebuildRatio() == 0.5, Duration.ofSeconds(5)))
                .isTrue();

        gateway.callHome(new UpdateSettingsRequest(Map.of(), List.of(key)));
        assertThat(cluster.waitUntil(() -> scheduler.getRebuildRatio() == 0.25, Duration.ofSeconds(5)))
                .isTrue();
    }

    /** Returns the delay by which the leader throttles low-priority writes. */
    private long getReportedDelayMicros() {
        return cluster.getCheckers().searchDelays().getOrDefault(SizedRegion.NAME, 0L);
    }

    private Period runReads(double readRate, int seconds) {
        Period period = new Period();
        overloads.offerReads(SizedRegion.NAME, readRate, Duration.ofSeconds(seconds), gateway -> {
            long startNanos = cluster.getSimulation().getNanoTime();
            gateway.readIndex(Workload.MAIN_INDEX, FreshnessDemand.NONE).whenComplete((result, _) -> {
                if (result instanceof ReadResult.Success) {
                    period.latenciesMillis.add((cluster.getSimulation().getNanoTime() - startNanos) / 1_000_000);
                } else {
                    period.failureCount++;
                }
            });
        });
        cluster.getSimulation().runFor(Duration.ofSeconds(seconds));
        return period;
    }
}
