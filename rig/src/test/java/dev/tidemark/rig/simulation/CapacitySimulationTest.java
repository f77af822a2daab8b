package dev.tidemark.rig.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.simulator.ShapedLink;
import dev.tidemark.simulator.ShapedLink.Queueing;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The real flow control, pacers, relays and replicas, with a limited CPU, disk or link in the distant region. */
class CapacitySimulationTest {
    private static final int STEPS_PER_SECOND = 50;

    /** A write takes about this much of the link and the disk after compression, and costs 8 in flow control. */
    private static final int WRITE_BYTES = 6_000;

    enum Bottleneck {
        CPU,
        DISK,
        LINK
    }

    private final Random random = new Random(1);
    private final SizedRegion region = new SizedRegion(2, 1, 2, 2);
    private final SimulatedCluster cluster = region.createCluster(
            1, Defect.NONE, Map.of("channel.retention_bytes", "32mb", "index.commit_interval", "1s"));
    private final ShapedLink link = cluster.shapeLink(200);
    private final NavigableMap<Long, Long> commitNanosBySeqNo = new TreeMap<>();
    private int idCount = 8;
    private int writeCount;
    private long lagMs;
    private long maxLagMs;

    CapacitySimulationTest() {
        region.startCluster(cluster);
        cluster.getSimulation().runFor(Duration.ofSeconds(3));
    }

    @ParameterizedTest
    @EnumSource
    void slowsAnOverloadToTheBottleneck(Bottleneck bottleneck) {
        int capacity = 600;
        switch (bottleneck) {
            case CPU -> {
                // A replica applies only the last record of an id between two readers.
                idCount = 3 * capacity;
                setRates(SimulatedNode::getCpu, capacity);
            }
            case DISK -> setRates(SimulatedNode::getDisk, capacity * WRITE_BYTES);
            case LINK -> link.setCapacity(capacity * WRITE_BYTES * 8e-6);
        }

        double visibleRate = runLoad(3 * capacity, 8);

        assertThat(maxLagMs).isLessThan(3_000);
        assertThat(visibleRate).isBetween(0.7 * capacity, 1.05 * capacity);
    }

    /** Of three gateways, {@code pausedCount} have held their writes for 6 s. 1,500 writes/s take 72 Mbit/s. */
    @ParameterizedTest
    @CsvSource({"1500, 3", "2100, 1"})
    void boundsTheLagWhenPausedGatewaysResume(int writeRate, int pausedCount) {
        link.setQueueing(Queueing.PER_HOST);
        runLoad(writeRate, 4);
        for (int heldCount = 0; heldCount < 6 * writeRate * pausedCount / 3; heldCount += 5) {
            sendWrites(5);
        }
        double visibleRate = runLoad(writeRate, 7);

        assertThat(visibleRate).isGreaterThan(1.2 * writeRate);
        assertThat(maxLagMs).isLessThan(2_000);
        assertThat(lagMs).isLessThan(500);
    }

    @Test
    void keepsWritesAndALinkUsableWhenItLosesMostOfItsCapacity() {
        runLoad(200, 10);
        link.setCapacity(2);
        long startSeqNo = cluster.getHistory().getState().seqNo();

        double visibleRate = runLoad(200, 20);

        assertThat(cluster.getHistory().getState().seqNo() - startSeqNo).isGreaterThan(200 * 20);
        assertThat(visibleRate * WRITE_BYTES * 8e-6).isGreaterThan(0.7 * 2);
        assertThat(link.pollMaxQueueMillis()).isLessThan(5_000);
        link.setCapacity(200);
        runLoad(200, 15);
        assertThat(lagMs).isLessThan(500);
    }

    @Test
    void keepsASlowSecondCopyAbleToTakeOver() {
        idCount = 1_800;
        cluster.getNode("eu-index-2").getCpu().setRate(400);
        runLoad(700, 12);
        assertThat(maxLagMs).isLessThan(3_000);

        SimulatedNode currentNode = cluster.getNode("eu-index-1");
        currentNode.killProcess(currentNode.getDisks());
        GatewayNode gateway = SimulatedCluster.listGateways(cluster.listNodes(SizedRegion.NAME))
                .getFirst();

        assertThat(cluster.awaitResult(gateway.readIndex(Workload.MAIN_INDEX, FreshnessDemand.NONE)))
                .containsInstanceOf(ReadResult.Success.class);
    }

    @Test
    void doesNotSlowWritesForAPausedSecondCopy() {
        runLoad(700, 3);
        cluster.getNode("eu-index-2").getProcess().pause();

        assertThat(runLoad(700, 3)).isGreaterThan(0.95 * 700);
    }

    private void setRates(Function<SimulatedNode, Throughput> resource, int unitsPerSecond) {
        cluster.listNodes(SizedRegion.NAME).forEach(node -> resource.apply(node).setRate(unitsPerSecond));
    }

    /** Sends {@code writeRate} writes per second, and returns the records per second that became visible. */
    private double runLoad(int writeRate, int seconds) {
        long startSeqNo = getPointSeqNo();
        for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
            sendWrites(writeRate / STEPS_PER_SECOND);
            cluster.getSimulation().runFor(Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND));
            long nanoTime = cluster.getSimulation().getNanoTime();
            commitNanosBySeqNo.putIfAbsent(cluster.getHistory().getState().seqNo(), nanoTime);
            commitNanosBySeqNo.headMap(getPointSeqNo(), true).clear();
            lagMs = commitNanosBySeqNo.isEmpty()
                    ? 0
                    : (nanoTime - commitNanosBySeqNo.firstEntry().getValue()) / 1_000_000;
            maxLagMs = Math.max(maxLagMs, lagMs);
        }
        double visibleRate = (double) (getPointSeqNo() - startSeqNo) / seconds;
        System.out.println("offered " + writeRate + "/s, visible " + Math.round(visibleRate) + "/s, lag " + lagMs
                + " ms, maximum " + maxLagMs + " ms, dropped " + link.pollDroppedBytes() + " bytes");
        return visibleRate;
    }

    private void sendWrites(int operationCount) {
        List<WriteOperation> operations =
                Stream.generate(this::createWrite).limit(operationCount).toList();
        SimulatedCluster.listGateways(cluster.listNodes("home")).getFirst().sendWrites(operations);
    }

    private WriteOperation createWrite() {
        byte[] content = new byte[WRITE_BYTES];
        random.nextBytes(content);
        String source = "{\"content\":\"" + Base64.getEncoder().encodeToString(content) + "\"}";
        return new WriteOperation(
                WriteOperation.Type.INDEX,
                Workload.MAIN_INDEX,
                "id" + writeCount++ % idCount,
                source.getBytes(UTF_8),
                null);
    }

    private long getPointSeqNo() {
        return cluster.getCheckers().points().getPoint(SizedRegion.NAME).seqNo();
    }
}
