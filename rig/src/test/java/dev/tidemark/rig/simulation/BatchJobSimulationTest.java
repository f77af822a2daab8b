package dev.tidemark.rig.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Unthrottled writers that set no priority, beside paced deletes, with a limited CPU in the distant region. */
class BatchJobSimulationTest {
    private static final int CAPACITY = 2_000;
    private static final int STEPS_PER_SECOND = 100;
    private static final Duration BACKOFF = Duration.ofMillis(500);

    private final SizedRegion region = new SizedRegion(2, 1, 2, 2);
    private final SimulatedCluster cluster = region.createCluster(
            1,
            Defect.NONE,
            Map.of("channel.retention_bytes", "32mb", "index.commit_interval", "1s", "write.min_rate", "500"));
    private final NavigableMap<Long, Long> sendNanosBySeqNo = new TreeMap<>();
    private final List<GatewayNode> gateways;
    private int writeCount;
    private long savedBatchCount;
    private long failedDeleteCount;

    BatchJobSimulationTest() {
        cluster.shapeLink(200);
        region.startCluster(cluster);
        cluster.getSimulation().runFor(Duration.ofSeconds(3));
        cluster.listNodes(SizedRegion.NAME).forEach(node -> node.getCpu().setRate(CAPACITY));
        gateways = SimulatedCluster.listGateways(cluster.listNodes("home"));
    }

    @ParameterizedTest
    @CsvSource({"24, 200", "128, 25", "2, 1000"})
    void keepsTheLagOfDeletesBesideABatchJob(int writerCount, int bulkSize) {
        long idleLagMs = measureDeleteLagMs(3);
        for (int writer = 0; writer < writerCount; writer++) {
            sendBulks(gateways.get(writer % gateways.size()), bulkSize);
        }
        long startLagMs = measureDeleteLagMs(6);
        savedBatchCount = 0;
        long lagMs = measureDeleteLagMs(10);
        System.out.println("p99 lag " + idleLagMs + " ms idle, " + startLagMs + " ms at the start, then " + lagMs
                + " ms beside " + savedBatchCount / 10 + " writes/s");

        assertThat(startLagMs).isLessThan(3_000);
        assertThat(lagMs).isLessThanOrEqualTo(idleLagMs + 150);
        assertThat(savedBatchCount / 10).isGreaterThanOrEqualTo(CAPACITY * 7 / 10);
        // One bulk of 1,000 changes the rate of 10 s by 5% of the capacity, so a higher limit needs a longer time.
        assertThat(measureDeleteLagMs(20)).isLessThanOrEqualTo(idleLagMs + 150);
        assertThat(savedBatchCount / 30).isGreaterThan(CAPACITY * 72 / 100);
        assertThat(failedDeleteCount).isZero();
    }

    private void sendBulks(GatewayNode gateway, int bulkSize) {
        gateway.sendWrites(createWrites(WriteOperation.Type.INDEX, bulkSize)).whenComplete((results, failure) -> {
            long savedCount = failure == null ? countSaved(results) : 0;
            savedBatchCount += savedCount;
            cluster.getSimulation()
                    .schedule(
                            savedCount == bulkSize ? 1_000_000 : BACKOFF.toNanos(), () -> sendBulks(gateway, bulkSize));
        });
    }

    /** Sends 20 requests a second, of one delete or five. Returns the 99th percentile of the time until they are visible. */
    private long measureDeleteLagMs(int seconds) {
        List<Long> lagsMs = new ArrayList<>();
        for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
            long nanoTime = cluster.getSimulation().getNanoTime();
            if (step % 5 == 0) {
                gateways.getFirst()
                        .sendWrites(createWrites(WriteOperation.Type.DELETE, step % 20 == 0 ? 5 : 1))
                        .whenComplete((results, failure) -> {
                            if (failure == null && countSaved(results) == results.size()) {
                                sendNanosBySeqNo.put(results.getLast().seqNo(), nanoTime);
                            } else {
                                failedDeleteCount++;
                            }
                        });
            }
            Map<Long, Long> visible = sendNanosBySeqNo.headMap(
                    cluster.getCheckers().points().getPoint(SizedRegion.NAME).seqNo(), true);
            visible.values().forEach(sendNanos -> lagsMs.add((nanoTime - sendNanos) / 1_000_000));
            visible.clear();
            cluster.getSimulation().runFor(Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND));
        }
        return lagsMs.stream().sorted().toList().get(lagsMs.size() * 99 / 100);
    }

    private static long countSaved(List<WriteResult> results) {
        return results.stream().filter(result -> result.seqNo() > 0).count();
    }

    /** A replica applies only the last record of an id between two readers, so an id repeats only after two seconds of work. */
    private List<WriteOperation> createWrites(WriteOperation.Type type, int count) {
        byte[] body = (type == WriteOperation.Type.DELETE ? "" : "{}").getBytes(UTF_8);
        return Stream.generate(() -> new WriteOperation(
                        type, Workload.MAIN_INDEX, type.name() + writeCount++ % (2 * CAPACITY), body, null))
                .limit(count)
                .toList();
    }
}
