package dev.tidemark.home.sequencer;

import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.Tick;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The payload of a Raft entry that holds records.
 *
 * @param epochId the epoch of the leader that sequenced the batch
 * @param cost the flow-control cost of its records
 */
public record LogEntry(long epochId, int cost, Batch batch) {
    private static final byte FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 1 + Integer.BYTES + 5 * Long.BYTES;

    public byte[] encodeEntry() {
        Tick tick = batch.tick() == null ? Tick.ZERO : batch.tick();
        return ByteBuffer.allocate(HEADER_BYTES + batch.payload().length)
                .put(FORMAT_VERSION)
                .putLong(epochId)
                .putInt(cost)
                .putLong(batch.firstSeqNo())
                .putLong(batch.lastSeqNo())
                .putLong(tick.number())
                .putLong(tick.catalogSeqNo())
                .put(batch.payload())
                .array();
    }

    public static LogEntry decodeEntry(byte[] encoded) {
        ByteBuffer buffer = ByteBuffer.wrap(encoded);
        if (buffer.get() != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "Raft entry has format version " + encoded[0] + ", expected " + FORMAT_VERSION);
        }
        long epochId = buffer.getLong();
        int cost = buffer.getInt();
        long firstSeqNo = buffer.getLong();
        long lastSeqNo = buffer.getLong();
        Tick tick = new Tick(lastSeqNo, buffer.getLong(), buffer.getLong());
        byte[] payload = Arrays.copyOfRange(encoded, HEADER_BYTES, encoded.length);
        return new LogEntry(epochId, cost, new Batch(firstSeqNo, lastSeqNo, tick.number() == 0 ? null : tick, payload));
    }
}
