package dev.tidemark.channel.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.Tick;
import java.nio.ByteBuffer;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class SegmentCodecTest {
    @Property(tries = 200)
    void restoresEveryBatch(
            @ForAll @LongRange(min = 1, max = 1L << 62) long firstSeqNo,
            @ForAll boolean withTick,
            @ForAll byte[] payload) {
        Tick tick = withTick ? new Tick(firstSeqNo + 9, firstSeqNo / 2, firstSeqNo / 3) : null;
        Batch batch = new Batch(firstSeqNo, firstSeqNo + 9, tick, payload);
        ByteBuffer encoded = ByteBuffer.wrap(SegmentCodec.encodeBatches(List.of(batch, batch)));
        for (int i = 0; i < 2; i++) {
            assertThat(SegmentCodec.decodeBatch(SegmentCodec.readEntry(encoded)))
                    .usingRecursiveComparison()
                    .isEqualTo(batch);
        }
        assertThat(encoded.remaining()).isZero();
    }

    @Property(tries = 50)
    void rejectsEveryFlippedBitAndEveryPrefix(@ForAll @Size(max = 40) byte[] payload) {
        byte[] encoded = SegmentCodec.encodeBatches(List.of(new Batch(1, 2, null, payload)));
        for (int bit = 0; bit < encoded.length * 8; bit++) {
            byte[] damaged = encoded.clone();
            damaged[bit / 8] ^= (byte) (1 << (bit % 8));
            assertThat(SegmentCodec.readEntry(ByteBuffer.wrap(damaged))).isNull();
            assertThat(SegmentCodec.readEntry(ByteBuffer.wrap(encoded, 0, bit / 8)))
                    .isNull();
        }
    }

    @Test
    void rejectsZeroedBytes() {
        assertThat(SegmentCodec.readEntry(ByteBuffer.allocate(4096))).isNull();
    }
}
