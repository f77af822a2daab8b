package dev.tidemark.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIllegalArgumentException;

import dev.tidemark.core.config.Role;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.From;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrameCodecTest {
    @Property(tries = 300)
    void decodesFramesHoweverTheStreamIsSplit(
            @ForAll @Size(max = 5) List<@From("generateFrames") Frame> frames, @ForAll Random random) {
        ByteBuf stream = Unpooled.buffer();
        frames.forEach(frame -> frame.writeTo(stream));
        EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder());
        while (stream.isReadable()) {
            int length = 1 + random.nextInt(random.nextBoolean() ? 4 : 400);
            channel.writeInbound(stream.readRetainedSlice(Math.min(length, stream.readableBytes())));
        }

        assertThat(new ArrayList<>(channel.inboundMessages()))
                .usingRecursiveComparison()
                .isEqualTo(frames);
    }

    @Property(tries = 200)
    void repliesAlongTheReversePath(@ForAll("generateFrames") Frame frame) {
        Frame arrived = advanceToDestination(frame);
        Frame reply = advanceToDestination(arrived.createReplyHeader());

        assertThat(reply.path()).isEqualTo(frame.path().reversed());
        assertThat(reply.destinationRole()).isEqualTo(arrived.getSender().role());
        assertThat(arrived.getSender().via()).isEqualTo(reply.getSender().via().reversed());
    }

    @Property(tries = 200)
    void rejectsBodyLengthOverTheLimit(@ForAll @IntRange(min = 1_025) int bodyLength, @ForAll boolean negative) {
        ByteBuf prefix = Unpooled.buffer().writeInt(20).writeInt(negative ? -bodyLength : bodyLength);

        assertThatThrownBy(() -> new EmbeddedChannel(new FrameDecoder()).writeInbound(prefix))
                .isInstanceOf(CorruptedFrameException.class);
    }

    @Property(tries = 200)
    void acceptsHandshakeOnlyForThisClusterAndNode(
            @ForAll("generateNames") String clusterId, @ForAll("generateNames") String node, @ForAll Lane lane) {
        Handshake handshake = new Handshake(clusterId, "source", node, lane);

        assertThat(Handshake.parseAndVerify(handshake.toText(), clusterId, node))
                .isEqualTo(handshake);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Handshake.parseAndVerify(handshake.toText(), clusterId + "x", node));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Handshake.parseAndVerify(handshake.toText(), clusterId, node + "x"));
    }

    @ParameterizedTest
    @CsvSource({
        "tidemark/6/6-6, true",
        "tidemark/5/5-6, true",
        "tidemark/7/6-7, true",
        "tidemark/5/5-5, false",
        "tidemark/7/7-7, false",
        "tidemark/8/6-8, false",
        "tidemark/4, false"
    })
    void acceptsAPeerOnlyIfEachReadsWhatTheOtherWrites(String peerText, boolean accepted) {
        assertThat(catchIllegalArgumentException(() -> new ProtocolVersions(6, 5, 7).checkCompatible(peerText)) == null)
                .isEqualTo(accepted);
    }

    @Provide
    Arbitrary<String> generateNames() {
        return Arbitraries.strings().withChars("aZ9._-").ofMinLength(1).ofMaxLength(64);
    }

    @Provide
    Arbitrary<Frame> generateFrames() {
        Arbitrary<Address> addresses = Combinators.combine(
                        generateNames(),
                        Arbitraries.of(Role.class),
                        generateNames().list().ofMaxSize(4))
                .as(Address::new);
        return Combinators.combine(
                        Arbitraries.of(Frame.Kind.class),
                        Arbitraries.longs(),
                        addresses,
                        addresses,
                        generateNames(),
                        Arbitraries.bytes().array(byte[].class).ofMaxSize(300))
                .as(Frame::createRouted);
    }

    private static Frame advanceToDestination(Frame frame) {
        return frame.isAtDestination() ? frame : advanceToDestination(frame.advanceHop());
    }
}
