package dev.tidemark.channel.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.CheckedShard;
import dev.tidemark.channel.LagRecorder;
import dev.tidemark.channel.SimulatedChannel;
import dev.tidemark.simulator.ShapedLink;
import dev.tidemark.simulator.SimulatedNetwork.MessageFaults;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bursts that take seconds to cross the link. */
class SlowLinkTest {
    private final SimulatedChannel channel = new SimulatedChannel(1, Map.of(), 3, "eu");
    private final ShapedLink link = channel.shapeLink(1);

    @ParameterizedTest
    @CsvSource({"1, 6, 500", "2, 5, 960", "5, 1, 4000"})
    void deliversABurstAtNearlyTheRateOfTheLink(int megabits, int batchCount, int batchKilobytes) {
        link.setCapacity(megabits);
        channel.startNodes();
        channel.network.setMessageFaults(new MessageFaults(0.1, 0.1, 0));
        CheckedShard shard = channel.subscribeShard("eu", 0, 1);
        channel.runWrites(Duration.ofSeconds(5));
        LagRecorder recorder = new LagRecorder(channel, shard::getSeqNo);
        for (int i = 0; i < batchCount; i++) {
            recorder.commitBatch(channel.getHistory().addDocuments(1, batchKilobytes * 1000, true));
        }
        Duration transferTime = Duration.ofMillis(8L * batchCount * batchKilobytes / megabits);
        recorder.runFor(transferTime.multipliedBy(4));

        assertThat(recorder.pollMaxLag())
                .isLessThan(transferTime.multipliedBy(5).dividedBy(4));
    }

    /** The writes are those that flow control admits after a pause. The added delay represents a busy host. */
    @ParameterizedTest
    @ValueSource(ints = {8_000, 8_100, 8_200, 8_300})
    void keepsTheRateOfTheLinkForABurstAfterAnIdlePeriod(int idleMs) {
        link.setCapacity(20);
        channel.startNodes();
        LagRecorder recorder = new LagRecorder(channel, () -> channel.getSyncedSeqNo("eu-2"));
        recorder.runWrites(Duration.ofSeconds(2), 30_000);
        recorder.runWrites(Duration.ofMillis(idleMs), 25);
        link.setAddedDelay(Duration.ofMillis(200));
        recorder.runWrites(Duration.ofMillis(400), 165_000);
        recorder.runWrites(Duration.ofSeconds(2), 42_500);
        recorder.runWrites(Duration.ofSeconds(4), 32_500);

        assertThat(recorder.pollMaxLag()).isLessThan(Duration.ofMillis(2_500));
    }

    @ParameterizedTest
    @CsvSource({"14, 200", "20, 300", "30, 1000"})
    void keepsOneWanCopyWhenItsLogNodeDiesBehindAQueue(int documentCount, int delayMs) {
        long wanBytes = moveWanCopyToSecondRelay();
        channel.commitBatch(channel.getHistory().addDocuments(documentCount, 50_000, true));
        channel.runWrites(Duration.ofMillis(delayMs));
        channel.killNode("home-1");
        channel.runWrites(Duration.ofSeconds(3));

        assertThat(channel.getLink("eu-1").liveWanBytes()).isEqualTo(wanBytes);
        assertThat(channel.getLink("eu-2").parentNode()).isEqualTo("home-2");
    }

    @Test
    void keepsOneWanCopyWhenTheLinkHeals() {
        long wanBytes = moveWanCopyToSecondRelay();
        channel.cutLinks("eu", "home");
        channel.runWrites(Duration.ofSeconds(2));
        channel.healLinks();
        channel.runWrites(Duration.ofSeconds(2));

        assertThat(channel.getLink("eu-1").liveWanBytes()).isEqualTo(wanBytes);
        assertThat(channel.getLink("eu-2").parentNode()).isEqualTo("home-1");
    }

    /** The stall represents TCP's retransmission timeouts after the burst. */
    @Test
    void keepsACongestedParentThatIsBrieflySilent() {
        moveWanCopyToSecondRelay();
        channel.simulation.addInvariant(
                () -> assertThat(channel.getLink("eu-2").parentNode()).isEqualTo("home-1"));
        channel.commitBatch(channel.getHistory().addDocuments(6, 50_000, true));
        channel.runWrites(Duration.ofMillis(600));
        link.stallLiveLane("home-1", "eu-2", Duration.ofMillis(900));
        for (String relay : List.of("eu-1", "eu-2", "eu-3")) {
            link.stallControlLane("home-1", relay, Duration.ofMillis(900));
        }
        channel.runWrites(Duration.ofMillis(900));
        channel.waitUntil(() -> channel.isCurrent("eu-2"), Duration.ofSeconds(1));
    }

    /** An expected failure: capacity and delay explain only 1.7 s of lag. Once it is below 2 s, make that the upper bound. */
    @Test
    void keepsDeliveringThroughADipOnAShortQueue() {
        link.setQueueing(ShapedLink.Queueing.PER_HOST);
        link.setCapacity(50);
        channel.startNodes();
        LagRecorder recorder = new LagRecorder(channel, () -> channel.getSyncedSeqNo("eu-2"));
        recorder.runWrites(Duration.ofSeconds(5), 50_000);
        assertThat(recorder.pollMaxLag()).isLessThan(Duration.ofMillis(500));
        link.setCapacity(15);
        recorder.runWrites(Duration.ofSeconds(6), 50_000);

        assertThat(recorder.pollMaxLag()).isBetween(Duration.ofSeconds(2), Duration.ofMillis(2_700));
    }

    /** Returns the bytes that the first relay has received over the WAN. */
    private long moveWanCopyToSecondRelay() {
        link.setCapacity(8);
        channel.startNodes();
        channel.network.getProcess("eu-1").pause();
        channel.runWrites(Duration.ofSeconds(6));
        channel.network.getProcess("eu-1").resume();
        channel.runWrites(Duration.ofSeconds(4));
        assertThat(channel.getLink("eu-1").parentNode()).isEqualTo("eu-2");
        return channel.getLink("eu-1").liveWanBytes();
    }
}
