package dev.tidemark.channel.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.CheckedShard;
import dev.tidemark.channel.LagRecorder;
import dev.tidemark.channel.SimulatedChannel;
import dev.tidemark.simulator.ShapedLink;
import dev.tidemark.simulator.SimulatedNetwork.MessageFaults;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A stream of 37 Mbit/s on a link of 200 Mbit/s, with a round trip of 250 ms and 1% packet loss. */
class PacketLossTest {
    private static final int SOURCE_BYTES = 92_000;

    private final SimulatedChannel channel =
            new SimulatedChannel(1, Map.of("channel.retention_bytes", "64mb"), 1, "eu");
    private final ShapedLink link = channel.shapeLink(200);
    private final LagRecorder recorder;

    PacketLossTest() {
        link.setQueueing(ShapedLink.Queueing.PER_HOST);
        channel.startNodes();
        CheckedShard shard = channel.subscribeShard("eu", 0, 1);
        recorder = new LagRecorder(channel, shard::getSeqNo);
        link.setLossRatio(0.01);
    }

    @Test
    void sendsParityOnlyWhilePacketsAreLost() {
        runWrites(11);
        assertThat(recorder.pollMaxLag()).as("before parity has started").isLessThan(Duration.ofSeconds(3));
        double lossyByteRatio = runWrites(15);
        assertThat(recorder.pollMaxLag()).isLessThan(Duration.ofMillis(300));
        assertThat(lossyByteRatio).isLessThan(1.75);

        link.setLossRatio(0);
        channel.network.setMessageFaults(new MessageFaults(0.1, 0, 0));
        channel.runWrites(Duration.ofSeconds(12));
        assertThat(runWrites(2)).isLessThan(1.1);
    }

    @ParameterizedTest
    @EnumSource(names = {"DEEP", "PER_HOST"})
    void suspendsParityThatExceedsTheCapacity(ShapedLink.Queueing queueing) {
        link.setQueueing(queueing);
        runWrites(2);
        link.setCapacity(50);
        runWrites(17);

        assertThat(runWrites(4)).isLessThan(1.25);
        assertThat(recorder.pollMaxLag()).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void retransmitsTheFramesOfABlockThatLacksTooManySymbols() {
        runWrites(11);
        channel.network.setMessageFaults(new MessageFaults(0.1, 0.1, 0.5));
        recorder.runWrites(Duration.ofMillis(100), SOURCE_BYTES);
        channel.network.setMessageFaults(MessageFaults.NONE);
        runWrites(5);

        assertThat(recorder.pollMaxLag()).isLessThan(Duration.ofSeconds(3));
    }

    /** Returns the ratio of the bytes that crossed the link to those written. */
    private double runWrites(int seconds) {
        long startBytes = channel.getLink("eu-1").liveWanBytes();
        recorder.runWrites(Duration.ofSeconds(seconds), SOURCE_BYTES);
        return (channel.getLink("eu-1").liveWanBytes() - startBytes) / (50.0 * seconds * SOURCE_BYTES);
    }
}
