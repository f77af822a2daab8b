package dev.tidemark.channel.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.stream.StreamMessages.Frame;
import dev.tidemark.core.record.Batch;
import java.util.BitSet;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ReorderBufferTest {
    @Property(tries = 300)
    void deliversTheGaplessPrefixOnceAndReportsTheRest(@ForAll List<@IntRange(max = 20) Integer> arrivals) {
        ReorderBuffer buffer = new ReorderBuffer();
        BitSet arrived = new BitSet();
        long deliveredCount = 0;
        for (int frameNumber : arrivals) {
            Frame frame = new Frame(1, frameNumber, 0, new Batch(frameNumber, frameNumber, null, new byte[0]), 0, 0);
            assertThat(buffer.addFrame(frame)).isEqualTo(!arrived.get(frameNumber));
            arrived.set(frameNumber);
            for (Frame next = buffer.pollFrame(); next != null; next = buffer.pollFrame()) {
                assertThat(next.batch().firstSeqNo()).isEqualTo(deliveredCount++);
            }
            int firstMissing = arrived.nextClearBit(0);
            assertThat(deliveredCount).isEqualTo(firstMissing).isEqualTo(buffer.getNextFrameNumber());
            assertThat(BitSet.valueOf(buffer.encodeBufferedFrames())).isEqualTo(arrived.get(firstMissing, 64));
        }
    }
}
