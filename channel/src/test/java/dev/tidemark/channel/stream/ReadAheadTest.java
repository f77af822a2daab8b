package dev.tidemark.channel.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.ShardFilter;
import dev.tidemark.channel.SimulatedChannel;
import dev.tidemark.channel.TestHistory;
import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.channel.stream.StreamMessages.EndReason;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
    private long availableBytes = 1;

    @Test
    void boundsWhatShardsWithoutCreditHaveRead() {
        SimulatedChannel channel = new SimulatedChannel(1, Map.of(), 1, "eu");
        RoleContext relay = channel.network.startRole("eu-1", Role.RELAY, Settings.DEFAULTS);
        Subscriber subscriber = new Subscriber(channel.network.startRole("eu-index", Role.INDEX, Settings.DEFAULTS));
        Publisher publisher = new Publisher(
                relay, SegmentLog.open(relay, channel.getDisk("eu-1"), relay.loop()), () -> Upstream.NONE);
        TestHistory history = new TestHistory(channel.topology, 1, 1);
        for (int i = 0; i < 100; i++) {
            history.addDocuments(10, 20_000, true);
        }
        history.listBatches().forEach(publisher::publishBatch);
        ShardFilter filter = new ShardFilter(TestHistory.INDEX_ID, 1, HashRange.ALL);
        List<RecordingSink> sinks = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            // The relay's cache expires meanwhile, so that no two shards share a read.
            channel.simulation.runFor(Duration.ofSeconds(3));
            sinks.add(new RecordingSink());
            subscriber.openStream(relay.endpoint().getAddress(), 0, History.EMPTY, filter, sinks.getLast());
        }
        channel.simulation.runFor(Duration.ofSeconds(1));
        assertThat(publisher.getReadAheadBytes()).isBetween(24L << 20, 32L << 20);

        availableBytes = 64 << 20;
        channel.simulation.runFor(Duration.ofSeconds(2));
        List<Long> expectedSeqNos = history.listSeqNos(0, history.getHeadSeqNo(), filter);
        assertThat(sinks).allSatisfy(sink -> assertThat(sink.seqNos).isEqualTo(expectedSeqNos));
    }

    private final class RecordingSink implements InboundStream.Sink {
        final List<Long> seqNos = new ArrayList<>();
        private long receivedBytes;

        @Override
        public long getAvailableBytes() {
            return availableBytes - receivedBytes;
        }

        @Override
        public void onBatch(InboundStream stream, Batch batch) {
            receivedBytes += StreamMessages.getCreditBytes(batch);
            batch.decodeRecords().forEach(record -> seqNos.add(record.seqNo()));
        }

        @Override
        public void onEnd(InboundStream stream, EndReason reason) {
            throw new AssertionError("the stream ended: " + reason);
        }
    }
}
