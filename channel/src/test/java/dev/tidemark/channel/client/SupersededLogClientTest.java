package dev.tidemark.channel.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.ChannelClient;
import dev.tidemark.channel.CheckedShard;
import dev.tidemark.channel.Checkpoint;
import dev.tidemark.channel.ShardFilter;
import dev.tidemark.channel.SimulatedChannel;
import dev.tidemark.channel.TestHistory;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.HashRange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The relays hold 20 MB of a history that an empty home has replaced, and have passed its re-seed. */
class SupersededLogClientTest {
    private static final List<String> RELAYS = List.of("eu-1", "eu-2", "eu-3");
    private static final ShardFilter FILTER = new ShardFilter(TestHistory.INDEX_ID, 1, HashRange.ofShard(0, 2));
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final SimulatedChannel channel = new SimulatedChannel(8, Map.of(), 3, "eu").startNodes();
    private final TestHistory oldHistory = channel.getHistory();
    private final Checkpoint firstCheckpoint = oldHistory.getCheckpoint();
    private final Checkpoint point;

    SupersededLogClientTest() {
        channel.electLeader("home-2");
        for (int i = 1; i <= 40; i++) {
            channel.commitBatch(oldHistory.addDocuments(50, 10_000, i % 20 == 0));
        }
        point = oldHistory.getCheckpoint();
        channel.runWrites(Duration.ofSeconds(1));
        awaitRelays();
        channel.replaceHistory(new TestHistory(channel.topology, 99, 1));
        channel.commitBatch(channel.getHistory().addReseed(1L << 40));
        awaitRelays();
    }

    @Test
    void replaysThroughThePointFromTheOnlyRelayThatHasIt() {
        channel.killNode("eu-1");
        channel.wipeDisk("eu-1");
        channel.startNode("eu-1");
        awaitRelays();
        channel.killNode("eu-2");

        CheckedShard shard =
                new CheckedShard(oldHistory, createClient(point.catalog().history()), FILTER);
        channel.simulation.runFor(TIMEOUT.multipliedBy(2));

        assertThat(shard.getSeqNo()).isEqualTo(point.tick().seqNo());
    }

    @Test
    void fetchesNoPageUntilThePreviousOneIsReleased() {
        CheckedShard shard =
                new CheckedShard(oldHistory, createClient(point.catalog().history()), FILTER);
        shard.setReleasing(false);
        channel.simulation.runFor(TIMEOUT);
        assertThat(shard.getUnreleasedBytes()).isBetween(1L, 4L << 20);

        shard.setReleasing(true);
        channel.waitUntil(() -> shard.getSeqNo() == point.tick().seqNo(), TIMEOUT);
    }

    @Test
    void stopsWhereTheLogLeavesTheHistoryOfThePoint() {
        long commonSeqNo = firstCheckpoint.tick().seqNo();
        CheckedShard shard = new CheckedShard(oldHistory, createClient(createOtherHistory()), FILTER);
        channel.simulation.runFor(TIMEOUT);

        assertThat(shard.getSeqNo()).isEqualTo(commonSeqNo);
    }

    @Test
    void deliversNothingToAShardOfAnotherHistory() {
        ChannelClient client = createClient(point.catalog().history());
        long afterSeqNo = point.catalog().seqNo() + 1;
        CheckedShard shard = new CheckedShard(
                oldHistory,
                (_, _, filter, listener) -> client.subscribe(afterSeqNo, createOtherHistory(), filter, listener),
                FILTER);
        channel.simulation.runFor(TIMEOUT);

        assertThat(shard.getSeqNo()).isZero();
    }

    private History createOtherHistory() {
        return firstCheckpoint
                .catalog()
                .history()
                .appendEpoch(1, point.catalog().seqNo());
    }

    private ChannelClient createClient(History pointHistory) {
        return new SupersededLogClient(
                channel.network.startRole("eu-index", Role.INDEX, Settings.DEFAULTS),
                point.tick().seqNo(),
                pointHistory);
    }

    private void awaitRelays() {
        channel.waitUntil(() -> RELAYS.stream().allMatch(channel::isCurrent), TIMEOUT);
    }
}
