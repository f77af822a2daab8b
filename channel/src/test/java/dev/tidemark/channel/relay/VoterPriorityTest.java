package dev.tidemark.channel.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.CheckedShard;
import dev.tidemark.channel.LagRecorder;
import dev.tidemark.channel.SimulatedChannel;
import dev.tidemark.simulator.ShapedLink;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The WAN relay {@code eu-1} can send five copies of the log, and six shards of {@code eu-3} each need most of one. */
class VoterPriorityTest {
    private static final int SOURCE_BYTES = 2_000;

    private final SimulatedChannel channel = new SimulatedChannel(1, Map.of(), 3, "eu");
    private final ShapedLink link = channel.shapeLocalStreams("eu-1", 4.2);
    private final List<CheckedShard> shards;
    private final LagRecorder recorder = new LagRecorder(channel, this::getReadableSeqNo);

    VoterPriorityTest() {
        channel.startNodes();
        shards = IntStream.range(0, 6)
                .mapToObj(_ -> channel.subscribeShard("eu", 0, 1))
                .toList();
        channel.runWrites(Duration.ofSeconds(11));
        assertThat(channel.countSubscriptions("eu-3")).isEqualTo(6);
    }

    @Test
    void shardsStayWithThePeersThatABurstDelays() {
        recorder.commitBatch(channel.getHistory().addDocuments(150, SOURCE_BYTES, true));
        recorder.runWrites(Duration.ofSeconds(4), SOURCE_BYTES);

        assertThat(channel.countSubscriptions("eu-1")).isEqualTo(2);
        assertThat(recorder.pollMaxLag()).isLessThan(Duration.ofMillis(1_600));
    }

    @Test
    void onlyPeerCatchesUpBeforeTheShardsThatHaveLeftIt() {
        channel.killNode("eu-2");
        channel.killNode("eu-3");
        link.setCapacity(100);
        recorder.runWrites(Duration.ofSeconds(6), SOURCE_BYTES);
        link.setCapacity(4.2);
        channel.startNode("eu-3");
        recorder.runWrites(Duration.ofSeconds(4), SOURCE_BYTES);
        recorder.pollMaxLag();

        recorder.runWrites(Duration.ofSeconds(4), SOURCE_BYTES);
        assertThat(recorder.pollMaxLag()).isLessThan(Duration.ofMillis(500));
    }

    @Test
    void shardsAdvanceWithAPeerWhoseStreamStaysDelayed() {
        channel.killNode("eu-2");
        channel.network.setPartition((from, to) -> from.equals("eu-index") && to.equals("eu-3"));
        link.setCapacity(100);
        link.setAddedDelay(Duration.ofMillis(500));
        recorder.runWrites(Duration.ofSeconds(6), SOURCE_BYTES);

        assertThat(recorder.pollMaxLag()).isLessThan(Duration.ofMillis(1_300));
    }

    /** Returns the position that a peer has synced and every shard has received. */
    private long getReadableSeqNo() {
        long peerSeqNo = Math.max(channel.getSyncedSeqNo("eu-2"), channel.getSyncedSeqNo("eu-3"));
        return shards.stream().mapToLong(CheckedShard::getSeqNo).reduce(peerSeqNo, Math::min);
    }
}
