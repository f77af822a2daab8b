package dev.tidemark.channel.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.CheckedShard;
import dev.tidemark.channel.LagRecorder;
import dev.tidemark.channel.SimulatedChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The lag of a busy stream of 24 Mbit/s beside one slow or failed node, with a round trip of 250 ms between regions. At
 * first {@code home-1} feeds {@code eu-1}, and the shard uses {@code eu-3}.
 */
class SlowNodeTest {
    private static final List<String> RELAYS = List.of("eu-1", "eu-2", "eu-3");
    private static final int SOURCE_BYTES = 60_000;

    enum Slowdown {
        DISK,
        CPU,
        DELAY,
        HALF_BANDWIDTH,
        LOW_BANDWIDTH,
        HALF_SEND_RATE
    }

    private final SimulatedChannel channel = new SimulatedChannel(1, Map.of(), 3, "eu");
    private final LagRecorder recorder = new LagRecorder(channel, this::getReadableSeqNo);
    private final CheckedShard shard;

    SlowNodeTest() {
        channel.network.setWanDelay(Duration.ofMillis(125));
        channel.network.disableHeartbeats();
        channel.startNodes();
        shard = channel.subscribeShard("eu", 0, 1);
        channel.runWrites(Duration.ofSeconds(11));
        runWrites(Duration.ofSeconds(5));
        assertThat(listParents()).containsExactly("home-1", "eu-1", "eu-1");
    }

    @ParameterizedTest
    @CsvSource({
        "home-1, DISK",
        "home-1, CPU",
        "home-1, DELAY",
        "home-1, HALF_SEND_RATE",
        "eu-1, DISK",
        "eu-1, CPU",
        "eu-1, DELAY",
        "eu-1, HALF_BANDWIDTH",
        "eu-1, LOW_BANDWIDTH",
        "eu-1, HALF_SEND_RATE",
        "eu-3, DISK",
        "eu-3, CPU",
        "eu-3, DELAY",
        "eu-3, HALF_BANDWIDTH",
        "eu-3, LOW_BANDWIDTH",
        "eu-3, HALF_SEND_RATE"
    })
    void boundsTheLagBesideASlowNode(String node, Slowdown slowdown) {
        slowDownNode(node, slowdown);
        runWrites(Duration.ofSeconds(5));
        long wanBytes = countWanBytes();
        runWrites(Duration.ofSeconds(10));

        assertThat(recorder.pollMaxLag()).isLessThan(Duration.ofMillis(1_800));
        assertThat(countWanBytes() - wanBytes)
                .as("one WAN copy of 500 documents")
                .isLessThan(510L * SOURCE_BYTES);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 200", "true, 0", "true, 200"})
    void leavesAFailedLogNodeBeforeAnElectionEnds(boolean killed, int frameDelayMs) {
        channel.setFrameDelay("home-1", Duration.ofMillis(frameDelayMs));
        runWrites(Duration.ofMillis(100));
        channel.setFrameDelay("home-1", Duration.ZERO);
        runWrites(Duration.ofMillis(500));
        if (killed) {
            channel.killNode("home-1");
        } else {
            channel.network.getProcess("home-1").pause();
        }
        runWrites(Duration.ofSeconds(3));

        assertThat(recorder.pollMaxLag()).isLessThan(Duration.ofMillis(750));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 20})
    void leavesALogNodeThatOnlySendsSlowly(int megabits) {
        channel.network.limitSendRate("home-1", megabits);
        runWrites(Duration.ofSeconds(15));

        assertThat(recorder.pollMaxLag()).isLessThan(Duration.ofMillis(1_800));
    }

    @ParameterizedTest
    @CsvSource({
        "home-3, home-1, CPU",
        "home-3, home-2, CPU",
        "eu-2, eu-1, DELAY",
        "eu-2, eu-1, HALF_SEND_RATE",
        "eu-2, eu-3, DELAY",
        "eu-2, eu-3, HALF_SEND_RATE"
    })
    void boundsTheLagBesideASlowNodeAndADeadOne(String deadNode, String slowNode, Slowdown slowdown) {
        channel.killNode(deadNode);
        slowDownNode(slowNode, slowdown);
        runWrites(Duration.ofSeconds(8));
        long wanBytes = countWanBytes();
        runWrites(Duration.ofSeconds(7));

        assertThat(recorder.pollMaxLag()).isLessThan(Duration.ofSeconds(3));
        assertThat(countWanBytes() - wanBytes)
                .as("one WAN copy of 350 documents")
                .isLessThan(360L * SOURCE_BYTES);
    }

    /** An expected failure: a log node without a neighbor cannot measure its send rate. Once the lag is below 3 s, make that the upper bound. */
    @Test
    void leavesALogNodeThatSendsSlowlyAndIsAloneInItsRegion() {
        SimulatedChannel distributed = new SimulatedChannel(1, Map.of(), List.of("home", "us", "asia"), 3, "eu");
        distributed.network.setWanDelay(Duration.ofMillis(125));
        distributed.network.disableHeartbeats();
        distributed.startNodes();
        distributed.runWrites(Duration.ofSeconds(11));
        LagRecorder relayRecorder = new LagRecorder(distributed, () -> distributed.getSyncedSeqNo("eu-1"));
        relayRecorder.runWrites(Duration.ofSeconds(5), SOURCE_BYTES);
        assertThat(relayRecorder.pollMaxLag()).isLessThan(Duration.ofSeconds(1));
        assertThat(distributed.getLink("eu-1").parentNode()).isEqualTo("home-1");

        distributed.network.limitSendRate("home-1", 12);
        relayRecorder.runWrites(Duration.ofSeconds(15), SOURCE_BYTES);

        assertThat(relayRecorder.pollMaxLag()).isBetween(Duration.ofSeconds(3), Duration.ofSeconds(9));
    }

    @Test
    void keepsALogNodeWithALateStreamAndOneSlowProbeReceiver() {
        slowDownNode("home-2", Slowdown.LOW_BANDWIDTH);
        channel.setFrameDelay("home-1", Duration.ofMillis(700));
        channel.simulation.addInvariant(() -> assertThat(listParents()).containsExactly("home-1", "eu-1", "eu-1"));

        runWrites(Duration.ofSeconds(5));
    }

    @Test
    void leavesALaggingLogNodeThatStillHasABacklogToSend() {
        slowDownNode("home-1", Slowdown.LOW_BANDWIDTH);
        runWrites(Duration.ofMillis(300));
        channel.stopCommits("home-1");
        runWrites(Duration.ofSeconds(5));

        assertThat(recorder.pollMaxLag()).isLessThan(Duration.ofMillis(1_800));
    }

    @Test
    void keepsItsParentsWhenAllNodesAreEquallySlow() {
        channel.listServerNodes()
                .forEach(node -> channel.network.limitInterface(node, Duration.ofMillis(40), Double.POSITIVE_INFINITY));
        channel.simulation.addInvariant(() -> assertThat(listParents()).containsExactly("home-1", "eu-1", "eu-1"));

        runWrites(Duration.ofSeconds(5));
    }

    @Test
    void keepsALogNodeThatOnlyOnePeerReports() {
        channel.network.setPartition((from, to) -> from.equals("home-1") && to.equals("home-2"));
        channel.simulation.addInvariant(() -> assertThat(listParents()).containsExactly("home-1", "eu-1", "eu-1"));

        runWrites(Duration.ofSeconds(3));
    }

    private void slowDownNode(String node, Slowdown slowdown) {
        switch (slowdown) {
            case DISK -> channel.setDiskLatency(node, Duration.ofSeconds(2));
            case CPU -> channel.network.getProcess(node).setSchedulingDelay(Duration.ofMillis(600));
            case DELAY -> channel.network.limitInterface(node, Duration.ofMillis(500), Double.POSITIVE_INFINITY);
            case HALF_BANDWIDTH -> channel.network.limitInterface(node, Duration.ZERO, 12);
            case HALF_SEND_RATE -> channel.network.limitSendRate(node, 12);
            case LOW_BANDWIDTH -> channel.network.limitInterface(node, Duration.ZERO, 2);
        }
    }

    private void runWrites(Duration duration) {
        recorder.runWrites(duration, SOURCE_BYTES);
    }

    private long countWanBytes() {
        return RELAYS.stream()
                .mapToLong(relay -> channel.getLink(relay).liveWanBytes())
                .sum();
    }

    private List<String> listParents() {
        return RELAYS.stream().map(relay -> channel.getLink(relay).parentNode()).toList();
    }

    /** Returns the position that two relays have synced and the shard has received. */
    private long getReadableSeqNo() {
        return Math.min(
                shard.getSeqNo(),
                RELAYS.stream().mapToLong(channel::getSyncedSeqNo).sorted().toArray()[1]);
    }
}
