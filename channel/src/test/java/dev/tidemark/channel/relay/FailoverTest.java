package dev.tidemark.channel.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.CheckedShard;
import dev.tidemark.channel.LagRecorder;
import dev.tidemark.channel.SimulatedChannel;
import dev.tidemark.simulator.SimulatedNetwork.MessageFaults;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The lag of the stream through one fault, with a round trip of 250 ms between regions, and 10% of the messages reordered
 * and duplicated. At first {@code home-1} leads and feeds {@code eu-1}, and the shard uses {@code eu-3}.
 */
class FailoverTest {
    private static final List<String> EU_RELAYS = List.of("eu-1", "eu-2", "eu-3");
    private static final Duration MAX_LAG = Duration.ofMillis(1_100);
    private static final Duration ELECTION_DURATION = Duration.ofMillis(500);

    private final SimulatedChannel channel = new SimulatedChannel(1, Map.of(), 3, "eu", "asia");
    private final CheckedShard shard;
    private final LagRecorder recorder = new LagRecorder(channel, this::getReadableSeqNo);

    FailoverTest() {
        channel.network.setWanDelay(Duration.ofMillis(125));
        channel.network.disableHeartbeats();
        channel.startNodes();
        channel.network.setMessageFaults(new MessageFaults(0.1, 0.1, 0));
        shard = channel.subscribeShard("eu", 0, 1);
        channel.runWrites(Duration.ofSeconds(11));
        assertThat(channel.getLink("eu-1").parentNode()).isEqualTo("home-1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"home-1", "eu-1", "eu-3"})
    void survivesAPauseOfAnyDuration(String node) {
        for (int pauseMs : List.of(300, 500, 700, 900, 1_200, 2_000, 4_000, 7_000)) {
            String paused = node.equals("eu-1") ? findWanRelay() : node;
            channel.network.getProcess(paused).pause();
            runWrites(Duration.ofMillis(pauseMs));
            channel.network.getProcess(paused).resume();
            runWrites(Duration.ofSeconds(4));
        }
        assertThat(recorder.pollMaxLag()).isLessThan(MAX_LAG);
    }

    /** {@code sources} and {@code destinations} are regular expressions. */
    @ParameterizedTest
    @CsvSource({
        "eu-1, home-.",
        "eu-1, home-1",
        "eu-.*, home-1",
        "eu-.*, home-.",
        "eu-1, eu-[23]",
        "eu-1, eu-3",
        "eu-1, (?!eu-1).*",
        "eu-3, eu-index"
    })
    void survivesACutInEitherOrBothDirections(String sources, String destinations) {
        for (int directions : List.of(3, 1, 2)) {
            String wanRelay = findWanRelay();
            channel.network.setPartition((from, to) -> {
                String first = swapNames(from, wanRelay);
                String second = swapNames(to, wanRelay);
                return ((directions & 1) != 0 && first.matches(sources) && second.matches(destinations))
                        || ((directions & 2) != 0 && second.matches(sources) && first.matches(destinations));
            });
            runWrites(Duration.ofSeconds(7));
            channel.healLinks();
            runWrites(Duration.ofSeconds(4));
        }
        assertThat(recorder.pollMaxLag()).isLessThan(MAX_LAG);
    }

    @ParameterizedTest
    @CsvSource({"eu-1, 1300", "eu-[12], 1300", "eu-., 1800"})
    void leavesALeaderThatIsInAMinority(String relays, long maxLagMs) {
        // Unless all relays are in the minority, no other region can replace a peer.
        String minority = "home-1|" + relays;
        String majority = relays.equals("eu-.") ? "home-[23]" : "home-[23]|asia-.";
        channel.stopCommits("home-1");
        channel.network.setPartition((from, to) ->
                (from.matches(minority) && to.matches(majority)) || (from.matches(majority) && to.matches(minority)));
        recorder.runFor(ELECTION_DURATION);
        channel.electLeader("home-2");
        runWrites(Duration.ofSeconds(8));

        assertThat(recorder.pollMaxLag()).isLessThan(Duration.ofMillis(maxLagMs));
    }

    /** The longest path: the parent gets the timeout of a congested stream, and the next one is in another region. */
    @Test
    void survivesACutFromHomeWhileTheStreamIsCongested() {
        channel.setFrameDelay("home-1", Duration.ofMillis(200));
        runWrites(Duration.ofSeconds(1));
        channel.cutLinks("eu", "home");
        runWrites(Duration.ofSeconds(4));

        assertThat(recorder.pollMaxLag()).isLessThan(Duration.ofSeconds(2));
    }

    private void runWrites(Duration duration) {
        recorder.runWrites(duration, 100);
    }

    private String findWanRelay() {
        List<String> wanRelays = EU_RELAYS.stream()
                .filter(relay ->
                        String.valueOf(channel.getLink(relay).parentNode()).startsWith("home"))
                .toList();
        assertThat(wanRelays).hasSize(1);
        return wanRelays.getFirst();
    }

    /** Exchanges the names {@code eu-1} and {@code wanRelay}. */
    private static String swapNames(String node, String wanRelay) {
        return node.equals(wanRelay) ? "eu-1" : node.equals("eu-1") ? wanRelay : node;
    }

    /** Returns the position that two relays have synced and the shard has received. */
    private long getReadableSeqNo() {
        return Math.min(
                shard.getSeqNo(),
                EU_RELAYS.stream().mapToLong(channel::getSyncedSeqNo).sorted().toArray()[1]);
    }
}
