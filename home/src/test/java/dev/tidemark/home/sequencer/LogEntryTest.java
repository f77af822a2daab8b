package dev.tidemark.home.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.store.SourceDelta;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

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
                Map.of(lastSeqNo - 1, new SourceDelta(1, payload.length, 300)));

        assertThat(LogEntry.decodeEntry(entry.encodeEntry()))
                .usingRecursiveComparison()
                .isEqualTo(entry);
    }
}
