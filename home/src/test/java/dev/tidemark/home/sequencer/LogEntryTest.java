package dev.tidemark.home.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.store.SourceDelta;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class LogEntryTest {
    @Property(tries = 200)
    void decodesWhatItEncoded(
            @ForAll long epochId,
            @ForAll int cost,
            @ForAll @LongRange(min = 3) long lastSeqNo,
            @ForAll boolean withTick,
            @ForAll byte[] payload) {
        Tick tick = withTick ? new Tick(lastSeqNo, lastSeqNo / 2, lastSeqNo / 3) : null;
        LogEntry entry = new LogEntry(
                epochId,
                cost,
                new Batch(lastSeqNo - 1, lastSeqNo, tick, payload),
                Map.of(lastSeqNo - 1, new SourceDelta(1, payload.length, 300)),
                List.of(new WriteReceipt(new UUID(epochId, lastSeqNo), payload.length, payload)));

        assertThat(LogEntry.decodeEntry(entry.encodeEntry()))
                .usingRecursiveComparison()
                .isEqualTo(entry);
    }

    @Test
    void decodesFormatVersion2() {
        byte[] encoded = ByteBuffer.allocate(48)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put((byte) 2)
                .putLong(7)
                .putInt(3)
                .putLong(10)
                .putLong(11)
                .putLong(0)
                .putLong(0)
                .put(new byte[] {0, 8, 9})
                .array();

        assertThat(LogEntry.decodeEntry(encoded))
                .usingRecursiveComparison()
                .isEqualTo(new LogEntry(7, 3, new Batch(10, 11, null, new byte[] {8, 9}), Map.of(), List.of()));
    }
}
