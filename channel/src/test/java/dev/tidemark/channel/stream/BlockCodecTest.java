package dev.tidemark.channel.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.stream.StreamMessages.BlockSymbol;
import dev.tidemark.channel.stream.StreamMessages.Frame;
import dev.tidemark.core.record.Batch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BlockCodecTest {
    private final Random random = new Random(1);

    @Test
    void restoresABlockOnceFromAnyTwoThirdsOfItsSymbols() {
        for (int i = 0; i < 300; i++) {
            Frame frame = createFrame(i, random.nextInt(1 << random.nextInt(18)));
            List<BlockSymbol> symbols = new ArrayList<>(BlockCodec.encodeBlock(List.of(frame)));
            Collections.shuffle(symbols, random);
            symbols.subList(0, Math.max(3, symbols.size() / 3)).clear();
            symbols.addAll(List.copyOf(symbols));

            assertThat(decodePayloads(symbols)).containsExactly(frame.batch().payload());
        }
    }

    /** A delayed duplicate of the request restarts a subscription's frame numbers. */
    @Test
    void separatesBlocksWithTheSameFrameNumber() {
        Frame first = createFrame(1, 20_000);
        Frame second = createFrame(2, 20_000);
        List<BlockSymbol> symbols = new ArrayList<>(BlockCodec.encodeBlock(List.of(first)));
        symbols.addAll(BlockCodec.encodeBlock(List.of(second)));

        assertThat(decodePayloads(symbols))
                .containsExactlyInAnyOrder(
                        first.batch().payload(), second.batch().payload());
    }

    private List<byte[]> decodePayloads(List<BlockSymbol> symbols) {
        Collections.shuffle(symbols, random);
        BlockCodec codec = new BlockCodec();
        return symbols.stream()
                .flatMap(symbol -> codec.addSymbol(symbol, 0).stream())
                .map(frame -> frame.batch().payload())
                .toList();
    }

    private Frame createFrame(long sentNanos, int payloadBytes) {
        byte[] payload = new byte[payloadBytes];
        random.nextBytes(payload);
        return new Frame(1, 0, sentNanos, new Batch(1, 1, null, payload), 0, 0);
    }
}
