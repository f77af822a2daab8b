package dev.tidemark.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.MemberVersions;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.SendBatch;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionTest {
    private final List<String> events = new ArrayList<>();

    @Test
    void closesAndDiscardsItsFramesWhenDirectMemoryIsExhausted() {
        Connection connection = createConnection(1024);
        EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder());
        channel.config().setAllocator(new ExhaustedAllocator());
        connection.attachChannel(
                channel, new VersionGate(new MemberVersions(), "peer", ClusterVersion.LATEST.getNumber()));

        connection.enqueueFrame(Frame.PING, _ -> events.add("discarded"));
        channel.runPendingTasks();

        assertThat(events).containsExactly("discarded", "closed");
    }

    @Test
    void padsAgainOnlyForAMuchLargerWindowAndUpToALimit() {
        Connection connection = createConnection(64 << 20);

        assertThat(connection.sendPadding(1000)).isFalse();
        assertThat(connection.sendPadding(1 << 20)).isTrue();
        assertThat(connection.sendPadding(5 << 18)).isFalse();
        assertThat(connection.sendPadding(1 << 30)).isTrue();
        assertThat(connection.sendPadding(1 << 30)).isFalse();
        assertThat(connection.getUnsentBytes()).isBetween(3L << 20, 13L << 18);
    }

    @Test
    void writesTheFramesOfABatchTogether() {
        Connection connection = createConnection(1 << 20);
        EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder());
        connection.attachChannel(
                channel, new VersionGate(new MemberVersions(), "peer", ClusterVersion.LATEST.getNumber()));

        SendBatch.runBatched(() -> {
            for (int index = 0; index < 3; index++) {
                connection.enqueueFrame(Frame.PING, events::add);
                channel.runPendingTasks();
            }
        });
        channel.runPendingTasks();

        assertThat(channel.outboundMessages()).hasSize(1);
        assertThat(connection.getUnsentBytes()).isZero();
        channel.finishAndReleaseAll();
    }

    @Test
    void closesWhenEvenTheFailuresOfDroppedRepliesDoNotFit() {
        Connection connection = createConnection(1);
        EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder());
        connection.attachChannel(
                channel, new VersionGate(new MemberVersions(), "peer", ClusterVersion.LATEST.getNumber()));
        Frame reply = Frame.createUnrouted(Frame.Kind.RESPONSE, new byte[1000]);

        SendBatch.runBatched(() -> {
            for (int index = 0; index <= Connection.MAX_OVERFLOW_REPLY_COUNT; index++) {
                connection.enqueueFrame(reply, _ -> {});
            }
            assertThat(events).isEmpty();
            connection.enqueueFrame(reply, _ -> {});
        });

        assertThat(events).containsExactly("closed");
        channel.finishAndReleaseAll();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversTheRepliesOfOnePollAsABatchBeforeItCloses(boolean closesInSamePoll) {
        EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(), new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object reply) {
                context.fireChannelRead(reply).fireChannelRead(reply);
                if (closesInSamePoll) {
                    context.close();
                }
            }
        });
        createConnection(1024)
                .attachChannel(
                        channel, new VersionGate(new MemberVersions(), "peer", ClusterVersion.LATEST.getNumber()));

        channel.writeInbound(Frame.createUnrouted(Frame.Kind.RESPONSE, new byte[1]));

        assertThat(events).startsWith("frame", "frame", "task", "task").hasSize(closesInSamePoll ? 5 : 4);
        channel.finishAndReleaseAll();
    }

    private Connection createConnection(long maxUnsentBytes) {
        Connection.Listener listener = new Connection.Listener() {
            @Override
            public void onFrame(Connection connection, Frame frame) {
                events.add("frame");
                SendBatch.submitTask(Runnable::run, () -> events.add("task"));
            }

            @Override
            public void onClosed(Connection connection) {
                events.add("closed");
            }
        };
        return new Connection(
                "peer",
                Lane.REQUEST,
                new Connection.Limits(1024, maxUnsentBytes),
                listener,
                new SimpleMeterRegistry().counter("sent"));
    }

    private static final class ExhaustedAllocator extends AbstractByteBufAllocator {
        @Override
        protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
            return newDirectBuffer(initialCapacity, maxCapacity);
        }

        @Override
        protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
            throw new OutOfMemoryError("Cannot reserve " + initialCapacity + " bytes of direct buffer memory");
        }

        @Override
        public boolean isDirectBufferPooled() {
            return false;
        }
    }
}
